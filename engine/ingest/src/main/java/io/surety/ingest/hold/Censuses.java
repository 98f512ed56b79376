package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The fleet as it stood before each closed slide that another partition may yet ask about. That one must get the same answer
 * after the close as before, or a second that it holds could stop being short with no reading gained.
 */
final class Censuses {
    private static final int ENTRY_BYTES = 112;

    /** Each holds from its slide until the next. */
    private final Long2ObjectSortedMap<Roll.Fleet> fleets = new Long2ObjectAVLTreeMap<>();

    void add(long slide, Roll.Fleet fleet) {
        if (!fleet.equals(before(slide))) {
            fleets.put(slide, fleet);
        }
    }

    Roll.@Nullable Fleet before(long slide) {
        Long2ObjectSortedMap<Roll.Fleet> earlier = fleets.headMap(slide + 1);
        return earlier.isEmpty() ? null : fleets.get(earlier.lastLongKey());
    }

    void forgetThrough(long slide) {
        Long2ObjectSortedMap<Roll.Fleet> earlier = fleets.headMap(slide + 2);
        if (!earlier.isEmpty()) {
            fleets.headMap(earlier.lastLongKey()).clear();
        }
    }

    void clear() {
        fleets.clear();
    }

    long heapBytes() {
        return (long) ENTRY_BYTES * fleets.size();
    }

    void write(ByteWriter out) {
        out.putVarint(fleets.size());
        fleets.forEach((slide, fleet) -> fleet.write(out.putSigned(slide)));
    }

    void restore(ByteReader in) {
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            fleets.put(in.getSigned(), Roll.Fleet.read(in));
        }
    }
}
