package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Copies the rows of a task's results into DuckDB's vectors, as they are asked for. */
final class Scan implements RowSource {
    static final ObjectReader READER = Json.MAPPER
            .reader()
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private static final int SECONDS = 3;

    private final List<TableColumn> wanted;
    private final Supplier<byte[]> lines;
    /** For each cell of a row, which of the wanted columns it is, or -1. */
    private final int[] places;
    /** Of the wanted columns, the values that the current result has for all its rows. */
    private final @Nullable Object[] common;

    private JsonParser parser = READER.createParser(new byte[0]);
    private boolean inRows;

    /** {@code lines} gives whole lines, and none once there are no more. */
    Scan(SqlTable table, List<TableColumn> wanted, Supplier<byte[]> lines) {
        this.wanted = wanted;
        this.lines = lines;
        places = IntStream.range(0, table.columns().size())
                .map(wanted.stream().map(TableColumn::cell).toList()::indexOf)
                .toArray();
        common = new Object[wanted.size()];
    }

    /** The rows are all of one result. */
    @Override
    public long fill(DuckDBDataChunkWriter chunk) {
        DuckDBWritableVector[] vectors =
                IntStream.range(0, wanted.size()).mapToObj(chunk::vector).toArray(DuckDBWritableVector[]::new);
        int rows = 0;
        while (rows == 0 && (inRows || nextResult())) {
            while (inRows && rows < chunk.capacity()) {
                inRows = parser.nextToken() == JsonToken.START_ARRAY;
                if (inRows) {
                    copyRow(vectors, rows++);
                }
            }
        }
        for (int place = 0; place < vectors.length; place++) {
            if (wanted.get(place).cell() < 0) {
                for (int row = 0; row < rows; row++) {
                    copyCommon(common[place], vectors[place], row);
                }
            }
        }
        return rows;
    }

    /** Goes on to the next line's rows, which are its last field. */
    private boolean nextResult() {
        for (JsonToken token = parser.nextToken(); token != JsonToken.START_OBJECT; token = parser.nextToken()) {
            if (token == null) {
                byte[] more = lines.get();
                if (more.length == 0) {
                    return false;
                }
                parser = READER.createParser(more);
            }
        }
        var head = Json.MAPPER.createObjectNode();
        for (String field = parser.nextName(); !field.equals("rows"); field = parser.nextName()) {
            parser.nextToken();
            head.set(field, READER.readTree(parser));
        }
        for (int place = 0; place < common.length; place++) {
            TableColumn column = wanted.get(place);
            common[place] = column.cell() < 0 ? commonValue(head.at(column.pointer()), column) : null;
        }
        parser.nextToken();
        inRows = true;
        return true;
    }

    private static @Nullable Object commonValue(JsonNode value, TableColumn column) {
        if (value.isNull() || value.isMissingNode()) {
            return null;
        }
        return switch (column.type().kind()) {
            case TIMESTAMP -> time(value.decimalValue(), SECONDS);
            case DOUBLE -> value.doubleValue();
            default -> value.isArray() ? value.toString() : value.asString();
        };
    }

    private static void copyCommon(@Nullable Object value, DuckDBWritableVector vector, int row) {
        switch (value) {
            case null -> vector.setNull(row);
            case OffsetDateTime time -> vector.setOffsetDateTime(row, time);
            case Double number -> vector.setDouble(row, number);
            default -> vector.setString(row, value.toString());
        }
    }

    private void copyRow(DuckDBWritableVector[] vectors, int row) {
        for (int place : places) {
            parser.nextToken();
            if (place >= 0) {
                copyCell(parser, wanted.get(place), SECONDS, vectors[place], row);
            }
        }
        parser.nextToken();
    }

    /** Copies the value that the parser is at. */
    static void copyCell(JsonParser parser, TableColumn column, int timeScale, DuckDBWritableVector vector, int row) {
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            vector.setNull(row);
            return;
        }
        switch (column.type().kind()) {
            case BIGINT -> vector.setLong(row, parser.getLongValue());
            case DECIMAL -> vector.setBigDecimal(row, parser.getDecimalValue());
            case TIMESTAMP -> vector.setOffsetDateTime(row, time(parser.getDecimalValue(), timeScale));
            case VARCHAR -> vector.setString(row, parser.getString());
            // No table has a -0, so that only a query can make one. See Shown.
            case DOUBLE -> vector.setDouble(row, parser.getDoubleValue() + 0.0);
            case BOOLEAN -> vector.setBoolean(row, parser.getBooleanValue());
        }
    }

    private static OffsetDateTime time(BigDecimal number, int scale) {
        return Instant.ofEpochMilli(number.movePointRight(scale).longValueExact())
                .atOffset(ZoneOffset.UTC);
    }
}
