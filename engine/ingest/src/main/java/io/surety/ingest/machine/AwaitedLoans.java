package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The slides that stay open, past their time if need be, for rows that came on time and wait for a loan. Replicated. */
final class AwaitedLoans {
    private record Slides(long first, long last) {
        Slides with(Slides other) {
            return new Slides(Math.min(first, other.first), Math.max(last, other.last));
        }
    }

    /** By when their batches reached the leader. */
    private final NavigableMap<Long, Slides> awaited = new TreeMap<>();

    private long newest = Long.MIN_VALUE;

    void add(long slide, long arrivalMs) {
        awaited.merge(arrivalMs, new Slides(slide, slide), Slides::with);
        newest = Math.max(newest, slide);
    }

    boolean mayInclude(long slide) {
        return awaited.values().stream().anyMatch(slides -> slides.first <= slide && slide <= slides.last);
    }

    /** The newest slide that may close. */
    long freeThrough() {
        long through = Long.MAX_VALUE;
        for (Slides slides : awaited.values()) {
            through = Math.min(through, slides.first - 1);
        }
        return through;
    }

    /** The newest slide that a row has ever waited in. A loan for it may be on its way, however long ago that was. */
    long newest() {
        return newest;
    }

    /** The leader has answered every batch that reached it before a time. */
    void answeredBefore(long timeMs) {
        awaited.headMap(timeMs).clear();
    }

    void write(ByteWriter out) {
        Formats.writeList(
                out.putSigned(newest),
                List.copyOf(awaited.entrySet()),
                entry -> out.putSigned(entry.getKey())
                        .putSigned(entry.getValue().first)
                        .putSigned(entry.getValue().last));
    }

    void restore(ByteReader in, int version) {
        awaited.clear();
        newest = Long.MIN_VALUE;
        if (version >= Formats.SETTLED_TERMS) {
            newest = in.getSigned();
            for (int left = in.getCount(in.remaining()); left > 0; left--) {
                awaited.put(in.getSigned(), new Slides(in.getSigned(), in.getSigned()));
            }
        }
    }
}
