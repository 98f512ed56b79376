package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.PgType;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunctionBindInfo;

/**
 * A column, as SQL shows it.
 *
 * @param cell which of the table's own columns it is, or -1 if a whole result has one value
 * @param pointer to that value in the result's line
 */
record TableColumn(String name, ColumnType type, int cell, String pointer) {
    /** The place of window_end. */
    static final int TIME = 0;

    private static final List<TableColumn> COMMON = List.of(
            new TableColumn("window_end", ColumnType.TIMESTAMP, -1, "/window_end"),
            new TableColumn("quality_level", ColumnType.VARCHAR, -1, "/quality/level"),
            new TableColumn("quality_rank_error", ColumnType.DOUBLE, -1, "/quality/rank_error"),
            new TableColumn("quality_coverage", ColumnType.DOUBLE, -1, "/quality/coverage"),
            new TableColumn("quality_gap", ColumnType.VARCHAR, -1, "/quality/gap"),
            new TableColumn("quality_doubts", ColumnType.VARCHAR, -1, "/quality/doubts"));

    /** A task's own column gets an underscore for as long as its name is taken. */
    static List<TableColumn> of(SqlTable table) {
        List<TableColumn> columns = new ArrayList<>(table.kind() == SqlTable.Kind.TASK ? COMMON : List.of());
        Set<String> taken = columns.stream().map(TableColumn::name).collect(Collectors.toCollection(HashSet::new));
        for (int cell = 0; cell < table.columns().size(); cell++) {
            Column own = table.columns().get(cell);
            String name = own.name();
            while (!taken.add(name.toLowerCase(Locale.ROOT))) {
                name += "_";
            }
            columns.add(table.placeOf(cell), new TableColumn(name, own.type(), cell, ""));
        }
        return columns;
    }

    PgType pgType() {
        return switch (type.kind()) {
            case BIGINT -> PgType.INT8;
            case DECIMAL -> PgType.NUMERIC;
            case TIMESTAMP -> PgType.TIMESTAMPTZ;
            case VARCHAR -> PgType.TEXT;
            case DOUBLE -> PgType.FLOAT8;
            case BOOLEAN -> PgType.BOOL;
        };
    }

    void declare(DuckDBTableFunctionBindInfo table) throws SQLException {
        switch (type.kind()) {
            case DECIMAL -> {
                // A sum may use all of a long, which has a nineteenth digit.
                try (DuckDBLogicalType decimal =
                        DuckDBLogicalType.decimal(type.precision() < 18 ? 18 : 19, type.scale())) {
                    table.addResultColumn(name, decimal);
                }
            }
            case TIMESTAMP -> table.addResultColumn(name, DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE);
            default ->
                table.addResultColumn(name, DuckDBColumnType.valueOf(type.kind().name()));
        }
    }
}
