package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.UNCLEAR;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the earlier rows that frames and groups go back to. Where the rows that are used have a start, what they
 * go back to must be retained. With no start, the oldest rows have nothing before them, but the latest must.
 */
final class Reaches {
    private static final String EXTREMES = "first|min|max";

    private Reaches() {}

    static List<Box> ofFrames(Operator window, List<Box> used) {
        Operator input = window.child(0);
        PlanFilters filters = new PlanFilters(input);
        List<Box> reached = new ArrayList<>();
        for (JsonNode call : window.node().path("expressions")) {
            JsonNode order = call.at("/orders/0/expression");
            JsonNode keys = call.path("partitions");
            String edge = Frames.earlierEdge(call);
            boolean inTime = filters.followsTime(order);
            boolean anew = keys.valueStream().anyMatch(filters::followsTime);
            List<Box> frame = PlanFilters.ALL;
            if (inTime && text(call, edge).matches("EXPR_\\w+_RANGE")) {
                frame = back(order, call.path(edge + "_expr"), input, LongStream.concat(starts(used), newest(input)));
            } else if (inTime && Frames.countsRows(call)) {
                frame = Frames.isNeighbor(call) && Times.haveNoStart(used)
                        ? List.of()
                        : input.evidence().counted(call, starts(used).min());
            } else if (inTime && Frames.readsNothingEarlier(call)) {
                frame = List.of();
            }
            reached.addAll(anew ? Box.both(frame, ofGroups(keys, input, used)) : frame);
        }
        return reached;
    }

    /** A row of a day's group needs all of that day. */
    static List<Box> ofGroups(JsonNode keys, Operator input, List<Box> used) {
        return keys.valueStream()
                .filter(new PlanFilters(input)::followsTime)
                .map(key -> back(key, key, input, starts(used)))
                .reduce(Box::both)
                .orElse(List.of());
    }

    /** The times of the rows that a LIMIT keeps, if those are the latest. What adds them up needs as many as it asks for. */
    static List<Box> ofFirst(Operator top, List<Box> used) {
        Operator input = top.child(0);
        long limit = top.node().path("limit").asLong(0);
        boolean counted = limit > 1 && top.above().anyMatch(Reaches::addsUp);
        boolean goesBack = input.steps()
                .anyMatch(step -> (step.count("groups") > 0 && addsUp(step))
                        || (step.type().equals("WINDOW")
                                && step.node()
                                        .path("expressions")
                                        .valueStream()
                                        .anyMatch(call -> limit == 1 || !Frames.isNeighbor(call))));
        if (!putsLatestFirst(top) || !(counted || goesBack || !Times.haveNoStart(used))) {
            return used;
        } else if (!top.evidence().hasRun()) {
            return UNCLEAR;
        }
        Optional<List<Box>> kept = keptBy(top);
        if (kept.isEmpty()) {
            return Box.either(
                    used,
                    newest(input)
                            .filter(_ -> limit == 1)
                            .mapToObj(time -> Box.between(time, time))
                            .toList());
        } else if (Times.haveNoStart(kept.get())) {
            return counted ? Box.either(used, UNCLEAR) : used;
        }
        List<Box> since = List.of(Box.between(starts(kept.get()).min().orElseThrow(), Box.ALL.until()));
        return Box.either(since, Box.both(used, since));
    }

    /** Whether it is an aggregate that needs more than each group's latest row. */
    static boolean addsUp(Operator step) {
        return step.type().equals("AGGREGATE_AND_GROUP_BY")
                && step.node()
                        .path("expressions")
                        .valueStream()
                        .anyMatch(call -> !is(call, "name", "max")
                                || !new PlanFilters(step.child(0)).isTime(call.at("/children/0")));
    }

    static boolean putsLatestFirst(Operator top) {
        JsonNode order = top.node().at("/orders/0");
        Operator.Read term = new Operator.Read(order.path("expression"), top.child(0));
        Operator groups = Matches.definitionOf(term, "first").input();
        return is(order, "type", "DESCENDING")
                && (followsTime(term)
                        || (followsTime(Matches.definitionOf(term, EXTREMES))
                                && followsTime(new Operator.Read(groups.node().path("groups"), groups.child(0)))));
    }

    private static boolean followsTime(Operator.Read term) {
        return new PlanFilters(term.input()).followsTime(term.term());
    }

    /** The times that a LIMIT of the latest rows kept, with no start if it kept all. Empty if the run does not tell. */
    static Optional<List<Box>> keptBy(Operator top) {
        Operator.Read order = new Operator.Read(top.node().at("/orders/0/expression"), top.child(0));
        Operator.Read defined = Matches.definitionOf(order, EXTREMES);
        return Matches.secondsOf(order)
                .filter(_ -> Plans.typeOf(order.term()).matches(Picks.TYPES))
                .map(kept -> kept.getCount() < top.node().path("limit").asLong(0)
                        ? PlanFilters.ALL
                        : new PlanFilters(defined.input())
                                .passing(Formula.comparison(
                                        "COMPARE_GREATERTHANOREQUALTO",
                                        defined.term(),
                                        Plans.time(kept.getMin(), Plans.fullTypeOf(order.term())))))
                // An order that other columns decide too picks from all that is retained.
                .map(times -> times.contains(Box.UNCLEAR) ? PlanFilters.ALL : times);
    }

    /** From the time at which a term is what an edge is at the first of some times. */
    private static List<Box> back(JsonNode term, JsonNode edge, Operator input, LongStream times) {
        long from = times.min().orElse(Box.ALL.from());
        Times.Shifted shifted = Times.Shifted.of(edge);
        if (from <= Box.UNCLEAR.from()) {
            return from == Box.ALL.from() ? List.of() : UNCLEAR;
        } else if (new PlanFilters(input).isTime(shifted.term())) {
            return List.of(Box.between(from + shifted.seconds(), Box.ALL.until()));
        }
        List<Box> sides = Stream.of("COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHANOREQUALTO")
                .map(comparison -> input.evidence()
                        .passing(formula -> Formula.comparison(
                                comparison, formula.of(term, input), Formula.at(from, formula.of(edge, input)))))
                .flatMap(List::stream)
                .filter(box -> box.from() != Box.ALL.from())
                .map(box -> Box.between(box.from(), Box.ALL.until()))
                .toList();
        return sides.isEmpty() ? PlanFilters.ALL : sides;
    }

    static LongStream starts(List<Box> used) {
        return used.stream().mapToLong(Box::from).filter(from -> from != Box.ALL.from());
    }

    /** Of the tasks that a step reads, if any has rows. */
    private static LongStream newest(Operator input) {
        return tasks(input).stream().flatMapToLong(task -> input.tasks().newest().apply(task).stream()).max().stream();
    }

    private static List<String> tasks(Operator step) {
        return step.steps()
                .filter(Operator::isScan)
                .map(Operator::task)
                .distinct()
                .toList();
    }
}
