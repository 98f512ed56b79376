package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The parts that this module's binary formats share. */
final class Formats {
    private Formats() {}

    static <T> void writeList(ByteWriter out, List<T> items, Consumer<T> writeItem) {
        out.putVarint(items.size());
        items.forEach(writeItem);
    }

    static <T> List<T> readList(ByteReader in, Function<ByteReader, T> readItem) {
        List<T> items = new ArrayList<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            items.add(readItem.apply(in));
        }
        return items;
    }

    static void writeLimits(ByteWriter out, List<RateLimit> limits) {
        writeList(out, limits, limit -> out.putSigned(limit.fromSlide()).putVarint(limit.readingsPerSlide()));
    }

    static List<RateLimit> readLimits(ByteReader in) {
        return readList(in, _ -> new RateLimit(in.getSigned(), in.getVarint()));
    }

    static void requireVersion(ByteReader in, int expected, String what) {
        int version = in.getByte();
        if (version != expected) {
            throw new MalformedBytesException(what + " has format version " + version + ", not " + expected);
        }
    }
}
