package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.ALL;
import static io.surety.postgres.engine.PlanFilters.UNCLEAR;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the times that a term of a plan can take, since comparing window_end with it asks for those. {@link Box#ALL}
 * stands for the times of whatever is retained. They decide only what must be retained, and never what is read.
 *
 * @param offset seconds to add to them
 * @param computed whether more is made of them, which may go back by any amount
 */
record Times(long offset, boolean computed) {
    static final Times TO_COMPUTE = new Times(0, true);

    Times(long offset) {
        this(offset, false);
    }

    static boolean haveNoStart(List<Box> times) {
        return times.stream().allMatch(box -> box.from() == Box.ALL.from());
    }

    /** A term as another plus some seconds. */
    record Shifted(JsonNode term, long seconds) {
        static Shifted of(JsonNode term) {
            JsonNode last = term.at("/children/1");
            if (!text(term, "name").matches("[-+]")
                    || !Plans.typeOfConstant(last).equals("INTERVAL")) {
                return new Shifted(term, 0);
            }
            JsonNode span = Plans.valueOf(last);
            long seconds = TimeUnit.DAYS.toSeconds(31 * span.path("months").asLong(0)
                            + span.path("days").asLong(0))
                    + TimeUnit.MICROSECONDS.toSeconds(span.path("micros").asLong(0));
            Shifted inner = of(term.at("/children/0"));
            return new Shifted(inner.term, inner.seconds + (is(term, "name", "-") ? -seconds : seconds));
        }
    }

    List<Box> of(JsonNode term, Operator input) {
        Shifted shifted = Shifted.of(term);
        BigDecimal constant = PlanFilters.seconds(term);
        if (shifted.seconds != 0) {
            return new Times(offset + shifted.seconds, computed).of(shifted.term, input);
        } else if (constant != null) {
            return at(constant.longValue());
        } else if (is(term, "type", "BOUND_REF")) {
            List<Box> planned = ofColumn(input, term.path("index").asInt(0));
            return !planned.contains(Box.UNCLEAR) || !isInstant(term)
                    ? planned
                    : Matches.secondsOf(new Operator.Read(term, input))
                            .map(seconds -> seconds.getCount() == 0 ? ALL : moved(Trials.from(seconds.getMin())))
                            .orElse(planned);
        } else if (Plans.checksOneRow(term)) {
            return of(term.path("else_expr"), input);
        }
        List<Box> parts = Plans.within(term)
                .filter(part -> is(part, "type", "BOUND_REF"))
                .flatMap(part -> TO_COMPUTE.of(part, input).stream())
                .toList();
        if (parts.isEmpty() || !haveNoStart(parts)) {
            return Plans.typeOf(term).matches(Picks.TYPES)
                    ? moved(input.evidence().values(formula -> formula.of(term, input)))
                    : UNCLEAR;
        } else if (term.has("case_checks") && isInstant(term)) {
            return Plans.outcomesOf(term)
                    .flatMap(outcome -> of(outcome, input).stream())
                    .toList();
        }
        // Of a time like now() - home * interval '1 s', only the constant is known.
        List<JsonNode> instants = Plans.within(term).filter(Times::isInstant).toList();
        return instants.stream().anyMatch(part -> is(part, "type", "BOUND_REF"))
                ? ALL
                : Box.either(
                        ALL,
                        instants.stream()
                                .filter(part -> is(part, "type", "VALUE_CONSTANT"))
                                .flatMap(part -> of(part, input).stream())
                                .toList());
    }

    private static boolean isInstant(JsonNode term) {
        return Plans.typeOf(term).equals(Plans.TIMESTAMPTZ);
    }

    private List<Box> noted(Picks.Kind kind, JsonNode term, Operator input) {
        String type = Plans.typeOf(term);
        return type.matches(Picks.TYPES) ? moved(input.evidence().picked(kind, type)) : UNCLEAR;
    }

    private List<Box> moved(List<Box> times) {
        return times.stream().map(box -> box.later(offset)).toList();
    }

    private List<Box> at(long second) {
        return List.of(Box.between(second, second).later(offset));
    }

    private List<Box> ofColumn(Operator step, int index) {
        JsonNode node = step.node();
        Operator input = step.child(0);
        if (step.isJoin()) {
            return ofJoin(step, index);
        }
        int passed = step.map().path(index).asInt(index);
        return switch (step.type()) {
            case "GET" -> step.isScan() ? ALL : ofSeries(node);
            // The query is also planned with these written out.
            case "CTE_REF", "EMPTY_RESULT" -> ALL;
            case "PROJECTION" ->
                picked(step, new PlanFilters(step), index)
                        .orElseGet(() -> of(node.path("expressions").path(index), input));
            case "FILTER" ->
                Box.both(
                        ofColumn(input, passed),
                        moved(new PlanFilters(input).rangesOf(passed, node.path("expressions"))));
            case "ORDER_BY" -> ofColumn(input, passed);
            case "DISTINCT" -> ofFirstRows(step, passed);
            case "TOP_N", "LIMIT" -> ofFirstRows(step, index);
            case "EXPRESSION_GET" ->
                node.path("expressions")
                        .valueStream()
                        .flatMap(row -> of(row.path(index), input).stream())
                        .toList();
            case "AGGREGATE_AND_GROUP_BY" ->
                index < step.count("groups")
                        ? of(node.path("groups").path(index), input)
                        : ofAggregate(step, index - step.count("groups"));
            case "WINDOW" -> index < input.width() ? ofColumn(input, index) : ofAggregate(step, index - input.width());
            case "UNION", "EXCEPT", "INTERSECT" ->
                IntStream.range(0, step.count("children"))
                        .boxed()
                        .flatMap(side -> ofColumn(step.child(side), index).stream())
                        .distinct()
                        .toList();
            case "MATERIALIZED_CTE" -> ofColumn(step.child(1), index);
            case "DELIM_GET" ->
                step.outerColumn(index)
                        .map(outer -> of(outer.term(), outer.input()))
                        .orElse(UNCLEAR);
            default -> UNCLEAR;
        };
    }

    private List<Box> ofSeries(JsonNode call) {
        List<Box> ends = call.path("parameters")
                .valueStream()
                .limit(2)
                .map(Plans::constant)
                .filter(Times::isInstant)
                .map(PlanFilters::seconds)
                .filter(Objects::nonNull)
                .flatMap(second -> at(second.longValue()).stream())
                .sorted(Comparator.comparingLong(Box::from))
                .toList();
        return ends.size() == 2
                ? List.of(Box.between(ends.getFirst().from(), ends.getLast().until()))
                : UNCLEAR;
    }

    private List<Box> ofJoin(Operator join, int index) {
        int side = join.sideOf(index);
        int column = join.columnAtItsSide(index);
        List<Box> times = ofColumn(join.child(side), column);
        for (JsonNode condition : join.node().path("conditions")) {
            if (!join.keepsUnmatched(side)
                    && is(condition, "comparison", "COMPARE_EQUAL")
                    && Plans.side(condition, side).path("index").asInt(-1) == column) {
                return Box.both(times, of(Plans.side(condition, 1 - side), join.child(1 - side)));
            }
        }
        return times;
    }

    private List<Box> ofAggregate(Operator step, int index) {
        JsonNode call = step.node().path("expressions").path(index);
        JsonNode argument = call.at("/children/0");
        Operator input = step.child(0);
        String name = call.has("name")
                ? text(call, "name")
                : text(call, "type").replace("WINDOW_", "").toLowerCase(Locale.ROOT);
        if (argument.isMissingNode()) {
            return ALL;
        } else if (name.matches("min|first|lag|lead")) {
            List<Box> times = of(argument, input);
            boolean isScalar = name.equals("first") && step.count("groups") == 0;
            return isScalar && offset < 0 && isInstant(call) && haveNoStart(times)
                    ? noted(Picks.Kind.SCALAR, call, input)
                    : times;
        }
        boolean ofAll = step.count("groups")
                        + call.path("partitions").size()
                        + call.path("orders").size()
                        + call.path("filter").size()
                == 0;
        PlanFilters filters = new PlanFilters(input);
        if (ofAll
                && name.equals("max")
                && argument.has("index")
                && isEveryTime(input, argument.path("index").asInt())) {
            return newest(input);
        } else if (name.matches(Picks.CALLS) && mayGoBack(argument, filters.followsTime(argument))) {
            return noted(Picks.Kind.CALL, call, input);
        }
        return Box.both(of(argument, input), offset < 0 ? UNCLEAR : ALL);
    }

    private List<Box> ofFirstRows(Operator step, int index) {
        JsonNode node = step.node();
        Operator input = step.child(0);
        boolean latestFirst = is(node.at("/orders/0"), "type", "DESCENDING")
                && node.at("/orders/0/expression/index").asInt(-1) == index;
        if (latestFirst
                && node.path("limit").asLong(0) == 1
                && node.path("offset").asLong(0) == 0
                && isEveryTime(input, index)) {
            return newest(input);
        }
        return picked(step, new PlanFilters(input), index).orElseGet(() -> ofColumn(input, index));
    }

    /** Empty unless it matters which rows the step picks. */
    private Optional<List<Box>> picked(Operator step, PlanFilters columns, int index) {
        return step.picking()
                .filter(_ -> mayGoBack(columns.definitionOf(index), columns.followsTime(index)))
                .map(kind -> noted(kind, columns.definitionOf(index), step));
    }

    /** Whether what is made of a time that the run picks may be before it, and so gone. */
    private boolean mayGoBack(JsonNode picked, boolean followsTime) {
        return offset < 0 || (followsTime && (computed || !is(picked, "type", "BOUND_REF")));
    }

    private static Operator sourceOf(Operator step) {
        return step.type().equals("PROJECTION") ? sourceOf(step.child(0)) : step;
    }

    /** Whether a column has the window_end of all a task's rows. */
    private static boolean isEveryTime(Operator input, int index) {
        return sourceOf(input).isScan() && new PlanFilters(input).isTime(index);
    }

    private List<Box> newest(Operator input) {
        OptionalLong newest = input.tasks().newest().apply(sourceOf(input).task());
        return newest.isPresent() ? at(newest.getAsLong()) : ALL;
    }
}
