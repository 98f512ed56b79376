package io.surety.protocol.keys;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;

/**
 * What a partition tells the sender of a {@link NumberedBatch}. It also confirms that the batch's ids held throughout, and
 * that this partition gave every verdict.
 *
 * @param activeAfter keys with no reading past this slide may lose their ids soon
 * @param ids of the batch's strangers, or {@link KeyIndex#ABSENT}
 * @param newestSlides of those keys' newest readings
 */
public record KeyIds(long table, long activeAfter, long[] ids, long[] newestSlides) {
    public void write(ByteWriter out) {
        out.putLong(table).putSigned(activeAfter).putVarint(ids.length);
        PackedLongs.write(out, ids, 0, ids.length);
        PackedLongs.write(out, newestSlides, 0, ids.length);
    }

    public static KeyIds read(ByteReader in) {
        long table = in.getLong();
        long activeAfter = in.getSigned();
        int count = in.getCount(ReadingBatch.MAX_ROWS);
        KeyIds read = new KeyIds(table, activeAfter, new long[count], new long[count]);
        PackedLongs.read(in, read.ids, 0, count);
        PackedLongs.read(in, read.newestSlides, 0, count);
        return read;
    }
}
