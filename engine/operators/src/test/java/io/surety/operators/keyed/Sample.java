package io.surety.operators.keyed;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import java.util.List;

/** A reading of the test stream. */
record Sample(long timeMs, String site, long device, long load, long extra) {
    static final int TIME = 0;
    static final int SITE = 1;
    static final int DEVICE = 2;
    static final int LOAD = 3;
    static final int EXTRA = 4;
    static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("site", ColumnType.VARCHAR),
                    new Column("device", ColumnType.BIGINT),
                    new Column("load", ColumnType.BIGINT),
                    new Column("extra", ColumnType.BIGINT)),
            TIME,
            List.of(SITE, DEVICE),
            -1,
            1_000_000_000,
            null,
            0,
            0,
            0);

    long column(int column) {
        return switch (column) {
            case TIME -> timeMs;
            case DEVICE -> device;
            case LOAD -> load;
            case EXTRA -> extra;
            default -> throw new IllegalArgumentException("column " + column + " is no number");
        };
    }
}
