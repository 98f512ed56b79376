package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.index.Aim;
import io.surety.operators.keyed.index.Ranking;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Where rungs should be: on both sides of each large tie near the pivot, and at even steps of rank if the pivot leaps. A
 * new rung costs a pass over the window, so an old one stays while it is nearly as good.
 */
record RungPlan(NavigableSet<Long> rungs, Aim aim) {
    static final int MOST_RUNGS = 128;

    private static final int MOST_TIES = 4;
    private static final int LEAST_TIE_PLACES = 4;

    // Shares of the window's readings.
    private static final double TIE = 1 / 50.0;
    private static final double NEAR = 1 / 8.0;
    private static final double STEP = 1 / 32.0;

    static RungPlan of(Ranking ranking, long pivot, boolean leaps, NavigableSet<Long> old) {
        List<Long> ties = tiesOf(ranking, pivot, leaps, old);
        NavigableSet<Long> rungs = new TreeSet<>();
        for (long tie : ties) {
            rungs.add(tie - 1);
            rungs.add(tie);
        }
        if (leaps) {
            double step = Math.max(2, STEP * ranking.size());
            old.forEach(rung -> addIfApart(rung, step / 2, ranking, rungs));
            for (int place = 0; place < ranking.size(); place++) {
                addIfApart(ranking.get(place), step, ranking, rungs);
            }
        }
        return new RungPlan(rungs, new Aim(leaps, ties));
    }

    private static void addIfApart(long value, double places, Ranking ranking, NavigableSet<Long> rungs) {
        Long lower = rungs.floor(value);
        Long higher = rungs.ceiling(value);
        int rank = ranking.atMost(value);
        if ((lower == null || rank - ranking.atMost(lower) >= places)
                && (higher == null || ranking.atMost(higher) - rank >= places)) {
            rungs.add(value);
        }
    }

    private static List<Long> tiesOf(Ranking ranking, long pivot, boolean leaps, NavigableSet<Long> old) {
        record Tie(long value, int weight) {}
        List<Tie> ties = new ArrayList<>();
        int rank = ranking.atMost(pivot);
        for (int from = ranking.atMost(Long.MIN_VALUE), to; from < ranking.size(); from = to) {
            long value = ranking.get(from);
            to = ranking.atMost(value);
            if (to - from >= LEAST_TIE_PLACES) {
                int favour = old.contains(value) && old.contains(value - 1) ? 2 : 1;
                boolean near = leaps || Math.max(from - rank, rank - to) <= favour * NEAR * ranking.size();
                if (near && favour * (to - from) >= TIE * ranking.size()) {
                    ties.add(new Tie(value, favour * (to - from)));
                }
            }
        }
        return ties.stream()
                .sorted(Comparator.comparingInt(Tie::weight).reversed())
                .limit(MOST_TIES)
                .map(Tie::value)
                .sorted()
                .toList();
    }
}
