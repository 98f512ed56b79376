package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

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
            if (isCondition && !judged) {
                asked.addAll(ofExtremes(read, false));
            }
            term.forEach(part -> visit(part, input, term.has("expression_class") ? isCondition : judged));
        }
    }

    /**
     * What a condition asks for that reads only the first or last time of each group.
     *
     * @param ofKeys whether a key's counts too
     */
    static List<Box> ofExtremes(Read condition, boolean ofKeys) {
        if (text(condition.term(), "type").startsWith("CONJUNCTION")
                && condition.columns().map(Read::index).distinct().count() > 1) {
            return condition
                    .term()
                    .path("children")
                    .valueStream()
                    .flatMap(part -> ofExtremes(new Read(part, condition.input()), ofKeys).stream())
                    .toList();
        }
        List<Read> columns = condition.columns().toList();
        if (columns.stream().map(Read::index).distinct().count() != 1) {
            return PlanFilters.ALL;
        }
        Read extreme = Matches.definitionOf(columns.getFirst(), "first");
        JsonNode keys = extreme.input().node().path("groups");
        Operator rows = extreme.input().child(0);
        Optional<JsonNode> call =
                extreme.call().filter(named -> text(named, "name").matches("min|max"));
        if (!is(extreme.term(), "type", "BOUND_REF")
                || call.isEmpty()
                || keys.isEmpty()
                || !(ofKeys
                        || new PlanFilters(rows).followsTime(keys)
                        || new Read(keys, rows).lineage().anyMatch(Matches::isValue))) {
            return PlanFilters.ALL;
        }
        JsonNode ofRows = condition.term().deepCopy();
        Plans.columns(ofRows)
                .forEach(column -> ((ObjectNode) column).removeAll().setAll((ObjectNode)
                        call.get().at("/children/0")));
        return new PlanFilters(rows)
                .passing(ofRows).stream().map(box -> box.later(0)).toList();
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
    private static boolean choosesTimes(Operator join, int side) {
        return join.node()
                .path("conditions")
                .valueStream()
                .filter(pair ->
                        isEquality(pair) && new PlanFilters(join.child(side)).followsTime(Plans.side(pair, side)))
                .anyMatch(pair -> isPicked(new Read(Plans.side(pair, 1 - side), join.child(1 - side))));
    }

    static boolean isPicked(Read time) {
        return time.lineage().anyMatch(part -> part.call().isPresent() || picks(part.input()));
    }

    private static boolean isEquality(JsonNode pair) {
        return text(pair, "comparison").matches("COMPARE_(EQUAL|NOT_DISTINCT_FROM)");
    }

    /** Whether it keeps some first rows, those that have the greatest of something, or those with no next. */
    private static boolean picks(Operator step) {
        return step.picking().isPresent()
                || Ranks.areFilteredBy(step)
                || (step.type().equals("FILTER")
                        && step.node()
                                .path("expressions")
                                .valueStream()
                                .filter(condition -> is(condition, "type", "OPERATOR_IS_NULL")
                                        || (is(condition, "type", "COMPARE_EQUAL")
                                                && Plans.columns(condition).count() > 1))
                                .flatMap(condition -> new Read(condition, step.child(0)).lineage())
                                .anyMatch(column -> column.call().isPresent()));
    }
}
