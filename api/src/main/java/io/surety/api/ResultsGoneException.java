package io.surety.api;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** The results asked for are no longer retained. */
public final class ResultsGoneException extends SuretyException {
    private final long oldest;

    public ResultsGoneException(long oldest) {
        super(ErrorCode.GONE, "results before " + oldest + " are no longer retained");
        this.oldest = oldest;
    }

    public long oldest() {
        return oldest;
    }
}
