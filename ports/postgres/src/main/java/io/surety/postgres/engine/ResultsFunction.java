package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.SqlFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;

/**
 * The table function behind each table's view. DuckDB tells it the columns that are needed, but not the filters. Its second
 * argument only shows in plans, for {@link Operator#isRetained}.
 */
record ResultsFunction(Catalog catalog, Supplier<Reading> reading)
        implements DuckDBTableFunction<SqlTable, RowSource, Object> {
    static final String NAME = "pg_task_results";

    void register(Connection connection) throws SQLException {
        try (var builder = DuckDBFunctions.tableFunction()) {
            builder.withName(NAME)
                    .withParameter(String.class)
                    .withParameter(Boolean.class)
                    .withProjectionPushdown()
                    .withFunction(this)
                    .register(connection);
        }
        // The driver would keep a note of it for good.
        DuckDBDriver.clearFunctionsRegistry();
    }

    @Override
    public SqlTable bind(DuckDBTableFunctionBindInfo call) throws SQLException {
        SqlTable table = catalog.table(call.getParameter(0).getString()).orElseThrow();
        for (TableColumn column : TableColumn.of(table)) {
            column.declare(call);
        }
        return table;
    }

    @Override
    public RowSource init(DuckDBTableFunctionInitInfo call) {
        SqlTable table = call.getBindData();
        List<TableColumn> all = TableColumn.of(table);
        List<TableColumn> wanted = LongStream.range(0, call.getColumnCount())
                .mapToObj(place -> all.get((int) call.getColumnIndex(place)))
                .toList();
        return RowSource.of(table, wanted, reading.get().lines(table));
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) {
        try {
            return call.<RowSource>getInitData().fill(chunk);
        } catch (SqlFailure failure) {
            // Only its text would survive the way through DuckDB.
            reading.get().stop(failure);
            throw failure;
        }
    }
}
