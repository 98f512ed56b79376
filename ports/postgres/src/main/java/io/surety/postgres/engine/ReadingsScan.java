package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBWritableVector;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Copies a stream's readings, or a table's rows. A line has the time first, and then the other columns in their order. */
final class ReadingsScan implements RowSource {
    private final List<TableColumn> wanted;
    private final Supplier<byte[]> lines;
    private final int timeScale;
    /** For each member of a line, which of the wanted columns it is, or -1. */
    private final int[] places;

    private JsonParser parser = Scan.READER.createParser(new byte[0]);

    ReadingsScan(SqlTable table, List<TableColumn> wanted, Supplier<byte[]> lines) {
        this.wanted = wanted;
        this.lines = lines;
        this.timeScale = table.timeScale();
        places = IntStream.concat(
                        IntStream.of(table.time()),
                        IntStream.range(0, table.columns().size()).filter(column -> column != table.time()))
                .map(wanted.stream().map(TableColumn::cell).toList()::indexOf)
                .toArray();
    }

    @Override
    public long fill(DuckDBDataChunkWriter chunk) {
        DuckDBWritableVector[] vectors =
                IntStream.range(0, wanted.size()).mapToObj(chunk::vector).toArray(DuckDBWritableVector[]::new);
        int rows = 0;
        while (rows < chunk.capacity()) {
            if (parser.nextToken() == JsonToken.START_OBJECT) {
                copyRow(vectors, rows++);
                continue;
            }
            // What it has may be all that a LIMIT needs.
            byte[] more = rows == 0 ? lines.get() : new byte[0];
            if (more.length == 0) {
                break;
            }
            parser = Scan.READER.createParser(more);
        }
        return rows;
    }

    /** Columns may have been appended since the query began. */
    private void copyRow(DuckDBWritableVector[] vectors, int row) {
        for (int member = 0; parser.nextToken() == JsonToken.PROPERTY_NAME; member++) {
            parser.nextToken();
            int place = member < places.length ? places[member] : -1;
            if (place >= 0) {
                Scan.copyCell(parser, wanted.get(place), timeScale, vectors[place], row);
            }
        }
    }
}
