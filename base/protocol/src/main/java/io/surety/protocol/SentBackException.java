package io.surety.protocol;

import java.util.List;

/**
 * Some rows of a batch were once refused as `future`, and their time has come. The batch may be a copy that the network has
 * held up since before that refusal. Only a sender that is still waiting tries again, so nobody may do that on its behalf.
 */
public final class SentBackException extends SuretyException {
    private final transient Verdicts verdicts;
    private final transient List<Integer> rows;

    public SentBackException(Verdicts verdicts, List<Integer> rows) {
        super(ErrorCode.UNAVAILABLE, "a reading was refused as future before; send it once more to save it");
        this.verdicts = verdicts;
        this.rows = rows;
    }

    /** Those of the other rows stand. The {@link #rows} show as saved, and are not. */
    public Verdicts verdicts() {
        return verdicts;
    }

    public List<Integer> rows() {
        return rows;
    }
}
