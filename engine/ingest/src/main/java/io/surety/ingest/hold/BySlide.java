package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;

/** Numbers of keys by slide. */
final class BySlide {
    private BySlide() {}

    static Long2IntSortedMap sum(Long2IntSortedMap one, Long2IntMap other, int sign) {
        Long2IntAVLTreeMap sum = new Long2IntAVLTreeMap(one);
        other.forEach((slide, keys) -> sum.addTo(slide, sign * keys));
        return sum;
    }

    static void write(ByteWriter out, Long2IntSortedMap keys) {
        out.putVarint(keys.size());
        keys.forEach((slide, count) -> out.putSigned(slide).putSigned(count));
    }

    static Long2IntSortedMap read(ByteReader in) {
        Long2IntSortedMap keys = new Long2IntAVLTreeMap();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            keys.put(in.getSigned(), Math.toIntExact(in.getSigned()));
        }
        return keys;
    }
}
