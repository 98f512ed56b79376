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
    private Meanings() {}

    static void keepIn(Syntax syntax) throws SQLException {
        List<JsonNode> tables = syntax.tableFunctions();
        for (JsonNode term : syntax.terms()) {
            String respelled = tables.contains(term) ? null : respell(term);
            if (respelled != null) {
                syntax.replace(term, respelled);
            }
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
            case "string_to_array" -> "if(a = '', [], it)";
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
        return term.has("child")
                ? isZero(term.path("child"))
                : Plans.valueOf(term).asString("").matches("0(\\.0*)?");
    }
}
