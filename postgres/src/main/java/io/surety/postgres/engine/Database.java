package io.surety.postgres.engine;

import io.surety.postgres.wire.Field;
import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.PgType;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.sql.Array;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One session's tables and queries. */
public final class Database implements AutoCloseable {
    /** DuckDB holds an answer outside its limit on memory. */
    private static final int MAX_ROWS = 1_000_000;

    private static final Pattern NEWEST = Pattern.compile(
            "(?<=^|\\(|\\( )select max ?\\( ?window_end ?\\)(?: as [\\w\"]+)? from (?:public\\.)?([\\w\"]+)(?=$| ?\\))");
    private static final Pattern COMMON_TABLE =
            Pattern.compile("([\\w\"]++) ?(?:\\([^()]*+\\) ?)?as ?(?:not )?(?:materialized ?)?\\(");
    private static final Pattern COMMON_QUERY =
            Pattern.compile("\\bas ?(?:materialized ?)?(?=\\([( ]*+(?:select|with|values|from|table)\\b)");
    private static final Pattern NAMED_AFTER =
            Pattern.compile("(?s)(?:CAST\\()*+(?:\\w+\\.)?\"?([a-z_]\\w*?)(?:_star)?\"?(?:(?:\\(| AS ).*\\))?");

    private final Sandbox sandbox = new Sandbox();
    private final Catalog catalog = new Catalog(sandbox);
    private Map<String, String> settings = Map.of();
    private @Nullable Reading reading;

    /** Takes an answer. */
    public interface Rows {
        void begin(List<Field> fields);

        void add(@Nullable Object[] row);
    }

    public Database() throws SQLException {
        new ResultsFunction(catalog, () -> Objects.requireNonNull(reading)).register(sandbox.connection());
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

    /** The type that each parameter's place calls for, or else text. */
    public List<PgType> parameters(SqlText query) throws SQLException {
        return sandbox.prepared(checked(query), statement -> {
            List<PgType> types = new ArrayList<>(Collections.nCopies(query.parameterCount(), PgType.TEXT));
            ParameterMetaData known = statement.getParameterMetaData();
            for (int index = 0; index < types.size(); index++) {
                try {
                    types.set(index, typeOf(known.getParameterTypeName(index + 1)));
                } catch (SQLException | IndexOutOfBoundsException _) {
                    // DuckDB could not tell.
                }
            }
            return types;
        });
    }

    public List<Field> fields(SqlText query) throws SQLException {
        return sandbox.prepared(checked(query), statement -> {
            ResultSetMetaData columns = statement.getMetaData();
            List<Field> fields = new ArrayList<>();
            for (int column = 1; column <= columns.getColumnCount(); column++) {
                fields.add(new Field(
                        nameOf(columns.getColumnLabel(column), query), typeOf(columns.getColumnTypeName(column))));
            }
            return fields;
        });
    }

    public void run(SqlText query, Rows answer) throws SQLException {
        List<Field> fields = fields(query);
        answer.begin(fields);
        Reading reads = Objects.requireNonNull(reading);
        String code = "from (" + withNewest(query, reads) + ") limit " + (MAX_ROWS + 1);
        String sql = checked(new SqlText(code, query.quoted()));
        // In one transaction, now() is the same in the plan and in the run.
        sandbox.execute("BEGIN TRANSACTION READ ONLY");
        try {
            Mismatches.refuseIn(sandbox.plans(sql, false));
            List<JsonNode> plans = new ArrayList<>(sandbox.plans(sql, true).values());
            // A common table that is used twice runs once, which hides the range that each use asks for.
            String inlined = COMMON_QUERY.matcher(code).replaceAll("as not materialized ");
            if (!inlined.equals(code)) {
                plans.addAll(sandbox.plans(checked(new SqlText(inlined, query.quoted())), true)
                        .values());
            }
            PlanFilters.wanted(plans)
                    .forEach((task, boxes) -> reads.want(catalog.table(task).orElseThrow(), boxes));
            if (sandbox.prepared(sql, statement -> copy(statement, fields, answer)) > MAX_ROWS) {
                throw SqlState.TOO_LARGE.because(
                        "an answer may have " + MAX_ROWS + " rows: ask for fewer slides or keys");
            }
        } finally {
            sandbox.execute("ROLLBACK");
        }
    }

    private String checked(SqlText query) throws SQLException {
        String sql = Dialect.translate(query);
        sandbox.requireOnlyReads(sql);
        return sql;
    }

    /** The usual way to ask for the newest result would read all of them, twice. */
    private String withNewest(SqlText query, Reading reads) {
        return NEWEST.matcher(query.code()).replaceAll(found -> {
            String task = query.plain(found.group(1));
            boolean isTask = catalog.table(task).isPresent()
                    && COMMON_TABLE
                            .matcher(query.code())
                            .results()
                            .noneMatch(common -> query.plain(common.group(1)).equalsIgnoreCase(task));
            OptionalLong newest = isTask ? reads.newestWithRows(task) : OptionalLong.empty();
            if (newest.isEmpty()) {
                return "$0";
            }
            // Only as a bare constant is it folded into a filter.
            boolean compared = query.code()
                    .substring(Math.max(0, found.start() - 12), found.start())
                    .matches(".*([=<>]|\\bbetween|\\band) ?\\( ?");
            String time = "to_timestamp(" + newest.getAsLong() + ")";
            return compared ? time : "$0 where window_end = " + time;
        });
    }

    private static int copy(PreparedStatement statement, List<Field> fields, Rows answer) throws SQLException {
        int count = 0;
        try (ResultSet rows = statement.executeQuery()) {
            @Nullable Object[] row = new Object[fields.size()];
            for (; rows.next(); count++) {
                for (int index = 0; index < row.length; index++) {
                    Object value = rows.getObject(index + 1);
                    row[index] = value instanceof Array array
                            ? array.getArray()
                            : value instanceof Timestamp ? rows.getObject(index + 1, LocalDateTime.class) : value;
                }
                answer.add(row);
            }
        }
        return count;
    }

    /** DuckDB names a column by its whole expression, and PostgreSQL by its function or by what is cast. */
    private String nameOf(String label, SqlText query) {
        if (label.matches("[\\p{L}_][\\p{L}\\w$]*") || query.quoted().contains(label) || catalog.hasColumn(label)) {
            return label;
        }
        Matcher named = NAMED_AFTER.matcher(label);
        return named.matches() ? named.group(1) : "?column?";
    }

    private static PgType typeOf(String name) {
        return switch (name.replaceFirst("\\(.*\\)", "")) {
            case "BOOLEAN" -> PgType.BOOL;
            case "TINYINT", "UTINYINT", "SMALLINT" -> PgType.INT2;
            case "USMALLINT", "INTEGER" -> PgType.INT4;
            case "UINTEGER", "BIGINT" -> PgType.INT8;
            case "UBIGINT", "HUGEINT", "UHUGEINT", "DECIMAL" -> PgType.NUMERIC;
            case "FLOAT" -> PgType.FLOAT4;
            case "DOUBLE" -> PgType.FLOAT8;
            case "DATE" -> PgType.DATE;
            case "TIME" -> PgType.TIME;
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS" -> PgType.TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE" -> PgType.TIMESTAMPTZ;
            case "INTERVAL" -> PgType.INTERVAL;
            default -> PgType.TEXT;
        };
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
