package io.surety.operators.queries;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Readings in an embedded DuckDB, where windows(slide, size, shift) pairs each with the ends of the windows that hold it.
 * Its own AVG may round twice, so mean(total, n) makes one division of whole numbers.
 */
final class DuckDb implements AutoCloseable {
    private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");

    DuckDb(List<Reading> readings, long origin, long last) throws SQLException {
        String values = readings.stream()
                .map(r -> "(epoch_ms(%d), '%s', %d, %d, %s, %d)"
                        .formatted(
                                r.timeMs(), r.site(), r.rack(), r.device(), BigDecimal.valueOf(r.load(), 2), r.level()))
                .collect(Collectors.joining(", "));
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    SET threads = 1;
                    SET autoinstall_known_extensions = false;
                    CREATE TABLE readings (
                        ts TIMESTAMP, site VARCHAR, rack BIGINT, device BIGINT, load DECIMAL(9,2), level BIGINT);
                    INSERT INTO readings VALUES %s;
                    CREATE MACRO mean(total, n) AS
                        replace(total::VARCHAR, '.', '')::DOUBLE / (n * 10 ** length(split_part(total::VARCHAR, '.', 2)));
                    CREATE MACRO windows(slide, size, shift) AS TABLE
                        SELECT readings.*, epoch_ms(e * 1000) AS window_end
                        FROM readings, generate_series(%d, %d) AS ends(e)
                        WHERE (e - shift) %% slide = 0 AND epoch_ms(ts) >= (e - size) * 1000 AND epoch_ms(ts) < e * 1000
                    """.formatted(values, origin + 1, last));
        }
    }

    /** The rows by their first column, window_end. Numbers and times become BigDecimals with no trailing zeros. */
    Map<Long, List<List<Object>>> query(String sql) throws SQLException {
        Map<Long, List<List<Object>>> results = new TreeMap<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 2; column <= rows.getMetaData().getColumnCount(); column++) {
                    row.add(value(rows, column));
                }
                results.computeIfAbsent(((BigDecimal) value(rows, 1)).longValue(), _ -> new ArrayList<>())
                        .add(row);
            }
        }
        return results;
    }

    private static Object value(ResultSet rows, int column) throws SQLException {
        Object value = rows.getObject(column);
        if (value != null && rows.getMetaData().getColumnType(column) == Types.TIMESTAMP) {
            Instant time = rows.getObject(column, LocalDateTime.class).toInstant(ZoneOffset.UTC);
            return BigDecimal.valueOf(time.toEpochMilli(), 3).stripTrailingZeros();
        }
        return value instanceof Number number ? new BigDecimal(number.toString()).stripTrailingZeros() : value;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
