package io.surety.ingest;

import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import java.util.ArrayList;
import java.util.List;

/**
 * All the readings that a range of keys has in the closed slides (after, through], as encoded batches.
 *
 * @param more whether later slides had closed too
 */
public record Extract(long after, long through, boolean more, List<byte[]> batches) {
    private static final int MAX_ROWS_SCANNED = 1 << 17;
    private static final int MAX_SLIDES = 1_024;

    /**
     * Extracts as many slides as make a few milliseconds of work, and at least one.
     *
     * @throws MissingSlidesException if a block awaits repair
     */
    public static Extract of(BlockSource source, HashRange keys, long after, long limit) {
        List<byte[]> batches = new ArrayList<>();
        ReadingBatch batch = new ReadingBatch(source.schema(), 0);
        long through = after;
        for (int scanned = 0, slides = 0;
                through < limit && scanned < MAX_ROWS_SCANNED && slides < MAX_SLIDES;
                slides++) {
            long next = source.nextBlock(through);
            through = Math.min(next, limit);
            if (next <= limit) {
                Block block = source.read(next);
                scanned += block.size();
                int[] ids = block.keyIds();
                for (int row = 0; row < block.size(); row++) {
                    if (keys.contains(hashOf(source, ids[row]))) {
                        copyRow(source, block, row, batch);
                        flushAt(ReadingBatch.MAX_ROWS, batch, batches);
                    }
                }
            }
        }
        flushAt(1, batch, batches);
        return new Extract(after, through, through < limit, batches);
    }

    /** The routing hash of a key in a partition's table. */
    static long hashOf(BlockSource source, int keyId) {
        return isText(source.schema(), 0)
                ? Routing.hashOf(source.keys().stringPart(keyId, 0))
                : Routing.hashOf(source.keys().longPart(keyId, 0));
    }

    public void write(ByteWriter out) {
        Formats.writeList(out.putSigned(after).putSigned(through).putBoolean(more), batches, out::putBytes);
    }

    public static Extract read(ByteReader in) {
        return new Extract(in.getSigned(), in.getSigned(), in.getBoolean(), Formats.readList(in, ByteReader::getBytes));
    }

    private static void flushAt(int rows, ReadingBatch batch, List<byte[]> batches) {
        if (batch.size() >= rows) {
            batches.add(batch.encode());
            batch.truncate(0);
        }
    }

    private static void copyRow(BlockSource source, Block block, int row, ReadingBatch into) {
        StreamSchema schema = source.schema();
        int added = into.addRow();
        for (int column = 0; column < schema.columns().size(); column++) {
            int keyPosition = schema.keyColumns().indexOf(column);
            if (keyPosition < 0) {
                into.longs(column)[added] = block.column(column)[row];
            } else if (isText(schema, keyPosition)) {
                into.strings(column)[added] = source.keys().stringPart(block.keyIds()[row], keyPosition);
            } else {
                into.longs(column)[added] = source.keys().longPart(block.keyIds()[row], keyPosition);
            }
        }
    }

    private static boolean isText(StreamSchema schema, int keyPosition) {
        return schema.columns().get(schema.keyColumns().get(keyPosition)).type().kind() == ColumnType.Kind.VARCHAR;
    }
}
