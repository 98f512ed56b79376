package io.surety.ingest.hold;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;

/** When keys have lately come on. That tells a fleet that churns from one that is falling silent step by step. */
final class Turnover {
    /** For so long after a key has missed a second that closed, it is not taken to have left. */
    static final int SECONDS = 900;

    /** By slide: the keys that came on in it, less those that stopped in it and have come back since. */
    private final Long2IntAVLTreeMap changes = new Long2IntAVLTreeMap();

    /** By slide: those of the keys that came on which were new. */
    private final Long2IntAVLTreeMap newcomers = new Long2IntAVLTreeMap();

    private long writtenOffThrough;

    Turnover(long writtenOffThrough) {
        this.writtenOffThrough = writtenOffThrough;
    }

    Turnover copy() {
        Turnover copy = new Turnover(writtenOffThrough);
        copy.changes.putAll(changes);
        copy.newcomers.putAll(newcomers);
        return copy;
    }

    /** @param cameBack by the slide that they stopped in */
    void cameOn(long slide, int newKeys, Long2IntMap cameBack) {
        if (newKeys > 0) {
            changes.addTo(slide, newKeys);
            newcomers.addTo(slide, newKeys);
        }
        for (Long2IntMap.Entry some : cameBack.long2IntEntrySet()) {
            changes.addTo(some.getLongKey(), -some.getIntValue());
            changes.addTo(slide, some.getIntValue());
        }
    }

    Long2IntSortedMap newcomers() {
        return newcomers;
    }

    /** The keys that stopped in the slides up to this one have left. */
    long writtenOffThrough() {
        return writtenOffThrough;
    }

    void writeOffThrough(long slide) {
        writtenOffThrough = Math.max(writtenOffThrough, slide);
    }

    void closedThrough(long slide) {
        long oldest = slide - SECONDS - RecentCounts.UNPROVEN_SECONDS;
        changes.headMap(oldest).clear();
        newcomers.headMap(oldest).clear();
    }

    /** @param stopped by slide, the keys that stopped in it and are still away */
    Loss lossBefore(long slide, Long2IntMap stopped) {
        long first = Math.max(slide - SECONDS, writtenOffThrough + 1);
        return new Loss(changes, new Long2IntAVLTreeMap(stopped)).between(first, Long.MAX_VALUE);
    }

    long heapBytes() {
        return 40L * (changes.size() + newcomers.size());
    }

    void write(ByteWriter out) {
        out.putSigned(writtenOffThrough);
        BySlide.write(out, changes);
        BySlide.write(out, newcomers);
    }

    static Turnover read(ByteReader in, int version) {
        Turnover read = new Turnover(in.getSigned());
        read.changes.putAll(BySlide.read(in));
        if (version >= Formats.NEW_KEYS) {
            read.newcomers.putAll(BySlide.read(in));
        }
        return read;
    }
}
