package io.surety.api;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** The results asked for are no longer retained. */
public final class ResultsGoneException extends SuretyException {
    private final long oldest;

    public ResultsGoneException(long oldest) {
        this("results before " + oldest, oldest);
    }

    /** For a range that begins before the task's first result. */
    public ResultsGoneException(long first, long oldest) {
        this("the task's results begin at " + first + ", and those before " + oldest, oldest);
    }

    private ResultsGoneException(String which, long oldest) {
        super(
                ErrorCode.GONE,
                which + " are no longer retained: ask for them from " + oldest
                        + " on. A longer retain keeps more from now on");
        this.oldest = oldest;
    }

    public long oldest() {
        return oldest;
    }
}
