package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.text;

import io.surety.query.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns terms of a plan back into syntax, so that DuckDB can work them out with no rows. A column stands for the earliest
 * time that it can take, and one that can take any retained time for the {@link #VARIABLE}.
 */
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

    private final Set<JsonNode> variables = new HashSet<>();
    private boolean whole = true;

    static Stream<JsonNode> partsOf(JsonNode term) {
        return term.isArray()
                ? term.valueStream()
                : PARTS.stream().filter(term::has).map(term::path);
    }

    /** How many columns the variable stands for. */
    int variables() {
        return variables.size();
    }

    /** False once a term had a part with no known value. */
    boolean isWhole() {
        return whole;
    }

    JsonNode of(JsonNode term, Operator input) {
        if (term.isArray()) {
            return Json.MAPPER
                    .createArrayNode()
                    .addAll(term.valueStream().map(item -> of(item, input)).toList());
        }
        String kind = text(term, "expression_class").replace("BOUND_", "");
        if (Plans.checksOneRow(term)) {
            return of(term.path("else_expr"), input);
        } else if (kind.equals("REF")) {
            return ofReference(term, input);
        }
        ObjectNode made = node(kind, kind.equals("FUNCTION") ? kind : text(term, "type"));
        PARTS.stream().filter(term::has).forEach(part -> made.set(part, of(term.path(part), input)));
        return switch (kind) {
            case "CONSTANT" -> cast(made.set("value", term.path("value")), Plans.fullTypeOf(term));
            case "CAST" -> cast(made.path("child"), Plans.fullTypeOf(term));
            case "FUNCTION" -> made.put("function_name", text(term, "name"));
            default -> made;
        };
    }

    private JsonNode ofReference(JsonNode column, Operator input) {
        PlanFilters filters = new PlanFilters(input);
        JsonNode origin = filters.originOf(column);
        String type = Plans.typeOf(column);
        Optional<Picks.Kind> picking =
                input.picking().filter(_ -> type.matches("VARCHAR|" + Picks.TYPES) && filters.followsTime(column));
        if (origin != null && !origin.isMissingNode() && !type.equals(Plans.TIMESTAMPTZ) && picking.isEmpty()) {
            return of(origin, input.child(0));
        } else if (!type.equals("VARCHAR")) {
            return ofColumn(column, input);
        }
        int index = column.path("index").asInt(0);
        JsonNode call = input.node().path("expressions").path(index - input.count("groups"));
        String aggregate = input.type().equals("AGGREGATE_AND_GROUP_BY") ? text(call, "name") : "";
        if (input.isJoin()) {
            return of(
                    ((ObjectNode) column.deepCopy()).put("index", input.columnAtItsSide(index)),
                    input.child(input.sideOf(index)));
        } else if (aggregate.equals("first")) {
            // It gives a subquery's one row.
            return of(call.at("/children/0"), input.child(0));
        }
        Optional<String> picked = (aggregate.matches(Picks.CALLS) ? Optional.of(Picks.Kind.CALL) : picking)
                .flatMap(input.evidence()::pickedText);
        whole &= picked.isPresent();
        return constant(picked.orElse(""), type);
    }

    private JsonNode ofColumn(JsonNode column, Operator input) {
        long earliest = Times.TO_COMPUTE.of(column, input).stream()
                .mapToLong(Box::from)
                .filter(from -> from != Box.ALL.from())
                .min()
                .orElse(Box.ALL.from());
        String type = Plans.typeOf(column);
        whole &= earliest != Box.UNCLEAR.from()
                && type.matches(earliest == Box.ALL.from() ? Plans.TIMESTAMPTZ : Picks.TYPES);
        if (earliest == Box.ALL.from()) {
            variables.add(column.path("index"));
            ObjectNode variable = node("COLUMN_REF", "COLUMN_REF");
            variable.putArray("column_names").add(VARIABLE);
            return variable;
        }
        return cast(
                type.matches("DOUBLE|BIGINT") ? constant(earliest, "BIGINT") : time(earliest),
                Plans.fullTypeOf(column));
    }

    /** Puts a time in the variable's place. */
    static JsonNode at(long second, JsonNode formula) {
        Plans.within(formula)
                .filter(part -> part.has("column_names"))
                .forEach(variable -> ((ObjectNode) variable).removeAll().setAll(time(second)));
        return formula;
    }

    private static ObjectNode time(long second) {
        ObjectNode time = node("FUNCTION", "FUNCTION").put("function_name", "to_timestamp");
        time.putArray("children").add(constant(second, "BIGINT"));
        return time;
    }

    private static JsonNode constant(Object value, String type) {
        return node("CONSTANT", "VALUE_CONSTANT")
                .set(
                        "value",
                        Json.MAPPER.valueToTree(Map.of("is_null", false, "value", value, "type", Map.of("id", type))));
    }

    static JsonNode comparison(String type, JsonNode left, JsonNode right) {
        return node("COMPARISON", type).set("left", left).set("right", right);
    }

    private static JsonNode cast(JsonNode term, JsonNode type) {
        return node("CAST", "OPERATOR_CAST").set("child", term).set("cast_type", type);
    }

    private static ObjectNode node(String kind, String type) {
        return Json.MAPPER.createObjectNode().put("class", kind).put("type", type);
    }
}
