package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import java.util.List;
import java.util.function.Supplier;
import org.duckdb.DuckDBDataChunkWriter;

/** Copies a table's lines into DuckDB's vectors, as they are asked for. */
interface RowSource {
    /** Returns how many rows it wrote: none only at the end. */
    long fill(DuckDBDataChunkWriter chunk);

    /** {@code lines} gives whole lines, and none once there are no more. */
    static RowSource of(SqlTable table, List<TableColumn> wanted, Supplier<byte[]> lines) {
        return table.kind() == SqlTable.Kind.TASK
                ? new Scan(table, wanted, lines)
                : new ReadingsScan(table, wanted, lines);
    }
}
