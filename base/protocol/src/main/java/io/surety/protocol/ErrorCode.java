package io.surety.protocol;

import java.util.Locale;

/** Why a request failed. The lower-case name is the {@code error} field that clients see. */
public enum ErrorCode {
    BAD_REQUEST(400),
    INVALID_MANIFEST(400),
    UNSUPPORTED_QUERY(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    CONFLICT(409),
    /** A batch names keys by ids that do not hold, and must be sent with its keys. Only the binary protocol has it. */
    STALE_IDS(409),
    GONE(410),
    /** Another change overtook a manifest. No copy with that ticket was, or will be, applied. */
    STALE_TICKET(412),
    TOO_LARGE(413),
    UNSUPPORTED_MEDIA_TYPE(415),
    /** The request is for another cluster than this node's. Nothing was done. */
    MISDIRECTED(421),
    /** A task's query failed on its data, as an overflow or a division by zero does. */
    QUERY_FAILED(422),
    OVERLOADED(429),
    INTERNAL(500),
    UNAVAILABLE(503);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** Whether the outcome is unknown, so that the caller should send the request again. */
    public boolean retryable() {
        return this == OVERLOADED || this == UNAVAILABLE;
    }

    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** The code with this wire name; {@link #INTERNAL} for one that a newer node invented. */
    public static ErrorCode ofWireName(String name) {
        for (ErrorCode code : values()) {
            if (code.wireName().equals(name)) {
                return code;
            }
        }
        return INTERNAL;
    }
}
