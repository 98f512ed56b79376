package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /** Where more follows a choice, its longest word need not give the longest match. */
    private static final Pattern CHOICE_OF_WORDS =
            Pattern.compile("((?:\\^?\\((?:\\?:)?)?)([^\\\\^$.*+?(){}\\[\\]]*+)(\\)?)");

    private Meanings() {}

    static void keepIn(Syntax syntax) throws SQLException {
        List<JsonNode> tables = syntax.tableFunctions();
        for (JsonNode term : syntax.terms()) {
            respellArguments(term, syntax);
            String respelled = tables.contains(term) ? null : respell(term);
            if (respelled != null) {
                syntax.replace(term, respelled);
            } else if (is(term, "subquery_type", "ANY")) {
                keepNullArray(term, syntax);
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
                }
            }
            case "make_date/3", "make_timestamp/6" -> syntax.replace(arguments.path(0), "pg_year(it::bigint)");
            case "string_agg/2" -> syntax.replace(arguments.path(1), "coalesce(it, '')");
            case "regexp_replace/3", "regexp_split_to_array/2", "regexp_split_to_table/2" ->
                putLongestFirst(arguments.path(1), syntax);
            case "regexp_replace/4" -> {
                if (Plans.valueOf(arguments.path(3)).stringValue("?").matches("[cgimns]*")) {
                    putLongestFirst(arguments.path(1), syntax);
                }
            }
            default -> {}
        }
    }

    /** Of a pattern's alternatives PostgreSQL takes the longest, and DuckDB the first. */
    private static void putLongestFirst(JsonNode pattern, Syntax syntax) throws SQLException {
        Matcher choice =
                CHOICE_OF_WORDS.matcher(Plans.valueOf(Plans.uncast(pattern)).stringValue(""));
        if (choice.matches() && choice.group(2).contains("|")) {
            String sorted = Stream.of(choice.group(2).split("\\|", -1))
                    .sorted(Comparator.comparingInt(String::length).reversed())
                    .collect(Collectors.joining("|", choice.group(1), choice.group(3)));
            syntax.replace(Plans.uncast(pattern), Literals.quote(sorted));
        }
    }

    /** The parser makes a subquery of ANY's array, which has no place in the text, and no rows if the array is null. */
    private static void keepNullArray(JsonNode any, Syntax syntax) throws SQLException {
        JsonNode items = any.at("/subquery/node/select_list/0");
        JsonNode array = items.at("/children/0");
        if (is(items, "function_name", "unnest")
                && !items.path(Syntax.PLACE).canConvertToInt()
                && !is(Plans.uncast(array), "type", "ARRAY_CONSTRUCTOR")) {
            syntax.replace(any, "case when a is not null then it end", List.of(array));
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
            case "array_to_string", "regexp_split_to_array" -> "if(b is null, null, it)";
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
            case "extract" ->
                Plans.valueOf(first).stringValue("").matches("(?i)ms|msec.*|millisec.*")
                        ? "microsecond(b) * 0.001"
                        : null;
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

    /** A subquery's column that a call gives is named after its function, which shows in the JSON of its row. */
    static void nameCalls(Syntax syntax) {
        if (syntax.terms().stream()
                .noneMatch(term -> text(term, "function_name").matches("(row_)?to_json"))) {
            return;
        }
        Plans.within(syntax.root())
                .map(query -> query.path("select_list"))
                .forEach(columns -> columns.forEach(call -> {
                    String name = text(call, "function_name");
                    if (is(call, "alias", "")
                            && name.matches("\\w+")
                            && columns.valueStream()
                                            .filter(other ->
                                                    is(other, "function_name", name) || is(other, "alias", name))
                                            .count()
                                    == 1) {
                        ((ObjectNode) call).put("alias", name.replace("_star", ""));
                    }
                }));
    }

    private static boolean isZero(JsonNode term) {
        return Plans.valueOf(Plans.uncast(term)).asString("").matches("0(\\.0*)?");
    }
}
