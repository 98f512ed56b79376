package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Names every selected column as PostgreSQL does. DuckDB goes by a term's whole text, so a name would find another column. */
final class Names {
    /** Stands around the constant of a parameter that may be a whole column, which would be named after its type. */
    static final String PARAMETER = "pg_parameter";

    private static final String NONE = "?column?";

    /** The parser's spelling of INTERVAL '1' DAY and the like. */
    private static final String INTERVAL = "to_(year|month|day|hour|minute|second)s";

    private Names() {}

    static void giveIn(Syntax syntax) throws SQLException {
        syntax.selected()
                .filter(column ->
                        is(column, "alias", "") && !text(column, "class").matches("STAR|COLUMN_REF"))
                // COLUMNS(...) stands for several, each with its own name.
                .filter(column -> Syntax.ownParts(column)
                        .noneMatch(part -> part.path("columns").asBoolean(false)))
                .forEach(column -> ((ObjectNode) column).put("alias", of(column)));
        syntax.terms().forEach(term -> dropUnused(term.at("/subquery/node")));
        dropMarks(syntax);
    }

    /** Those that only tell a name. */
    private static void dropMarks(Syntax syntax) throws SQLException {
        for (JsonNode term : syntax.terms()) {
            if (is(term, "function_name", PARAMETER)) {
                syntax.replace(term, "a");
            }
        }
        Plans.within(syntax.root())
                .filter(type -> is(type, "id", "UNBOUND") && is(type.path("type_info"), "name", "pg_varchar"))
                .toList()
                .forEach(type -> ((ObjectNode) type).put("id", "VARCHAR").putNull("type_info"));
    }

    /** In a subquery that is a term, DuckDB would find a selected column's name before the outer query's column. */
    private static void dropUnused(JsonNode query) {
        Set<String> used = Stream.of("modifiers", "group_expressions", "qualify")
                .flatMap(clause -> Plans.within(query.path(clause)))
                .map(Names::ofColumn)
                .collect(Collectors.toSet());
        query.path("select_list")
                .valueStream()
                .filter(column -> !used.contains(text(column, "alias")))
                .forEach(column -> ((ObjectNode) column).put("alias", ""));
    }

    /** Without its table's. Empty for any other term. */
    static String ofColumn(JsonNode term) {
        JsonNode names = term.path("column_names");
        return names.path(names.size() - 1).stringValue("");
    }

    /** What a client is told of DuckDB's labels, which number the namesakes in a subquery, and count VALUES from 0. */
    static String shown(String label, List<String> earlier, SqlText query) {
        String name = Cases.plain(label);
        String stem = name.replaceFirst("_\\d+$", "");
        if (query.plain(query.code()).contains(name)) {
            return name;
        } else if (name.matches("col\\d{1,4}") && query.code().contains("values")) {
            return "column" + (Integer.parseInt(name.substring("col".length())) + 1);
        }
        return earlier.contains(stem) ? stem : name;
    }

    private static String of(JsonNode term) {
        return own(term).orElseGet(() -> switch (text(term, "class")) {
            case "CAST" -> isConstant(term) ? NONE : ofType(term.path("cast_type"));
            case "CASE" -> "case";
            default -> text(term, "function_name").matches(INTERVAL) ? "interval" : NONE;
        });
    }

    /** The name that a cast of this term keeps. */
    private static Optional<String> own(JsonNode term) {
        return switch (text(term, "class")) {
            case "COLUMN_REF" -> Optional.of(ofColumn(term));
            // The parser makes these of date() and if().
            case "CAST", "COLLATE" ->
                is(term.path("cast_type"), "id", "DATE")
                                && !hasPlace(term)
                                && !is(term.path("child"), "class", "CONSTANT")
                        ? Optional.of("date")
                        : own(term.path("child"));
            case "CASE" -> !hasPlace(term) ? Optional.of("if") : own(term.path("else_expr"));
            case "FUNCTION", "WINDOW" -> ofCall(term);
            case "SUBQUERY" ->
                switch (text(term, "subquery_type")) {
                    case "SCALAR" -> Optional.of(ofFirstColumn(term.at("/subquery/node")));
                    case "EXISTS" -> Optional.of("exists");
                    default -> Optional.empty();
                };
            default ->
                switch (text(term, "type")) {
                    case "OPERATOR_COALESCE" -> Optional.of("coalesce");
                    case "ARRAY_CONSTRUCTOR" -> Optional.of("array");
                    case "GROUPING_FUNCTION" -> Optional.of("grouping");
                    case "ARRAY_EXTRACT", "ARRAY_SLICE" -> own(term.at("/children/0"));
                    case "STRUCT_EXTRACT" ->
                        Plans.valueOf(term.at("/children/1")).stringValueOpt();
                    default -> Optional.empty();
                };
        };
    }

    private static String ofFirstColumn(JsonNode query) {
        if (!query.has("select_list")) {
            return query.has("left") || query.has("children")
                    ? ofFirstColumn(query.has("left") ? query.path("left") : query.at("/children/0"))
                    : NONE;
        }
        JsonNode column = query.at("/select_list/0");
        if (is(column.path("else_expr"), "function_name", "array_agg") && !hasPlace(column)) {
            // The parser's spelling of ARRAY(SELECT ...).
            return "array";
        }
        return is(column, "alias", "") ? of(column) : text(column, "alias");
    }

    /** Undoes the renaming by the parser and by {@link Dialect}. */
    private static Optional<String> ofCall(JsonNode call) {
        String name = text(call, "function_name");
        boolean isSyntax = is(call, "schema", "main");
        if (call.path("is_operator").asBoolean(false)
                || name.matches("\\W+|list_value|regexp_full_match|(not_)?i?like_escape")
                || name.matches(INTERVAL + "|" + PARAMETER)) {
            return Optional.empty();
        }
        return Optional.of(
                switch (name) {
                    case "count_star" -> "count";
                    case "date_part" -> isSyntax ? "extract" : name;
                    case "pg_date_part" -> "date_part";
                    case "trim" -> "btrim";
                    case "quantile_cont", "quantile_disc" ->
                        call.at("/order_bys/orders").isEmpty() ? name : name.replace("quantile", "percentile");
                    default -> name;
                });
    }

    /** The parser makes casts of TRUE and FALSE, and {@link Dialect} makes one of 1e3. */
    private static boolean isConstant(JsonNode cast) {
        return cast.path("try_cast").asBoolean(false)
                || (is(cast.path("cast_type"), "id", "BOOLEAN") && !hasPlace(cast));
    }

    private static boolean hasPlace(JsonNode term) {
        return term.path(Syntax.PLACE).canConvertToInt();
    }

    private static String ofType(JsonNode type) {
        String id = text(type, "id");
        return switch (id) {
            case "LIST" -> ofType(type.at("/type_info/child_type"));
            case "UNBOUND" -> text(type.path("type_info"), "name").replace("pg_", "");
            default -> Plans.pgName(id).orElse(id.toLowerCase(Locale.ROOT));
        };
    }
}
