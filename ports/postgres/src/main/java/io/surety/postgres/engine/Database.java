package io.surety.postgres.engine;

import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.Cells;
import io.surety.postgres.wire.Field;
import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.sql.Array;
import java.sql.Blob;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Struct;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tasks, streams and tables as tables of SQL, for one query at a time. */
public final class Database implements AutoCloseable {
    /** DuckDB holds an answer outside its limit on memory. */
    static final int MAX_ROWS = 1_000_000;

    private static final Instant FIRST_DAYS = Instant.parse("0001-01-01T00:00:00Z");

    private final Sandbox sandbox = new Sandbox();
    private final Catalog catalog = new Catalog(sandbox);
    private final Expiry expiry = new Expiry(sandbox, catalog);
    private Map<String, String> settings = Map.of();
    private @Nullable Reading reading;

    /** Takes an answer. */
    public interface Rows {
        void begin(List<Field> fields);

        void add(@Nullable Object[] row);
    }

    public Database() throws SQLException {
        new ResultsFunction(catalog, () -> Objects.requireNonNull(reading)).register(sandbox.connection());
        Floats.register(sandbox.connection());
        catalog.create(settings);
    }

    public static SqlFailure readOnly() {
        return SqlState.READ_ONLY.because("results are read-only: only SELECT is supported");
    }

    public static SqlFailure explain(SQLException failure) {
        return Sandbox.explain(failure);
    }

    /** Comes before each of the calls below. */
    public void prepareFor(Reading next, Map<String, String> current) throws SQLException {
        reading = next;
        catalog.update(next.tables());
        if (!settings.equals(current)) {
            sandbox.execute("SET TimeZone = " + Literals.quote(current.getOrDefault("TimeZone", "UTC")));
            catalog.show(current);
            settings = Map.copyOf(current);
        }
    }

    public List<SqlTable> tables() {
        return catalog.tables();
    }

    /** The ids of the parameters' types, with the one that its place calls for, or else text, for each 0. */
    public List<Integer> parameters(SqlText query, List<Integer> given) throws SQLException {
        return new ParameterTypes(sandbox, query, given).settle();
    }

    public List<Field> fields(SqlText query) throws SQLException {
        String written = sandbox.checked(query);
        List<Field> named = fields(written, query);
        String repaired = Repairs.of(written, sandbox);
        List<Field> typed = repaired.equals(written) ? named : fields(repaired, query);
        return IntStream.range(0, named.size())
                .mapToObj(column ->
                        new Field(named.get(column).name(), typed.get(column).type()))
                .toList();
    }

    private List<Field> fields(String sql, SqlText query) throws SQLException {
        return sandbox.prepared(sql, statement -> {
            ResultSetMetaData columns = statement.getMetaData();
            List<Field> fields = new ArrayList<>();
            for (int column = 1; column <= columns.getColumnCount(); column++) {
                fields.add(new Field(
                        Names.shown(
                                columns.getColumnLabel(column),
                                fields.stream().map(Field::name).toList(),
                                query),
                        Plans.pgType(columns.getColumnTypeName(column))));
            }
            return fields;
        });
    }

    public void run(SqlText query, Rows answer) throws SQLException {
        List<Field> fields = fields(query);
        answer.begin(fields);
        Reading reads = Objects.requireNonNull(reading);
        String code = "from (" + Newest.spelledOutIn(query, catalog, reads) + ") limit " + (MAX_ROWS + 1);
        String written = sandbox.checked(new SqlText(code, query.quoted()));
        String sql = Repairs.ofAgreed(written, sandbox);
        // In one transaction, now() is the same in the plan and in the run.
        sandbox.execute("BEGIN TRANSACTION READ ONLY");
        try {
            if (expiry.answer(sql, reads, settings, statement -> copy(statement, fields, answer)) > MAX_ROWS) {
                throw SqlState.TOO_LARGE.because(
                        "an answer may have " + MAX_ROWS + " rows: ask for fewer slides or keys");
            }
        } finally {
            sandbox.execute("ROLLBACK");
        }
    }

    private static int copy(PreparedStatement statement, List<Field> fields, Rows answer) throws SQLException {
        int count = 0;
        try (ResultSet rows = statement.executeQuery()) {
            @Nullable Object[] row = new Object[fields.size()];
            for (; rows.next(); count++) {
                for (int index = 0; index < row.length; index++) {
                    Object value = rows.getObject(index + 1);
                    row[index] =
                            value instanceof Timestamp ? rows.getObject(index + 1, LocalDateTime.class) : plain(value);
                }
                answer.add(row);
            }
        }
        return count;
    }

    private static @Nullable Object plain(@Nullable Object value) throws SQLException {
        if (value instanceof Array array) {
            @Nullable Object[] items = (Object[]) array.getArray();
            for (int index = 0; index < items.length; index++) {
                items[index] = items[index] instanceof String text
                                && array.getBaseTypeName().equals("INTERVAL")
                        ? Cells.intervalText(text)
                        : plain(items[index]);
            }
            return items;
        } else if (value instanceof Timestamp time) {
            // Its calendar would drop the era.
            if (time.getTime() < FIRST_DAYS.toEpochMilli()) {
                throw SqlState.NOT_SUPPORTED.because(
                        "an array can be sent only with times of our era: cast it to text");
            }
            return time.toLocalDateTime();
        } else if (value instanceof Blob bytes) {
            return bytes.length() == 0 ? new byte[0] : bytes.getBytes(1, (int) bytes.length());
        } else if (value instanceof Struct) {
            throw SqlState.NOT_SUPPORTED.because("a row cannot be sent as one value: select its fields");
        }
        return value;
    }

    /** Any thread may call it, and should until the query has ended. */
    public void interrupt() {
        sandbox.interrupt();
    }

    @Override
    public void close() throws SQLException {
        sandbox.close();
    }
}
