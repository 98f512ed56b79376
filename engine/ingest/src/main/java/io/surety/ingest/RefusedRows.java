package io.surety.ingest;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.block.HashKeyTable;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Digests of identities that were refused as `future`. Each has its slide in the high bits, so they sort by time. Two that
 * collide cost a sender one more try.
 */
public record RefusedRows(LongList digests) {
    public static final RefusedRows NONE = new RefusedRows(LongList.of());

    private static final int HASH_BITS = 25;

    /** No clock gets this far. */
    public static final long LAST_SLIDE = Long.MAX_VALUE >> HASH_BITS;

    /** The id is that of the row's key, or ABSENT if the batch has the key itself. */
    public static long digestOf(ReadingBatch batch, int row, HashKeyTable keys, int id) {
        StreamSchema schema = batch.schema();
        long timeMs = batch.longs(schema.timeColumn())[row];
        long hash = mix(timeMs, batch.sequenceOf(row));
        boolean stranger = id == HashKeyTable.ABSENT;
        for (int position = 0; position < schema.keyColumns().size(); position++) {
            int column = schema.keyColumns().get(position);
            if (schema.columns().get(column).type().kind() == ColumnType.Kind.VARCHAR) {
                hash = mix(hash, Routing.hashOf(stranger ? batch.strings(column)[row] : keys.stringPart(id, position)));
            } else {
                hash = mix(hash, stranger ? batch.longs(column)[row] : keys.longPart(id, position));
            }
        }
        return firstOf(StreamSchema.slideOf(timeMs)) | hash >>> (Integer.SIZE - HASH_BITS);
    }

    public static long firstOf(long slide) {
        return slide << HASH_BITS;
    }

    public static long slideOf(long digest) {
        return digest >> HASH_BITS;
    }

    public void write(ByteWriter out) {
        PackedLongs.write(out.putVarint(digests.size()), digests.toLongArray(), 0, digests.size());
    }

    public static RefusedRows read(ByteReader in) {
        long[] digests = new long[PackedLongs.readCount(in)];
        PackedLongs.read(in, digests, 0, digests.length);
        return new RefusedRows(LongList.of(digests));
    }

    private static long mix(long hash, long part) {
        return Routing.hashOf(hash * 0x9E3779B97F4A7C15L + part);
    }
}
