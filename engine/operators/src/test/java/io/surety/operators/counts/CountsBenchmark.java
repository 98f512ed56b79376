package io.surety.operators.counts;

import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Times every step from sorted blocks to two windows' medians, on one thread and a simulated disk, and prints the
 * median and least time of each over the last 200 slides. Arguments: profile, partitions, ranges, window seconds.
 */
public final class CountsBenchmark {
    private static final int TIMED_SLIDES = 200;
    private static final int OPEN_SLIDES = 5;

    private final Map<String, List<Long>> nanosByStep = new LinkedHashMap<>();
    private final SingleMachine machine = new SingleMachine(1);
    private final SlideLog ring = SlideLog.open(machine.disk(), "ring", machine.loop());

    public static void main(String[] args) {
        new CountsBenchmark()
                .run(
                        new SampleSlides(args[0]),
                        Integer.parseInt(args[1]),
                        Integer.parseInt(args[2]),
                        Integer.parseInt(args[3]));
    }

    private void run(SampleSlides samples, int partitions, int rangeCount, int seconds) {
        List<ValueRange> ranges =
                ValueRange.split(new Measure(new Expression.Input(0, ColumnType.decimal(9, 3)), null), rangeCount);
        List<RangeWindow> windows =
                List.of(new RangeWindow(ring, 0, seconds, true), new RangeWindow(ring, 0, seconds - 1, true));
        List<byte[]> parts = List.of();
        byte[] merged = {};
        int last = seconds + Math.min(seconds, 2 * TIMED_SLIDES);
        for (int slide = 1; slide <= last; slide++) {
            if (slide > seconds) {
                parts = countAndMerge(samples.partitions(slide, partitions), ranges);
            }
            merged = slide > seconds ? SlideCounts.merge(parts) : samples.merged(slide);
            ring.append(new Span(slide - 1, slide, List.of(new Span.Item(slide, merged))));
            long end = slide;
            time("two windows", () -> median(windows.get(0), end) + median(windows.get(1), end));
            if (slide > seconds) {
                timeOverlay(windows.getFirst(), parts);
            }
        }
        long pairs = SampleSlides.pairs(merged);
        System.out.printf(
                "%d readings; partitions: %d pairs, %d bytes; merged: %d pairs, %.2f bytes a pair, %.1f GB a day%n",
                SlideCounts.readings(merged),
                parts.stream().mapToLong(SampleSlides::pairs).sum(),
                parts.stream().mapToLong(part -> part.length).sum(),
                pairs,
                (double) merged.length / pairs,
                merged.length * 86_400e-9);
        timeRestart(windows.getFirst(), seconds);
        nanosByStep.forEach((step, all) -> {
            List<Long> recent = all.subList(Math.max(0, all.size() - TIMED_SLIDES), all.size());
            List<Long> sorted = recent.stream().sorted().toList();
            double median = sorted.get(sorted.size() / 2);
            System.out.printf("%-14s %9.3f ms (least %.3f)%n", step, median / 1e6, sorted.getFirst() / 1e6);
        });
    }

    private List<byte[]> countAndMerge(long[][] partitions, List<ValueRange> ranges) {
        List<byte[]> parts = time(
                "of",
                () -> Arrays.stream(partitions)
                        .map(values -> SlideCounts.ofSorted(values, values.length, 0))
                        .toList());
        List<List<byte[]>> byRange = time(
                "slice",
                () -> ranges.stream()
                        .map(range -> parts.stream()
                                .map(part -> SlideCounts.slice(part, range))
                                .filter(slice -> slice != null)
                                .toList())
                        .toList());
        time(
                "merge",
                () -> byRange.stream()
                        .filter(slices -> !slices.isEmpty())
                        .map(SlideCounts::merge)
                        .toList());
        return parts;
    }

    private static long median(RangeWindow window, long slide) {
        long count = window.totals(slide).changes().getFirst().count();
        seekFully(window, slide);
        return window.valueAtRank((count + 1) / 2);
    }

    private void timeOverlay(RangeWindow window, List<byte[]> parts) {
        long closed = window.total().slide();
        List<Span.Item> open = new ArrayList<>();
        for (long slide = closed + 1; slide <= closed + OPEN_SLIDES; slide++) {
            for (byte[] part : parts) {
                open.add(new Span.Item(slide, part));
            }
        }
        time("overlay", () -> {
            WindowOverlay overlay = window.overlay(closed + OPEN_SLIDES, open);
            long value = overlay.valueAtRank(overlay.total().count() / 2);
            return overlay.countAtMost(value) - overlay.countAtMost(value - 1);
        });
    }

    private void timeRestart(RangeWindow window, int seconds) {
        byte[] checkpoint = {};
        RangeWindow restored = new RangeWindow(ring, 0, seconds, true);
        for (int i = 0; i < 21; i++) {
            byte[] taken = time("checkpoint", window::checkpoint);
            time("restore", () -> restored.restore(taken));
            checkpoint = taken;
        }
        long slide = window.total().slide();
        long heapBefore = SampleSlides.heapBytes();
        RangeWindow rebuilt = new RangeWindow(ring, 0, seconds, true);
        int calls = time("rebuild", () -> seekFully(rebuilt, slide));
        double megabytes = (SampleSlides.heapBytes() - heapBefore) / 1e6;
        time("totals rebuild", () -> seekFully(new RangeWindow(ring, 0, seconds, false), slide));
        if (!rebuilt.total().equals(restored.total()) || rebuilt.valueAtRank(99) != window.valueAtRank(99)) {
            throw new IllegalStateException("a rebuilt window differs from a restored one");
        }
        System.out.printf(
                "window: %.1f MB of heap, a checkpoint of %.2f MB, rebuilt in %d calls%n",
                megabytes, checkpoint.length / 1e6, calls);
    }

    private static int seekFully(RangeWindow window, long slide) {
        int calls = 1;
        while (!window.seek(slide)) {
            calls++;
        }
        return calls;
    }

    private <T> T time(String step, Supplier<T> work) {
        long start = System.nanoTime();
        T result = work.get();
        long nanos = System.nanoTime() - start;
        nanosByStep.computeIfAbsent(step, _ -> new ArrayList<>()).add(nanos);
        return result;
    }
}
