package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import tools.jackson.databind.JsonNode;

/** The earliest times that a query's calls like max and its subqueries with LIMIT or DISTINCT ON gave as it ran. A plan does not say where they were written, so they go by type. */
final class Picks {
    /** The types that pg_seconds takes. */
    static final String TYPES = "TIMESTAMP WITH TIME ZONE|TIMESTAMP|DATE|DOUBLE|BIGINT";

    static final String CALLS = "max|arg_max|max_by|(first|last|nth)_value";

    private static final Pattern KEY = Pattern.compile("(CALL|LIMIT)(" + TYPES + ")");

    enum Kind {
        CALL,
        LIMIT
    }

    private final Map<String, Double> earliest = new HashMap<>();

    void register(Connection connection) throws SQLException {
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName("pg_note")
                    .withParameters(String.class, Double.class)
                    .withReturnType(Boolean.class)
                    .withNullInNullOut()
                    .withFunction((String key, Double seconds) -> {
                        if (KEY.matcher(key).matches()) {
                            earliest.merge(key, seconds, Math::min);
                        }
                        return true;
                    })
                    .register(connection);
        }
        DuckDBDriver.clearFunctionsRegistry();
    }

    /** Forgets the last query, and gives this one in a form that notes its picks. */
    String notedIn(String sql, Sandbox sandbox) throws SQLException {
        earliest.clear();
        Syntax syntax = new Syntax(sql, sandbox);
        for (JsonNode term : syntax.terms()) {
            if (Plans.text(term, "function_name").matches(CALLS)) {
                syntax.replace(term, "pg_noted('" + Kind.CALL + "', it)");
            }
        }
        for (JsonNode query : syntax.subqueries()) {
            if (query.path("modifiers")
                    .valueStream()
                    .anyMatch(clause -> is(clause, "type", "LIMIT_MODIFIER")
                            || !clause.path("distinct_on_targets").isEmpty())) {
                syntax.selectFrom(query, "pg_noted('" + Kind.LIMIT + "', columns(*))");
            }
        }
        return syntax.spell();
    }

    /** In seconds. Empty if none gave anything. */
    Optional<Double> earliest(Kind kind, String type) {
        return Optional.ofNullable(earliest.get(kind + type));
    }
}
