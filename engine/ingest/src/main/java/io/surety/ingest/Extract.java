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
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.List;

/**
 * The readings that a range of keys has in the closed slides (after, through], as encoded batches. A large slide is shared
 * among several extracts, so the batches may also hold the first readings of the slide after those.
 *
 * @param skipped how many readings of the first slide are left out, because earlier extracts had them
 * @param more whether later slides had closed too
 * @param writtenOff the source no longer waits for the keys that stopped in the slides up to this one
 */
public record Extract(long after, int skipped, long through, boolean more, List<byte[]> batches, long writtenOff) {
    private static final int MAX_ROWS_SCANNED = 1 << 17;
    private static final int MAX_SLIDES = 1_024;

    /** Well within a log entry. */
    public static final int MAX_BYTES = 4 << 20;

    public Extract(long after, int skipped, long through, boolean more, List<byte[]> batches) {
        this(after, skipped, through, more, batches, through);
    }

    public Extract withWrittenOff(long slide) {
        return new Extract(after, skipped, through, more, batches, Math.min(slide, through));
    }

    /**
     * Extracts as many slides as make a few milliseconds of work, or as much of the first as fits.
     *
     * @param mostBytes at least 1. The last reading may pass it.
     * @throws MissingSlidesException if a block awaits repair
     */
    public static Extract of(BlockSource source, HashRange keys, long after, int skipped, long limit, int mostBytes) {
        List<byte[]> batches = new ArrayList<>();
        ReadingBatch batch = new ReadingBatch(source.schema(), 0);
        long through = after;
        int toSkip = skipped;
        int bytes = 0;
        for (int scanned = 0, slides = 0;
                through < limit && scanned < MAX_ROWS_SCANNED && slides < MAX_SLIDES && bytes < mostBytes;
                slides++) {
            long next = source.nextBlock(through);
            through = Math.min(next, limit);
            if (next <= limit) {
                Block block = source.read(next);
                scanned += block.size();
                for (Tiles tile = block.tiles(); through == next && tile.next(); ) {
                    for (int row = 0; row < tile.size(); row++) {
                        if (!keys.contains(hashOf(source, tile.keyIds()[row])) || toSkip-- > 0) {
                            continue;
                        }
                        if (bytes >= mostBytes) {
                            through = next - 1;
                            break;
                        }
                        bytes += copyRow(source, tile, row, batch);
                        flushAt(ReadingBatch.MAX_ROWS, batch, batches);
                    }
                }
            }
        }
        flushAt(1, batch, batches);
        return new Extract(after, skipped, through, through < limit, batches);
    }

    /** All that some keys have in one slide. */
    public static List<byte[]> wholeSlide(BlockSource source, HashRange keys, long slide) {
        return of(source, keys, slide - 1, 0, slide, Integer.MAX_VALUE).batches;
    }

    /** The routing hash of a key in a partition's table. */
    public static long hashOf(BlockSource source, int keyId) {
        return isText(source.schema(), 0)
                ? Routing.hashOf(source.keys().stringPart(keyId, 0))
                : Routing.hashOf(source.keys().longPart(keyId, 0));
    }

    public void write(ByteWriter out) {
        Formats.writeList(
                out.putSigned(after).putVarint(skipped).putSigned(through).putBoolean(more), batches, out::putBytes);
        out.putSigned(writtenOff);
    }

    public static Extract read(ByteReader in) {
        return read(in, Formats.VERSION);
    }

    public static Extract read(ByteReader in, int version) {
        Extract read = new Extract(
                in.getSigned(),
                in.getCount(Integer.MAX_VALUE),
                in.getSigned(),
                in.getBoolean(),
                Formats.readList(in, ByteReader::getBytes));
        return version < Formats.TURNOVER ? read : read.withWrittenOff(in.getSigned());
    }

    private static void flushAt(int rows, ReadingBatch batch, List<byte[]> batches) {
        if (batch.size() >= rows) {
            batches.add(batch.encode());
            batch.truncate(0);
        }
    }

    /** Returns about how many bytes the row takes. */
    private static int copyRow(BlockSource source, Tiles tile, int row, ReadingBatch into) {
        int keyId = tile.keyIds()[row];
        StreamSchema schema = source.schema();
        int added = into.addRow();
        int bytes = Long.BYTES * schema.columns().size();
        for (int column = 0; column < schema.columns().size(); column++) {
            int keyPosition = schema.keyColumns().indexOf(column);
            if (keyPosition < 0) {
                into.longs(column)[added] = tile.values(column)[row];
            } else if (isText(schema, keyPosition)) {
                into.strings(column)[added] = source.keys().stringPart(keyId, keyPosition);
                bytes += into.strings(column)[added].length();
            } else {
                into.longs(column)[added] = source.keys().longPart(keyId, keyPosition);
            }
        }
        return bytes;
    }

    private static boolean isText(StreamSchema schema, int keyPosition) {
        return schema.columns().get(schema.keyColumns().get(keyPosition)).type().kind() == ColumnType.Kind.VARCHAR;
    }
}
