package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.UNCLEAR;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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
            JsonNode keys = call.path("partitions");
            List<Box> frame = ofFrame(call, input, used);
            boolean anew = keys.valueStream().anyMatch(filters::followsTime);
            reached.addAll(anew ? Box.both(frame, ofGroups(keys, input, used)) : frame);
        }
        return reached;
    }

    private static List<Box> ofFrame(JsonNode call, Operator input, List<Box> used) {
        Frames.Order order = Frames.Order.of(call, input).orElse(null);
        if (order == null) {
            return PlanFilters.ALL;
        }
        Read time = new Read(call.path("orders").path(order.time()).path("expression"), input);
        if (text(call, order.edge()).matches("EXPR_\\w+_RANGE")) {
            JsonNode edge = call.path(order.edge() + "_expr");
            return back(time.term(), edge, input, LongStream.concat(starts(used), newest(input)));
        } else if (Frames.countsRows(call, order.edge())) {
            return Times.haveNoStart(used) && (Frames.isNeighbor(call) || order.keys() > 0)
                    ? List.of()
                    : ofRows(
                            call,
                            Matches.definitionOf(time, "first|min|max"),
                            starts(used).min());
        } else if (order.keys() > 0 || !Frames.readsNothingEarlier(call, order.edge())) {
            return PlanFilters.ALL;
        }
        return text(call, "type").matches(Ranks.TYPES) ? List.of() : ofPeers(time, used);
    }

    /** What a frame that counts rows goes back to, if it is used from some time on. */
    private static List<Box> ofRows(JsonNode call, Read time, OptionalLong from) {
        Evidence evidence = time.input().evidence();
        if (from.isEmpty()) {
            return evidence.frame(call).filter(Frames.Frame::wasEverWhole).isPresent() ? List.of() : UNCLEAR;
        }
        long second = from.getAsLong();
        long value = isExact(time) || second == Box.UNCLEAR.from()
                ? second
                : evidence.values(formula -> Formula.at(second, formula.of(time.term(), time.input())))
                        .getFirst()
                        .from();
        double edge = evidence.frame(call)
                .map(frame -> frame.earliestEdge((double) value))
                .orElse(Frames.CUT);
        return edge == Frames.CUT ? UNCLEAR : Double.isFinite(edge) ? since(time, edge) : List.of();
    }

    /** The rows in which a term is what it is in those that are used. */
    private static List<Box> ofPeers(Read term, List<Box> used) {
        Read defined = Matches.definitionOf(term, "first");
        return back(defined.term(), defined.term(), defined.input(), starts(used));
    }

    /** Whether it is a result's own time, and no bucket of them. */
    static boolean isExact(Read term) {
        Read defined = Matches.definitionOf(term, "first");
        return new PlanFilters(defined.input())
                .isTime(Times.Shifted.of(defined.term()).term());
    }

    /** The times at which a term is at least some seconds. One that other columns decide too gives no start. */
    static List<Box> since(Read term, double second) {
        JsonNode least = Plans.time(second, Plans.fullTypeOf(term.term()));
        return starts(new PlanFilters(term.input())
                        .passing(Formula.comparison("COMPARE_GREATERTHANOREQUALTO", term.term(), least)))
                .filter(from -> from != Box.UNCLEAR.from())
                .mapToObj(from -> Box.between(from, Box.ALL.until()))
                .toList();
    }

    /** A row of a day's group needs all of that day. */
    static List<Box> ofGroups(JsonNode keys, Operator input, List<Box> used) {
        return keys.valueStream()
                .filter(new PlanFilters(input)::followsTime)
                .map(key -> ofPeers(new Read(key, input), used))
                .reduce(Box::both)
                .orElse(List.of());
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
    static LongStream newest(Operator input) {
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
