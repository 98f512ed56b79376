package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.TIMESTAMPTZ;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;
import static io.surety.postgres.engine.Plans.typeOfConstant;

import io.surety.postgres.link.SqlTable;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the rows that can pass the filter on a scan, in DuckDB's optimized plan. There constants are folded, and each filter
 * is as near its scan as it may be. The filter still runs, so a condition that is not understood here passes everything.
 */
record PlanFilters(Operator scan, Rising rising) {
    private static final List<Box> ALL = List.of(Box.ALL);
    private static final BigDecimal FAR_SECONDS = BigDecimal.valueOf(-Box.LONG_AGO);

    /** A condition that definitions make this many times larger is left out, or nested ones could grow exponentially. */
    private static final int MAX_GROWTH = 100;

    static List<Box> of(Operator scan, Rising rising) throws SQLException {
        // DuckDB keeps a filter that might fail above a projection.
        return new PlanFilters(scan, rising)
                .all(scan.above()
                        .takeWhile(step -> step.type().matches("FILTER|PROJECTION"))
                        .filter(step -> step.type().equals("FILTER"))
                        .flatMap(filter -> filter.node()
                                .path("expressions")
                                .valueStream()
                                .map(condition -> overScan(
                                        condition,
                                        filter.child(0),
                                        MAX_GROWTH * Plans.within(condition).count())))
                        .toList());
    }

    /** A term, with the definitions of its columns in their places. */
    private static JsonNode overScan(JsonNode given, Operator input, long maxParts) {
        if (input.isScan()) {
            return given;
        }
        JsonNode term = given.deepCopy();
        for (JsonNode column : Plans.columns(term).toList()) {
            // A lambda's parameter looks like a column, and may have no definition.
            new Operator.Read(column, input)
                    .sources()
                    .filter(source -> source.term().isObject())
                    .forEach(source -> ((ObjectNode) column).removeAll().setAll((ObjectNode)
                            source.term().deepCopy()));
        }
        return Plans.within(term).count() > maxParts
                ? MissingNode.getInstance()
                : overScan(term, input.child(0), maxParts);
    }

    private List<Box> all(Iterable<JsonNode> conditions) throws SQLException {
        List<Box> boxes = ALL;
        for (JsonNode condition : conditions) {
            boxes = Box.both(boxes, passing(condition));
        }
        return boxes;
    }

    private List<Box> passing(JsonNode condition) throws SQLException {
        JsonNode left = condition.path("left");
        JsonNode right = condition.path("right");
        JsonNode children = condition.path("children");
        return switch (text(condition, "type")) {
            case "CONJUNCTION_AND" -> all(children);
            case "CONJUNCTION_OR" -> {
                List<Box> boxes = new ArrayList<>();
                for (JsonNode child : children) {
                    boxes.addAll(passing(child));
                }
                yield boxes;
            }
            case "COMPARE_IN" -> {
                List<Box> boxes = new ArrayList<>();
                for (int item = 1; item < children.size(); item++) {
                    boxes.addAll(equal(children.path(0), children.path(item)));
                }
                yield boxes;
            }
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

    private List<Box> equal(JsonNode term, JsonNode constant) throws SQLException {
        JsonNode value = Plans.valueOf(constant);
        if (columnOf(term) >= 0
                && Set.of("BIGINT", "VARCHAR").contains(typeOfConstant(constant))
                && !value.isMissingNode()) {
            return List.of(new Box(Box.ALL.from(), Box.ALL.until(), Map.of(columnOf(term), value.asString())));
        }
        return Box.both(ordered(term, constant, true), ordered(constant, term, true));
    }

    private List<Box> ordered(JsonNode low, JsonNode high, boolean orEqual) throws SQLException {
        BigDecimal bound = isTime(low) ? seconds(high) : isTime(high) ? seconds(low) : null;
        if (bound != null) {
            long floor = bound.setScale(0, RoundingMode.FLOOR).longValue();
            long ceiling = bound.setScale(0, RoundingMode.CEILING).longValue();
            long first = isStream() ? floor : orEqual ? ceiling : floor + 1;
            return List.of(
                    isTime(low)
                            ? Box.between(Box.ALL.from(), orEqual ? floor : ceiling - 1)
                            : Box.between(first, Box.ALL.until()));
        } else if (is(high, "name", "least") && isTime(high.at("/children/0"))) {
            return ordered(low, high.at("/children/0"), orEqual);
        } else if ((hasValue(low) && direction(high) > 0) || (hasValue(high) && direction(low) < 0)) {
            long start = rising.start(orEqual ? "COMPARE_LESSTHANOREQUALTO" : "COMPARE_LESSTHAN", low, high);
            return List.of(Box.between(isStream() ? start - 1 : start, Box.ALL.until()));
        }
        return ALL;
    }

    /** Its times have fractions, so a second may pass in part. */
    private boolean isStream() {
        return rising.table().kind() == SqlTable.Kind.STREAM;
    }

    private static boolean hasValue(JsonNode term) {
        return Rising.isConstant(term) && !Plans.valueOf(term).isMissingNode();
    }

    private int direction(JsonNode term) {
        return Plans.columns(term).allMatch(this::isTime) ? Rising.direction(term) : 0;
    }

    /** Whether it is window_end or a stream's time, as a time or in epoch seconds. */
    private boolean isTime(JsonNode term) {
        return rising.table().rangesOver(columnOf(is(term, "name", "epoch") ? term.at("/children/0") : term));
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
        return new Operator.Read(term, scan).tableColumn();
    }
}
