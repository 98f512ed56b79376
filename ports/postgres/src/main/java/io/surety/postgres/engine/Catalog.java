package io.surety.postgres.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.link.SqlTable;
import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.PgType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps a view for each task, stream and table, and what PostgreSQL's catalog would say of them. */
final class Catalog {
    /** The schema whose tables are plain SQL over what is retained, and the database in which all are. */
    static final String RETAINED = "retained";

    private static final List<String> SCHEMAS = List.of("public", RETAINED);

    /** Ids below it are PostgreSQL's own. */
    private static final int FIRST_OID = 16_384;

    /** Shared, since a session's next query may run in another database. */
    private static final Map<String, Integer> OIDS = new HashMap<>();

    private final Sandbox sandbox;
    private List<SqlTable> tables = List.of();

    Catalog(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    void create(Map<String, String> settings) throws SQLException {
        define(
                "pg_known_types(oid, typname, typarray, typlen, sql_name)",
                List.of(0, "", 0, 0, ""),
                Stream.of(PgType.values())
                        .map(type -> List.of(
                                type.oid,
                                type.name().toLowerCase(Locale.ROOT),
                                type.arrayOid,
                                type.bytes,
                                type.sqlName)));
        defineColumns(tables);
        show(settings);
        try (InputStream script = Objects.requireNonNull(Catalog.class.getResourceAsStream("catalog.sql"))) {
            sandbox.execute(new String(script.readAllBytes(), UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void show(Map<String, String> settings) throws SQLException {
        // It holds no subquery, so that it can be a table function's argument.
        sandbox.execute(settings.entrySet().stream()
                .map(entry -> Literals.quote(entry.getKey().toLowerCase(Locale.ROOT)) + ": "
                        + Literals.quote(entry.getValue()))
                .collect(Collectors.joining(
                        ", ", "CREATE OR REPLACE MACRO main.current_setting(wanted) AS (MAP {", "})[lower(wanted)]")));
        define(
                "pg_settings(name, setting)",
                List.of("", ""),
                settings.entrySet().stream().map(entry -> List.of(entry.getKey(), entry.getValue())));
    }

    List<SqlTable> tables() {
        return tables;
    }

    Optional<SqlTable> table(String name) {
        return tables.stream().filter(table -> table.name().equals(name)).findFirst();
    }

    void update(List<SqlTable> current) throws SQLException {
        if (current.equals(tables)) {
            return;
        }
        tables = current;
        for (String schema : SCHEMAS) {
            sandbox.execute("DROP SCHEMA IF EXISTS %1$s CASCADE; CREATE SCHEMA %1$s".formatted(schema));
        }
        Map<String, String> renamed = new HashMap<>();
        for (SqlTable table : current) {
            // DuckDB ignores case, and must not answer with another task's rows.
            if (current.stream()
                            .filter(other -> other.name().equalsIgnoreCase(table.name()))
                            .count()
                    > 1) {
                renamed.put(table.name(), table.name() + "#" + renamed.size());
            }
            for (String schema : SCHEMAS) {
                sandbox.execute("CREATE VIEW %s.%s AS FROM %s(%s, %b)"
                        .formatted(
                                schema,
                                Syntax.quoted(renamed.getOrDefault(table.name(), table.name())),
                                ResultsFunction.NAME,
                                Literals.quote(table.name()),
                                schema.equals(RETAINED)));
            }
        }
        sandbox.rename(renamed);
        sandbox.knowColumns(current.stream()
                .collect(Collectors.toMap(
                        SqlTable::name,
                        table -> TableColumn.of(table).stream()
                                .map(TableColumn::name)
                                .toList())));
        defineColumns(current);
    }

    private static synchronized int oidOf(String task) {
        return OIDS.computeIfAbsent(task, _ -> FIRST_OID + OIDS.size());
    }

    private void defineColumns(List<SqlTable> current) throws SQLException {
        List<List<?>> rows = new ArrayList<>();
        for (SqlTable table : current) {
            int oid = oidOf(table.name());
            int place = 0;
            for (TableColumn column : TableColumn.of(table)) {
                rows.add(List.of(
                        oid,
                        table.name(),
                        ++place,
                        column.name(),
                        column.pgType().oid,
                        column.type().precision(),
                        column.type().scale()));
            }
        }
        define(
                "pg_task_columns(task_oid, task, place, name, type_oid, digits, scale)",
                List.of(0, "", 0, "", 0, 0, 0),
                rows.stream());
    }

    /** A view of constant rows. The sample gives it its types even if there are none. */
    private void define(String view, List<?> sample, Stream<List<?>> rows) throws SQLException {
        String values = Stream.concat(Stream.of(sample), rows)
                .map(row -> row.stream()
                        .map(cell -> cell instanceof String text ? Literals.quote(text) : String.valueOf(cell))
                        .collect(Collectors.joining(",", "(", ")")))
                .collect(Collectors.joining(","));
        sandbox.execute("CREATE OR REPLACE VIEW main." + view + " AS FROM (VALUES " + values + ") OFFSET 1");
    }
}
