package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.UNCLEAR;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds what one side of a join must retain for the rows of the other, where only the run tells their times. The latest
 * row must find its matches retained. So must every row, if their values picked them and nothing else gives a start.
 */
final class Matches {
    private Matches() {}

    static List<Box> askedOf(Operator join, int side, List<Box> used) {
        if (join.keepsUnmatched(side)
                || staysAtItsTimes(join, side)
                || comparedTimes(join, 1 - side).isEmpty()) {
            return List.of();
        } else if (!join.evidence().hasRun()) {
            return UNCLEAR;
        }
        Operator other = join.child(1 - side);
        List<Box> latest = at(DoubleSummaryStatistics::getMax, join, side).orElse(List.of());
        boolean isPicked = isPickedByValue(other, startsLate(join, 1 - side)) || isPickedWithin(join, other);
        if (!hasStart(other, join, used) && (!isPicked || join.above().anyMatch(Matches::keepsLatest))) {
            return latest;
        }
        // The run may have noted times before a range of them was applied.
        long start = Math.max(
                Reaches.starts(PlanFilters.stated(other, used)).min().orElse(Long.MIN_VALUE),
                startOf(Stream.concat(
                        join.above().filter(step -> Latest.of(step).noneMatch(Latest::goesBack)), other.steps())));
        List<Box> own = List.of(Box.between(startOf(join.child(side).steps()), Box.ALL.until()));
        boolean onlyEnds = !join.node().has("condition")
                && timeConditions(join, side)
                        .allMatch(pair -> text(pair, "comparison").contains(side == 0 ? "LESS" : "GREATER"));
        return onlyEnds
                ? latest
                : Box.either(
                        latest,
                        Box.both(
                                own,
                                at(seconds -> Math.max((double) start, seconds.getMin()), join, side)
                                        .orElse(UNCLEAR)));
    }

    /** Whether a later step gives a side's rows a start: it takes the latest, or is a frame or group that has one. */
    private static boolean hasStart(Operator side, Operator join, List<Box> used) {
        return Stream.concat(
                        join.above()
                                .flatMap(Latest::of)
                                .filter(latest -> latest.start().isPresent())
                                .map(Latest::order),
                        join.above()
                                .filter(step -> step.type().matches("WINDOW|AGGREGATE_AND_GROUP_BY")
                                        && !Times.haveNoStart(used))
                                .flatMap(Operator::reads))
                .flatMap(Read::lineage)
                .anyMatch(column -> column.input().isSame(side) && new PlanFilters(side).followsTime(column.term()));
    }

    /** What a side is asked for by one row of the other. Empty if its time was not noted. */
    private static Optional<List<Box>> at(ToDoubleFunction<DoubleSummaryStatistics> row, Operator join, int side) {
        Operator fixed = new Operator(join.node().deepCopy(), join.parent(), join.tasks(), join.evidence());
        for (Read time : comparedTimes(fixed, 1 - side)) {
            Optional<DoubleSummaryStatistics> seconds = secondsOf(time);
            if (seconds.isEmpty() || seconds.get().getCount() == 0) {
                return seconds.map(_ -> List.of());
            }
            ObjectNode constant = Plans.time(row.applyAsDouble(seconds.get()), Plans.fullTypeOf(time.term()));
            ((ObjectNode) time.term()).removeAll().setAll(constant);
        }
        JsonNode condition = fixed.node().path("condition");
        return Optional.of(timeConditions(fixed, side)
                .map(pair -> matching(pair, fixed, side))
                .reduce(new PlanFilters(fixed.inputOf(condition)).passing(condition), Box::both));
    }

    private static List<Box> matching(JsonNode pair, Operator join, int side) {
        Read own = definitionOf(new Read(Plans.side(pair, side), join.child(side)), "first");
        JsonNode defined = ((ObjectNode) pair.deepCopy()).set(side == 0 ? "left" : "right", own.term());
        // Where hours are matched with hours, the oldest is of what is retained, as in a GROUP BY.
        return new PlanFilters(own.input())
                .compared(defined, text(pair, "comparison"), side, join.child(1 - side)).stream()
                        .map(box -> box.from() < box.until() && box.until() != Box.ALL.until()
                                ? Box.between(Box.ALL.from(), box.until())
                                : box)
                        .toList();
    }

    static Read definitionOf(Read value, String calls) {
        return sameValue(value, calls)
                .map(source -> definitionOf(source, calls))
                .orElse(value);
    }

    /** The latest start that the run found for some steps: that of their {@link Latest} rows, or of a join to picked times. */
    private static long startOf(Stream<Operator> steps) {
        return steps.flatMapToLong(step -> LongStream.concat(
                        Latest.of(step).flatMapToLong(latest -> latest.start().stream()).min().stream(),
                        LongStream.concat(pickedStarts(step, 0), pickedStarts(step, 1))))
                .max()
                .orElse(Box.ALL.from());
    }

    private static LongStream pickedStarts(Operator join, int side) {
        boolean filters =
                !join.keepsUnmatched(side) && !text(join.node(), "join_type").matches("FULL|OUTER");
        return timeConditions(join, side)
                .filter(pair -> filters
                        && text(pair, "comparison")
                                .matches("COMPARE_(EQUAL|" + (side == 0 ? "GREATER" : "LESS") + ".*)"))
                .map(pair -> new Read(Plans.side(pair, 1 - side), join.child(1 - side)))
                .filter(time -> Plans.typeOf(time.term()).equals(Plans.TIMESTAMPTZ) && Groups.isPicked(time))
                .flatMap(time -> secondsOf(time).stream())
                .filter(seconds -> seconds.getCount() > 0)
                .mapToLong(seconds -> (long) seconds.getMin());
    }

    /** Whether a step keeps the latest rows, and the run does not tell from when. */
    private static boolean keepsLatest(Operator step) {
        if (step.type().equals("TOP_N")) {
            return Latest.of(step).anyMatch(latest -> !latest.tellsTimes());
        }
        return (Ranks.areFilteredBy(step) || is(step.node(), "distinct_type", "DISTINCT_ON"))
                && !isPickedInOrderOfValue(step);
    }

    /** Whether a value comes before the time in the order of a rank or a DISTINCT ON. */
    private static boolean isPickedInOrderOfValue(Operator step) {
        Stream<Read> orders = Ranks.areFilteredBy(step)
                ? step.reads()
                        .flatMap(Read::lineage)
                        .flatMap(rank -> rank.call().stream()
                                .map(call -> new Read(
                                        call.path("orders"), rank.input().child(0))))
                : Stream.of(new Read(step.node().at("/order_by/orders"), step.child(0)));
        return orders.anyMatch(order -> order.term()
                .valueStream()
                .takeWhile(term -> !new PlanFilters(order.input()).followsTime(term))
                .flatMap(term -> new Read(term, order.input()).lineage())
                .anyMatch(Matches::isValue));
    }

    /** The times that the run noted in a column. */
    static Optional<DoubleSummaryStatistics> secondsOf(Read time) {
        return markOf(time, Compared.MARK).flatMap(time.input().evidence()::compared);
    }

    static Optional<Integer> markOf(Read time, String field) {
        if (time.term().has(field)) {
            return Optional.of(time.term().path(field).asInt());
        }
        return sameValue(time, "first").flatMap(source -> markOf(source, field));
    }

    /** The term that a column, or a subquery's one value, is taken from as it is, or by one of these calls. */
    private static Optional<Read> sameValue(Read value, String calls) {
        if (Plans.checksOneRow(value.term())) {
            return Optional.of(new Read(value.term().path("else_expr"), value.input()));
        } else if (!is(value.term(), "type", "BOUND_REF")) {
            return Optional.empty();
        } else if (value.input().type().equals("DELIM_GET")) {
            return value.input().outerColumn(value.index());
        }
        List<Read> sources = value.sources().toList();
        return sources.size() == 1
                ? Optional.of(sources.getFirst())
                : value.call()
                        .filter(call -> text(call, "name").matches(calls))
                        .map(call ->
                                new Read(call.at("/children/0"), value.input().child(0)));
    }

    /** Rows that their values pick, such as alarms, have times of their own. Those of some keys or labels have all that are retained. */
    private static boolean isPickedByValue(Operator rows, boolean byPresence) {
        return rows.steps().anyMatch(step -> {
            if (step.type().equals("DELIM_GET")) {
                return step.outerColumn(0)
                        .filter(outer -> isPickedByValue(outer.input(), byPresence))
                        .isPresent();
            }
            List<JsonNode> present = step.terms()
                    .filter(term -> !byPresence && is(term, "type", "OPERATOR_IS_NOT_NULL"))
                    .toList();
            return isPickedInOrderOfValue(step)
                    || ((step.isJoin() || step.type().matches("FILTER|TOP_N"))
                            && step.reads()
                                    .filter(column ->
                                            present.stream().noneMatch(test -> Plans.holds(test, column.term())))
                                    .flatMap(Read::lineage)
                                    .anyMatch(Matches::isValue));
        });
    }

    /** Whether a side's rows begin after those of its task. If not, IS NOT NULL has picked no times. */
    private static boolean startsLate(Operator join, int side) {
        return comparedTimes(join, side).stream()
                .anyMatch(time -> secondsOf(time).stream()
                        .anyMatch(seconds -> definitionOf(time, "first")
                                .input()
                                .steps()
                                .filter(Operator::isScan)
                                .flatMapToLong(scan -> join.tasks().oldest().apply(scan.task()).stream())
                                .anyMatch(oldest -> seconds.getMin() > (double) oldest)));
    }

    /** Whether one side's values alone can pass an OR that a join's rows are put to. */
    private static boolean isPickedWithin(Operator join, Operator side) {
        return Stream.concat(
                        Stream.of(join), join.above().filter(step -> step.type().equals("FILTER")))
                .flatMap(step -> step.terms()
                        .filter(term -> is(term, "type", "CONJUNCTION_OR"))
                        .flatMap(either -> either.path("children").valueStream())
                        .map(arm -> new Read(arm, step.inputOf(arm))
                                .lineage()
                                .filter(Matches::isValue)
                                .toList()))
                .anyMatch(values -> !values.isEmpty()
                        && values.stream().allMatch(value -> side.steps().anyMatch(value.input()::isSame)));
    }

    static boolean isValue(Read column) {
        Operator step = column.input();
        if (!step.isScan()) {
            return column.call()
                    .filter(call -> !text(call, "type").matches(Ranks.TYPES)
                            && !Plans.typeOf(call).equals(Plans.TIMESTAMPTZ))
                    .isPresent();
        }
        int place = new PlanFilters(step).columnOf(column.term());
        return place != TableColumn.TIME
                && !step.node()
                        .path("names")
                        .path(place)
                        .asString("")
                        .matches("quality_(level|rank_error|coverage|gap)")
                && !step.tasks().key().apply(step.task()).contains(place - 1);
    }

    /** Whether both sides make the same of one task's times, so that each row is matched from its own time, or hour. */
    private static boolean staysAtItsTimes(Operator join, int side) {
        return !join.node().has("condition")
                && timeConditions(join, side)
                        .allMatch(pair -> makingsOf(new Read(Plans.side(pair, 0), join.child(0)))
                                .equals(makingsOf(new Read(Plans.side(pair, 1), join.child(1)))));
    }

    /** The functions, constants and tasks' columns that a term is made of. */
    private static Set<Object> makingsOf(Read term) {
        Set<Object> makings = new HashSet<>();
        Set<JsonNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Read> parts = new ArrayDeque<>(List.of(term));
        while (!parts.isEmpty()) {
            Read part = definitionOf(parts.pop(), "first|min|max");
            Operator step = part.input();
            if (!seen.add(part.term())) {
                continue;
            }
            if (!is(part.term(), "type", "BOUND_REF")) {
                Stream.of("name", "value")
                        .filter(part.term()::has)
                        .map(part.term()::path)
                        .forEach(makings::add);
                Formula.partsOf(part.term()).forEach(inner -> parts.add(new Read(inner, step)));
            } else if (step.isScan()) {
                makings.add(List.of(step.task(), new PlanFilters(step).columnOf(part.term())));
            } else {
                part.sources().forEach(parts::add);
                part.call().ifPresent(call -> parts.add(new Read(call, step.child(0))));
            }
        }
        return makings;
    }

    private static Stream<JsonNode> timeConditions(Operator join, int side) {
        PlanFilters own = new PlanFilters(join.child(side));
        return join.node()
                .path("conditions")
                .valueStream()
                .filter(pair -> !join.onlyCorrelates(pair) && own.followsTime(Plans.side(pair, side)));
    }

    /** The columns of one side that hold a time, and are compared with the other side's. */
    private static List<Read> comparedTimes(Operator join, int side) {
        JsonNode condition = join.node().path("condition");
        return Stream.concat(
                        timeConditions(join, 1 - side)
                                .flatMap(pair -> new Read(Plans.side(pair, side), join.child(side)).columns()),
                        new Read(condition, join.inputOf(condition))
                                .columns()
                                .filter(column -> column.input().sideOf(column.index()) == side))
                .filter(column -> Plans.typeOf(column.term()).equals(Plans.TIMESTAMPTZ)
                        || (Plans.typeOf(column.term()).matches(Picks.TYPES)
                                && new PlanFilters(column.input()).followsTime(column.term())))
                .toList();
    }
}
