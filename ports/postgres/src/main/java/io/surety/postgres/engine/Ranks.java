package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the filters that keep only the first rows by rank. Like a LIMIT, they pick times that only the run can tell.
 *
 * @param input the operator whose columns the conditions refer to
 */
record Ranks(Operator input) {
    static final String TYPES = "WINDOW_(ROW_NUMBER|RANK|RANK_DENSE|NTILE)";

    private static final long ANY = Long.MAX_VALUE;

    static boolean arePickedBy(Operator step) {
        return lastKeptBy(step) != ANY;
    }

    /** The last rank that any such filter keeps for a join, or 0. */
    static long lastKeptIn(List<JsonNode> plans) {
        return plans.stream()
                .flatMap(plan -> new Operator(plan).steps())
                .filter(step -> arePickedBy(step) && step.above().anyMatch(Operator::isJoin))
                .mapToLong(Ranks::lastKeptBy)
                .max()
                .orElse(0);
    }

    /** For each of a step's conditions on a window's rank, the first and the last place that it tells from later ones. */
    static Stream<LongSummaryStatistics> placesIn(Operator user, Operator window, int column) {
        Predicate<Read> isRank =
                read -> read.input().isSame(window) && is(read.term(), "type", "BOUND_REF") && read.index() == column;
        return user.terms()
                .filter(term -> text(term, term.has("comparison") ? "comparison" : "type")
                        .startsWith("COMPARE_"))
                .flatMap(condition -> {
                    List<Read> parts = Formula.partsOf(condition)
                            .flatMap(part -> part.isArray() ? part.valueStream() : Stream.of(part))
                            .map(part ->
                                    Matches.definitionOf(new Read(Plans.uncast(part), user.inputOf(part)), "first"))
                            .toList();
                    // Every tenth row, or one whose rank is compared with another or a count, may be any.
                    boolean picks = parts.stream().flatMap(Read::lineage).anyMatch(isRank)
                            && parts.stream()
                                            .flatMap(Read::lineage)
                                            .filter(part -> part.call().isPresent())
                                            .count()
                                    == 1
                            && parts.stream().noneMatch(part -> is(part.term(), "name", "%"));
                    return picks ? Stream.of(placesOf(condition, parts, isRank).summaryStatistics()) : Stream.empty();
                });
    }

    /** One that is not understood may take any. */
    private static LongStream placesOf(JsonNode condition, List<Read> parts, Predicate<Read> isRank) {
        long[] places = parts.stream()
                .filter(isRank.negate())
                .mapToLong(part -> Plans.valueOf(part.term()).asLong(ANY))
                .toArray();
        String type = text(condition, condition.has("comparison") ? "comparison" : "type");
        if (places.length != parts.size() - 1 || LongStream.of(places).anyMatch(place -> place == ANY)) {
            return LongStream.of(1, ANY);
        } else if (is(condition, "type", "COMPARE_BETWEEN")) {
            return LongStream.of(
                    places[0] + (condition.path("lower_inclusive").asBoolean(false) ? 0 : 1),
                    places[1] - (condition.path("upper_inclusive").asBoolean(false) ? 0 : 1));
        } else if (!type.contains("THAN")) {
            return LongStream.of(places);
        }
        boolean isUpper = type.contains("LESS") == isRank.test(parts.getFirst());
        long last = places[0] - (isUpper == type.endsWith("THAN") ? 1 : 0);
        return LongStream.of(isUpper ? 1 : last, last);
    }

    /** Takes the step that gives a subquery's columns, which DuckDB moves the filter under. */
    private static long lastKeptBy(Operator step) {
        return step.type().equals("PROJECTION") ? lastPassedBy(step.child(0)) : ANY;
    }

    static boolean areFilteredBy(Operator step) {
        return lastPassedBy(step) != ANY;
    }

    private static long lastPassedBy(Operator filter) {
        return filter.type().equals("FILTER")
                ? new Ranks(filter.child(0))
                        .lastOfEach(filter.node().path("expressions"))
                        .min()
                        .orElse(ANY)
                : ANY;
    }

    private LongStream lastOfEach(JsonNode conditions) {
        return conditions.valueStream().mapToLong(this::lastPassing);
    }

    private long lastPassing(JsonNode condition) {
        JsonNode left = condition.path("left");
        JsonNode right = condition.path("right");
        JsonNode parts = condition.path("children");
        return switch (text(condition, "type")) {
            case "CONJUNCTION_AND" -> lastOfEach(parts).min().orElse(ANY);
            case "CONJUNCTION_OR" -> lastOfEach(parts).max().orElse(ANY);
            case "COMPARE_EQUAL" -> Math.min(upTo(left, right), upTo(right, left));
            case "COMPARE_LESSTHAN", "COMPARE_LESSTHANOREQUALTO" -> upTo(left, right);
            case "COMPARE_GREATERTHAN", "COMPARE_GREATERTHANOREQUALTO" -> upTo(right, left);
            case "COMPARE_BETWEEN" -> upTo(condition.path("input"), condition.path("upper"));
            case "COMPARE_IN" ->
                parts.valueStream()
                        .skip(1)
                        .mapToLong(item -> upTo(parts.path(0), item))
                        .max()
                        .orElse(ANY);
            default -> ANY;
        };
    }

    private long upTo(JsonNode term, JsonNode bound) {
        return isRank(term) ? Plans.valueOf(bound).asLong(ANY) : ANY;
    }

    /** Rows that are ranked anew for each time, or each hour, come from all that is retained. */
    private boolean isRank(JsonNode term) {
        if (!is(term, "type", "BOUND_REF")) {
            return false;
        }
        Operator below = input.child(0);
        int index = term.path("index").asInt(0);
        if (input.type().equals("WINDOW") && index >= below.width()) {
            JsonNode call = input.node().path("expressions").path(index - below.width());
            return text(call, "type").matches(TYPES)
                    && call.path("partitions").valueStream().noneMatch(new PlanFilters(below)::followsTime);
        }
        JsonNode origin = new PlanFilters(input).originOf(term);
        return origin != null && new Ranks(below).isRank(origin);
    }
}
