package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.text;

import io.surety.query.Json;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns terms of a plan back into syntax, so that DuckDB can work them out with the {@link #VARIABLE} for their column. */
final class Formula {
    static final String VARIABLE = "moment";

    private static final List<String> PARTS = List.of(
            "child",
            "children",
            "left",
            "right",
            "input",
            "lower",
            "upper",
            "case_checks",
            "when_expr",
            "then_expr",
            "else_expr");

    private Formula() {}

    static Stream<JsonNode> partsOf(JsonNode term) {
        return term.isArray()
                ? term.valueStream()
                : PARTS.stream().filter(term::has).map(term::path);
    }

    static JsonNode comparison(String type, JsonNode left, JsonNode right) {
        return node("COMPARISON", type).set("left", of(left)).set("right", of(right));
    }

    private static JsonNode of(JsonNode term) {
        return switch (text(term, "expression_class")) {
            case "BOUND_REF" -> {
                ObjectNode variable = node("COLUMN_REF", "COLUMN_REF");
                variable.putArray("column_names").add(VARIABLE);
                yield variable;
            }
            case "BOUND_CONSTANT" -> cast(node("CONSTANT", "VALUE_CONSTANT").set("value", term.path("value")), term);
            case "BOUND_CAST" -> cast(of(term.path("child")), term);
            default -> {
                // A macro may hide the function that the plan means.
                ObjectNode call = node("FUNCTION", "FUNCTION")
                        .put("catalog", "system")
                        .put("schema", "main")
                        .put("function_name", text(term, "name"));
                call.putArray("children")
                        .addAll(term.path("children")
                                .valueStream()
                                .map(Formula::of)
                                .toList());
                yield call;
            }
        };
    }

    private static JsonNode cast(JsonNode term, JsonNode like) {
        return node("CAST", "OPERATOR_CAST").set("child", term).set("cast_type", Plans.fullTypeOf(like));
    }

    private static ObjectNode node(String kind, String type) {
        return Json.MAPPER.createObjectNode().put("class", kind).put("type", type);
    }
}
