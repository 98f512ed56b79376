package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites or refuses the terms that mean something else to DuckDB whatever their types, and that only a parser can find. */
final class Meanings {
    /**
     * DuckDB would make local times of a series of dates. A macro with typed overloads will not do: one is picked before
     * the type of an aggregate or of an outer query's column is known.
     */
    private static final String SERIES_START =
            "cast_to_type(it, struct_extract(row(it, null::timestamptz), if(typeof(it) = 'DATE' and typeof(a) = 'DATE', 2, 1)))";

    private static final String MILLISECONDS = "(?i)ms|msec.*|millisec.*";

    private Meanings() {}

    static void keepIn(Syntax syntax) throws SQLException {
        List<JsonNode> tables = syntax.tableFunctions();
        for (JsonNode term : syntax.terms()) {
            respellArguments(term, syntax);
            checkFrame(term, "start", syntax);
            checkFrame(term, "end", syntax);
            String respelled = tables.contains(term) ? null : respell(term);
            if (respelled != null) {
                syntax.replace(term, respelled);
            } else {
                RowComparisons.respell(term, syntax);
            }
        }
    }

    private static void respellArguments(JsonNode call, Syntax syntax) throws SQLException {
        JsonNode arguments = call.path("children");
        switch (text(call, "function_name") + "/" + arguments.size()) {
            case "generate_series/3" -> {
                // A bare constant is no date, and takes its type from the call.
                if (!is(arguments.path(0), "class", "CONSTANT")) {
                    syntax.replace(arguments.path(0), SERIES_START, List.of(arguments.path(1)));
                    if (!is(arguments.path(2), "class", "CONSTANT") && !Constants.isOfHours(arguments.path(2))) {
                        syntax.replace(
                                arguments.path(2), "pg_step(a, b, it)", List.of(arguments.path(0), arguments.path(1)));
                    }
                }
            }
            case "make_date/3", "make_timestamp/6" -> syntax.replace(arguments.path(0), "pg_year(it::bigint)");
            case "string_agg/2" -> syntax.replace(arguments.path(1), "coalesce(it, '')");
            default -> {}
        }
    }

    /** The parser makes a subquery of ANY's array, which has no place in the text, and no rows if the array is null. */
    static void keepNullArraysIn(Syntax syntax) throws SQLException {
        for (JsonNode any : syntax.terms()) {
            JsonNode items = any.at("/subquery/node/select_list/0");
            JsonNode array = items.at("/children/0");
            if (is(any, "subquery_type", "ANY")
                    && is(items, "function_name", "unnest")
                    && !items.path(Syntax.PLACE).canConvertToInt()
                    && !is(Plans.uncast(array), "type", "ARRAY_CONSTRUCTOR")) {
                syntax.replace(any, "case when a is not null then it end", List.of(array));
            }
        }
    }

    /** DuckDB adds a frame's days itself, where no repair reaches. */
    private static void checkFrame(JsonNode window, String edge, Syntax syntax) throws SQLException {
        JsonNode span = window.path(edge + "_expr");
        if (text(window, edge).matches("EXPR_.*_RANGE")
                && !Constants.isOfHours(span)
                && !Plans.valueOf(Plans.uncast(span)).isNumber()) {
            boolean back = is(window, edge, "EXPR_PRECEDING_RANGE") != is(window.at("/orders/0"), "type", "DESCENDING");
            syntax.replace(
                    window.at("/orders/0/expression"),
                    "pg_frame_key(it, " + (back ? "-" : "") + "try_cast(a as interval))",
                    List.of(span));
        }
    }

    private static @Nullable String respell(JsonNode term) {
        JsonNode first = term.at("/children/0");
        if (text(term, "type").matches("OPERATOR_IS(_NOT)?_NULL") && is(first, "function_name", "row")) {
            String test = is(term, "type", "OPERATOR_IS_NULL") ? " is null" : " is not null";
            return IntStream.rangeClosed(1, first.path("children").size())
                    .mapToObj(field -> "struct_extract(a, " + field + ")" + test)
                    .collect(Collectors.joining(" and "));
        }
        return switch (text(term, "function_name")) {
            case "generate_series" -> "unnest(it)";
            case "corr", "regr_slope" -> "nullif(it, 'nan'::double)";
            case "to_hex" -> "lower(right(it, if(typeof(a) = 'INTEGER', 8, 16)))";
            case "array_length" -> term.path("children").size() == 2 ? "nullif(it, 0)" : null;
            case "array_to_string" -> "if(a is null or b is null, null, coalesce(it, ''))";
            case "regexp_split_to_array" -> "if(b is null, null, it)";
            case "string_to_array" ->
                "case when a = '' then [] when b = '' and a is not null then [a] else string_split(a, coalesce(b, '')) end";
            case "split_part" -> "if(b = '', left(a, length(a) * (abs(c) = 1)::int), it)";
            case "array_cat" -> term.path("children").size() == 2 ? "if(a is null and b is null, null, it)" : null;
            // DuckDB folds this to a null before a plan shows it.
            case "||" ->
                term.path("children").valueStream().anyMatch(Meanings::isNullArray)
                        ? "if(a is null and b is null, null, array_cat(a, b))"
                        : null;
            case "regexp_split_to_table" -> "unnest(if(b is null, null, regexp_split_to_array(a, b)))";
            case "date_add" ->
                "if(typeof(a) = '" + Plans.TIMESTAMPTZ
                        + "', cast_to_type(pg_later(a::timestamptz, try_cast(b as interval)), it), it)";
            case "@>" -> "if(list_count(b) < len(b), a is null and null, it)";
            case "<@" -> "if(list_count(a) < len(a), b is null and null, it)";
            case "pg_date_part" ->
                Plans.valueOf(first).stringValue("").matches(MILLISECONDS) ? "microsecond(b) / 1000" : null;
            case "extract" ->
                Plans.valueOf(first).stringValue("").matches(MILLISECONDS) ? "microsecond(b) * 0.001" : null;
            case "quantile_disc", "quantile_cont" -> {
                // DuckDB turns the order round by negating the fraction, which does nothing to 0.
                if (is(term.at("/order_bys/orders/0"), "type", "DESCENDING") && isZero(first)) {
                    ((ObjectNode) term)
                            .put("function_name", "max")
                            .putArray("children")
                            .add(term.at("/order_bys/orders/0/expression"));
                    ((ObjectNode) term.path("order_bys")).putArray("orders");
                }
                yield null;
            }
            case "date_part" -> {
                // Dialect has respelt the other constants, whose fractions DuckDB would drop.
                if (!Plans.valueOf(Plans.uncast(first)).stringValue("").matches("(?i)epoch|julian")) {
                    throw SqlState.NOT_SUPPORTED.because(
                            "a part of a time must be a constant: use extract(hour from ...)");
                }
                yield null;
            }
            case "format" -> {
                if (!Plans.valueOf(first).stringValue("").matches("(?s)(?!.*%[-\\d$*]*[sIL%]).*\\{.*")) {
                    throw SqlState.NOT_SUPPORTED.because("format() is not supported: use concat() or printf()");
                }
                yield null;
            }
            case "json_object" -> {
                JsonNode keys = Plans.uncast(first);
                if (is(keys, "type", "ARRAY_CONSTRUCTOR")
                        || is(keys, "function_name", "array_agg")
                        || Plans.valueOf(keys).stringValue("").startsWith("{")) {
                    throw SqlState.NOT_SUPPORTED.because(
                            "json_object() takes a key and a value in turn, and no arrays of them");
                }
                yield null;
            }
            case "regexp_matches" ->
                throw SqlState.NOT_SUPPORTED.because("regexp_matches() is not supported: use ~ or regexp_extract()");
            default -> null;
        };
    }

    private static boolean isNullArray(JsonNode term) {
        return is(term.path("cast_type"), "id", "LIST")
                && term.at("/child/value/is_null").asBoolean(false);
    }

    private static boolean isZero(JsonNode term) {
        return Plans.valueOf(Plans.uncast(term)).asString("").matches("0(\\.0*)?");
    }
}
