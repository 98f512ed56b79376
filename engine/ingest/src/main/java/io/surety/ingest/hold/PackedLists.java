package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import it.unimi.dsi.fastutil.longs.LongList;

/** A list as its length and then {@link PackedLongs}. */
public final class PackedLists {
    private PackedLists() {}

    public static void write(ByteWriter out, LongList values) {
        PackedLongs.write(out.putVarint(values.size()), values.toLongArray(), 0, values.size());
    }

    public static LongList read(ByteReader in) {
        long[] values = new long[PackedLongs.readCount(in)];
        PackedLongs.read(in, values, 0, values.length);
        return LongList.of(values);
    }
}
