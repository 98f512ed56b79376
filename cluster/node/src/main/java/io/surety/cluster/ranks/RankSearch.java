package io.surety.cluster.ranks;

import io.surety.cluster.services.RangeCalls;
import io.surety.mesh.Async;
import io.surety.operators.counts.ValueCell;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the value at one rank of a window that several ranges share. Where their readings are in value order, the totals
 * name the range to ask. Otherwise it narrows a cell of values, until one range or one value is left in it.
 */
final class RankSearch {
    /** Puts questions to an owner of a range. */
    interface Owners {
        CompletableFuture<List<List<RangeCalls.Ranked>>> ask(int range, List<RangeCalls.Question> questions);
    }

    private final long slide;
    private final long rank;
    private final Consumer<RangeCalls.Ranked> onFound;

    // By range: its readings before the cell and in it, and its answer in this round.
    private final long[] below;
    private final long[] within;
    private final List<@Nullable List<RangeCalls.Ranked>> answers;

    private ValueCell cell = ValueCell.ALL;
    private @Nullable ValueCell likely;
    private boolean found;

    /**
     * @param nearby a value whose bucket is tried first, such as the last answer
     * @param onFound takes the value, with the whole window's readings below it and up to it
     */
    RankSearch(
            long slide,
            long rank,
            long[] countsByRange,
            boolean ordered,
            @Nullable RankEvidence nearby,
            Consumer<RangeCalls.Ranked> onFound) {
        this.slide = slide;
        this.rank = rank;
        this.onFound = onFound;
        below = new long[countsByRange.length];
        within = ordered ? new long[countsByRange.length] : countsByRange.clone();
        answers = new ArrayList<>(Collections.nCopies(countsByRange.length, null));
        likely = nearby == null ? null : ValueCell.bucketOf(nearby.value());
        if (ordered) {
            int range = 0;
            for (long left = rank; left > countsByRange[range]; range++) {
                below[range] = countsByRange[range];
                left -= countsByRange[range];
            }
            within[range] = countsByRange[range];
        }
    }

    /** Runs searches, which are in slide order, side by side: each round is one request to a range at most. */
    static CompletableFuture<Boolean> run(Loop loop, List<RankSearch> searches, Owners owners) {
        if (searches.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        List<CompletableFuture<Boolean>> answered = new ArrayList<>();
        for (int index = 0; index < searches.getFirst().within.length; index++) {
            int range = index;
            List<RankSearch> asking =
                    searches.stream().filter(search -> search.within[range] > 0).toList();
            if (!asking.isEmpty()) {
                List<RangeCalls.Question> questions =
                        asking.stream().map(search -> search.questionFor(range)).toList();
                answered.add(Async.map(loop, owners.ask(range, questions), replies -> {
                    for (int i = 0; i < asking.size(); i++) {
                        asking.get(i).answers.set(range, replies.get(i));
                    }
                    return true;
                }));
            }
        }
        return Async.then(loop, Async.all(loop, answered), _ -> {
            searches.forEach(RankSearch::useAnswers);
            return run(loop, searches.stream().filter(search -> !search.found).toList(), owners);
        });
    }

    private RangeCalls.Question questionFor(int range) {
        return soleHolder() == range
                ? new RangeCalls.ValueAt(slide, rank - sum(below) + below[range])
                : new RangeCalls.PartsOf(slide, Objects.requireNonNullElse(likely, cell));
    }

    private void useAnswers() {
        int holder = soleHolder();
        if (holder >= 0) {
            RangeCalls.Ranked own = answerOf(holder).getFirst();
            long others = sum(below) - below[holder];
            finish(own.value(), others + own.below(), others + own.atMost());
            return;
        }
        ValueCell asked = Objects.requireNonNullElse(likely, cell);
        if (likely == null) {
            requireAgreement();
        }
        likely = null;
        int part = partWithRank(asked);
        if (part >= 0) {
            narrowTo(asked.part(part));
        }
    }

    /** Negative if the rank lies outside the cell. */
    private int partWithRank(ValueCell asked) {
        long[] readings = new long[asked.parts()];
        long left = rank;
        for (int range = 0; range < within.length; range++) {
            left -= within[range] == 0
                    ? below[range]
                    : answerOf(range).getFirst().below();
            for (RangeCalls.Ranked part : answerOf(range)) {
                readings[asked.partOf(part.value())] += part.atMost() - part.below();
            }
        }
        for (int part = 0; part < readings.length && left > 0; part++) {
            if (left <= readings[part]) {
                return part;
            }
            left -= readings[part];
        }
        return -1;
    }

    private void narrowTo(ValueCell part) {
        for (int range = 0; range < within.length; range++) {
            List<RangeCalls.Ranked> parts = answerOf(range);
            within[range] = 0;
            below[range] = parts.isEmpty() ? below[range] : parts.getFirst().below();
            for (RangeCalls.Ranked other : parts) {
                if (other.value() < part.lowest()) {
                    below[range] = other.atMost();
                } else if (other.value() == part.lowest()) {
                    within[range] = other.atMost() - other.below();
                }
            }
        }
        cell = part;
        if (cell.lowest() == cell.highest()) {
            finish(cell.lowest(), sum(below), sum(below) + sum(within));
        }
    }

    /** The rounds may be answered by different replicas, whose counts must add up all the same. */
    private void requireAgreement() {
        for (int range = 0; range < within.length; range++) {
            List<RangeCalls.Ranked> parts = answerOf(range);
            if (!parts.isEmpty()
                    && (parts.getFirst().below() != below[range]
                            || parts.getLast().atMost() != below[range] + within[range])) {
                throw SuretyException.unavailable("the owners of value range " + range + " disagree on slide " + slide);
            }
        }
    }

    private void finish(long value, long readingsBelow, long atMost) {
        found = true;
        onFound.accept(new RangeCalls.Ranked(value, readingsBelow, atMost));
    }

    private List<RangeCalls.Ranked> answerOf(int range) {
        return within[range] == 0 ? List.of() : Objects.requireNonNull(answers.get(range));
    }

    /** The only range with readings in the cell, or -1. */
    private int soleHolder() {
        int holder = -1;
        for (int range = 0; range < within.length; range++) {
            if (within[range] > 0) {
                if (holder >= 0) {
                    return -1;
                }
                holder = range;
            }
        }
        return holder;
    }

    private static long sum(long[] counts) {
        return Arrays.stream(counts).sum();
    }
}
