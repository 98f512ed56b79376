package io.surety.postgres.wire;

/** The codes by which PostgreSQL's clients tell errors apart. */
public enum SqlState {
    WARNING("01000"),
    PROTOCOL_VIOLATION("08P01"),
    NOT_SUPPORTED("0A000"),
    STALE_STATEMENT("0A000"),
    BAD_DATA("22000"),
    BAD_VALUE("22023"),
    READ_ONLY("25006"),
    FAILED_TRANSACTION("25P02"),
    NO_STATEMENT("26000"),
    NEEDS_TLS("28000"),
    BAD_PASSWORD("28P01"),
    NO_PORTAL("34000"),
    BAD_QUERY("42000"),
    FORBIDDEN("42501"),
    SYNTAX("42601"),
    NO_SETTING("42704"),
    NO_TABLE("42P01"),
    NAME_TAKEN("42P05"),
    OUT_OF_MEMORY("53200"),
    TOO_MANY_CONNECTIONS("53300"),
    TOO_LARGE("54000"),
    /** PostgreSQL's "object not in prerequisite state". */
    STILL_OPEN("55000"),
    CANCELLED("57014"),
    UNAVAILABLE("57P03"),
    /** PostgreSQL's "snapshot too old". */
    GONE("72000"),
    INTERNAL("XX000");

    final String code;

    SqlState(String code) {
        this.code = code;
    }

    public SqlFailure because(String message) {
        return new SqlFailure(this, message);
    }
}
