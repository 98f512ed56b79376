package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.TIMESTAMPTZ;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;
import static io.surety.postgres.engine.Plans.typeOfConstant;

import io.surety.query.Json;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the rows that a query can use, in DuckDB's optimized plan. There constants are folded, and each filter is near
 * its scan. The filters still run, so whatever is not understood here only costs time, unless it is a range of time: that might
 * reach into results that are gone, and is {@link Box#UNCLEAR} until there is {@link Evidence}.
 *
 * @param input the operator whose columns the conditions refer to
 */
record PlanFilters(Operator input) {
    static final List<Box> ALL = List.of(Box.ALL);
    static final List<Box> UNCLEAR = List.of(Box.UNCLEAR);
    private static final BigDecimal FAR_SECONDS = BigDecimal.valueOf(1L << 40);

    /** What these make of a time comes round again, so a condition on it asks for no range. Any other may. */
    private static final Pattern RECURS = Pattern.compile(
            "%|(micro|milli)?second|minute|hour|day(of\\w+)?|isodow|dow|doy|week(day|ofyear)?|month|quarter|dayname|monthname|isfinite");

    /** A format of strftime that shows no year. */
    private static final Pattern RECURRING_FORMAT = Pattern.compile("(?:[^%]|%-?[aAbBdfgHIjmMpSuwzZ])*+");

    /** By task. */
    static Map<String, List<Box>> wanted(List<JsonNode> plans, Operator.Tasks tasks, Evidence evidence) {
        Map<String, List<Box>> wanted = new HashMap<>();
        plans.forEach(plan -> visit(new Operator(plan, null, tasks, evidence), ALL, true, wanted));
        return wanted;
    }

    /** The ranges that are asked of a step's scans, without those of {@link Matches}. */
    static List<Box> stated(Operator step, List<Box> used) {
        Map<String, List<Box>> wanted = new HashMap<>();
        visit(step, used, false, wanted);
        return wanted.values().stream().flatMap(List::stream).toList();
    }

    private static void visit(Operator step, List<Box> used, boolean matches, Map<String, List<Box>> wanted) {
        if (step.isScan()) {
            wanted.computeIfAbsent(step.task(), _ -> new ArrayList<>()).addAll(used);
        } else if (step.type().equals("DELIM_GET") && !ALL.containsAll(used)) {
            // What a subquery asks of a time of the query around it, it asks of that one's rows.
            IntStream.range(0, step.width())
                    .mapToObj(step::outerColumn)
                    .flatMap(Optional::stream)
                    .filter(outer -> new PlanFilters(outer.input()).followsTime(outer.term()))
                    .findFirst()
                    .ifPresent(outer -> visit(outer.input(), asking(used), matches, wanted));
        }
        JsonNode terms = step.node().path("expressions");
        for (int side = 0; side < step.count("children"); side++) {
            PlanFilters filters = new PlanFilters(step.child(side));
            List<Box> passing = switch (step.type()) {
                case "FILTER" -> filters.filtered(terms, used);
                case "PROJECTION" -> used;
                // Others need all rows, and yet the range that is asked of them must be retained.
                case "WINDOW" -> framed(step, Latest.askedBy(step, used));
                case "AGGREGATE_AND_GROUP_BY" -> filters.grouped(step, used);
                case "TOP_N", "ORDER_BY", "DISTINCT" -> asking(Latest.askedBy(step, used));
                default -> step.isJoin() ? filters.joined(step, side, used, matches) : asking(used);
            };
            visit(step.child(side), passing, matches, wanted);
        }
    }

    /** All rows are read, and these must be retained. */
    private static List<Box> asking(List<Box> ranges) {
        return Box.either(ALL, ranges);
    }

    private static List<Box> asking(List<Box> some, List<Box> more, List<Box> others) {
        return asking(Box.either(some, Box.either(more, others)));
    }

    private static List<Box> framed(Operator step, List<Box> used) {
        return asking(used, Reaches.ofFrames(step, used), Groups.askedBy(step));
    }

    private List<Box> grouped(Operator step, List<Box> used) {
        JsonNode keys = step.node().path("groups");
        return asking(used, Reaches.addsUp(step) ? Reaches.ofGroups(keys, input, used) : ALL, Groups.askedBy(step));
    }

    private List<Box> filtered(JsonNode conditions, List<Box> used) {
        List<Box> passing = Box.both(
                all(conditions),
                asking(conditions
                        .valueStream()
                        .map(condition -> Groups.ofExtremes(new Operator.Read(condition, input), true))
                        .reduce(ALL, Box::both)));
        if (!used.contains(Box.ALL)) {
            return Box.both(used, passing);
        }
        // A comparison's start cuts what is asked further up, even where it is too unsure to cut what is read.
        List<Box> asked = Box.both(used, passing);
        for (JsonNode condition : conditions) {
            if (used.size() > 1 && text(condition, "type").matches("COMPARE_(.*THAN.*|BETWEEN)")) {
                long start = Reaches.starts(passing(condition)).min().orElse(Box.ALL.from());
                asked = Box.both(asked, List.of(Box.between(start, Box.ALL.until())));
            }
        }
        return Box.either(passing, asked);
    }

    private List<Box> joined(Operator join, int side, List<Box> ofJoin, boolean matches) {
        List<Box> used = showsTime(join, side) ? ofJoin : ALL;
        List<Box> matched = joining(join, side);
        if (Times.haveNoStart(matched)) {
            return asking(used, matched, matches ? Matches.askedOf(join, side, ofJoin) : ALL);
        }
        // Whatever is asked of the join, only the rows that can match get into it.
        boolean bounded = matched.stream().allMatch(box -> box.from() > Box.UNCLEAR.from())
                && !text(join.node(), "join_type").matches("FULL|OUTER");
        return asking(bounded ? matched : Box.either(used, matched));
    }

    /** Whether a join or a later step reads this side's time. If not, a range that is asked of it is the other side's. */
    private boolean showsTime(Operator join, int side) {
        return join.node().has("condition")
                || join.node().path("conditions").valueStream().anyMatch(pair -> followsTime(Plans.side(pair, side)))
                || join.above()
                        .flatMap(Operator::reads)
                        .flatMap(Operator.Read::lineage)
                        .anyMatch(column -> column.input().isSame(input) && followsTime(column.term()));
    }

    /** The ranges that a join's other side asks of this one. */
    private List<Box> joining(Operator join, int side) {
        if (join.keepsUnmatched(side)) {
            return ALL;
        }
        List<Box> boxes = join.node().has("condition")
                ? new PlanFilters(join).passing(join.node().path("condition"))
                : ALL;
        for (JsonNode condition : join.node().path("conditions")) {
            if (!join.onlyCorrelates(condition)) {
                boxes = Box.both(boxes, compared(condition, text(condition, "comparison"), side, join.child(1 - side)));
            }
        }
        return boxes;
    }

    /** The ranges that a comparison asks of one side's time, where the other side is no constant. */
    List<Box> compared(JsonNode condition, String comparison, int side, Operator otherInput) {
        Times.Shifted own = Times.Shifted.of(Plans.side(condition, side));
        if (!followsTime(own.term()) || comparison.matches("COMPARE_(NOTEQUAL|DISTINCT_FROM)")) {
            return ALL;
        }
        JsonNode other = Plans.side(condition, 1 - side);
        if (!isTime(own.term())) {
            return Times.haveNoStart(Times.TO_COMPUTE.of(other, otherInput))
                    ? ALL
                    : solved(condition, comparison, side == 0 ? input : otherInput, side == 0 ? otherInput : input);
        }
        List<Box> times = new Times(-own.seconds()).of(other, otherInput);
        int strict = comparison.endsWith("THAN") ? 1 : 0;
        if (comparison.contains(side == 0 ? "GREATER" : "LESS")) {
            return times.stream()
                    .map(box -> Box.between(box.from(), Box.ALL.until()).later(strict))
                    .toList();
        } else if (comparison.contains(side == 0 ? "LESS" : "GREATER")) {
            return times.stream()
                    .map(box -> box.from() <= Box.UNCLEAR.from() ? box : Box.between(Box.ALL.from(), box.from()))
                    .toList();
        }
        return times;
    }

    /** Trials could miss the one second at which two sides are equal, but not the one at which they cross. */
    private static List<Box> solved(JsonNode pair, String comparison, Operator left, Operator right) {
        if (!comparison.contains("THAN")) {
            return Box.both(
                    solved(pair, "COMPARE_LESSTHANOREQUALTO", left, right),
                    solved(pair, "COMPARE_GREATERTHANOREQUALTO", left, right));
        }
        return left.evidence()
                .passing(formula -> Formula.comparison(
                        comparison, formula.of(Plans.side(pair, 0), left), formula.of(Plans.side(pair, 1), right)));
    }

    /** The times to which some conditions hold one of the input's columns. */
    List<Box> rangesOf(int column, JsonNode conditions) {
        return isTime(column) ? all(conditions) : ALL;
    }

    boolean isTime(int column) {
        return isTime(reference(column));
    }

    /** One of the input's columns as it was computed, as far down as that is known. */
    JsonNode definitionOf(int column) {
        JsonNode origin = originOf(reference(column));
        if (origin == null || origin.isMissingNode()) {
            return reference(column);
        }
        return is(origin, "type", "BOUND_REF")
                ? below().definitionOf(origin.path("index").asInt(0))
                : origin;
    }

    boolean followsTime(int column) {
        return followsTime(reference(column));
    }

    private static JsonNode reference(int column) {
        ObjectNode term =
                Json.MAPPER.createObjectNode().put("type", "BOUND_REF").put("index", column);
        term.putObject("return_type").put("id", TIMESTAMPTZ);
        return term;
    }

    private List<Box> all(Iterable<JsonNode> conditions) {
        List<Box> boxes = ALL;
        for (JsonNode condition : conditions) {
            boxes = Box.both(boxes, passing(condition));
        }
        return boxes;
    }

    List<Box> passing(JsonNode condition) {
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
            case "OPERATOR_NOT" -> asking(failing(children.path(0)));
            case "COMPARE_NOTEQUAL", "COMPARE_DISTINCT_FROM" ->
                Plans.typeOf(left).equals("BOOLEAN") || Plans.typeOf(right).equals("BOOLEAN")
                        ? unknown(condition)
                        : ALL;
            case "COMPARE_NOT_IN" -> ALL;
            case "CASE_EXPR" -> ofOutcomes(condition, this::passing).orElseGet(() -> unknown(condition));
            default -> {
                JsonNode origin = originOf(condition);
                yield origin == null ? unknown(condition) : asking(below().passing(origin));
            }
        };
    }

    /** The ranges that the opposite of a condition asks for. */
    private List<Box> failing(JsonNode condition) {
        JsonNode left = condition.path("left");
        JsonNode right = condition.path("right");
        Stream<List<Box>> parts = condition.path("children").valueStream().map(this::failing);
        return switch (text(condition, "type")) {
            case "CONJUNCTION_AND" -> parts.reduce(List.of(), Box::either);
            case "CONJUNCTION_OR" -> parts.reduce(ALL, Box::both);
            case "COMPARE_LESSTHAN" -> ordered(right, left, true);
            case "COMPARE_LESSTHANOREQUALTO" -> ordered(right, left, false);
            case "COMPARE_GREATERTHAN" -> ordered(left, right, true);
            case "COMPARE_GREATERTHANOREQUALTO" -> ordered(left, right, false);
            case "COMPARE_EQUAL", "COMPARE_IN", "COMPARE_BETWEEN" -> ALL;
            case "CASE_EXPR" -> ofOutcomes(condition, this::failing).orElseGet(() -> unknown(opposite(condition)));
            default -> unknown(opposite(condition));
        };
    }

    /** Empty if the time decides between a CASE's outcomes. */
    private Optional<List<Box>> ofOutcomes(JsonNode choice, Function<JsonNode, List<Box>> ranges) {
        return choice.findValues("when_expr").stream().anyMatch(this::followsTime)
                ? Optional.empty()
                : Optional.of(asking(Plans.outcomesOf(choice)
                        .map(ranges)
                        .flatMap(List::stream)
                        .toList()));
    }

    private List<Box> unknown(JsonNode condition) {
        return followsTime(condition) ? asking(input.evidence().passing(formula -> formula.of(condition, input))) : ALL;
    }

    private static JsonNode opposite(JsonNode condition) {
        ObjectNode not = Json.MAPPER
                .createObjectNode()
                .put("expression_class", "BOUND_OPERATOR")
                .put("type", "OPERATOR_NOT");
        not.putArray("children").add(condition);
        return not;
    }

    /** The fields of a row such as (window_end, home), or none. */
    private static List<JsonNode> fieldsOf(JsonNode term) {
        if (is(term, "expression_class", "BOUND_CAST")) {
            return fieldsOf(term.path("child"));
        } else if (typeOfConstant(term).equals("STRUCT")) {
            return Plans.valueOf(term)
                    .path("children")
                    .valueStream()
                    .map(Plans::constant)
                    .toList();
        }
        return is(term, "name", "row") ? term.path("children").valueStream().toList() : List.of();
    }

    private List<Box> equal(JsonNode term, JsonNode constant) {
        JsonNode value = Plans.valueOf(constant);
        List<JsonNode> fields = fieldsOf(term);
        List<JsonNode> others = fieldsOf(constant);
        if (!fields.isEmpty() && fields.size() == others.size()) {
            return asking(IntStream.range(0, fields.size())
                    .mapToObj(at -> equal(fields.get(at), others.get(at)))
                    .reduce(ALL, Box::both));
        } else if (typeOfConstant(constant).equals("BOOLEAN")) {
            return asking(value.asBoolean(false) ? passing(term) : failing(term));
        } else if (columnOf(term) >= 0
                && Set.of("BIGINT", "VARCHAR").contains(typeOfConstant(constant))
                && !value.isMissingNode()) {
            return List.of(new Box(Box.ALL.from(), Box.ALL.until(), Map.of(columnOf(term), value.asString())));
        }
        return Box.both(ordered(term, constant, true), ordered(constant, term, true));
    }

    private List<Box> ordered(JsonNode low, JsonNode high, boolean orEqual) {
        BigDecimal bound = isTime(low) ? seconds(high) : isTime(high) ? seconds(low) : null;
        if (!fieldsOf(low).isEmpty() && !fieldsOf(high).isEmpty()) {
            return asking(ordered(fieldsOf(low).getFirst(), fieldsOf(high).getFirst(), true));
        } else if (is(high, "name", "least") && isTime(high.at("/children/0")) && seconds(low) != null) {
            return ordered(low, high.at("/children/0"), orEqual);
        } else if (bound == null) {
            ObjectNode pair = Json.MAPPER.createObjectNode().set("left", low).set("right", high);
            String comparison = orEqual ? "COMPARE_LESSTHANOREQUALTO" : "COMPARE_LESSTHAN";
            return asking(Box.either(compared(pair, comparison, 0, input), compared(pair, comparison, 1, input)));
        }
        long floor = bound.setScale(0, RoundingMode.FLOOR).longValue();
        long ceiling = bound.setScale(0, RoundingMode.CEILING).longValue();
        return List.of(
                isTime(low)
                        ? new Box(Box.ALL.from(), orEqual ? floor : ceiling - 1, Map.of())
                        : new Box(orEqual ? ceiling : floor + 1, Box.ALL.until(), Map.of()));
    }

    /** Whether it is window_end, as a time or in epoch seconds. */
    boolean isTime(JsonNode term) {
        return columnOf(is(term, "name", "epoch") ? term.at("/children/0") : term) == TableColumn.TIME;
    }

    /** Whether it depends on window_end, other than by what recurs. */
    boolean followsTime(JsonNode term) {
        if (is(term, "type", "BOUND_REF")) {
            JsonNode origin = originOf(term);
            return origin == null ? columnOf(term) == TableColumn.TIME : below().followsTime(origin);
        }
        return !recurs(term) && term.valueStream().anyMatch(this::followsTime);
    }

    private static boolean recurs(JsonNode term) {
        return switch (text(term, "name")) {
            case "strftime" ->
                RECURRING_FORMAT
                        .matcher(Plans.valueOf(term.at("/children/1")).stringValue("%"))
                        .matches();
            case "date_part" ->
                RECURS.matcher(Plans.valueOf(term.at("/children/0")).stringValue(""))
                        .matches();
            case "" ->
                Plans.typeOf(term).matches("TIME( .*)?") || text(term, "type").matches("OPERATOR_IS(_NOT)?_NULL");
            default -> RECURS.matcher(text(term, "name")).matches();
        };
    }

    static @Nullable BigDecimal seconds(JsonNode constant) {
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
    int columnOf(JsonNode term) {
        JsonNode origin = originOf(term);
        if (origin != null) {
            return below().columnOf(origin);
        } else if (!is(term, "type", "BOUND_REF")) {
            return -1;
        } else if (input.isScan()) {
            int index = term.path("index").asInt(0);
            return input.node()
                    .path("column_indexes")
                    .path(input.node().path("projection_ids").path(index).asInt(index))
                    .path("index")
                    .asInt(-1);
        }
        // Over a join or a union, any time counts that is not named as a task's own. All rows are read there anyway.
        boolean mayBeTime = is(term.path("return_type"), "id", TIMESTAMPTZ)
                && Plans.within(input.node())
                        .filter(Operator::isScan)
                        .flatMap(scan -> scan.path("names").valueStream().skip(TableColumn.TIME + 1))
                        .noneMatch(term.path("alias")::equals);
        return mayBeTime ? TableColumn.TIME : -1;
    }

    /** What one of the input's columns is, in terms of {@link #below}. Null for other terms, and where that is not known. */
    @Nullable
    JsonNode originOf(JsonNode term) {
        int index = term.path("index").asInt(0);
        return switch (is(term, "type", "BOUND_REF") ? text(input.node(), "type") : "") {
            case "LOGICAL_PROJECTION" -> input.node().path("expressions").path(index);
            case "LOGICAL_AGGREGATE_AND_GROUP_BY" -> input.node().path("groups").path(index);
            case "LOGICAL_FILTER",
                    "LOGICAL_WINDOW",
                    "LOGICAL_TOP_N",
                    "LOGICAL_LIMIT",
                    "LOGICAL_ORDER_BY",
                    "LOGICAL_DISTINCT" ->
                ((ObjectNode) term.deepCopy())
                        .put("index", input.map().path(index).asInt(index));
            default -> null;
        };
    }

    private PlanFilters below() {
        return new PlanFilters(input.child(0));
    }
}
