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
import io.surety.storage.column.RadixSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The readings that a range of keys has in the closed slides (after, through], as encoded batches. A large slide is shared
 * among several extracts, so the batches may also hold the first readings of the slide after those.
 *
 * @param skipped how many readings of the first slide are left out, because earlier extracts had them
 * @param more whether later slides had closed too
 */
public record Extract(long after, int skipped, long through, boolean more, List<byte[]> batches) {
    private static final int MAX_ROWS_SCANNED = 1 << 17;
    private static final int MAX_SLIDES = 1_024;

    /** Well within a log entry. */
    private static final int MAX_BYTES = 4 << 20;

    /**
     * Extracts as many slides as make a few milliseconds of work, or as much of the first as fits.
     *
     * @throws MissingSlidesException if a block awaits repair
     */
    public static Extract of(BlockSource source, HashRange keys, long after, int skipped, long limit) {
        List<byte[]> batches = new ArrayList<>();
        ReadingBatch batch = new ReadingBatch(source.schema(), 0);
        long through = after;
        int toSkip = skipped;
        int bytes = 0;
        for (int scanned = 0, slides = 0;
                through < limit && scanned < MAX_ROWS_SCANNED && slides < MAX_SLIDES && bytes < MAX_BYTES;
                slides++) {
            long next = source.nextBlock(through);
            through = Math.min(next, limit);
            if (next <= limit) {
                Block block = source.read(next);
                scanned += block.size();
                int[] ids = block.keyIds();
                long[] rows = LongStream.range(0, block.size())
                        .filter(row -> keys.contains(hashOf(source, ids[(int) row])))
                        .toArray();
                if (toSkip > 0 || mayNotFit(source.schema(), rows.length, MAX_BYTES - bytes)) {
                    sortByValue(source.schema(), block, rows);
                }
                for (long place : rows) {
                    int row = (int) place;
                    if (toSkip-- > 0) {
                        continue;
                    }
                    if (bytes >= MAX_BYTES) {
                        through = next - 1;
                        break;
                    }
                    bytes += copyRow(source, block, row, batch);
                    flushAt(ReadingBatch.MAX_ROWS, batch, batches);
                }
            }
        }
        flushAt(1, batch, batches);
        return new Extract(after, skipped, through, through < limit, batches);
    }

    private static boolean mayNotFit(StreamSchema schema, long rows, int roomBytes) {
        return rows * Long.BYTES * schema.columns().size() >= roomBytes
                || IntStream.range(0, schema.keyColumns().size()).anyMatch(position -> isText(schema, position));
    }

    /** A slide that is cut may be taken up again at a replica that holds it in another format, so its order must not be the block's. */
    private static void sortByValue(StreamSchema schema, Block block, long[] rows) {
        int size = rows.length;
        int[] ids = block.keyIds();

        long[] order = new long[size];
        RadixSorter sorter = new RadixSorter();
        Arrays.setAll(order, place -> ids[(int) rows[place]]);
        sorter.sort(order, rows, size);
        if (!schema.valueColumns().isEmpty()) {
            long[] values = block.column(schema.valueColumns().getFirst());
            Arrays.setAll(order, place -> values[(int) rows[place]]);
            sorter.sort(order, rows, size);
        }
    }

    /** The routing hash of a key in a partition's table. */
    static long hashOf(BlockSource source, int keyId) {
        return isText(source.schema(), 0)
                ? Routing.hashOf(source.keys().stringPart(keyId, 0))
                : Routing.hashOf(source.keys().longPart(keyId, 0));
    }

    public void write(ByteWriter out) {
        Formats.writeList(
                out.putSigned(after).putVarint(skipped).putSigned(through).putBoolean(more), batches, out::putBytes);
    }

    public static Extract read(ByteReader in) {
        return new Extract(
                in.getSigned(),
                in.getCount(Integer.MAX_VALUE),
                in.getSigned(),
                in.getBoolean(),
                Formats.readList(in, ByteReader::getBytes));
    }

    private static void flushAt(int rows, ReadingBatch batch, List<byte[]> batches) {
        if (batch.size() >= rows) {
            batches.add(batch.encode());
            batch.truncate(0);
        }
    }

    /** Returns about how many bytes the row takes. */
    private static int copyRow(BlockSource source, Block block, int row, ReadingBatch into) {
        StreamSchema schema = source.schema();
        int added = into.addRow();
        int bytes = Long.BYTES * schema.columns().size();
        for (int column = 0; column < schema.columns().size(); column++) {
            int keyPosition = schema.keyColumns().indexOf(column);
            if (keyPosition < 0) {
                into.longs(column)[added] = block.column(column)[row];
            } else if (isText(schema, keyPosition)) {
                into.strings(column)[added] = source.keys().stringPart(block.keyIds()[row], keyPosition);
                bytes += into.strings(column)[added].length();
            } else {
                into.longs(column)[added] = source.keys().longPart(block.keyIds()[row], keyPosition);
            }
        }
        return bytes;
    }

    private static boolean isText(StreamSchema schema, int keyPosition) {
        return schema.columns().get(schema.keyColumns().get(keyPosition)).type().kind() == ColumnType.Kind.VARCHAR;
    }
}
