package io.surety.operators.counts;

import io.surety.operators.expression.Vector;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Times every step of a median by group, as {@link CountsBenchmark} does. Arguments: profile, groups, window seconds, plugs. */
public final class GroupsBenchmark {
    private static final int PARTITIONS = 6;

    private GroupsBenchmark() {}

    public static void main(String[] args) {
        SampleSlides samples = new SampleSlides(args[0], Integer.parseInt(args[3]));
        int groups = Integer.parseInt(args[1]);
        int seconds = Integer.parseInt(args[2]);
        StepTimes times = new StepTimes();
        SingleMachine machine = new SingleMachine(1);
        List<ValueRange> ranges =
                ValueRange.split(new Measure(new Expression.Input(0, ColumnType.decimal(9, 3)), null), 3);
        List<SlideLog> rings = ranges.stream()
                .map(range -> SlideLog.open(machine.disk(), "ring-" + range.fromBucket(), machine.loop()))
                .toList();
        List<RangeWindow> windows = rings.stream()
                .map(ring -> new RangeWindow(ring, 0, seconds, true))
                .toList();
        for (int next = 1; next <= seconds + 300; next++) {
            int slide = next;
            long[] loads = samples.byPlug(slide);
            List<byte[]> parts = times.time("count", () -> count(loads, groups));
            List<List<byte[]>> slices = times.time(
                    "slice",
                    () -> ranges.stream()
                            .map(range -> parts.stream()
                                    .map(part -> SlideCounts.slice(part, range))
                                    .filter(Objects::nonNull)
                                    .toList())
                            .toList());
            List<byte[]> merged = times.time(
                    "merge", () -> slices.stream().map(SlideCounts::merge).toList());
            for (int range = 0; range < rings.size(); range++) {
                rings.get(range).append(new Span(slide - 1, slide, List.of(new Span.Item(slide, merged.get(range)))));
            }
            List<GroupTable> totals = times.time(
                    "totals",
                    () -> windows.stream()
                            .map(window ->
                                    window.totals(slide).changes().getFirst().groups())
                            .toList());
            times.time(
                    "move",
                    () -> windows.stream()
                            .mapToInt(window -> RangeWindowTest.seekFully(window, slide))
                            .sum());
            times.time("search", () -> medians(windows, totals));
        }
        times.time(
                "checkpoint",
                () -> windows.stream().map(RangeWindow::checkpoint).toList());
        System.out.printf(
                "%.1f MB of heap; %.0f kB a slide%n",
                windows.stream().mapToLong(RangeWindow::heapBytes).sum() / 1e6,
                rings.stream().mapToLong(ring -> ring.valueBytes(0, seconds)).sum() / 1e3 / seconds);
        times.print();
    }

    private static List<byte[]> count(long[] loads, int groups) {
        List<byte[]> parts = new ArrayList<>();
        for (int partition = 0, size = loads.length / PARTITIONS; partition < PARTITIONS; partition++) {
            int first = partition * size;
            long[] keys = new long[size];
            Arrays.setAll(keys, row -> (first + row) % groups);
            parts.add(GroupCounter.count(
                    List.of(Vector.of(keys, size)), Vector.of(Arrays.copyOfRange(loads, first, first + size), size)));
        }
        return parts;
    }

    private static GroupTable medians(List<RangeWindow> windows, List<GroupTable> totals) {
        GroupTable.Builder medians = new GroupTable.Builder();
        GroupTable.join(totals, (group, counts) -> {
            long rank = (Arrays.stream(counts).sum() + 1) / 2;
            int range = 0;
            while (rank > counts[range]) {
                rank -= counts[range++];
            }
            medians.add(group, windows.get(range).ranksOf(group).valueAtRank(rank));
        });
        return medians.build();
    }
}
