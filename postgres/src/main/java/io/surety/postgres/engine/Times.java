package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.ALL;
import static io.surety.postgres.engine.PlanFilters.UNCLEAR;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the times that a term of a plan can take, since comparing window_end with it asks for those. {@link Box#ALL}
 * stands for the times of whatever is retained. They decide only what must be retained, and never what is read.
 *
 * @param offset seconds to add to them
 */
record Times(long offset) {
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
            return new Times(offset + shifted.seconds).of(shifted.term, input);
        } else if (constant != null) {
            return at(constant.longValue());
        } else if (is(term, "type", "BOUND_REF")) {
            return ofColumn(input, term.path("index").asInt(0));
        } else if (is(term.at("/case_checks/0/then_expr"), "name", "error")) {
            // The check that a subquery has one row.
            return of(term.path("else_expr"), input);
        }
        List<Box> parts = Plans.within(term)
                .filter(part -> is(part, "type", "BOUND_REF"))
                .flatMap(part -> of(part, input).stream())
                .distinct()
                .toList();
        return parts.equals(ALL) ? ALL : UNCLEAR;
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
            case "GET" -> step.isScan() ? ALL : UNCLEAR;
            // The query is also planned with these written out.
            case "CTE_REF", "EMPTY_RESULT" -> ALL;
            case "PROJECTION" -> of(node.path("expressions").path(index), input);
            case "FILTER" ->
                Box.both(
                        ofColumn(input, passed),
                        new PlanFilters(input)
                                .rangesOf(passed, node.path("expressions")).stream()
                                        .map(box -> box.later(offset))
                                        .toList());
            case "ORDER_BY", "DISTINCT" -> ofColumn(input, passed);
            case "TOP_N", "LIMIT" ->
                ofPicked(
                        input,
                        index,
                        node.path("limit").asLong(0) == 1
                                && node.path("offset").asLong(0) == 0
                                && is(node.at("/orders/0"), "type", "DESCENDING")
                                && node.at("/orders/0/expression/index").asInt(-1) == index);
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
            case "DELIM_GET" -> ofOuter(step, index);
            default -> UNCLEAR;
        };
    }

    private List<Box> ofJoin(Operator join, int index) {
        int left = join.widthOf(0);
        int side = index < left ? 0 : 1;
        int column = join.mapOf(side).path(index - side * left).asInt(index - side * left);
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

    /** A column that a subquery takes from the query around it. */
    private List<Box> ofOuter(Operator inner, int index) {
        Operator outer = inner.parent();
        if (outer == null) {
            return UNCLEAR;
        }
        Operator giver = outer.child(outer.node().path("delim_flipped").asBoolean(false) ? 1 : 0);
        return outer.type().equals("DELIM_JOIN") && !giver.node().equals(inner.node())
                ? of(outer.node().path("duplicate_eliminated_columns").path(index), giver)
                : ofOuter(outer, index);
    }

    private List<Box> ofAggregate(Operator step, int index) {
        JsonNode call = step.node().path("expressions").path(index);
        JsonNode argument = call.at("/children/0");
        if (argument.isMissingNode()) {
            return ALL;
        } else if (text(call, "name").matches("|min|first") || !argument.has("index")) {
            return of(argument, step.child(0));
        }
        boolean ofAll = step.count("groups")
                        + call.path("partitions").size()
                        + call.path("orders").size()
                        + call.path("filter").size()
                == 0;
        return ofPicked(step.child(0), argument.path("index").asInt(0), ofAll && is(call, "name", "max"));
    }

    /** The time of some rows that only running the query picks. What comes before it may be gone. */
    private List<Box> ofPicked(Operator input, int index, boolean latest) {
        Operator source = input;
        while (source.type().equals("PROJECTION")) {
            source = source.child(0);
        }
        if (latest && source.isScan() && new PlanFilters(input).isTime(index)) {
            OptionalLong newest = source.newest().apply(source.task());
            return newest.isPresent() ? at(newest.getAsLong()) : ALL;
        }
        return Box.both(ofColumn(input, index), offset < 0 ? UNCLEAR : ALL);
    }
}
