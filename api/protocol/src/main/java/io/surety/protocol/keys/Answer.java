package io.surety.protocol.keys;

import io.surety.protocol.Verdicts;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a batch.
 *
 * @param keyIds null if it was no {@link NumberedBatch}, or its ids cannot be confirmed
 */
public record Answer(Verdicts verdicts, @Nullable KeyIds keyIds) {}
