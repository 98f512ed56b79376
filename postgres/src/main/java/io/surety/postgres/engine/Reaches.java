package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.UNCLEAR;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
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
            } else if (inTime && !anew && Frames.countsRows(call)) {
                frame = input.evidence()
                        .counted(Plans.typeOf(order), starts(used).min());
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
    static List<Box> ofFirst(Operator top) {
        JsonNode order = top.node().at("/orders/0");
        Operator input = top.child(0);
        long limit = top.node().path("limit").asLong(0);
        boolean counted = limit > 1 && top.above().anyMatch(step -> step.type().equals("AGGREGATE_AND_GROUP_BY"));
        boolean goesBack = input.steps()
                .anyMatch(step -> step.count("groups") > 0
                        || (step.type().equals("WINDOW")
                                && step.node()
                                        .path("expressions")
                                        .valueStream()
                                        .anyMatch(call -> limit == 1 || !Frames.isNeighbor(call))));
        if (!is(order, "type", "DESCENDING") || !new PlanFilters(input).followsTime(order) || !(counted || goesBack)) {
            return List.of();
        } else if (!top.evidence().hasRun()) {
            return UNCLEAR;
        }
        JsonNode term = order.path("expression");
        Optional<DoubleSummaryStatistics> kept = Matches.secondsOf(new Operator.Read(term, input))
                .filter(_ -> Plans.typeOf(term).matches(Picks.TYPES));
        if (kept.isEmpty()) {
            return newest(input)
                    .filter(_ -> limit == 1)
                    .mapToObj(time -> Box.between(time, time))
                    .toList();
        } else if (kept.get().getCount() < limit) {
            return counted ? UNCLEAR : List.of();
        }
        Operator.Read defined = Matches.definitionOf(new Operator.Read(term, input), "first");
        JsonNode last = Plans.time(kept.get().getMin(), Plans.fullTypeOf(term));
        List<Box> times = new PlanFilters(defined.input())
                .passing(Formula.comparison("COMPARE_GREATERTHANOREQUALTO", defined.term(), last));
        // An order that other columns decide too picks from all that is retained.
        return times.contains(Box.UNCLEAR) ? List.of() : times;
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
        return Stream.of("COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHANOREQUALTO")
                .map(comparison -> input.evidence()
                        .passing(formula -> Formula.comparison(
                                comparison, formula.of(term, input), Formula.at(from, formula.of(edge, input)))))
                .flatMap(List::stream)
                .map(box -> Box.between(box.from(), Box.ALL.until()))
                .toList();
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
