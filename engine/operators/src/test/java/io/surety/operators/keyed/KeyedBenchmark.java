package io.surety.operators.keyed;

import static io.surety.protocol.ColumnType.BIGINT;

import io.surety.kernels.WarmUp;
import io.surety.operators.Globals;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.rows.RowView;
import io.surety.operators.rows.Selection;
import io.surety.platform.Disk;
import io.surety.platform.host.HostPlatform;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.manifest.Manifest;
import io.surety.query.plan.Expression;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockStore;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;

/**
 * Times one partition's operators on real block files: loading a full hour, then sliding it. Run it in the repository's root. Arguments: an empty
 * directory, a free port, a profile, plugs, then cases (see {@link #run}).
 */
public final class KeyedBenchmark {
    private static final int WINDOW = Integer.getInteger("window", 3600);
    private static final int TIMED_SLIDES = Integer.getInteger("slides", 600);
    private static final int CHECKPOINT_AGE = Math.min(90, TIMED_SLIDES / 2);
    private static final double HELD_ERROR = Double.parseDouble(System.getProperty("held", "0.001"));
    private static final int LAST = WINDOW + TIMED_SLIDES;

    private final BlockStore blocks;
    private final ValueIndexes indexes;
    private final long[] medians = new long[LAST + 1];
    private final long[] dayMedians = new long[LAST + 1];
    private final long[] minuteMedians = new long[LAST + 1];
    private final long[] heldMedians = new long[LAST + 1];
    private final long[] readingsThrough = new long[LAST + 1];
    private final Median hour = new Median(WINDOW);
    private final List<byte[]> items = new ArrayList<>();
    private long longestCallNs;
    private int rowsDigest;

    private KeyedBenchmark(SlideLog log, Disk disk) {
        indexes = new ValueIndexes(disk, "index");
        blocks = new BlockStore(PlugStream.SCHEMA, () -> log, 0, 1);
    }

    public static void main(String[] args) throws IOException {
        WarmUp.inBackground();
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[1]));
        try (HostPlatform platform = new HostPlatform(Path.of(args[0]), address);
                SlideLog log = SlideLog.open(platform.disk(), "blocks", platform.mainLoop())) {
            KeyedBenchmark benchmark = new KeyedBenchmark(log, platform.disk());
            int plugs = Integer.parseInt(args[3]);
            benchmark.fill(Trace.of(new TraceSpec(7, Profile.valueOf(args[2]), plugs * 3 / 20, plugs, 0)));
            for (int i = 4; i < args.length; i++) {
                String times = benchmark.run(args[i]);
                double bytes = (double) bytesIn(Path.of(args[0], "index").toFile()) / benchmark.hour.total;
                System.out.printf("%-10s %-14s %s; index %.2f bytes%n", args[2], args[i], times, bytes);
                platform.disk().delete("index");
            }
        }
    }

    private static long bytesIn(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Arrays.stream(inside).mapToLong(KeyedBenchmark::bytesIn).sum();
    }

    private String run(String name) throws IOException {
        String manifest = read("voltline");
        QueryPlan outliers = outliersOf(manifest);
        // Written so, the comparison cannot be planned as a threshold, and every plug's median is kept.
        QueryPlan kept = outliersOf(manifest.replace("plug_median > fleet_median", "plug_median - fleet_median > 0"));
        QueryPlan ofMinute = taskOf(manifest.replace("'24' HOUR", "'1' MINUTE"), "outliers_24h");
        return switch (name) {
            case "decode" -> timeDecoding();
            case "median" -> time(outliers, slide -> medians[slide]);
            case "both" -> time(outliers, slide -> medians[slide], slide -> dayMedians[slide]);
            case "short" -> time(ofMinute, slide -> minuteMedians[slide]);
            case "leap" -> time(ofMinute, slide -> valueAt(0.5 + new SplittableRandom(slide / 7).nextDouble(0.5)));
            case "held" -> time(outliers, slide -> heldMedians[slide]);
            case "kept" -> time(kept, slide -> medians[slide]);
            case "kept-held" -> time(kept, slide -> heldMedians[slide]);
            // A median's rank moves by at most one slide's readings in a slide.
            case "drift" -> time(outliers, slide -> valueAt(0.6 + (slide - WINDOW) / (double) WINDOW));
            case "creep" -> time(outliers, slide -> valueAt(0.6 + 0.1 * (slide - WINDOW) / WINDOW));
            case "jump" -> time(outliers, slide -> valueAt(slide / 60 % 2 == 0 ? 0.6 : 0.7));
            case "flap" -> time(outliers, slide -> medians[LAST] - slide % 2);
            case "plug_medians", "typical_plug", "top_homes", "silent_plugs" ->
                time(
                        taskOf(manifest + (read("plug-medians") + read("home-reports")).replace("tasks:", ""), name),
                        _ -> 0);
            case "earliest" -> time(plan(Kind.MIN, PlugStream.TIME), _ -> 0);
            case String select when select.contains("(") -> time(planOf(manifest, select), _ -> 0);
            default -> time(plan(Kind.valueOf(name), PlugStream.LOAD), _ -> 0);
        };
    }

    private static String read(String example) throws IOException {
        return Files.readString(Path.of("examples", example + ".yaml"))
                .replace("'1' HOUR", "'" + WINDOW + "' SECOND(9)");
    }

    private static QueryPlan outliersOf(String manifest) {
        return taskOf(manifest, "outliers_1h");
    }

    private static QueryPlan taskOf(String manifest, String name) {
        return ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())).tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow()
                .plan();
    }

    /** Takes aggregates, and after a semicolon each key column. */
    private static QueryPlan planOf(String manifest, String aggregatesAndKeys) {
        String[] parts = aggregatesAndKeys.split(";", -1);
        parts[0] = "SELECT " + parts[0] + " FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '"
                + WINDOW + "' SECOND(9)) GROUP BY window_end";
        return taskOf(
                manifest + "  own: {sql: \"" + String.join(", ", parts) + "\", contract: {ceiling: 6s}}\n", "own");
    }

    /** An aggregate for each plug, summed by home. */
    private static QueryPlan plan(Kind kind, int column) {
        Expression input = new Expression.Input(column, BIGINT);
        QueryPlan plain = Plans.of(1, List.of(Plans.byKey(WINDOW, kind, input)));
        Stage byHome = new Stage.Regroup(
                1, List.of(new Stage.Aggregate(WindowAggregate.Kind.SUM, 2, -1, BigDecimal.ZERO, BIGINT)));
        KeyedPlan.Feed feed = new KeyedPlan.Feed(0, List.of(byHome), List.of(BIGINT, BIGINT), 1, 0);
        KeyedPlan keyed = new KeyedPlan(plain.keyed().windows(), List.of(feed));
        return new QueryPlan(1, plain.globals(), keyed, plain.gather(), List.of());
    }

    private void fill(Trace trace) {
        ReadingBatch batch = new ReadingBatch(PlugStream.SCHEMA, trace.plugCount());
        Median day = new Median(LAST);
        Median minute = new Median(60);
        for (int slide = 1; slide <= LAST; slide++) {
            batch.truncate(0);
            trace.addReadings(slide - 1, 0, trace.plugCount(), batch);
            blocks.addAll(batch);
            readingsThrough[slide] = readingsThrough[slide - 1] + blocks.rowsIn(slide);
            blocks.closeThrough(slide);
            dayMedians[slide] = day.at(slide);
            minuteMedians[slide] = minute.at(slide);
            int median = hour.at(slide);
            medians[slide] = median;
            int held = (int) heldMedians[slide - 1];
            long between = Arrays.stream(hour.histogram, Math.min(held, median), Math.max(held, median) + 1)
                    .sum();
            heldMedians[slide] = between <= HELD_ERROR * hour.total ? held : median;
        }
        Arrays.parallelPrefix(hour.histogram, Long::sum);
    }

    /** The median of a window that slides. */
    private final class Median {
        final long[] histogram = new long[Trace.MAX_LOAD + 1];
        final int seconds;
        long total;
        long below;
        int median;

        Median(int seconds) {
            this.seconds = seconds;
        }

        int at(int slide) {
            count(slide, 1);
            if (slide > seconds) {
                count(slide - seconds, -1);
            }
            long rank = Math.ceilDiv(total, 2);
            while (below >= rank) {
                below -= histogram[--median];
            }
            while (below + histogram[median] < rank) {
                below += histogram[median++];
            }
            return median;
        }

        private void count(int slide, int delta) {
            Block block = blocks.read(slide);
            long[] loads = block.column(PlugStream.LOAD);
            total += (long) delta * block.size();
            for (int i = 0; i < block.size(); i++) {
                histogram[(int) loads[i]] += delta;
                below += loads[i] < median ? delta : 0;
            }
        }
    }

    private long valueAt(double fraction) {
        int found = Arrays.binarySearch(hour.histogram, (long) (fraction * hour.histogram[Trace.MAX_LOAD]));
        return found >= 0 ? found : -found - 1;
    }

    /** The part of every other case that is the blocks' own cost: once in a load, and twice in a slide. */
    private String timeDecoding() {
        long ns = repeat(() -> {
            for (int slide = 1; slide <= WINDOW; slide++) {
                Block block = blocks.read(slide);
                block.keyIds();
                block.column(PlugStream.LOAD);
            }
            return false;
        });
        return "%.2f ns".formatted((double) ns / readingsThrough[WINDOW]);
    }

    /** Runs a task for each threshold. */
    private String time(QueryPlan plan, IntToLongFunction... thresholds) {
        long heapBefore = usedHeap();
        List<KeyedOperators> tasks = start(plan, WINDOW, thresholds);
        long loadNs = load(tasks);
        longestCallNs = 0;
        rowsDigest = 0;
        items.clear();
        items.add(tasks.getFirst().wholeRows().encode(Objects.requireNonNull(plan.keyed())));
        long prepareNs = 0;
        List<byte[]> checkpoints = List.of();
        long[] advanceNs = new long[TIMED_SLIDES];
        for (int slide = WINDOW + 1; slide <= LAST; slide++) {
            for (int task = 0; task < tasks.size(); task++) {
                KeyedOperators operators = tasks.get(task);
                boolean first = task == 0;
                byte[] globals = globals(thresholds[task], slide).encode();
                Span span = new Span(slide - 1, slide, List.of(new Span.Item(slide, globals)));
                advanceNs[slide - WINDOW - 1] += repeat(() -> digest(operators.advance(span), first) < span.through());
            }
            if (slide == LAST - CHECKPOINT_AGE) {
                checkpoints = tasks.stream().map(KeyedOperators::checkpoint).toList();
            }
            prepareNs += prepare(tasks);
        }
        long heap = usedHeap()
                - heapBefore
                - items.stream().mapToLong(item -> item.length).sum();
        tasks.forEach(KeyedOperators::close);
        List<KeyedOperators> restarted = start(plan, LAST, thresholds);
        for (int task = 0; task < tasks.size(); task++) {
            restarted.get(task).restore(checkpoints.get(task));
        }
        long restoreNs = load(restarted);
        restarted.forEach(KeyedOperators::close);
        Arrays.sort(advanceNs);
        return "restore %d ms; load %.2f ns; slide %.1f ns; globals to rows p50 %.2f ms, p99 %.1f, max %.1f; longest call %.1f ms; %d MB; rows %08x; %s"
                .formatted(
                        restoreNs / 1_000_000,
                        (double) loadNs / readingsThrough[WINDOW],
                        (double) (prepareNs + Arrays.stream(advanceNs).sum())
                                / (readingsThrough[LAST] - readingsThrough[WINDOW]),
                        advanceNs[TIMED_SLIDES / 2] / 1e6,
                        advanceNs[TIMED_SLIDES * 99 / 100] / 1e6,
                        advanceNs[TIMED_SLIDES - 1] / 1e6,
                        longestCallNs / 1e6,
                        heap >> 20,
                        rowsDigest,
                        timeView(plan, globals(thresholds[0], LAST)));
    }

    /** From each item of the first task to a subscriber's line of changes. */
    private String timeView(QueryPlan plan, Globals globals) {
        long heapBefore = usedHeap();
        RowView view = new RowView(plan, HashRange.ALL);
        Selection rows = view.select(List.of(), null);
        long[] lineBytes = {0};
        long[] ns = items.stream()
                .mapToLong(item -> repeat(() -> {
                    view.apply(0, item);
                    var _ = view.settle(LAST, globals, null);
                    view.publish();
                    ByteWriter line = new ByteWriter();
                    rows.writeChanges(null, List.of(), line);
                    lineBytes[0] += line.size();
                    return false;
                }))
                .toArray();
        long heap = usedHeap() - heapBefore;
        long allNs = repeat(() -> {
            rows.writeAll(new ByteWriter());
            return false;
        });
        Arrays.sort(ns, 1, ns.length);
        return "view: first %.1f ms, p50 %.2f, max %.1f, all rows %.1f; %d kB a line; %d MB"
                .formatted(
                        ns[0] / 1e6,
                        ns[ns.length / 2] / 1e6,
                        ns[ns.length - 1] / 1e6,
                        allNs / 1e6,
                        (lineBytes[0] / ns.length) >> 10,
                        heap >> 20);
    }

    private List<KeyedOperators> start(QueryPlan plan, int slide, IntToLongFunction[] thresholds) {
        return Arrays.stream(thresholds)
                .map(threshold -> new KeyedOperators(plan, blocks, indexes, 0, 1, slide, globals(threshold, slide)))
                .toList();
    }

    /** Apart, so that a profile can leave it out. */
    private long load(List<KeyedOperators> tasks) {
        return prepare(tasks);
    }

    private long prepare(List<KeyedOperators> tasks) {
        return tasks.stream().mapToLong(operators -> repeat(operators::prepare)).sum();
    }

    /** Lets two builds' rows be compared. Returns the slide that they reach. */
    private long digest(Span changes, boolean keep) {
        changes.items().forEach(item -> rowsDigest = 31 * rowsDigest + Arrays.hashCode(item.value()));
        if (keep) {
            changes.items().forEach(item -> items.add(item.value()));
        }
        return changes.through();
    }

    private static Globals globals(IntToLongFunction threshold, int slide) {
        return new Globals(List.of(threshold.applyAsLong(slide)), 0, 0, null);
    }

    /** Calls until there is no more to do, and returns this thread's CPU time for that. */
    private long repeat(BooleanSupplier call) {
        long totalNs = 0;
        for (boolean more = true; more; ) {
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            more = call.getAsBoolean();
            long callNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
            longestCallNs = Math.max(longestCallNs, callNs);
            totalNs += callNs;
        }
        return totalNs;
    }

    private static long usedHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
