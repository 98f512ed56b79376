package io.surety.protocol.numbered;

import io.surety.protocol.Verdicts;

/**
 * A batch's verdicts, for a sender that learns ids.
 *
 * @param ids for each row that came with its key, an id or {@link NumberedFormat#NO_ID}. Empty if none can be told.
 */
public record Taught(Verdicts verdicts, int[] ids) {
    public static final int[] NO_IDS = {};
}
