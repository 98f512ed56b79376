package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import io.surety.postgres.link.SqlTable;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The queries that plainly ask for whatever is retained, and so need no start. Whatever is not listed here needs one.
 *
 * <ul>
 *   <li>A listing or aggregate with no condition on time, and no step that goes by order but the last ORDER BY and LIMIT.
 *       Without a LIMIT, its outer select list may have window functions.
 *   <li>Each key's latest row, taken straight from a scan.
 *   <li>An inner join on equal window_end, with no filter on values.
 * </ul>
 *
 * @param steps of an optimized plan, those that have a task's rows
 */
record PlainForms(List<Operator> steps, Catalog catalog) {
    /** The order of their rows does not matter. */
    private static final Pattern UNORDERED = Pattern.compile(
            "count(_star)?|sum(_no_overflow)?|avg|min|max|bool_(and|or)"
                    + "|median|quantile_(cont|disc)|stddev(_pop|_samp)?|variance|var_(pop|samp)|corr|covar_(pop|samp)|regr_\\w+");

    private static final String LATEST = "arg_?max|max_by";

    /** What makes a plan none of them, if anything does. */
    static Optional<String> objection(Operator plan, Catalog catalog) {
        if (plan.steps()
                .filter(Operator::isScan)
                .anyMatch(scan -> catalog.table(scan.task()).orElseThrow().kind() != SqlTable.Kind.TASK)) {
            return Optional.of("a query that also reads a stream or table");
        }
        PlainForms forms = new PlainForms(
                plan.steps()
                        .filter(step -> step.steps().anyMatch(Operator::isScan))
                        .toList(),
                catalog);
        return forms.steps.stream()
                .flatMap(step -> Stream.ofNullable(forms.objectionTo(step)))
                .findFirst();
    }

    /** Whether it has an OFFSET, which expired rows might have filled. */
    static boolean skipsRows(Operator plan) {
        return plan.steps()
                .map(Operator::node)
                .anyMatch(step -> step.path("offset").asLong(0) > 0
                        || step.at("/offset_val/constant_integer").asLong(0) > 0
                        || step.path("offset_val").hasNonNull("expression"));
    }

    /** Whether its first column, unless that is null, is of the newest rows that pass a filter, which no older row can change. */
    static boolean givesNewest(Operator plan) {
        Operator step = plan;
        JsonNode column = plan.node().at("/expressions/0");
        boolean keepsNull = true;
        for (; step.type().equals("PROJECTION"); step = step.child(0)) {
            column =
                    step.isSame(plan) ? column : step.node().path("expressions").path(indexIn(column));
            keepsNull &= Rising.direction(column) != 0;
        }
        if (step.type().equals("TOP_N")) {
            return isStraight(step)
                    && putsNewestFirst(step.node().path("orders"), step.node().path("partitions"), step);
        }
        JsonNode call = step.node().path("expressions").path(indexIn(column));
        return keepsNull
                && hasOneRow(step)
                && isStraight(step)
                && is(call, "name", "max")
                && call.path("children").size() == 1
                && !call.hasNonNull("filter")
                && isWindowEnd(call.at("/children/0"), step.child(0));
    }

    private static int indexIn(JsonNode term) {
        return Plans.columns(term)
                .mapToInt(column -> column.path("index").asInt(0))
                .findFirst()
                .orElse(-1);
    }

    private @Nullable String objectionTo(Operator step) {
        if (step.terms().anyMatch(term -> Plans.isCondition(term) && followsTime(term, step))) {
            return "a condition on time";
        }
        JsonNode node = step.node();
        return switch (step.type()) {
            case "GET" -> step.isScan() ? null : "a function of each row";
            case "PROJECTION", "CROSS_PRODUCT" -> null;
            // Its sides may begin at different times.
            case "UNION" ->
                step.above()
                                .filter(next -> next.type().matches("AGGREGATE_AND_GROUP_BY|WINDOW"))
                                .flatMap(Operator::reads)
                                .anyMatch(PlainForms::followsTime)
                        ? "combining a UNION's rows by time"
                        : null;
            case "FILTER" ->
                joinsOnTime() && !step.reads().allMatch(this::isKey) ? "a filter on values in a join on time" : null;
            case "COMPARISON_JOIN" -> objectionToJoin(step);
            case "AGGREGATE_AND_GROUP_BY" ->
                node.path("expressions").valueStream().allMatch(call -> isPlainAggregate(call, step))
                        ? objectionToGroups(node.path("groups"), step)
                        : "an aggregate that goes by order or time";
            case "DISTINCT" ->
                !is(node, "distinct_type", "DISTINCT_ON")
                        ? objectionToGroups(node.path("distinct_targets"), step)
                        : picksLatest(node.at("/order_by/orders"), node.path("distinct_targets"), step)
                                ? null
                                : "this DISTINCT ON";
            case "WINDOW" ->
                isUnderOnly("PROJECTION|ORDER_BY|WINDOW", step) || keepsLatest(step)
                        ? null
                        : "a window function whose rows are cut or used further";
            case "ORDER_BY", "TOP_N", "LIMIT" -> objectionToOrder(step);
            default -> "a subquery or step of this kind";
        };
    }

    private static @Nullable String objectionToOrder(Operator step) {
        boolean sorts = step.type().equals("ORDER_BY");
        if (sorts && step.above().noneMatch(next -> next.type().equals("LIMIT"))) {
            return null;
        } else if (!isUnderOnly(sorts ? "PROJECTION|LIMIT" : "PROJECTION", step)) {
            return "a LIMIT whose rows are used further";
        }
        return step.reads().anyMatch(PlainForms::isComputedTime) ? "a LIMIT by a computed time" : null;
    }

    /** The oldest such group may have partly expired. Only a listing of them all shows which that is. */
    private static @Nullable String objectionToGroups(JsonNode keys, Operator step) {
        return keys.valueStream().anyMatch(key -> isComputedTime(new Read(key, step.child(0))))
                        && !isUnderOnly("PROJECTION|FILTER|WINDOW|ORDER_BY", step)
                ? "picking or combining groups of a computed time"
                : null;
    }

    private @Nullable String objectionToJoin(Operator join) {
        if (join.node().hasNonNull("predicate")) {
            return "a join on this condition";
        }
        for (JsonNode condition : join.node().path("conditions")) {
            List<Read> sides = sidesOf(condition, join);
            if (pairsTimes(condition, join)) {
                continue;
            }
            if (sides.stream().anyMatch(PlainForms::followsTime)) {
                return "a join on time, but for an inner one on equal window_end,";
            } else if (joinsOnTime()
                    && !(is(join.node(), "join_type", "INNER") && sides.stream().allMatch(this::isKey))) {
                return "a filter on values in a join on time";
            }
        }
        return null;
    }

    private boolean joinsOnTime() {
        return steps.stream()
                .anyMatch(
                        step -> step.node().path("conditions").valueStream().anyMatch(pair -> pairsTimes(pair, step)));
    }

    private static boolean pairsTimes(JsonNode condition, Operator join) {
        return is(join.node(), "join_type", "INNER")
                && is(condition, "comparison", "COMPARE_EQUAL")
                && sidesOf(condition, join).stream().allMatch(side -> isWindowEnd(side.term(), side.input()));
    }

    private static List<Read> sidesOf(JsonNode condition, Operator join) {
        return IntStream.range(0, 2)
                .mapToObj(side -> new Read(Plans.side(condition, side), join.child(side)))
                .toList();
    }

    private boolean isPlainAggregate(JsonNode call, Operator step) {
        String name = text(call, "name");
        JsonNode arguments = call.path("children");
        if (!call.at("/order_bys/orders").isEmpty()) {
            return false;
        } else if (name.equals("first")) {
            // It gives a subquery's one row.
            return hasOneRow(step.child(0));
        } else if (name.matches(LATEST)) {
            return arguments.size() == 2
                    && isWindowEnd(arguments.path(1), step.child(0))
                    && isLatestOf(step.node().path("groups"), step);
        } else if (name.matches("min|max|count") && arguments.size() == 1 && followsTime(arguments, step)) {
            return Rising.direction(arguments.path(0)) != 0
                    && new Read(arguments, step.child(0)).columns().noneMatch(PlainForms::isComputedTime);
        }
        return UNORDERED.matcher(name).matches()
                && !followsTime(arguments, step)
                && !Plans.typeOf(call).equals("LIST");
    }

    /** Whether a filter keeps only each key's latest row, by a rank that is all that this step adds. */
    private boolean keepsLatest(Operator window) {
        JsonNode call = window.node().at("/expressions/0");
        Operator filter = window.parent();
        return window.count("expressions") == 1
                && text(call, "type").matches("WINDOW_RANK(_DENSE)?")
                && picksLatest(call.path("orders"), call.path("partitions"), window)
                && filter != null
                && filter.type().equals("FILTER")
                && filter.node()
                        .path("expressions")
                        .valueStream()
                        .anyMatch(condition -> text(condition, "type").matches("COMPARE_(EQUAL|LESSTHANOREQUALTO)")
                                && is(condition.path("left"), "type", "BOUND_REF")
                                && indexIn(condition.path("left"))
                                        == window.child(0).width()
                                && Plans.valueOf(condition.path("right")).asLong(0) == 1);
    }

    private boolean picksLatest(JsonNode orders, JsonNode keys, Operator step) {
        return putsNewestFirst(orders, keys, step) && isLatestOf(keys, step);
    }

    private boolean isLatestOf(JsonNode keys, Operator step) {
        return isStraight(step) && !followsTime(keys, step) && !joinsOnTime();
    }

    private static boolean putsNewestFirst(JsonNode orders, JsonNode keys, Operator step) {
        return orders.valueStream()
                .dropWhile(order -> keys.valueStream().anyMatch(key -> Syntax.areTwins(key, order.path("expression"))))
                .limit(1)
                .anyMatch(order ->
                        is(order, "type", "DESCENDING") && isWindowEnd(order.path("expression"), step.child(0)));
    }

    private static boolean isStraight(Operator step) {
        return step.child(0)
                .steps()
                .allMatch(below -> below.isScan() || below.type().matches("PROJECTION|FILTER"));
    }

    private static boolean isUnderOnly(String types, Operator step) {
        return step.above().allMatch(next -> next.type().matches(types));
    }

    private static boolean hasOneRow(Operator step) {
        return step.type().equals("PROJECTION")
                ? hasOneRow(step.child(0))
                : step.type().equals("AGGREGATE_AND_GROUP_BY") && step.count("groups") == 0;
    }

    private static boolean isWindowEnd(JsonNode term, Operator input) {
        return new Read(term, input).origins().allMatch(origin -> origin.tableColumn() == TableColumn.TIME);
    }

    private boolean isKey(Read term) {
        return term.origins()
                .allMatch(origin -> origin.tableColumn() > 0
                        && !followsTime(origin)
                        && catalog.table(origin.input().task())
                                .orElseThrow()
                                .key()
                                .contains(origin.tableColumn() - 1));
    }

    private static boolean isComputedTime(Read term) {
        return followsTime(term) && term.origins().anyMatch(origin -> origin.tableColumn() < 0);
    }

    private static boolean followsTime(JsonNode term, Operator step) {
        return Plans.columns(term).anyMatch(column -> followsTime(new Read(column, step.inputOf(column))));
    }

    /** A task's own times, such as window_start, count too. A count of them is no time. */
    private static boolean followsTime(Read term) {
        return term.lineage()
                .anyMatch(column -> column.input().isScan()
                        ? Plans.typeOf(column.term()).equals(Plans.TIMESTAMPTZ)
                        : column.call()
                                .filter(call -> !is(call, "name", "count"))
                                .filter(call -> followsTime(new Read(
                                        call.at(text(call, "name").matches(LATEST) ? "/children/0" : "/children"),
                                        column.input().child(0))))
                                .isPresent());
    }
}
