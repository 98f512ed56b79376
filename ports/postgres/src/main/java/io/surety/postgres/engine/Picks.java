package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The earliest times that a query's calls like max and its subqueries with one value, LIMIT, DISTINCT ON or {@link Ranks} gave as it ran. A plan does not say where they were written, so they go by type. */
final class Picks {
    /** The types that pg_seconds takes. */
    static final String TYPES = "TIMESTAMP WITH TIME ZONE|TIMESTAMP|DATE|DOUBLE|BIGINT";

    static final String CALLS = "max|arg_max|max_by|(first|last|nth)_value";

    private static final Pattern KEY = Pattern.compile("(CALL|LIMIT|RANK|SCALAR)(VARCHAR|" + TYPES + ")");

    enum Kind {
        CALL,
        LIMIT,
        RANK,
        SCALAR
    }

    private final Map<String, Double> earliest = new HashMap<>();
    private final Map<String, String> leastTexts = new HashMap<>();

    void register(Connection connection) throws SQLException {
        register(connection, "pg_note", Double.class, earliest);
        register(connection, "pg_note_text", String.class, leastTexts);
        DuckDBDriver.clearFunctionsRegistry();
    }

    private static <T extends Comparable<T>> void register(
            Connection connection, String name, Class<T> type, Map<String, T> least) throws SQLException {
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(name)
                    .withParameters(String.class, type)
                    .withReturnType(Boolean.class)
                    .withNullInNullOut()
                    .withFunction((@Nullable String key, @Nullable T value) -> {
                        if (key != null && value != null && KEY.matcher(key).matches()) {
                            least.merge(key, value, BinaryOperator.minBy(Comparator.<T>naturalOrder()));
                        }
                        return true;
                    })
                    .register(connection);
        }
    }

    /** Forgets the last query, and gives this one in a form that notes its picks. */
    String notedIn(String sql, long lastRank, Sandbox sandbox) throws SQLException {
        earliest.clear();
        leastTexts.clear();
        Syntax syntax = new Syntax(sql, sandbox);
        for (JsonNode term : syntax.terms()) {
            if (Plans.text(term, "function_name").matches(CALLS)) {
                syntax.replace(term, "pg_noted('" + Kind.CALL + "', it)");
            } else if (is(term, "subquery_type", "SCALAR")) {
                syntax.selectFrom(term.at("/subquery/node"), "pg_noted('" + Kind.SCALAR + "', columns(*))");
            }
        }
        for (JsonNode query : syntax.subqueries()) {
            String ranks = ranksOf(query);
            if (query.path("modifiers")
                    .valueStream()
                    .anyMatch(clause -> is(clause, "type", "LIMIT_MODIFIER")
                            || !clause.path("distinct_on_targets").isEmpty())) {
                syntax.selectFrom(query, "pg_noted('" + Kind.LIMIT + "', columns(*))");
            }
            if (lastRank > 0 && !ranks.isEmpty()) {
                syntax.selectFrom(
                        query,
                        "pg_noted(if(least(%s) <= %s, '%s', null), columns(*))".formatted(ranks, lastRank, Kind.RANK));
            }
        }
        return syntax.spell();
    }

    /** The columns in which a query gives its ranks. One with no name, as in QUALIFY, counts as the first. */
    private static String ranksOf(JsonNode query) {
        return Syntax.ownParts(query)
                .filter(term -> Plans.text(term, "type").matches(Ranks.TYPES))
                .map(rank -> Plans.text(rank, "alias"))
                .map(name -> name.isEmpty() ? "1" : Syntax.quoted(name))
                .collect(Collectors.joining(", "));
    }

    Optional<String> leastText(Kind kind) {
        return Optional.ofNullable(leastTexts.get(kind + "VARCHAR"));
    }

    /** In seconds. Empty if none gave anything. */
    Optional<Double> earliest(Kind kind, String type) {
        return Optional.ofNullable(earliest.get(kind + type));
    }
}
