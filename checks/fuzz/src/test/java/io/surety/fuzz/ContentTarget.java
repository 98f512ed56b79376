package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.model.Members;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.operators.Globals;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.rows.RowChanges;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.manifest.Manifest;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Tiles;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What lies behind the checksums: blocks, counts, rows, snapshots and checkpoints. Only a bug could damage these unseen,
 * so any exception will do. They must still neither hang nor exhaust the heap.
 */
final class ContentTarget {
    private static final int SLIDES = 3;
    private static final Manifest TASKS = Specimen.MANIFEST.with(
            ManifestCompiler.compile(ManifestTarget.task(ManifestTarget.SERIES), Specimen.MANIFEST));

    private final SingleMachine machine = new SingleMachine(1);
    private final Decoders decoders = new Decoders(RuntimeException.class);

    private ContentTarget() {}

    static Target create() {
        ContentTarget target = new ContentTarget();
        target.addPartition(Specimen.READINGS, "outliers", second -> Specimen.readings(second, 150 * (int) second));
        target.addPartition(Specimen.REQUESTS, "services", second -> Specimen.requests(second, 20));
        target.addPartition(Specimen.READINGS, "extra", second -> Specimen.readings(second, 12));
        target.addCounts();
        byte[] head = new Snapshot(new Position(1, 2), Members.founders(List.of("a", "b")), new byte[5]).head();
        return target.decoders
                .add(List.of(new Globals(Arrays.asList(7L, null), 9, 0.5, "overflow").encode()), Globals::decode)
                .add(List.of(Arrays.copyOf(head, head.length + 5)), Snapshot::fromBytes);
    }

    private void addPartition(StreamSchema schema, String task, LongFunction<ReadingBatch> readings) {
        SlideLog log = SlideLog.open(machine.disk(), task, machine.loop());
        BlockStore store = new BlockStore(schema, () -> log, 0, 1);
        LongStream.rangeClosed(1, SLIDES).forEach(second -> store.addAll(readings.apply(second)));
        store.closeThrough(SLIDES);
        ByteWriter state = new ByteWriter();
        store.write(state);
        decoders.add(
                List.of(state.toBytes()),
                bytes -> new BlockStore(schema, () -> log, 0, 1).restore(new ByteReader(bytes), BlockStore.Kinds.ALL));
        decoders.add(
                List.of(Objects.requireNonNull(log.get(2)), Objects.requireNonNull(log.get(3))),
                bytes -> readBlock(schema, bytes));

        QueryPlan plan = TASKS.tasks().stream()
                .filter(each -> each.name().equals(task))
                .findFirst()
                .orElseThrow()
                .plan();
        Globals globals =
                new Globals(plan.globals().stream().<@Nullable Long>map(_ -> 5L).toList(), 1, 0, null);
        KeyedOperators operators =
                new KeyedOperators(plan, store, new ValueIndexes(machine.disk(), "index"), 0, 1, SLIDES - 1, globals);
        Span rows = operators.advance(new Span(SLIDES - 1, SLIDES, List.of(new Span.Item(SLIDES, globals.encode()))));
        KeyedPlan keyed = Objects.requireNonNull(plan.keyed());
        decoders.add(List.of(rows.items().getFirst().value()), bytes -> RowChanges.decode(keyed, bytes));
        assertThat(operators.canCheckpoint()).isTrue();
        decoders.add(
                List.of(operators.checkpoint()),
                bytes -> new KeyedOperators(
                                plan, store, new ValueIndexes(machine.disk(), "index"), 0, 1, SLIDES, globals)
                        .restore(bytes));
    }

    private static void readBlock(StreamSchema schema, byte[] bytes) {
        SlideLog log = logWith(bytes);
        BlockStore store = new BlockStore(schema, () -> log, 0, 1);
        store.closeThrough(1);
        log.cutAfter(0);
        log.append(new Span(0, 1, List.of(new Span.Item(1, bytes))));
        for (Tiles tile = store.readTiles(1, 0, 1); tile.next(); ) {
            tile.values(3);
        }
        Block block = store.read(1);
        block.keyIds();
        block.column(schema.timeColumn());
    }

    private void addCounts() {
        long[] values = Arrays.stream(Specimen.readings(1, 400).longs(3), 0, 400)
                .sorted()
                .toArray();
        byte[] counts = Objects.requireNonNull(SlideCounts.ofSorted(values, values.length, 0));
        decoders.add(List.of(counts), bytes -> {
            SlideCounts.merge(List.of(bytes, counts));
            SlideCounts.slice(bytes, new ValueRange(ValueRange.ALL.toBucket() / 2 + 1, ValueRange.ALL.toBucket()));
            windowOver(bytes).valueAtRank(1);
        });
        decoders.add(List.of(windowOver(counts).checkpoint()), bytes -> {
            RangeWindow window = new RangeWindow(logWith(counts), 0, 8, true);
            window.restore(bytes);
            window.valueAtRank(1);
        });
    }

    private static RangeWindow windowOver(byte[] counts) {
        RangeWindow window = new RangeWindow(logWith(counts), 0, 8, true);
        while (!window.seek(1)) {}
        return window;
    }

    private static SlideLog logWith(byte[] value) {
        SingleMachine machine = new SingleMachine(1);
        SlideLog log = SlideLog.open(machine.disk(), "log", machine.loop());
        log.append(new Span(0, 1, List.of(new Span.Item(1, value))));
        return log;
    }
}
