package io.surety.reference;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Every home's outlier row for a run of results, worked out once the thresholds are known. Each plug's history is
 * replayed alone. Loads are reduced to their level among the thresholds, so a plug needs only a short table of counts.
 */
public final class FleetOutliers {
    /** Is given homes in any order, by many threads. */
    @FunctionalInterface
    public interface Rows {
        /**
         * Both arrays are indexed by result. A home has no row where it has no plugs.
         *
         * @param above for each series of thresholds
         */
        void accept(int home, int[][] above, int[] plugs);
    }

    private static final int HOMES_PER_JOB = 32;
    private static final int LOADS_PER_CHUNK = 1 << 20;

    private final SavedLoads fleet;
    private final long windowSeconds;
    private final long firstEnd;
    private final int results;
    private final long firstSecond;
    private final int seconds;
    private final int levelCount;
    /** For each load, how many distinct thresholds lie below it. */
    private final int[] levelOfLoad;

    private final int[][] thresholdLevels;

    /** Each series has one threshold for each result, from the window_end {@code firstEnd} on. */
    public FleetOutliers(SavedLoads fleet, long windowSeconds, long firstEnd, List<long[]> series) {
        this.fleet = fleet;
        this.windowSeconds = windowSeconds;
        this.firstEnd = firstEnd;
        results = series.getFirst().length;
        firstSecond = Math.max(fleet.firstSecond(), firstEnd - windowSeconds);
        seconds = Math.toIntExact(Math.max(0, firstEnd + results - 1 - firstSecond));
        long[] distinct = series.stream()
                .flatMapToLong(Arrays::stream)
                .distinct()
                .sorted()
                .toArray();
        levelCount = distinct.length + 1;
        levelOfLoad = new int[fleet.maxLoad() + 1];
        int level = 0;
        for (int load = 0; load < levelOfLoad.length; load++) {
            while (level < distinct.length && distinct[level] < load) {
                level++;
            }
            levelOfLoad[load] = level;
        }
        thresholdLevels = series.stream()
                .map(thresholds -> Arrays.stream(thresholds)
                        .mapToInt(threshold -> Arrays.binarySearch(distinct, threshold))
                        .toArray())
                .toArray(int[][]::new);
    }

    /** Computes the rows of the chosen homes, on all cores. */
    public void forEachHome(IntPredicate chosen, Rows rows) {
        IntStream.range(0, Math.ceilDiv(fleet.homeCount(), HOMES_PER_JOB))
                .parallel()
                .forEach(job -> {
                    int end = Math.min((job + 1) * HOMES_PER_JOB, fleet.homeCount());
                    Histories histories = new Histories(fleet.firstPlug(end));
                    IntStream.range(job * HOMES_PER_JOB, end)
                            .filter(chosen)
                            .forEach(home -> compute(home, histories, rows));
                });
    }

    private void compute(int home, Histories histories, Rows rows) {
        int[][] above = new int[thresholdLevels.length][results];
        int[] plugs = new int[results];
        int[] countByLevel = new int[levelCount];
        for (int plug = fleet.firstPlug(home); plug < fleet.firstPlug(home + 1); plug++) {
            History history = histories.of(plug);
            for (int series = 0; series < above.length; series++) {
                replay(history, thresholdLevels[series], countByLevel, above[series], plugs, series == 0 ? 1 : 0);
            }
        }
        rows.accept(home, above, plugs);
    }

    private void replay(
            History history, int[] thresholds, int[] countByLevel, int[] above, int[] plugs, int plugWeight) {
        Arrays.fill(countByLevel, 0);
        int oldest = 0;
        int next = 0;
        int count = 0;
        int cut = -1;
        int atMostCut = 0;
        for (int result = 0; result < results; result++) {
            long end = firstEnd + result - firstSecond;
            for (; next < history.countBefore(end); next++) {
                countByLevel[history.levels[next]]++;
                count++;
                atMostCut += history.levels[next] <= cut ? 1 : 0;
            }
            for (; oldest < history.countBefore(end - windowSeconds); oldest++) {
                countByLevel[history.levels[oldest]]--;
                count--;
                atMostCut -= history.levels[oldest] <= cut ? 1 : 0;
            }
            while (cut < thresholds[result]) {
                atMostCut += countByLevel[++cut];
            }
            while (cut > thresholds[result]) {
                atMostCut -= countByLevel[cut--];
            }
            // The reading of rank ceil(n/2) is above the threshold when fewer than that many are not.
            above[result] += atMostCut < (count + 1) / 2 ? 1 : 0;
            plugs[result] += count > 0 ? plugWeight : 0;
        }
    }

    /** The levels of a plug's readings, oldest first. */
    private final class History {
        private final int[] countThrough = new int[seconds];
        private int[] levels = new int[seconds + 1];
        private int count;

        void add(int level) {
            levels = count < levels.length ? levels : Arrays.copyOf(levels, 2 * count);
            levels[count++] = level;
        }

        /** Seconds count from the first that matters. */
        int countBefore(long second) {
            return second <= 0 ? 0 : countThrough[(int) second - 1];
        }
    }

    /** Fetches several plugs' histories at once, because the fleet is cheaper to ask that way. */
    private final class Histories {
        private final int endPlug;
        private int fromPlug;
        private History[] chunk = {};

        Histories(int endPlug) {
            this.endPlug = endPlug;
        }

        History of(int plug) {
            if (plug >= fromPlug + chunk.length) {
                fromPlug = plug;
                chunk = new History[Math.min(endPlug - plug, Math.max(16, LOADS_PER_CHUNK / (seconds + 1)))];
                Arrays.setAll(chunk, _ -> new History());
                for (int second = 0; second < seconds; second++) {
                    fleet.visit(
                            firstSecond + second,
                            plug,
                            plug + chunk.length,
                            (each, load) -> chunk[each - plug].add(levelOfLoad[load]));
                    for (History history : chunk) {
                        history.countThrough[second] = history.count;
                    }
                }
            }
            return chunk[plug - fromPlug];
        }
    }
}
