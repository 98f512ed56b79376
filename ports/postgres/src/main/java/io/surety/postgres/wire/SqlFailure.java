package io.surety.postgres.wire;

/** An error that a client is told of. */
public final class SqlFailure extends RuntimeException {
    private final SqlState state;

    SqlFailure(SqlState state, String message) {
        super(message);
        this.state = state;
    }

    public SqlState state() {
        return state;
    }

    public String detail() {
        return String.valueOf(getMessage());
    }

    /** The session goes on after it. */
    public byte[] asError() {
        return encode('E', "ERROR");
    }

    /** The query goes on after it. */
    public byte[] asWarning() {
        return encode('N', "WARNING");
    }

    /** The connection is closed after it. */
    public byte[] asFatal() {
        return encode('E', "FATAL");
    }

    private byte[] encode(char type, String severity) {
        Outgoing message = new Outgoing(type)
                .text("S" + severity)
                .text("V" + severity)
                .text("C" + state.code)
                .text("M" + detail());
        if (state == SqlState.STALE_STATEMENT) {
            // By the name of this routine of PostgreSQL's, drivers know to prepare the statement again.
            message.text("RRevalidateCachedQuery");
        }
        return message.int8(0).toBytes();
    }
}
