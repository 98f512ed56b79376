package io.surety.postgres.wire;

import java.time.LocalDateTime;
import java.util.Optional;
import java.util.stream.Stream;

/** The types that values travel as. Each constant's name is PostgreSQL's short one, which DuckDB knows too. */
public enum PgType {
    BOOL(16, 1000, 1, "boolean"),
    INT2(21, 1005, 2, "smallint"),
    INT4(23, 1007, 4, "integer"),
    INT8(20, 1016, 8, "bigint"),
    OID(26, 1028, 4, "oid"),
    FLOAT4(700, 1021, 4, "real"),
    FLOAT8(701, 1022, 8, "double precision"),
    NUMERIC(1700, 1231, -1, "numeric"),
    TEXT(25, 1009, -1, "text"),
    VARCHAR(1043, 1015, -1, "character varying"),
    DATE(1082, 1182, 4, "date"),
    TIME(1083, 1183, 8, "time without time zone"),
    TIMESTAMP(1114, 1115, 8, "timestamp without time zone"),
    TIMESTAMPTZ(1184, 1185, 8, "timestamp with time zone"),
    INTERVAL(1186, 1187, 16, "interval");

    /** What binary times count from. */
    static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);

    public final int oid;
    public final int arrayOid;
    public final int bytes;
    public final String sqlName;

    PgType(int oid, int arrayOid, int bytes, String sqlName) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.bytes = bytes;
        this.sqlName = sqlName;
    }

    /** The type with this id, or whose arrays have it. */
    static Optional<PgType> find(int oid) {
        return Stream.of(values())
                .filter(type -> type.oid == oid || type.arrayOid == oid)
                .findFirst();
    }
}
