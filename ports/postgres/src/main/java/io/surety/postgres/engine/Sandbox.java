package io.surety.postgres.engine;

import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An empty DuckDB in memory, which can reach no file, network or extension. It runs on its caller's thread alone. */
final class Sandbox implements AutoCloseable {
    static final int MEMORY_MIB = 256;

    /** Others read DuckDB's own state, or change it. */
    private static final Set<String> TABLE_FUNCTIONS = Set.of("generate_series", "range", "unnest", "pg_get_keywords");

    /** How the driver reports what a Java function threw: its class, its message and its stack. */
    private static final Pattern JAVA_TRACE =
            Pattern.compile("(?s)(?<=Error: )(?:\\w++\\.)++\\w++: ([^\n]*+)\n\tat .*");

    private final Connection connection;
    private volatile @Nullable Statement running;
    private Map<String, String> renamed = Map.of();
    private Map<String, List<String>> columns = Map.of();

    /** What is done with a prepared statement. */
    interface Use<T> {
        T of(PreparedStatement statement) throws SQLException;
    }

    Sandbox() throws SQLException {
        Properties options = new Properties();
        options.putAll(Map.of(
                "threads",
                "1",
                "memory_limit",
                MEMORY_MIB + "MiB",
                "autoinstall_known_extensions",
                "false",
                "autoload_known_extensions",
                "false"));
        connection = new DuckDBDriver().connect("jdbc:duckdb:", options);
        execute("""
                SET temp_directory = '';
                SET enable_external_access = false;
                SET default_null_order = 'nulls_last_on_asc_first_on_desc';
                -- in_clause hides an IN's keys in a join, window_self_join scans twice, common_subplan hides ranges,
                -- and after column_lifetime some plans cannot be shown.
                SET disabled_optimizers = 'in_clause,window_self_join,common_subplan,column_lifetime';
                CREATE SCHEMA public;
                SET search_path = 'main,public';
                SET allowed_configs = ['TimeZone'];
                SET lock_configuration = true
                """);
    }

    Connection connection() {
        return connection;
    }

    /** By task, the views that cannot have its name. */
    void rename(Map<String, String> views) {
        renamed = views;
    }

    /** By task, the names of its columns. */
    void knowColumns(Map<String, List<String>> names) {
        columns = names;
    }

    /** Not for a client's SQL. */
    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    <T> T prepared(String sql, Use<T> use) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            running = statement;
            return use.of(statement);
        } finally {
            running = null;
        }
    }

    /** A client's query in DuckDB's SQL, if it only reads. Goes by DuckDB's own parser, so no spelling can mean one thing here and another when it runs. */
    String checked(SqlText query) throws SQLException {
        Syntax syntax = new Syntax(Dialect.translate(query), this);
        JsonNode statements = syntax.root().path("statements");
        if (statements.size() != 1) {
            throw Database.readOnly();
        }
        Plans.within(statements).forEach(Sandbox::requireKnownTable);
        Names.giveIn(syntax);
        Cases.separateIn(syntax, columns);
        syntax.renameTables(renamed);
        Constants.typeIn(syntax);
        Meanings.keepNullArraysIn(syntax);
        Nesting.boundIn(syntax);
        return Repairs.withIntervalsDivided(syntax.spell(), this);
    }

    JsonNode syntax(String sql) throws SQLException {
        return serialized("json_serialize_sql(?::text)", sql);
    }

    String spell(JsonNode syntax) throws SQLException {
        return call("json_deserialize_sql(?::json)", syntax.toString());
    }

    private static void requireKnownTable(JsonNode node) {
        if (Plans.is(node, "type", "TABLE_FUNCTION")) {
            String name = node.at("/function/function_name").asString("");
            if (!TABLE_FUNCTIONS.contains(name)) {
                throw SqlState.FORBIDDEN.because("only tasks' results can be read, and not " + name + "()");
            }
        }
    }

    JsonNode plans(String sql, boolean optimized) throws SQLException {
        return serialized("json_serialize_plan(?::text, optimize := " + optimized + ")", sql)
                .path("plans");
    }

    private String call(String call, String argument) throws SQLException {
        return prepared("SELECT " + call, statement -> {
            statement.setString(1, argument);
            try (ResultSet row = statement.executeQuery()) {
                row.next();
                return row.getString(1);
            }
        });
    }

    private JsonNode serialized(String call, String sql) throws SQLException {
        JsonNode tree = Scan.READER.readTree(call(call, sql));
        if (tree.path("error").asBoolean(false)) {
            String message = tree.path("error_message").asString("");
            throw message.startsWith("Only SELECT")
                    ? Database.readOnly()
                    : explain(tree.path("error_type").asString(""), message);
        }
        return tree;
    }

    static SqlFailure explain(SQLException failure) {
        String message =
                JAVA_TRACE.matcher(String.valueOf(failure.getMessage())).replaceFirst("$1");
        // The driver may put a line of its own first.
        Matcher parts =
                Pattern.compile("(?s)(?:.*\nError: )?([\\w ]+) Error: (.*)").matcher(message);
        return parts.matches() ? explain(parts.group(1), parts.group(2)) : explain("", message);
    }

    private static SqlFailure explain(String kind, String message) {
        return switch (kind.toLowerCase(Locale.ROOT)) {
            case "parser" -> SqlState.SYNTAX.because(message);
            case "catalog" -> (message.startsWith("Table") ? SqlState.NO_TABLE : SqlState.BAD_QUERY).because(message);
            case "internal", "fatal" -> SqlState.INTERNAL.because(message);
            case "binder" -> SqlState.BAD_QUERY.because(message);
            case "permission" -> SqlState.FORBIDDEN.because("only tasks' results can be read");
            case "not implemented" -> SqlState.NOT_SUPPORTED.because(message);
            case "out of memory" ->
                SqlState.OUT_OF_MEMORY.because(
                        "a query may use " + MEMORY_MIB + " MiB: ask for fewer slides, keys or groups");
            default -> SqlState.BAD_DATA.because(message);
        };
    }

    /** Any thread may call it. It does nothing to a statement that has yet to start. */
    void interrupt() {
        Statement statement = running;
        try {
            if (statement != null) {
                statement.cancel();
            }
        } catch (SQLException _) {
            // It has just ended.
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
