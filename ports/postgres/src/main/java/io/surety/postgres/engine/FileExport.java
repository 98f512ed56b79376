package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.Literals;
import io.surety.text.FormulaGuard;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.jspecify.annotations.Nullable;

/** Writes a table's lines to a file, with the columns that SQL clients see. It holds one group of rows at a time. */
public final class FileExport implements DuckDBTableFunction<Boolean, Boolean, Object> {
    /** What a file's name ends with. */
    public enum Format {
        PARQUET,
        CSV
    }

    private static final Pattern NEEDS_QUOTES = Pattern.compile("[,\"\\r\\n]|^$|^\\\\N$|" + FormulaGuard.NEEDS_QUOTES);

    private final SqlTable table;
    private final List<TableColumn> columns;
    private final RowSource source;
    private final LongConsumer onRows;
    private @Nullable RuntimeException failure;

    /** {@code lines} gives whole lines, and none once there are no more. What it throws, {@link #write} throws. */
    public FileExport(SqlTable table, Supplier<byte[]> lines, LongConsumer onRows) {
        this.table = table;
        this.columns = TableColumn.of(table);
        this.source = RowSource.of(table, columns, lines);
        this.onRows = onRows;
    }

    /** After a failure, the file has only some rows. */
    public void write(Path file, Format format) throws IOException {
        Properties options = new Properties();
        options.put("threads", "1");
        options.put("autoinstall_known_extensions", "false");
        String selected =
                format == Format.CSV ? columns.stream().map(this::asText).collect(Collectors.joining(", ")) : "*";
        try (Connection connection = new DuckDBDriver().connect("jdbc:duckdb:", options);
                var function = DuckDBFunctions.tableFunction();
                Statement statement = connection.createStatement()) {
            function.withName("exported").withFunction(this).register(connection);
            statement.execute("COPY (SELECT %s FROM exported()) TO %s (%s, USE_TMP_FILE false)"
                    .formatted(
                            selected,
                            Literals.quote(file.toAbsolutePath().toString()),
                            format == Format.CSV
                                    ? "FORMAT csv, HEADER, QUOTE '', ESCAPE ''"
                                    : "FORMAT parquet, COMPRESSION zstd"));
        } catch (SQLException e) {
            if (failure != null) {
                throw failure;
            }
            throw new IOException(e.getMessage(), e);
        }
    }

    /** A time is a number in the table's unit, with no more digits than it needs. */
    private String asText(TableColumn column) {
        String name = Syntax.quoted(column.name());
        String header = FormulaGuard.put(column.name());
        String field = switch (column.type().kind()) {
            case VARCHAR -> fieldOf(name);
            case TIMESTAMP ->
                "rtrim(rtrim((epoch_ms(%s)::DECIMAL(24,0) * %s::DECIMAL(10,3))::VARCHAR, '0'), '.')"
                        .formatted(
                                name,
                                BigDecimal.ONE.movePointLeft(table.timeScale()).toPlainString());
            default -> name;
        };
        return field + " AS "
                + Syntax.quoted(
                        NEEDS_QUOTES.matcher(header).find() ? '"' + header.replace("\"", "\"\"") + '"' : header);
    }

    /** DuckDB would put quotes around all texts, or else not around a {@code \N}, which a loader may take for a null. */
    private static String fieldOf(String text) {
        String guarded = "(CASE WHEN regexp_matches(%1$s, %2$s) THEN '''' || %1$s ELSE %1$s END)"
                .formatted(text, Literals.quote(FormulaGuard.NEEDS_GUARD));
        return "CASE WHEN regexp_matches(%1$s, %2$s) THEN '\"' || replace(%3$s, '\"', '\"\"') || '\"' ELSE %3$s END"
                .formatted(text, Literals.quote(NEEDS_QUOTES.pattern()), guarded);
    }

    @Override
    public Boolean bind(DuckDBTableFunctionBindInfo call) throws SQLException {
        for (TableColumn column : columns) {
            column.declare(call);
        }
        return true;
    }

    @Override
    public Boolean init(DuckDBTableFunctionInitInfo call) {
        return true;
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) {
        try {
            long rows = source.fill(chunk);
            onRows.accept(rows);
            return rows;
        } catch (RuntimeException e) {
            // Only its text would survive the way through DuckDB.
            failure = e;
            throw e;
        }
    }
}
