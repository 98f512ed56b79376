package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The slides that stay open, past their time if need be, for rows that came on time and wait for a loan. Replicated. */
final class AwaitedLoans {
    /** By slide, when its newest such row reached the leader. */
    private final NavigableMap<Long, Long> arrivalsMs = new TreeMap<>();

    void add(long slide, long arrivalMs) {
        arrivalsMs.merge(slide, arrivalMs, Math::max);
    }

    boolean contains(long slide) {
        return arrivalsMs.containsKey(slide);
    }

    /** The newest slide that may close. */
    long freeThrough() {
        return arrivalsMs.isEmpty() ? Long.MAX_VALUE : arrivalsMs.firstKey() - 1;
    }

    /** The leader has answered every batch that reached it before a time. */
    void answeredBefore(long timeMs) {
        arrivalsMs.values().removeIf(arrivalMs -> arrivalMs < timeMs);
    }

    void write(ByteWriter out) {
        Formats.writeMap(out, arrivalsMs);
    }

    void restore(ByteReader in, int version) {
        arrivalsMs.clear();
        if (version >= Formats.SETTLED_TERMS) {
            Formats.readMap(in, arrivalsMs);
        }
    }
}
