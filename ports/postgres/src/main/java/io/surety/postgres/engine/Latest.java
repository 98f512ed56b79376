package io.surety.postgres.engine;

import static io.surety.postgres.engine.PlanFilters.UNCLEAR;
import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A step that takes rows by their place, counted back from the latest: a LIMIT, an OFFSET, a DISTINCT ON, an nth_value
 * or a condition on a rank. It needs a start, unless the run shows that each key had the rows that it takes. Then the
 * earliest of those is the start of whatever they are made of. A mere listing may end early, but not before it begins.
 *
 * @param terms of its order, from the time on
 * @param distinct whether the rows of one time have one place
 * @param first the first place that it takes, from 1
 * @param counted whether more is made of its rows than a listing
 */
record Latest(
        Operator step, List<Read> terms, boolean byKey, boolean distinct, long first, long last, boolean counted) {
    static final String VALUES = "WINDOW_(FIRST|NTH)_VALUE";

    /** A place that cannot be told. No key has that many rows. */
    private static final long ANY = 1L << 60;

    private static final String EXTREMES = "first|min|max";

    static Stream<Latest> of(Operator step) {
        JsonNode node = step.node();
        return switch (step.type()) {
            case "TOP_N" ->
                ofLimit(step, node.path("offset").asLong(0), node.path("limit").asLong(ANY), step);
            case "ORDER_BY" ->
                step.above()
                        .dropWhile(next -> next.type().equals("PROJECTION"))
                        .limit(1)
                        .filter(next -> next.type().equals("LIMIT"))
                        .flatMap(cut -> ofLimit(step, size(cut, "offset_val", 0), size(cut, "limit_val", ANY), cut));
            case "DISTINCT" ->
                ordered(step, node.at("/order_by/orders"), node.path("distinct_targets"))
                        .filter(_ -> is(node, "distinct_type", "DISTINCT_ON"));
            case "WINDOW" ->
                IntStream.range(0, step.count("expressions")).boxed().flatMap(index -> ofCall(step, index));
            default -> Stream.empty();
        };
    }

    private static long size(Operator limit, String part, long unset) {
        JsonNode size = limit.node().path(part);
        return switch (text(size, "type")) {
            case "UNSET" -> unset;
            case "CONSTANT_VALUE" -> size.path("constant_integer").asLong(0);
            default -> Database.MAX_ROWS;
        };
    }

    private static Stream<Latest> ofLimit(Operator sort, long offset, long limit, Operator cut) {
        long first = Math.min(offset, ANY) + 1;
        // Each query has a limit just over this.
        boolean ends = limit <= Database.MAX_ROWS;
        return ordered(sort, sort.node().path("orders"), sort.node().path("partitions"))
                .filter(_ -> limit > 0 && (ends || offset > 0))
                .map(latest -> latest.taking(
                        sort.child(0).type().equals("DISTINCT"), first, ends ? first + limit - 1 : first, cut.above()));
    }

    private static Stream<Latest> ofCall(Operator window, int index) {
        JsonNode call = window.node().path("expressions").path(index);
        Stream<Latest> ordered = ordered(window, call.path("orders"), call.path("partitions"));
        if (text(call, "type").matches(VALUES) && is(call, "start", "UNBOUNDED_PRECEDING")) {
            long place = call.path("children").size() == 1
                    ? 1
                    : Plans.valueOf(call.at("/children/1")).asLong(ANY);
            return ordered.map(latest -> latest.taking(false, place, place, Stream.empty()));
        } else if (!text(call, "type").matches("WINDOW_(ROW_NUMBER|RANK|RANK_DENSE)")) {
            return Stream.empty();
        }
        int column = window.child(0).width() + index;
        return ordered.flatMap(latest -> window.above()
                .flatMap(user -> Ranks.placesIn(user, window, column)
                        .map(places -> latest.ranked(is(call, "type", "WINDOW_RANK_DENSE"), places, user))));
    }

    private Latest ranked(boolean dense, LongSummaryStatistics places, Operator user) {
        long begins = user.type().equals("FILTER") ? places.getMin() : 1;
        return taking(dense, begins, places.getMax(), Stream.concat(Stream.of(user), user.above()));
    }

    /** Each key's latest row, if that is what an order puts first. Keys that are times have all that is retained. */
    private static Stream<Latest> ordered(Operator step, JsonNode orders, JsonNode keys) {
        Operator input = step.child(0);
        List<Read> terms = orders.valueStream()
                .dropWhile(order -> keys.valueStream().anyMatch(key -> Syntax.areTwins(key, order.path("expression"))))
                .map(order -> new Read(order, input))
                .toList();
        return Stream.of(new Latest(step, terms, !keys.isEmpty(), false, 1, 1, false))
                .filter(latest -> !terms.isEmpty() && !followsTime(new Read(keys, input)) && latest.putsLatestFirst());
    }

    private Latest taking(boolean once, long from, long to, Stream<Operator> users) {
        long begins = Math.max(1, from);
        boolean counts = users.anyMatch(user -> switch (user.type()) {
            case "AGGREGATE_AND_GROUP_BY" -> user.count("groups") > 0 || Reaches.addsUp(user);
            case "TOP_N" -> user.node().path("limit").asLong(0) <= to - begins;
            default -> user.type().matches("DISTINCT|EXCEPT|INTERSECT");
        });
        return new Latest(step, terms, byKey, once, begins, Math.max(begins, to), counts);
    }

    Read order() {
        return expressionOf(terms.getFirst());
    }

    private static Read expressionOf(Read term) {
        return new Read(term.term().path("expression"), term.input());
    }

    Optional<Integer> mark() {
        return Matches.markOf(order(), Kept.MARK).or(() -> Matches.markOf(expressionOf(terms.getLast()), Kept.MARK));
    }

    private boolean putsLatestFirst() {
        Operator groups = Matches.definitionOf(order(), "first").input();
        return is(terms.getFirst().term(), "type", "DESCENDING")
                && (followsTime(order())
                        || (followsTime(Matches.definitionOf(order(), EXTREMES))
                                && followsTime(new Read(groups.node().path("groups"), groups.child(0)))));
    }

    private static boolean followsTime(Read term) {
        return new PlanFilters(term.input()).followsTime(term.term());
    }

    /** What a step asks of its input, if this is asked of it. */
    static List<Box> askedBy(Operator step, List<Box> used) {
        return of(step).map(latest -> latest.asked(used)).reduce(Box::either).orElse(used);
    }

    private List<Box> asked(List<Box> used) {
        long needed = counted ? last : first;
        boolean cuts = step.type().matches("TOP_N|ORDER_BY") && !Times.haveNoStart(used);
        boolean starts = cuts || goesBack();
        if (needed == 1 && !starts) {
            return used;
        } else if (!step.evidence().hasRun()) {
            return UNCLEAR;
        }
        boolean isWhole = needed == 1
                || step.evidence()
                        .kept(this)
                        .filter(keys -> !keys.isEmpty() && keys.stream().allMatch(rows -> rows.count() >= needed))
                        .isPresent();
        if (!isWhole || !starts) {
            return isWhole ? used : Box.either(used, UNCLEAR);
        }
        OptionalLong start =
                tellsTimes() ? start() : Reaches.newest(step.child(0)).max();
        if (start.isEmpty()) {
            return used;
        }
        List<Box> since = List.of(Box.between(start.getAsLong(), Box.ALL.until()));
        if (!tellsTimes()) {
            return needed > 1 ? Box.either(used, UNCLEAR) : last == 1 ? Box.either(used, since) : used;
        }
        return Box.either(since, cuts ? Box.both(used, since) : used);
    }

    /** Whether its rows, or their places, may depend on earlier ones. */
    boolean goesBack() {
        boolean isAlone = !byKey && first == last;
        return sortsBuckets()
                || step.steps()
                        .anyMatch(below -> (below.count("groups") > 0 && Reaches.addsUp(below))
                                || (below.type().equals("WINDOW")
                                        && below.node()
                                                .path("expressions")
                                                .valueStream()
                                                .filter(call -> !Plans.holds(call, order().term()))
                                                .anyMatch(call -> isAlone || !Frames.isNeighbor(call))));
    }

    /** Whether it takes all of a day's rows, or those that something else than their time puts first. */
    private boolean sortsBuckets() {
        boolean tiesCount = terms.size() == 1
                ? step.type().equals("WINDOW")
                : terms.stream().skip(1).noneMatch(term -> followsTime(term) && is(term.term(), "type", "DESCENDING"));
        return tiesCount
                && !Reaches.isExact(Matches.definitionOf(order(), EXTREMES))
                && step.child(0).steps().noneMatch(below -> below.type().matches("AGGREGATE_AND_GROUP_BY|DISTINCT"));
    }

    boolean tellsTimes() {
        return Plans.typeOf(order().term()).matches(Picks.TYPES)
                && Matches.markOf(order(), Kept.MARK).isPresent()
                && step.evidence().kept(this).isPresent();
    }

    /** Of the rows that it took. A key whose rows were all taken is of whatever is retained. */
    OptionalLong start() {
        return step.evidence().kept(this).filter(_ -> tellsTimes()).orElse(List.of()).stream()
                .filter(rows -> rows.count() == last)
                .mapToDouble(Kept.Rows::earliest)
                .min()
                .stream()
                .boxed()
                .flatMapToLong(second -> Reaches.starts(Reaches.since(Matches.definitionOf(order(), EXTREMES), second)))
                .min();
    }
}
