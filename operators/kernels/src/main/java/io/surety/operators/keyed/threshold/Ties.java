package io.surety.operators.keyed.threshold;

import io.surety.storage.block.KeySet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Values near the pivot that so many readings share that a count for each group is smaller than a list of them. */
final class Ties {
    private static final int MOST = 8;

    private static final class Tie {
        final Tally counts;
        long readings;

        Tie(int groupLimit) {
            counts = new Tally(groupLimit);
        }
    }

    private final Map<Long, Tie> byValue = new TreeMap<>();
    private int groupLimit;

    void grow(int newGroupLimit) {
        groupLimit = newGroupLimit;
        byValue.values().forEach(tie -> tie.counts.grow(groupLimit));
    }

    /** Whether a value may be counted, besides some that are about to be. */
    boolean hasRoomFor(long value, List<Long> others) {
        return byValue.containsKey(value)
                || byValue.size()
                                + others.stream()
                                        .filter(other -> !byValue.containsKey(other))
                                        .count()
                        < MOST;
    }

    /** Adds a slide's readings of a value, or removes them if {@code sign} is -1. */
    void count(long value, KeySet groups, int sign, Repeats repeats) {
        if (groups.size() > 0) {
            Tie tie = byValue.computeIfAbsent(value, _ -> new Tie(groupLimit));
            tie.counts.add(groups, sign, repeats);
            tie.readings += (long) sign * groups.size();
            if (tie.readings == 0) {
                byValue.remove(value);
            }
        }
    }

    void cross(Move move, Sides sides) {
        byValue.forEach((value, tie) -> {
            if (value > move.after() && value <= move.through()) {
                sides.cross(tie.counts, move.direction());
            }
        });
    }

    long heapBytes() {
        return byValue.values().stream()
                .mapToLong(tie -> tie.counts.heapBytes())
                .sum();
    }
}
