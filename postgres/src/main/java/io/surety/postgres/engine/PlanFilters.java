package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;
import static io.surety.postgres.engine.Plans.typeOfConstant;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the rows that a query can use, in DuckDB's optimized plan. There constants are folded, and each filter is near
 * its scan. The filters still run, so whatever is not understood here only costs time, unless it is a range of time: that might
 * reach into results that are gone, and is marked as {@link Box#UNCLEAR}.
 *
 * @param input the operator whose columns the conditions refer to
 */
record PlanFilters(JsonNode input) {
    private static final List<Box> ALL = List.of(Box.ALL);
    private static final List<Box> UNCLEAR = List.of(Box.UNCLEAR);
    private static final String TIMESTAMPTZ = "TIMESTAMP WITH TIME ZONE";
    private static final BigDecimal FAR_SECONDS = BigDecimal.valueOf(1L << 40);

    /** A range of what one of these makes of a time is a range of time, which a range of its hour or weekday is not. */
    private static final Pattern KEEPS_ORDER = Pattern.compile(
            "timezone|epoch.*|to_timestamp|date_trunc|time_bucket|age|year|floor|ceil|ceiling|round|trunc|[-+*/]+");

    /** By task. */
    static Map<String, List<Box>> wanted(List<JsonNode> plans) {
        Map<String, List<Box>> wanted = new HashMap<>();
        plans.forEach(plan -> visit(plan, ALL, wanted));
        return wanted;
    }

    private static void visit(JsonNode operator, List<Box> used, Map<String, List<Box>> wanted) {
        if (isScan(operator)) {
            wanted.computeIfAbsent(operator.at("/parameters/0/value").asString(""), _ -> new ArrayList<>())
                    .addAll(used);
        }
        JsonNode children = operator.path("children");
        for (int side = 0; side < children.size(); side++) {
            JsonNode child = children.get(side);
            List<Box> passing = switch (text(operator, "type")) {
                case "LOGICAL_FILTER" -> Box.both(used, new PlanFilters(child).all(operator.path("expressions")));
                case "LOGICAL_PROJECTION" -> used;
                // Others need all rows, and yet the range that is asked of them must be retained.
                default ->
                    Stream.concat(new PlanFilters(child).joining(operator, side).stream(), used.stream())
                            .distinct()
                            .toList();
            };
            visit(child, passing, wanted);
        }
    }

    private static boolean isScan(JsonNode operator) {
        return is(operator, "type", "LOGICAL_GET") && is(operator, "name", ResultsFunction.NAME);
    }

    /** A join with times that come from no task, such as a subquery's, gives a range, but not before it runs. */
    private List<Box> joining(JsonNode operator, int side) {
        boolean byTime = operator.path("conditions")
                .valueStream()
                .anyMatch(condition -> followsTime(condition.path(side == 0 ? "left" : "right")));
        return byTime && Plans.within(operator.path("children").path(1 - side)).noneMatch(PlanFilters::mayGiveResults)
                ? UNCLEAR
                : ALL;
    }

    private static boolean mayGiveResults(JsonNode operator) {
        return isScan(operator) || is(operator, "type", "LOGICAL_CTE_REF") || is(operator, "type", "LOGICAL_DELIM_GET");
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
        return switch (text(condition, "type")) {
            case "CONJUNCTION_AND" -> all(children);
            case "CONJUNCTION_OR" ->
                children.valueStream().flatMap(child -> passing(child).stream()).toList();
            case "COMPARE_IN" ->
                children.valueStream()
                        .skip(1)
                        .flatMap(item -> equal(children.path(0), item).stream())
                        .toList();
            case "COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM" -> equal(left, right);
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
        JsonNode value = Plans.valueOf(constant);
        if (columnOf(term) >= 0
                && Set.of("BIGINT", "VARCHAR").contains(typeOfConstant(constant))
                && !value.isMissingNode()) {
            return List.of(new Box(Box.ALL.from(), Box.ALL.until(), Map.of(columnOf(term), value.asString())));
        }
        return Box.both(ordered(term, constant, true), ordered(constant, term, true));
    }

    private List<Box> ordered(JsonNode low, JsonNode high, boolean orEqual) {
        BigDecimal bound = isTime(low) ? seconds(high) : isTime(high) ? seconds(low) : null;
        if (bound == null) {
            boolean isRange = (followsTime(low) && is(high, "type", "VALUE_CONSTANT"))
                    || (followsTime(high) && is(low, "type", "VALUE_CONSTANT"));
            return isRange ? UNCLEAR : ALL;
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

    /** Whether it is window_end, or rises or falls with it. */
    private boolean followsTime(JsonNode term) {
        if (is(term, "expression_class", "BOUND_CAST")) {
            return !text(term.path("return_type"), "id").matches("TIME( .*)?") && followsTime(term.path("child"));
        }
        JsonNode origin = originOf(term);
        if (origin != null) {
            return below().followsTime(origin);
        }
        return KEEPS_ORDER.matcher(text(term, "name")).matches()
                ? term.path("children").valueStream().anyMatch(this::followsTime)
                : columnOf(term) == TableColumn.TIME;
    }

    private static @Nullable BigDecimal seconds(JsonNode constant) {
        JsonNode value = Plans.valueOf(constant);
        boolean micros = typeOfConstant(constant).equals(TIMESTAMPTZ);
        return value.isNumber()
                        && (micros
                                || (typeOfConstant(constant).equals("DOUBLE") && Double.isFinite(value.doubleValue())))
                ? value.decimalValue()
                        .movePointLeft(micros ? 6 : 0)
                        .min(FAR_SECONDS)
                        .max(FAR_SECONDS.negate())
                : null;
    }

    /** The table's column that a term is, or -1. */
    private int columnOf(JsonNode term) {
        JsonNode origin = originOf(term);
        if (origin != null) {
            return below().columnOf(origin);
        } else if (!is(term, "type", "BOUND_REF")) {
            return -1;
        } else if (isScan(input)) {
            int index = term.path("index").asInt(0);
            return input.path("column_indexes")
                    .path(input.path("projection_ids").path(index).asInt(index))
                    .path("index")
                    .asInt(-1);
        }
        // Over a join or a union, any time counts that is not named as a task's own. All rows are read there anyway.
        boolean mayBeTime = is(term.path("return_type"), "id", TIMESTAMPTZ)
                && Plans.within(input)
                        .filter(PlanFilters::isScan)
                        .flatMap(scan -> scan.path("names").valueStream().skip(TableColumn.TIME + 1))
                        .noneMatch(term.path("alias")::equals);
        return mayBeTime ? TableColumn.TIME : -1;
    }

    /** What one of the input's columns is, in terms of {@link #below}. Null for other terms, and where that is not known. */
    private @Nullable JsonNode originOf(JsonNode term) {
        int index = term.path("index").asInt(0);
        return switch (is(term, "type", "BOUND_REF") ? text(input, "type") : "") {
            case "LOGICAL_PROJECTION" -> input.path("expressions").path(index);
            case "LOGICAL_AGGREGATE_AND_GROUP_BY" -> input.path("groups").path(index);
            case "LOGICAL_FILTER", "LOGICAL_WINDOW", "LOGICAL_TOP_N", "LOGICAL_LIMIT", "LOGICAL_DISTINCT" ->
                ((ObjectNode) term.deepCopy())
                        .put("index", input.path("projection_map").path(index).asInt(index));
            default -> null;
        };
    }

    private PlanFilters below() {
        return new PlanFilters(input.at("/children/0"));
    }
}
