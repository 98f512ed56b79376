package io.surety.protocol;

/** A failure that a client is told about. Its message is the {@code detail} that they see. */
public class SuretyException extends RuntimeException {
    private final ErrorCode code;

    public SuretyException(ErrorCode code, String detail) {
        super(detail, null, true, false);
        this.code = code;
    }

    public static SuretyException unavailable(String detail) {
        return new SuretyException(ErrorCode.UNAVAILABLE, detail);
    }

    public ErrorCode code() {
        return code;
    }

    public String detail() {
        return String.valueOf(getMessage());
    }
}
