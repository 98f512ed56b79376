package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites or refuses the terms that mean something else to DuckDB whatever their types, and that only a parser can find. */
final class Meanings {
    private static final Map<String, String> SIGNS = Map.of(
            "COMPARE_EQUAL", "=",
            "COMPARE_NOTEQUAL", "<>",
            "COMPARE_LESSTHAN", "<",
            "COMPARE_LESSTHANOREQUALTO", "<=",
            "COMPARE_GREATERTHAN", ">",
            "COMPARE_GREATERTHANOREQUALTO", ">=");

    private Meanings() {}

    static void keepIn(Syntax syntax) throws SQLException {
        List<JsonNode> tables = syntax.tableFunctions();
        for (JsonNode term : syntax.terms()) {
            String respelled = tables.contains(term) ? null : respell(term);
            if (respelled != null) {
                syntax.replace(term, respelled);
            } else if (is(term, "subquery_type", "ANY")) {
                keepNullArray(term, syntax);
            } else if (is(term.path("left"), "function_name", "row")
                    && is(term.path("right"), "function_name", "row")) {
                compareByField(term, syntax);
            }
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

    /** To DuckDB, a null in a row is a value like any other. */
    private static void compareByField(JsonNode comparison, Syntax syntax) throws SQLException {
        String sign = SIGNS.get(text(comparison, "type"));
        int width = comparison.at("/left/children").size();
        List<JsonNode> fields = Stream.of("left", "right")
                .flatMap(side -> comparison.path(side).path("children").valueStream())
                .toList();
        if (sign == null || width == 0 || fields.size() != 2 * width || fields.size() > Syntax.MAX_ARGUMENTS) {
            return;
        }
        String pair = switch (sign) {
            case "=" -> "%c = %c and (%s)";
            case "<>" -> "%c <> %c or (%s)";
            default -> "%1$c " + sign.charAt(0) + " %2$c or %1$c = %2$c and (%3$s)";
        };
        String template = "%c %s %c".formatted('a' + width - 1, sign, 'a' + 2 * width - 1);
        for (int field = width - 2; field >= 0; field--) {
            template = pair.formatted('a' + field, 'a' + width + field, template);
        }
        syntax.replace(comparison, template, fields);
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
            case "regexp_matches" ->
                throw SqlState.NOT_SUPPORTED.because("regexp_matches() is not supported: use ~ or regexp_extract()");
            default -> null;
        };
    }

    private static boolean isZero(JsonNode term) {
        return Plans.valueOf(Plans.uncast(term)).asString("").matches("0(\\.0*)?");
    }
}
