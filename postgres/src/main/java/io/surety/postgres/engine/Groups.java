package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the ranges that aggregates ask for. A condition on the time picks rows as a WHERE does, by whatever way it gets
 * into an aggregate or a group. Only among rows that are chosen already, such as each key's newest, is it a mere label.
 */
final class Groups {
    private final Set<JsonNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Box> asked = new ArrayList<>();

    private Groups() {}

    static List<Box> askedBy(Operator step) {
        Operator input = step.child(0);
        PlanFilters filters = new PlanFilters(input);
        JsonNode calls = step.node().path("expressions");
        JsonNode keys = step.node().path("groups");
        Groups groups = new Groups();
        choicesIn(calls).forEach(condition -> groups.asked.addAll(filters.passing(condition)));
        // Whether any or every row passes counts nothing.
        calls.forEach(call -> groups.visit(call, input, Plans.isCondition(call)));
        // A group of one time is whole, whatever else it is grouped by.
        if (keys.valueStream().noneMatch(filters::isTime)) {
            groups.visit(keys, input, false);
        }
        return groups.asked;
    }

    /** The conditions of FILTERs and CASEs, which count even among chosen rows. */
    private static Stream<JsonNode> choicesIn(JsonNode calls) {
        return Plans.within(calls)
                .filter(term -> !Plans.onlyFails(term))
                .flatMap(term -> Stream.concat(
                        Stream.of("filter", "filter_expr").map(term::path),
                        term.path("case_checks").valueStream().map(check -> check.path("when_expr"))))
                .filter(JsonNode::isObject);
    }

    /** @param judged whether it is part of a condition that speaks for it */
    private void visit(JsonNode term, Operator input, boolean judged) {
        Read read = new Read(term, input);
        boolean isCondition = Plans.isCondition(term);
        if (is(term, "type", "BOUND_REF")) {
            if (!isChosen(read)) {
                read.sources()
                        .filter(source -> seen.add(source.term()))
                        .forEach(source -> visit(source.term(), source.input(), judged));
            }
        } else if (Plans.onlyFails(term)) {
            visit(term.path("else_expr"), input, judged);
        } else {
            if (isCondition && !judged && hasEveryTime(read)) {
                asked.addAll(new PlanFilters(input).passing(term));
            }
            term.forEach(part -> visit(part, input, term.has("expression_class") ? isCondition : judged));
        }
    }

    /** Whether a term is made of a task's window_end, by steps that choose no rows. */
    private static boolean hasEveryTime(Read term) {
        return term.lineage(column -> !isChosen(column))
                .anyMatch(column -> column.input().isScan() && new PlanFilters(column.input()).isTime(column.term()));
    }

    private static boolean isChosen(Read column) {
        Operator step = column.input();
        if (!step.isJoin()) {
            return picks(step);
        }
        int side = step.sideOf(column.index());
        boolean isInner = text(step.node(), "join_type").matches("|INNER|(RIGHT_)?SEMI");
        return choosesTimes(step, side)
                || step.node().path("conditions").valueStream().anyMatch(pair -> {
                    JsonNode own = Plans.side(pair, side);
                    Read other = new Read(Plans.side(pair, 1 - side), step.child(1 - side));
                    boolean atSameTime =
                            isEquality(pair) && own.has("index") && other.term().has("index");
                    // The newest rows are also those with no later one.
                    return new PlanFilters(step.child(side)).followsTime(own)
                            ? step.type().equals("DELIM_JOIN") || !(isInner || atSameTime)
                            : isEquality(pair)
                                    && other.lineage()
                                            .anyMatch(part -> part.call().isPresent());
                });
    }

    /** Whether a join keeps a side's rows at chosen times, such as the greatest. */
    static boolean choosesTimes(Operator join, int side) {
        return join.node()
                .path("conditions")
                .valueStream()
                .filter(pair ->
                        isEquality(pair) && new PlanFilters(join.child(side)).followsTime(Plans.side(pair, side)))
                .flatMap(pair -> new Read(Plans.side(pair, 1 - side), join.child(1 - side)).lineage())
                .anyMatch(part -> part.call().isPresent() || picks(part.input()));
    }

    private static boolean isEquality(JsonNode pair) {
        return text(pair, "comparison").matches("COMPARE_(EQUAL|NOT_DISTINCT_FROM)");
    }

    private static boolean picks(Operator step) {
        return step.picking().isPresent()
                || (step.type().equals("FILTER")
                        && new Read(step.node().path("expressions"), step.child(0))
                                .lineage()
                                .anyMatch(column -> column.call().isPresent()));
    }
}
