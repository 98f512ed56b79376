package io.surety.postgres.engine;

import static java.util.Map.entry;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Keeps nested calls from growing exponentially, where a macro or {@link Meanings} writes an argument out several times. */
final class Nesting {
    /** Up to here copies are better, since {@link PlanFilters} cannot see through a lambda. */
    private static final int MAX_COPIES = 64;

    /** By function, how often each argument is written out. */
    private static final Map<String, List<Integer>> COPIES = Map.ofEntries(
            entry("//", List.of(1, 2)),
            entry("%", List.of(1, 2)),
            entry("mod", List.of(1, 2)),
            entry("@>", List.of(2, 3)),
            entry("<@", List.of(3, 2)),
            entry("array_cat", List.of(2, 2)),
            entry("array_to_string", List.of(3, 2)),
            entry("date_add", List.of(7, 12)),
            entry("date_bin", List.of(6, 13, 11)),
            entry("make_date", List.of(3)),
            entry("make_timestamp", List.of(3)),
            entry("pg_interval_over", List.of(1, 2)),
            entry("pg_later", List.of(4, 10)),
            entry("pg_over", List.of(1, 2)),
            entry("pg_round", List.of(4)),
            entry("pg_trunc", List.of(3, 5)),
            entry("quote_ident", List.of(4)),
            entry("regexp_replace", List.of(1, 1, 1, 2)),
            entry("regexp_split_to_array", List.of(1, 2)),
            entry("split_part", List.of(3, 2, 2)),
            entry("string_to_array", List.of(4, 2)),
            entry("to_hex", List.of(2)));

    private Nesting() {}

    static void boundIn(Syntax syntax) throws SQLException {
        var _ = bound(syntax.root(), syntax);
    }

    /** Gives the most copies that are still made of any part. */
    private static int bound(JsonNode node, Syntax syntax) throws SQLException {
        List<Integer> copies = COPIES.getOrDefault(Plans.text(node, "function_name"), List.of());
        List<JsonNode> parts = List.copyOf((copies.isEmpty() ? node : node.path("children")).values());
        int most = 1;
        for (int at = 0; at < parts.size(); at++) {
            int within = bound(parts.get(at), syntax);
            int made = within * (at < copies.size() ? copies.get(at) : 1);
            if (made > MAX_COPIES) {
                syntax.computeOnce(parts.get(at), node, "pg_argument_" + at);
                made = within;
            }
            most = Math.max(most, made);
        }
        return most;
    }
}
