package io.surety.operators.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.keyed.Fleet.Task;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.platform.sim.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueIndexTest {
    private static final int PLUGS = 500;
    private static final int WINDOW = 300;
    private static final int SLICE = 400_000;
    private static final long SPREAD = 1_000_000;

    private final IndexDisk disk = new IndexDisk();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Fleet fleet = new Fleet(PLUGS, WINDOW);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 60));
    }

    /** Tasks take turns a slice at a time, fall behind each other and restart, while the index's disk misbehaves. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void tasksThatShareAnIndexMatchABruteForce(long seed) {
        SplittableRandom dice = new SplittableRandom(seed);
        int plugs = seed % 20 == 0 ? 140_000 : Plans.pick(dice, 3, 100, 2_500);
        int slides = plugs > 2_500 ? 80 : 330;
        Fleet large = new Fleet(plugs, Plans.pick(dice, 1, 7, 40, slides / 2));
        long spread = Plans.pick(dice, 5L, 300L, SPREAD, Long.MAX_VALUE / 4);
        closeAtRandom(large, plugs, slides, spread, dice);
        int runEntries = plugs * Plans.pick(dice, 1, 20);
        long slice = Plans.pick(dice, 3_000, SLICE);
        ValueIndexes indexes = disk.indexes(runEntries);
        List<Task> tasks = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            tasks.add(large.new Task(dice.nextInt(5) == 0, wandering(slides, spread, dice)).start(indexes, slice));
        }
        Map<Task, byte[]> checkpoints = new HashMap<>();
        while (!tasks.isEmpty()) {
            Task task = tasks.get(Math.min(dice.nextInt(tasks.size()), dice.nextInt(tasks.size() + 20)));
            if (dice.nextInt(3) == 0) {
                task.operators.prepare();
            } else if (task.step()) {
                task.check();
                if (dice.nextInt(10) == 0 && task.operators.canCheckpoint()) {
                    checkpoints.put(task, task.operators.checkpoint());
                }
                harm(dice);
                int fate = dice.nextInt(100);
                indexes = fate == 0 ? disk.indexes(runEntries) : indexes;
                for (Task restarted : fate == 0 ? tasks : fate == 1 ? List.of(task) : List.<Task>of()) {
                    restarted.start(indexes, slice);
                    if (checkpoints.containsKey(restarted) && dice.nextInt(4) > 0) {
                        restarted.operators.restore(checkpoints.get(restarted));
                    }
                }
                tasks.removeIf(each -> each.position == slides);
            }
        }
    }

    @Test
    void theFastestMedianReadsNoBlockOnceItsGlobalsAreIn() {
        Task task = start(false, slide -> slide * SPREAD / WINDOW % (2 * SPREAD) - SPREAD);
        requireResultsToReadNothing(task, 2 * WINDOW - 1, _ -> random.nextLong(SPREAD));
    }

    @Test
    void norDoesOneThatJumpsAGap() {
        Task task = start(false, slide -> slide / 7 % 2 == 0 ? 990 : SPREAD + 10);
        requireResultsToReadNothing(task, 2 * WINDOW, plug -> plug % 2 * SPREAD + random.nextLong(1000));
    }

    @Test
    void aTieIsCrossedWithoutItsReadings() {
        Task task = start(false, slide -> slide % 2 - 1);
        requireResultsToReadNothing(task, 2 * WINDOW, _ -> Math.max(0, random.nextLong(-SPREAD, SPREAD)));
        assertThat(disk.faults().usedBytes()).isLessThan(PLUGS * WINDOW / 2);
        assertThat(disk.faults().bytesRead()).isLessThan(PLUGS * WINDOW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeapFindsOnlyTheReadingsPastTheNearestRung(boolean foreseen) {
        Task task = start(foreseen, slide -> new SplittableRandom(slide).nextLong(SPREAD));
        requireResultsToReadNothing(task, WINDOW + 50, _ -> random.nextLong(SPREAD));

        long before = disk.faults().bytesRead();
        requireResultsToReadNothing(task, WINDOW + 70, _ -> random.nextLong(SPREAD));
        // A leap crosses a third of the window on average, and a run here has only 16 pages.
        assertThat((disk.faults().bytesRead() - before) / 20)
                .isLessThan(disk.faults().usedBytes() / 10);
    }

    @Test
    void aSecondTaskNearTheFirstAddsNothingToTheIndex() {
        ValueIndexes indexes = disk.indexes();
        Task first = fleet.new Task(false, slide -> SPREAD / 2 + slide).start(indexes, SLICE);
        Task second = fleet.new Task(false, slide -> SPREAD / 2 - slide).start(indexes, SLICE);
        for (int slide = 1; slide < WINDOW; slide++) {
            close(slide, _ -> random.nextLong(SPREAD));
            first.advance();
            first.prepare();
            long bytes = disk.faults().usedBytes();
            var _ = fleet.takeReads();

            second.advance();
            second.prepare();

            assertThat(fleet.takeReads()).as("reads at %d", slide).isEqualTo(1);
            assertThat(disk.faults().usedBytes()).isEqualTo(bytes);
        }
        second.check();
    }

    @Test
    void aRestartFindsTheIndexThroughItsCheckpoint() {
        Task task = start(false, slide -> SPREAD / 2 + 20 * slide);
        requireResultsToReadNothing(task, WINDOW + 20, _ -> random.nextLong(SPREAD));
        byte[] checkpoint = task.operators.checkpoint();
        requireResultsToReadNothing(task, WINDOW + 25, _ -> random.nextLong(SPREAD));

        task.start(disk.indexes(), SLICE).operators.restore(checkpoint);
        task.prepare();

        assertThat(fleet.takeReads()).isLessThan(WINDOW / 10);
        requireResultsToReadNothing(task, WINDOW + 30, _ -> random.nextLong(SPREAD));
    }

    @Test
    void aCheckpointOfTheFirstFormatIsTaken() {
        Fleet small = new Fleet(3, 20);
        for (long slide = 1; slide <= 40; slide++) {
            small.close(slide, new int[] {0, 1, 2}, new long[] {slide, 20, 40 - slide});
        }
        Task task = small.new Task(false, slide -> slide <= 30 ? 20 : slide - 14).start(disk.indexes(), SLICE);
        while (task.position < 30) {
            task.advance();
        }
        // As 72fe113e wrote it at slide 30.
        task.start(disk.indexes(), SLICE)
                .operators
                .restore(HexFormat.of().parseHex("3c0e143c0328143c0414a00104000a09"));
        var _ = small.takeReads();
        task.operators.prepare();
        assertThat(small.takeReads()).isZero();
        while (task.position < 60) {
            task.advance();
            task.check();
        }
    }

    @Test
    void filesGoWithTheirSlidesAndWithTheLastTask() {
        ValueIndexes indexes = disk.indexes();
        Task task = fleet.new Task(false, _ -> SPREAD / 2).start(indexes, SLICE);
        requireResultsToReadNothing(task, WINDOW, _ -> random.nextLong(SPREAD));
        long ofOneWindow = disk.faults().usedBytes();
        long heapBytes = task.operators.heapBytes();

        requireResultsToReadNothing(task, 5 * WINDOW, _ -> random.nextLong(SPREAD));
        assertThat(disk.faults().usedBytes()).isBetween(1L, 3 * ofOneWindow / 2);
        assertThat(task.operators.heapBytes()).isLessThan(3 * heapBytes / 2);

        task.operators.close();
        indexes.keepOnly(List.of());
        assertThat(disk.faults().paths()).isEmpty();
    }

    private Task start(boolean leaps, LongUnaryOperator thresholds) {
        return fleet.new Task(leaps, thresholds).start(disk.indexes(), SLICE);
    }

    /** A stream's first results may, while its window is small. */
    private void requireResultsToReadNothing(Task task, int through, IntToLongFunction loadOfPlug) {
        for (long slide = task.position + 1; slide <= through; slide++) {
            close(slide, loadOfPlug);
            task.prepare();
            var _ = fleet.takeReads();
            task.advance();
            assertThat(fleet.takeReads()).as("reads at %d", slide).isLessThanOrEqualTo(slide < 20 ? slide : 0);
            task.check();
        }
    }

    private void close(long slide, IntToLongFunction loadOfPlug) {
        int[] plugs = IntStream.range(0, PLUGS).toArray();
        fleet.close(slide, plugs, Arrays.stream(plugs).mapToLong(loadOfPlug).toArray());
    }

    /** With a tie, drift, extremes, skipped and repeated plugs, and silences. */
    private static void closeAtRandom(Fleet fleet, int plugCount, int slides, long spread, SplittableRandom dice) {
        double tieShare = Plans.pick(dice, 0.0, 0.1, 0.6);
        long drift = Plans.pick(dice, 0L, spread / slides + 1);
        double presence = 1;
        for (int slide = 1; slide <= slides; slide++) {
            presence = dice.nextInt(15) == 0 ? Plans.pick(dice, 0.0, 0.01, 0.8, 1.0, 1.0) : presence;
            double share = presence;
            long shift = drift * slide;
            int[] plugs = IntStream.concat(
                            IntStream.range(0, plugCount).filter(_ -> dice.nextDouble() < share),
                            IntStream.range(0, plugCount / 2).filter(_ -> dice.nextDouble() < share / 20))
                    .toArray();
            long[] loads = dice.longs(plugs.length, -spread, spread)
                    .map(load -> dice.nextDouble() < tieShare ? 0 : load + shift)
                    .map(load -> dice.nextInt(2_000) > 0 ? load : load < 0 ? Long.MIN_VALUE : Long.MAX_VALUE)
                    .toArray();
            fleet.close(slide, plugs, loads);
        }
    }

    private static LongUnaryOperator wandering(int slides, long spread, SplittableRandom dice) {
        long[] thresholds = new long[slides + 1];
        long step = spread / Plans.pick(dice, 20, 200) + 2;
        int rarity = Plans.pick(dice, 10, 100, 1000);
        for (int slide = 1; slide <= slides; slide++) {
            long last = Math.clamp(thresholds[slide - 1], -spread, 2 * spread);
            thresholds[slide] = switch (dice.nextInt(rarity)) {
                case 0 -> dice.nextLong(-spread, 2 * spread);
                case 1 -> Plans.pick(dice, -1L, 0L, Long.MIN_VALUE, Long.MAX_VALUE);
                default -> last + dice.nextLong(-step, step + 1);
            };
        }
        return slide -> thresholds[(int) slide];
    }

    private void harm(SplittableRandom dice) {
        SimulatedDisk faults = disk.faults();
        List<String> paths =
                faults.paths().stream().filter(path -> faults.size(path) > 0).toList();
        int lot = dice.nextInt(150);
        if (lot == 0) {
            faults.fill(32 << 20);
        } else if (lot < 10) {
            faults.heal();
        } else if (lot < 20 && !paths.isEmpty()) {
            faults.flipByte(paths.get(dice.nextInt(paths.size())));
        }
    }
}
