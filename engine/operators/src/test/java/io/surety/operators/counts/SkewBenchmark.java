package io.surety.operators.counts;

import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Times the data work alone of 12 value ranges, with fixed and with moving boundaries: merging 24 partitions' counts,
 * and two windows. Prints the busiest over the mean, from 10 slides after each move of the hot range until the next.
 * Arguments: profile, plugs.
 */
public final class SkewBenchmark {
    private static final int RANGES = 12;
    private static final int PARTITIONS = 24;
    private static final int REPLICAS = 3;
    private static final int STAY_SLIDES = 30;
    private static final int STAYS = 6;
    private static final int LEAD_SLIDES = 4;

    private final boolean moving;
    private final SingleMachine machine = new SingleMachine(1);
    private final List<SlideLog> rings = new ArrayList<>();
    private final List<List<RangeWindow>> windows = new ArrayList<>();
    private final long[] nanos = new long[RANGES];
    private final long[] estimates = new long[RANGES];
    private List<ValueRange> ranges =
            ValueRange.split(new Measure(new Expression.Input(0, ColumnType.decimal(9, 3)), null), RANGES);
    private List<ValueRange> planned = ranges;
    private long plannedFrom;
    private int moves;

    private SkewBenchmark(boolean moving) {
        this.moving = moving;
        for (int range = 0; range < RANGES; range++) {
            SlideLog ring = SlideLog.open(machine.disk(), "ring" + range, machine.loop());
            rings.add(ring);
            windows.add(List.of(new RangeWindow(ring, 0, 20, true), new RangeWindow(ring, 0, 45, true)));
        }
    }

    public static void main(String[] args) {
        SampleSlides samples = new SampleSlides(args[0], Integer.parseInt(args[1]));
        List<SkewBenchmark> runs = List.of(new SkewBenchmark(false), new SkewBenchmark(true));
        for (int slide = 1; slide < STAYS * STAY_SLIDES; slide++) {
            List<byte[]> parts = Arrays.stream(samples.partitions(slide, PARTITIONS))
                    .map(values -> SlideCounts.ofSorted(values, values.length, 0))
                    .toList();
            for (SkewBenchmark run : runs) {
                run.take(slide, parts);
            }
        }
    }

    private void take(long slide, List<byte[]> parts) {
        ranges = slide == plannedFrom ? planned : ranges;
        if (slide % STAY_SLIDES == 10) {
            Arrays.fill(nanos, 0);
            Arrays.fill(estimates, 0);
        }
        long[] nsByBucket = new long[ValueRange.BUCKETS];
        // Whichever goes first finds the caches cold.
        IntStream.range(0, RANGES).forEach(turn -> work(slide, parts, (int) ((slide + turn) % RANGES), nsByBucket));
        BucketLoad load = new BucketLoad(nsByBucket);
        Arrays.setAll(estimates, range -> estimates[range] + load.nsIn(ranges.get(range)));
        if (moving && slide > plannedFrom && load.isWorthMoving(ranges, load.split(RANGES))) {
            planned = load.split(RANGES);
            plannedFrom = slide + LEAD_SLIDES + 1;
            moves++;
        }
        // The first two stays warm up, and fill the windows.
        if (slide % STAY_SLIDES == STAY_SLIDES - 1 && slide > 2 * STAY_SLIDES) {
            long[] byNode = new long[RANGES];
            Arrays.setAll(
                    byNode,
                    node -> IntStream.range(node, node + REPLICAS)
                            .mapToLong(range -> nanos[range % RANGES])
                            .sum());
            System.out.printf(
                    "%-6s slide %d: estimates %.2f, CPU by range %.2f, by node %.2f; %.2f ms a range a slide; %d moves%n",
                    moving ? "moving" : "fixed",
                    slide,
                    skew(estimates),
                    skew(nanos),
                    skew(byNode),
                    Arrays.stream(nanos).sum() / 1e6 / RANGES / (STAY_SLIDES - 10),
                    moves);
        }
    }

    private void work(long slide, List<byte[]> parts, int range, long[] nsByBucket) {
        List<byte[]> slices = parts.stream()
                .map(part -> SlideCounts.slice(part, ranges.get(range)))
                .filter(Objects::nonNull)
                .toList();
        long startedNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        List<Span.Item> merged =
                slices.isEmpty() ? List.of() : List.of(new Span.Item(slide, SlideCounts.merge(slices)));
        rings.get(range).append(new Span(slide - 1, slide, merged));
        for (RangeWindow window : windows.get(range)) {
            boolean arrived = false;
            while (!arrived) {
                arrived = window.seek(slide);
            }
        }
        nanos[range] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startedNs;
        merged.forEach(item -> BucketLoad.addSlide(slices, item.value(), nsByBucket));
    }

    private static double skew(long[] amounts) {
        return (double) Arrays.stream(amounts).max().orElseThrow()
                * amounts.length
                / Arrays.stream(amounts).sum();
    }
}
