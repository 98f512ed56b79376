package io.surety.client;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** What was asked for is no longer retained. */
public final class ExpiredException extends SuretyException {
    private final long oldest;

    ExpiredException(String detail, long oldest) {
        super(ErrorCode.GONE, detail);
        this.oldest = oldest;
    }

    /** The earliest epoch second that could still be asked for. */
    public long oldest() {
        return oldest;
    }
}
