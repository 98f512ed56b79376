package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Room;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What has been refused as `future`: all such open slides, and past a bound some others too, and the nearest of the rows
 * themselves. Replicated.
 */
public final class FutureRefusals {
    private static final int MAX_RUNS = 64;
    private static final int MAX_ROWS = 1 << 17;
    private static final int PARTS_OF_THE_ROOM = 16;

    /** The last slide of each run, by its first. */
    private final NavigableMap<Long, Long> runs = new TreeMap<>();

    /** See {@link RefusedRows}. Each takes less heap than an open reading. */
    private final LongSortedSet digests = new LongRBTreeSet();

    private long unknownUpToMs = Long.MIN_VALUE;

    /** A child does not know what its parent has refused until now. */
    void inherit(long clockMs) {
        unknownUpToMs = Math.max(unknownUpToMs, clockMs);
    }

    /** Whether a row of a slide may have been refused since a time. */
    public boolean mayInclude(long slide, long sinceMs) {
        return (unknownUpToMs != Long.MIN_VALUE && sinceMs <= unknownUpToMs) || inRun(slide);
    }

    private boolean inRun(long slide) {
        Map.Entry<Long, Long> run = runs.floorEntry(slide);
        return run != null && slide <= run.getValue();
    }

    public void add(long slide) {
        if (!inRun(slide)) {
            runs.put(slide, slide);
            if (runs.size() > MAX_RUNS) {
                long last = runs.pollLastEntry().getValue();
                runs.put(runs.lastKey(), last);
            }
        }
    }

    /** With no room, the row whose time is furthest off makes way: it takes the longest delay to bring that one in. */
    void remember(long digest, Room room) {
        if (digests.add(digest) && digests.size() > Math.min(MAX_ROWS, room.openReadings() / PARTS_OF_THE_ROOM)) {
            digests.remove(digests.lastLong());
        }
    }

    boolean hasRow(long digest) {
        return digests.contains(digest);
    }

    boolean hasRowsOf(long slide) {
        return !digests.isEmpty()
                && !digests.subSet(RefusedRows.firstOf(slide), RefusedRows.firstOf(slide + 1))
                        .isEmpty();
    }

    int rowCount() {
        return digests.size();
    }

    RefusedRows rowsPast(long slide) {
        return new RefusedRows(LongList.of(digests.longStream()
                .filter(digest -> RefusedRows.slideOf(digest) > slide)
                .toArray()));
    }

    void forget(RefusedRows rows) {
        rows.digests().longStream().forEach(digests::remove);
    }

    void forgetThrough(long closed) {
        while (!digests.isEmpty() && RefusedRows.slideOf(digests.firstLong()) <= closed) {
            digests.remove(digests.firstLong());
        }
        while (!runs.isEmpty() && runs.firstEntry().getValue() <= closed) {
            runs.pollFirstEntry();
        }
    }

    public void write(ByteWriter out) {
        out.putSigned(unknownUpToMs).putVarint(runs.size());
        runs.forEach((first, last) -> out.putSigned(first).putSigned(last));
        rowsPast(Long.MIN_VALUE).write(out);
    }

    void restore(ByteReader in, int version) {
        runs.clear();
        digests.clear();
        unknownUpToMs = Long.MIN_VALUE;
        if (version >= Formats.SETTLED_TERMS) {
            unknownUpToMs = in.getSigned();
            for (int left = in.getCount(MAX_RUNS); left > 0; left--) {
                runs.put(in.getSigned(), in.getSigned());
            }
        }
        if (version >= Formats.REFUSED_ROWS) {
            digests.addAll(RefusedRows.read(in).digests());
        }
    }
}
