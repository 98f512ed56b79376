package io.surety.protocol;

/**
 * The type of a column. All but VARCHAR are held in a long: DECIMAL unscaled, TIMESTAMP in epoch milliseconds, DOUBLE
 * as its bits and BOOLEAN as 0 or 1. DOUBLE and BOOLEAN occur only in queries.
 */
public record ColumnType(Kind kind, int precision, int scale) {
    public static final ColumnType BIGINT = new ColumnType(Kind.BIGINT, 0, 0);
    public static final ColumnType TIMESTAMP = new ColumnType(Kind.TIMESTAMP, 0, 0);
    public static final ColumnType VARCHAR = new ColumnType(Kind.VARCHAR, 0, 0);
    public static final ColumnType DOUBLE = new ColumnType(Kind.DOUBLE, 0, 0);
    public static final ColumnType BOOLEAN = new ColumnType(Kind.BOOLEAN, 0, 0);

    /** The SQL type without its precision and scale. */
    public enum Kind {
        BIGINT,
        DECIMAL,
        TIMESTAMP,
        VARCHAR,
        DOUBLE,
        BOOLEAN
    }

    public static ColumnType decimal(int precision, int scale) {
        return new ColumnType(Kind.DECIMAL, precision, scale);
    }

    @Override
    public String toString() {
        return kind == Kind.DECIMAL ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
    }
}
