package io.surety.api;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** What was asked for is no longer retained. */
public class GoneException extends SuretyException {
    private final long oldest;

    /** Takes what is gone, such as "readings before 1800000000". */
    public GoneException(String which, long oldest) {
        super(
                ErrorCode.GONE,
                which + " are no longer retained: ask for them from " + oldest
                        + " on. A longer retain keeps more from now on");
        this.oldest = oldest;
    }

    /** The earliest epoch second that can be asked for. */
    public long oldest() {
        return oldest;
    }
}
