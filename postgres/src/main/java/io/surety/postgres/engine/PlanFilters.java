package io.surety.postgres.engine;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Finds the rows that a query can use, in DuckDB's optimized plan. There constants are folded, and each filter is near
 * its scan. The filters still run, so whatever is not understood here only costs time.
 *
 * @param input the operator whose columns the conditions refer to
 */
record PlanFilters(JsonNode input) {
    private static final List<Box> ALL = List.of(Box.ALL);
    private static final BigDecimal FAR_SECONDS = BigDecimal.valueOf(1L << 40);

    /** By task. */
    static Map<String, List<Box>> wanted(JsonNode plans) {
        Map<String, List<Box>> wanted = new HashMap<>();
        plans.forEach(plan -> visit(plan, ALL, wanted));
        return wanted;
    }

    private static void visit(JsonNode operator, List<Box> used, Map<String, List<Box>> wanted) {
        if (is(operator, "type", "LOGICAL_GET") && is(operator, "name", ResultsFunction.NAME)) {
            wanted.computeIfAbsent(operator.at("/parameters/0/value").asString(""), _ -> new ArrayList<>())
                    .addAll(used);
        }
        for (JsonNode child : operator.path("children")) {
            List<Box> passing = switch (operator.path("type").asString("")) {
                case "LOGICAL_FILTER" -> Box.both(used, new PlanFilters(child).all(operator.path("expressions")));
                case "LOGICAL_PROJECTION" -> used;
                default -> ALL;
            };
            visit(child, passing, wanted);
        }
    }

    private static boolean is(JsonNode node, String field, String value) {
        return node.path(field).asString("").equals(value);
    }

    private List<Box> all(Iterable<JsonNode> conditions) {
        List<Box> boxes = ALL;
        for (JsonNode condition : conditions) {
            boxes = Box.both(boxes, passing(condition));
        }
        return boxes;
    }

    private List<Box> passing(JsonNode condition) {
        JsonNode left = condition.path("left");
        JsonNode right = condition.path("right");
        JsonNode children = condition.path("children");
        return switch (condition.path("type").asString("")) {
            case "CONJUNCTION_AND" -> all(children);
            case "CONJUNCTION_OR" ->
                children.valueStream().flatMap(child -> passing(child).stream()).toList();
            case "COMPARE_IN" ->
                children.valueStream()
                        .skip(1)
                        .flatMap(item -> equal(children.path(0), item).stream())
                        .toList();
            case "COMPARE_EQUAL" -> equal(left, right);
            case "COMPARE_LESSTHAN" -> ordered(left, right, false);
            case "COMPARE_LESSTHANOREQUALTO" -> ordered(left, right, true);
            case "COMPARE_GREATERTHAN" -> ordered(right, left, false);
            case "COMPARE_GREATERTHANOREQUALTO" -> ordered(right, left, true);
            case "COMPARE_BETWEEN" ->
                Box.both(
                        ordered(
                                condition.path("lower"),
                                condition.path("input"),
                                condition.path("lower_inclusive").asBoolean(false)),
                        ordered(
                                condition.path("input"),
                                condition.path("upper"),
                                condition.path("upper_inclusive").asBoolean(false)));
            default -> ALL;
        };
    }

    private List<Box> equal(JsonNode term, JsonNode constant) {
        JsonNode value = constant.at("/value/value");
        if (columnOf(term) >= 0 && Set.of("BIGINT", "VARCHAR").contains(typeOf(constant)) && !value.isMissingNode()) {
            return List.of(new Box(Box.ALL.from(), Box.ALL.until(), Map.of(columnOf(term), value.asString())));
        }
        return Box.both(ordered(term, constant, true), ordered(constant, term, true));
    }

    private List<Box> ordered(JsonNode low, JsonNode high, boolean orEqual) {
        BigDecimal bound = isTime(low) ? seconds(high) : isTime(high) ? seconds(low) : null;
        if (bound == null) {
            return ALL;
        }
        long floor = bound.setScale(0, RoundingMode.FLOOR).longValue();
        long ceiling = bound.setScale(0, RoundingMode.CEILING).longValue();
        return List.of(
                isTime(low)
                        ? new Box(Box.ALL.from(), orEqual ? floor : ceiling - 1, Map.of())
                        : new Box(orEqual ? ceiling : floor + 1, Box.ALL.until(), Map.of()));
    }

    /** Whether it is window_end, as a time or in epoch seconds. */
    private boolean isTime(JsonNode term) {
        return columnOf(is(term, "name", "epoch") ? term.at("/children/0") : term) == TableColumn.TIME;
    }

    private static @Nullable BigDecimal seconds(JsonNode constant) {
        JsonNode value = constant.at("/value/value");
        boolean micros = typeOf(constant).equals("TIMESTAMP WITH TIME ZONE");
        return value.isNumber()
                        && (micros || (typeOf(constant).equals("DOUBLE") && Double.isFinite(value.doubleValue())))
                ? value.decimalValue()
                        .movePointLeft(micros ? 6 : 0)
                        .min(FAR_SECONDS)
                        .max(FAR_SECONDS.negate())
                : null;
    }

    private static String typeOf(JsonNode constant) {
        return is(constant, "type", "VALUE_CONSTANT")
                ? constant.at("/value/type/id").asString("")
                : "";
    }

    /** The table's column that a term is, or -1. */
    private int columnOf(JsonNode term) {
        return is(term, "type", "BOUND_REF") ? columnAt(term.path("index").asInt(0)) : -1;
    }

    private int columnAt(int index) {
        PlanFilters below = new PlanFilters(input.at("/children/0"));
        return switch (input.path("type").asString("")) {
            case "LOGICAL_GET" ->
                input.path("column_indexes")
                        .path(input.path("projection_ids").path(index).asInt(index))
                        .path("index")
                        .asInt(-1);
            case "LOGICAL_PROJECTION" ->
                below.columnOf(input.path("expressions").path(index));
            case "LOGICAL_FILTER" ->
                below.columnAt(input.path("projection_map").path(index).asInt(index));
            default -> -1;
        };
    }
}
