package io.surety.cluster.partition;

import io.surety.cluster.services.PartitionCalls;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Standing;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.host.Guards;
import io.surety.ingest.replica.Partition;
import io.surety.mesh.Async;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueCut;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.Measure;
import io.surety.storage.Span;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a partition's blocks into value counts for the range owners. Each block is counted once for all of them. */
final class BlockCounter {
    /** A backlog shrinks only if a round trip to the slowest partition brings more slides than it takes seconds. */
    private static final int MAX_READINGS_PER_REPLY = 1 << 21;

    /** A step cannot be interrupted, and a result may wait behind several of these. */
    private static final int MAX_SPARE_READINGS_PER_REPLY = 1 << 17;

    private static final int MAX_READINGS_PER_ESTIMATE = 1 << 19;
    private static final int MAX_SLIDES_PER_REPLY = 1_024;
    private static final int RECOUNT_AT_ONE_IN = 64;
    private static final int CACHE_BYTES = 2 << 20;

    /** So the caches shrink before readings are refused. */
    private static final int CACHE_SHARE_OF_FREE_HEAP = 128;

    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final Partition partition;
    private final Feed blocks;
    private final HeapBudget heap;
    private final Guards guards;
    private final Map<Long, Guards.Guard> guardsByCounts = new TreeMap<>();
    private final LinkedHashMap<Key, Counted> cache = new LinkedHashMap<>();
    private long cachedBytes;

    private record Key(Measure measure, long slide, boolean open) {}

    private record Counted(int readings, byte @Nullable [] counts) {
        byte @Nullable [] slice(ValueRange range, @Nullable ValueCut cut) {
            byte[] slice = counts == null ? null : SlideCounts.slice(counts, range);
            return slice == null || cut == null ? slice : cut.from(slice);
        }

        int bytes() {
            return ENTRY_OVERHEAD_BYTES + (counts == null ? 0 : counts.length);
        }
    }

    BlockCounter(Partition partition, Feed blocks, HeapBudget heap, Guards guards) {
        this.guards = guards;
        this.heap = heap;
        this.partition = partition;
        this.blocks = blocks;
    }

    /** Called on {@code loop}. A close only ends the wait, or it would count for every task before anything else could run. */
    CompletableFuture<Span> counts(Loop loop, CountsEntry counts, ValueRange range, long after) {
        Supplier<CompletableFuture<Span>> answer =
                () -> whenClosedPast(after, through -> count(counts, range, after, through));
        CompletableFuture<Long> closed = whenClosedPast(after, through -> through);
        return closed.isDone() ? answer.get() : Async.then(loop, closed, _ -> answer.get());
    }

    long cachedBytes() {
        return cachedBytes;
    }

    void trimCache() {
        long mostBytes = Math.min(CACHE_BYTES, heap.room(HeapBudget.Use.READINGS) / CACHE_SHARE_OF_FREE_HEAP);
        while (cachedBytes > mostBytes) {
            cachedBytes -= cache.pollFirstEntry().getValue().bytes();
        }
    }

    /** Waits until blocks past a slide can be read, then answers from how far they reach. */
    <T> CompletableFuture<T> whenClosedPast(long after, Function<Long, T> answer) {
        return blocks.whenPast(after, held -> {
            if (after < partition.floor()) {
                throw SuretyException.unavailable("slide " + (after + 1) + " is past retention");
            }
            // After a restart the log can be ahead of the key table, which filters may need.
            long through = Math.min(held, partition.closedThrough());
            return through > after ? answer.apply(through) : null;
        });
    }

    /** The slides past {@code after} that hold notably more than the asker knows of, oldest first. */
    List<PartitionCalls.Piece> changedPieces(
            CountsEntry counts, ValueRange range, long after, List<Long> knownVersions) {
        List<PartitionCalls.Piece> pieces = new ArrayList<>();
        int readings = 0;
        for (int index = 0; index < knownVersions.size() && readings < MAX_READINGS_PER_ESTIMATE; index++) {
            long slide = after + 1 + index;
            long known = knownVersions.get(index);
            boolean open = slide > partition.closedThrough();
            if (open ? hasOutgrown(slide, known) : known != PartitionCalls.Piece.CLOSED && slide > partition.floor()) {
                Counted counted = countedAt(counts, slide, open);
                byte[] slice = counted.slice(range, cutOf(counts));
                pieces.add(new PartitionCalls.Piece(
                        slide,
                        open ? counted.readings : PartitionCalls.Piece.CLOSED,
                        slice == null ? new byte[0] : slice));
                readings += counted.readings;
            }
        }
        return pieces;
    }

    /** Seals and counts an open slide in full, which spares doing so at its close unless more readings come. */
    void countAhead(CountsEntry counts, long openSlide) {
        dropOpenUnless(counts, openSlide, counted -> counted.readings == partition.readingsIn(openSlide));
        try {
            countedAt(counts, openSlide, true);
        } catch (SuretyException _) {
            // Whoever asks for these counts is told.
        }
    }

    private @Nullable Counted dropOpenUnless(CountsEntry counts, long slide, Predicate<Counted> stillGood) {
        Key key = new Key(countedFor(counts), slide, true);
        Counted counted = cache.get(key);
        if (counted == null || stillGood.test(counted)) {
            return counted;
        }
        cache.remove(key);
        cachedBytes -= counted.bytes();
        return null;
    }

    /** Counting an open slide means sealing it, which a few stragglers are not worth. */
    private boolean hasOutgrown(long openSlide, long countedReadings) {
        int readings = partition.readingsIn(openSlide);
        return readings - readings / RECOUNT_AT_ONE_IN > countedReadings;
    }

    private Span count(CountsEntry counts, ValueRange range, long after, long through) {
        List<Span.Item> items = new ArrayList<>();
        int readings = 0;
        int slides = 0;
        int most = counts.standing() == Standing.SETTLED ? MAX_READINGS_PER_REPLY : MAX_SPARE_READINGS_PER_REPLY;
        for (long slide = blocks.log().nextItem(after);
                slide <= through;
                slide = blocks.log().nextItem(slide)) {
            Counted counted = countedAt(counts, slide, false);
            byte[] slice = counted.slice(range, cutOf(counts));
            if (slice != null) {
                items.add(new Span.Item(slide, slice));
            }
            readings += counted.readings;
            if (readings >= most || ++slides == MAX_SLIDES_PER_REPLY) {
                return new Span(after, slide, items);
            }
        }
        return new Span(after, through, items);
    }

    private Counted countedAt(CountsEntry counts, long slide, boolean open) {
        Key key = new Key(countedFor(counts), slide, open);
        Counted counted =
                open ? dropOpenUnless(counts, slide, known -> !hasOutgrown(slide, known.readings)) : cache.get(key);
        if (counted == null) {
            BlockSource source = partition.blocks();
            Block block = open ? Objects.requireNonNull(partition.openSlide(slide)) : source.read(slide);
            // Readings are only ever added, so equal numbers of them are the same readings.
            counted = dropOpenUnless(counts, slide, known -> known.readings == block.size());
            if (counted == null) {
                counted = new Counted(
                        block.size(),
                        guardOf(counts)
                                .answer(() -> SlideCounts.of(
                                        key.measure,
                                        source.schema(),
                                        block,
                                        source.keys(),
                                        blocks.log().buffers())));
            }
            trimCache();
            cache.put(key, counted);
            cachedBytes += counted.bytes();
        }
        return counted;
    }

    private Measure countedFor(CountsEntry counts) {
        ValueCut cut = cutOf(counts);
        return cut == null ? counts.measure() : cut.whole();
    }

    private @Nullable ValueCut cutOf(CountsEntry counts) {
        return ValueCut.of(counts.measure(), partition.blocks().schema());
    }

    /** Counting keeps no state, so only a guard that has stopped it is worth keeping. */
    private Guards.Guard guardOf(CountsEntry counts) {
        guardsByCounts.values().removeIf(guard -> !guard.isStopped() || guard.mayRetry());
        return guardsByCounts.computeIfAbsent(
                counts.id(), id -> guards.guard(id, "the counting of a global aggregate"));
    }
}
