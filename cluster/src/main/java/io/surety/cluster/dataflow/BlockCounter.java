package io.surety.cluster.dataflow;

import io.surety.cluster.catalog.CountsEntry;
import io.surety.cluster.feed.Feed;
import io.surety.ingest.Partition;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a partition's blocks into value counts for the range owners. Each block is counted once for all of them. */
final class BlockCounter {
    private static final int MAX_READINGS_PER_REPLY = 1 << 19;
    private static final int MAX_SLIDES_PER_REPLY = 1_024;
    private static final int CACHE_BYTES = 2 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final Partition partition;
    private final Feed blocks;
    private final LinkedHashMap<Key, Counted> cache = new LinkedHashMap<>();
    private long cachedBytes;

    private record Key(long countsId, long slide) {}

    private record Counted(int readings, byte @Nullable [] counts) {
        int bytes() {
            return ENTRY_OVERHEAD_BYTES + (counts == null ? 0 : counts.length);
        }
    }

    BlockCounter(Partition partition, Feed blocks) {
        this.partition = partition;
        this.blocks = blocks;
    }

    CompletableFuture<Span> counts(CountsEntry counts, ValueRange range, long after) {
        return blocks.whenPast(after, held -> {
            if (after < partition.floor()) {
                throw SuretyException.unavailable("slide " + (after + 1) + " is past retention");
            }
            // After a restart the log can be ahead of the key table, which filters may need.
            long through = Math.min(held, partition.closedThrough());
            return through > after ? count(counts, range, after, through) : null;
        });
    }

    private Span count(CountsEntry counts, ValueRange range, long after, long through) {
        List<Span.Item> items = new ArrayList<>();
        int readings = 0;
        int slides = 0;
        for (long slide = blocks.log().nextItem(after);
                slide <= through;
                slide = blocks.log().nextItem(slide)) {
            Counted counted = countedAt(counts, slide);
            byte[] slice = counted.counts == null ? null : SlideCounts.slice(counted.counts, range);
            if (slice != null) {
                items.add(new Span.Item(slide, slice));
            }
            readings += counted.readings;
            if (readings >= MAX_READINGS_PER_REPLY || ++slides == MAX_SLIDES_PER_REPLY) {
                return new Span(after, slide, items);
            }
        }
        return new Span(after, through, items);
    }

    private Counted countedAt(CountsEntry counts, long slide) {
        Key key = new Key(counts.id(), slide);
        Counted counted = cache.get(key);
        if (counted == null) {
            BlockSource source = partition.blocks();
            Block block = source.read(slide);
            counted =
                    new Counted(block.size(), SlideCounts.of(counts.measure(), source.schema(), block, source.keys()));
            while (cachedBytes > CACHE_BYTES) {
                cachedBytes -= cache.pollFirstEntry().getValue().bytes();
            }
            cache.put(key, counted);
            cachedBytes += counted.bytes();
        }
        return counted;
    }
}
