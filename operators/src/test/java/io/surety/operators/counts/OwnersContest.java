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
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the same slides to range owners and to partitions that keep their own counts, requires the same medians, and
 * prints what one replica of everything costs. Each argument is PROFILE,PLUGS,PARTITIONS,RANGES,WINDOW,TIMED_SLIDES.
 */
public final class OwnersContest {
    private final SingleMachine machine = new SingleMachine(1);
    private final Map<String, List<Long>> samples = new TreeMap<>();
    private final Map<Integer, Integer> slidesByRounds = new TreeMap<>();
    private final List<ValueRange> ranges;
    private final List<Holder> owners = new ArrayList<>();
    private final List<Holder> partitions = new ArrayList<>();
    private final int window;
    private long markNs;

    private record Holder(SlideLog ring, RangeWindow window) {
        void add(long slide, byte @Nullable [] counts) {
            ring.append(new Span(slide - 1, slide, counts == null ? List.of() : List.of(new Span.Item(slide, counts))));
        }

        void seek(long slide) {
            boolean arrived = false;
            while (!arrived) {
                arrived = window.seek(slide);
            }
        }
    }

    private OwnersContest(int partitionCount, int rangeCount, int window) {
        this.window = window;
        ranges = ValueRange.split(new Measure(new Expression.Input(0, ColumnType.decimal(9, 3)), null), rangeCount);
        for (int i = 0; i < rangeCount + partitionCount; i++) {
            SlideLog ring = SlideLog.open(machine.disk(), "ring-" + i, machine.loop());
            (i < rangeCount ? owners : partitions).add(new Holder(ring, new RangeWindow(ring, 0, window, true)));
        }
    }

    public static void main(String[] args) {
        for (String arg : args) {
            String[] words = arg.split(",", -1);
            int[] numbers =
                    Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray();
            System.out.println(arg);
            new OwnersContest(numbers[1], numbers[2], numbers[3])
                    .run(new SampleSlides(words[0], numbers[0]), numbers[4]);
        }
    }

    private void run(SampleSlides trace, int timed) {
        compare(trace, timed);
        printSizes("owners", owners, window + timed);
        printSizes("partitions", partitions, window + timed);
    }

    private void compare(SampleSlides trace, int timed) {
        BandSearch search =
                new BandSearch(partitions.stream().map(Holder::window).toList());
        long last = 0;
        for (int slide = 1; slide <= window + timed; slide++) {
            if (slide == window + 1) {
                samples.clear();
                slidesByRounds.clear();
            }
            step(slide, trace.partitions(slide, partitions.size()));
            if (slide > window - 20) {
                long median = ownersMedian();
                lap("owners: find, us");
                if (search.median() != median) {
                    throw new IllegalStateException("the medians differ at slide " + slide);
                }
                lap("partitions: find, us");
                note("partitions: reply bytes", search.replyBytes);
                note("the median's move", Math.abs(median - last));
                slidesByRounds.merge(search.rounds, 1, Integer::sum);
                last = median;
            }
        }
        samples.forEach((name, all) -> {
            List<Long> sorted = all.stream().sorted().toList();
            System.out.printf("  %-28s median %9d  most %9d%n", name, sorted.get(sorted.size() / 2), sorted.getLast());
        });
        System.out.println("  slides by rounds " + slidesByRounds);
    }

    private void step(int slide, long[][] values) {
        markNs = cpuNs();
        List<byte[]> parts = Arrays.stream(values)
                .map(sorted -> Objects.requireNonNull(SlideCounts.ofSorted(sorted, sorted.length, 0)))
                .toList();
        lap("both: count, us");
        for (int i = 0; i < parts.size(); i++) {
            partitions.get(i).add(slide, parts.get(i));
        }
        lap("partitions: append, us");
        partitions.forEach(partition -> partition.seek(slide));
        lap("partitions: a window, us");
        List<List<byte[]>> slices = ranges.stream()
                .map(range -> parts.stream()
                        .map(part -> SlideCounts.slice(part, range))
                        .filter(Objects::nonNull)
                        .toList())
                .toList();
        for (int i = 0; i < slices.size(); i++) {
            owners.get(i).add(slide, slices.get(i).isEmpty() ? null : SlideCounts.merge(slices.get(i)));
        }
        lap("owners: slice to append, us");
        owners.forEach(owner -> owner.seek(slide));
        lap("owners: a window, us");
        note(
                "owners: shuffled bytes",
                slices.stream()
                        .flatMap(List::stream)
                        .mapToLong(slice -> slice.length)
                        .sum());
        markNs = cpuNs();
    }

    private long ownersMedian() {
        long rank = (owners.stream()
                                .mapToLong(owner -> owner.window.total().count())
                                .sum()
                        + 1)
                / 2;
        for (Holder owner : owners) {
            if (rank <= owner.window.total().count()) {
                return owner.window.valueAtRank(rank);
            }
            rank -= owner.window.total().count();
        }
        throw new IllegalStateException("the window is empty");
    }

    private static void printSizes(String name, List<Holder> holders, int slides) {
        long[] bytes = holders.stream()
                .mapToLong(holder -> holder.ring.diskBytes())
                .sorted()
                .toArray();
        List<SlideLog> rings = holders.stream().map(Holder::ring).toList();
        long heapBefore = SampleSlides.heapBytes();
        holders.clear();
        double heapMb = (heapBefore - SampleSlides.heapBytes()) / 1e6;
        System.out.printf(
                "  %s: %d rings, %.2f GB a day, the largest %.3f; trees %.1f MB%n",
                name,
                rings.size(),
                Arrays.stream(bytes).sum() * 86_400e-9 / slides,
                bytes[bytes.length - 1] * 86_400e-9 / slides,
                heapMb);
    }

    private void lap(String name) {
        long nowNs = cpuNs();
        note(name, (nowNs - markNs) / 1000);
        markNs = nowNs;
    }

    private void note(String name, long value) {
        samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
