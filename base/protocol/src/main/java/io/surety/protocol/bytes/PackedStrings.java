package io.surety.protocol.bytes;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** A column of text: its distinct values in order of appearance, then each row's packed index among them. */
public final class PackedStrings {
    private static final char REPLACEMENT = 0xFFFD;

    private PackedStrings() {}

    /** Writes the first {@code count} values. The count is not stored. */
    public static void write(ByteWriter out, String[] values, int count) {
        Map<String, Integer> distinct = new LinkedHashMap<>();
        long[] indexes = new long[count];
        for (int i = 0; i < count; i++) {
            indexes[i] = i > 0 && values[i].equals(values[i - 1])
                    ? indexes[i - 1]
                    : distinct.computeIfAbsent(values[i], _ -> distinct.size());
        }
        out.putVarint(distinct.size());
        distinct.keySet().forEach(out::putString);
        PackedLongs.write(out, indexes, 0, count);
    }

    /** Refuses bytes that are not UTF-8, since replacing them would make different keys equal. */
    public static void read(ByteReader in, String[] values, int count) {
        String[] distinct = new String[in.getCount(count)];
        CharsetDecoder utf8 = StandardCharsets.UTF_8.newDecoder();
        for (int i = 0; i < distinct.length; i++) {
            int length = in.getCount(in.remaining());
            int at = in.skip(length);
            distinct[i] = new String(in.array(), at, length, StandardCharsets.UTF_8);
            try {
                // The strict decoder is far slower, and needed only if something may have been replaced.
                if (distinct[i].indexOf(REPLACEMENT) >= 0) {
                    utf8.decode(ByteBuffer.wrap(in.array(), at, length));
                }
            } catch (CharacterCodingException _) {
                throw new MalformedBytesException("a text value is not UTF-8");
            }
        }
        readRows(in, distinct, values, count);
    }

    /** The values may be an old array, where the collector charges for each store, but only once for a copy. */
    private static void readRows(ByteReader in, String[] distinct, String[] values, int count) {
        long[] indexes = new long[Math.min(count, PackedLongs.PAGE)];
        String[] page = new String[indexes.length];
        for (int from = 0; from < count; from += page.length) {
            int size = Math.min(page.length, count - from);
            var _ = PackedLongs.readPage(in, indexes, 0, size, indexes[page.length - 1]);
            for (int i = 0; i < size; i++) {
                if (indexes[i] < 0 || indexes[i] >= distinct.length) {
                    throw new MalformedBytesException("a row refers to text " + indexes[i] + " of " + distinct.length);
                }
                page[i] = distinct[(int) indexes[i]];
            }
            System.arraycopy(page, 0, values, from, size);
        }
    }
}
