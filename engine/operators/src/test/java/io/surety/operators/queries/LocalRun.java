package io.surety.operators.queries;

import io.surety.operators.Globals;
import io.surety.operators.GlobalsBuilder;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.WindowTotal;
import io.surety.operators.graph.OperatorTypes;
import io.surety.operators.graph.Parcel;
import io.surety.operators.graph.RestartHarness;
import io.surety.operators.keyed.IndexDisk;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.rows.NetChanges;
import io.surety.operators.rows.RowView;
import io.surety.operators.rows.Selection;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.graph.History;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.Quantile;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.BlockStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Runs a plan over the slides (origin, last] through the real blocks, counts and keyed operators, with no cluster. */
final class LocalRun {
    private final SingleMachine machine = new SingleMachine(1);
    private final QueryPlan plan;
    private final long origin;
    private final long last;
    private final List<BlockStore> partitions = new ArrayList<>();
    private final NavigableMap<Long, Globals> globals = new TreeMap<>();
    private final List<List<Span.Item>> changes = new ArrayList<>();
    private ReadingBatch shuffled;

    LocalRun(QueryPlan plan, List<Reading> readings, int partitionCount, long origin, long last) {
        this(plan, Upstream.NONE, readings, partitionCount, origin, last);
    }

    LocalRun(QueryPlan plan, Upstream shuffle, List<Reading> readings, int partitionCount, long origin, long last) {
        this.plan = plan;
        this.origin = origin;
        this.last = last;
        store(batchOf(readings), "blocks-", partitionCount);
        shuffle.vertices().forEach(vertex -> store(takeAll(vertex), "shuffled-", partitionCount));
        List<RangeWindow> windows = new ArrayList<>();
        for (GlobalAggregate global : plan.globals()) {
            windows.add(new RangeWindow(ring(global, windows.size()), origin, global.windowSeconds(), true));
        }
        for (long end = origin + 1; end <= last; end++) {
            if (plan.resultThrough(end) == end) {
                globals.put(end, globalsAt(windows, end));
            }
        }
        if (plan.keyed() != null) {
            partitions.forEach(blocks -> changes.add(runKeyed(blocks)));
        }
    }

    ReadingBatch shuffled() {
        return shuffled;
    }

    List<Long> windowEnds() {
        return List.copyOf(globals.keySet());
    }

    /** A subscriber who asks for the results from {@code from} on. */
    final class Subscriber {
        private final RowView view;
        private final NetChanges sum = new NetChanges();
        private final Selection selection;
        private long applied;

        Subscriber(long from, List<String> key) {
            view = new RowView(plan, HashRange.ALL);
            selection = view.select(key, sum);
            applied = KeyedOperators.baseOf(plan, globals.firstKey(), from) - 1;
        }

        /** Returns whether the result has any of its rows. */
        boolean settle(long windowEnd) {
            for (int partition = 0; partition < changes.size(); partition++) {
                for (Span.Item item : changes.get(partition)) {
                    if (item.slide() > applied && item.slide() <= windowEnd) {
                        view.apply(partition, item.value());
                    }
                }
            }
            applied = windowEnd;
            String failure = view.settle(windowEnd, globals.get(windowEnd), null);
            if (failure != null) {
                throw new SuretyException(
                        ErrorCode.QUERY_FAILED, "the query failed at window_end " + windowEnd + ": " + failure);
            }
            view.publish();
            return !selection.isEmpty();
        }

        String write(boolean changesOnly) {
            ByteWriter json = new ByteWriter().putByte('{');
            view.writeHeading(json, Map.of());
            json.putByte(',');
            if (changesOnly) {
                selection.writeChanges(sum, List.of(), json);
            } else {
                selection.writeAll(json);
                sum.clear();
            }
            return new String(json.putByte('}').toBytes(), StandardCharsets.UTF_8);
        }
    }

    private static ReadingBatch batchOf(List<Reading> readings) {
        ReadingBatch all = new ReadingBatch(Reading.SCHEMA, readings.size());
        for (Reading reading : readings) {
            int row = all.addRow();
            all.longs(0)[row] = reading.timeMs();
            all.strings(1)[row] = reading.site();
            all.longs(2)[row] = reading.rack();
            all.longs(3)[row] = reading.device();
            all.longs(4)[row] = reading.load();
            all.longs(5)[row] = reading.level();
        }
        return all;
    }

    private ReadingBatch takeAll(Vertex vertex) {
        ReadingBatch all = new ReadingBatch(vertex.output(), 0);
        for (BlockStore blocks : partitions) {
            new RestartHarness(start -> OperatorTypes.start(vertex.spec(), start), origin, last)
                    .local(History.NONE, blocks)
                    .check()
                    .forEach(
                            item -> Parcel.decode(vertex.output(), item.value()).forEach(all::addRows));
        }
        partitions.clear();
        shuffled = all;
        return all;
    }

    private void store(ReadingBatch all, String name, int partitionCount) {
        for (int partition = 0; partition < partitionCount; partition++) {
            ReadingBatch own = new ReadingBatch(all.schema(), all.size());
            for (int row = 0; row < all.size(); row++) {
                if (all.partitionOf(row, partitionCount) == partition) {
                    own.addRow(all, row);
                }
            }
            SlideLog log = SlideLog.open(machine.disk(), name + partition, machine.loop());
            BlockStore blocks = new BlockStore(all.schema(), () -> log, origin, partition);
            blocks.addAll(own);
            blocks.closeThrough(last);
            partitions.add(blocks);
        }
    }

    private SlideLog ring(GlobalAggregate global, int index) {
        NavigableMap<Long, List<byte[]>> parts = new TreeMap<>();
        for (BlockStore blocks : partitions) {
            for (long slide = blocks.nextBlock(origin); slide <= last; slide = blocks.nextBlock(slide)) {
                byte[] counts = SlideCounts.of(
                        global.measure(), blocks.schema(), blocks.read(slide), blocks.keys(), blocks.buffers());
                if (counts != null) {
                    parts.computeIfAbsent(slide, _ -> new ArrayList<>()).add(counts);
                }
            }
        }
        List<Span.Item> items = new ArrayList<>();
        parts.forEach((slide, counts) -> items.add(new Span.Item(slide, SlideCounts.merge(counts))));
        SlideLog ring = SlideLog.open(machine.disk(), "ring-" + index, machine.loop());
        ring.append(new Span(origin, last, items));
        return ring;
    }

    private Globals globalsAt(List<RangeWindow> windows, long end) {
        GlobalsBuilder values = new GlobalsBuilder();
        for (int index = 0; index < windows.size(); index++) {
            GlobalAggregate global = plan.globals().get(index);
            RangeWindow window = windows.get(index);
            boolean arrived = false;
            while (!arrived) {
                arrived = window.seek(end);
            }
            WindowTotal total = window.total();
            values.add(
                    global,
                    total.count(),
                    total.sum(),
                    total.failures(),
                    () -> window.valueAtRank(Quantile.of(global.quantile()).rank(total.count())));
        }
        return values.build(0, 0);
    }

    private List<Span.Item> runKeyed(BlockStore blocks) {
        List<Span.Item> encoded = new ArrayList<>();
        globals.forEach((end, values) -> encoded.add(new Span.Item(end, values.encode())));
        Span input = new Span(origin, last, encoded);
        KeyedOperators operators = new KeyedOperators(
                plan,
                blocks,
                new IndexDisk().indexes(),
                origin,
                globals.firstKey(),
                origin,
                Globals.ofEmptyWindows(plan));
        List<Span.Item> items = new ArrayList<>();
        for (long position = origin; position < last; ) {
            Span made = operators.advance(input.slice(position, last));
            items.addAll(made.items());
            position = made.through();
        }
        return items;
    }
}
