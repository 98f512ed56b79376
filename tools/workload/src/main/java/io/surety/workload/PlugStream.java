package io.surety.workload;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import java.util.List;

/** The layout of the stream in Voltline's manifest. */
public final class PlugStream {
    public static final String NAME = "readings";
    public static final int TIME = 0;
    public static final int HOME = 1;
    public static final int PLUG = 2;
    public static final int LOAD = 3;

    public static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("home", ColumnType.BIGINT),
                    new Column("plug", ColumnType.BIGINT),
                    new Column("load", ColumnType.decimal(9, 3))),
            TIME,
            List.of(HOME, PLUG),
            -1,
            1_000_000_000L,
            null,
            5_000,
            10_000,
            600_000);

    private PlugStream() {}
}
