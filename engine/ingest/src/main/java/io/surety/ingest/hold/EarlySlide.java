package io.surety.ingest.hold;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a split's parent has of a slide that has closed early, for one of its children. The child needs it for its own rows, but cannot
 * import the slide until the hold ends.
 *
 * @param closedFor the homes that it takes no more readings of
 * @param batches all the readings of those of them that are the child's, encoded
 */
public record EarlySlide(long slide, LongList closedFor, List<byte[]> batches) {
    public void write(ByteWriter out) {
        PackedLists.write(out.putSigned(slide), closedFor);
        out.putVarint(batches.size());
        batches.forEach(out::putBytes);
    }

    public static EarlySlide read(ByteReader in) {
        return new EarlySlide(
                in.getSigned(),
                PackedLists.read(in),
                Stream.generate(in::getBytes).limit(in.getCount(in.remaining())).toList());
    }

    ReadingBatch readings(StreamSchema schema) {
        ReadingBatch all = new ReadingBatch(schema, 0);
        batches.forEach(batch -> all.addRows(ReadingBatch.decode(schema, batch)));
        return all;
    }

    /** Its keys must be in the store's table. */
    Block asBlock(BlockStore store) {
        ReadingBatch all = readings(store.schema());
        return Block.of(
                slide,
                all,
                IntStream.range(0, all.size())
                        .map(row -> store.keys().find(all, row))
                        .toArray());
    }

    public long heapBytes() {
        return (long) Long.BYTES * closedFor.size()
                + batches.stream().mapToLong(HeapSize::of).sum();
    }
}
