package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMaps;

/** When keys have lately come on. That tells a fleet that churns from one that is falling silent step by step. */
final class Turnover {
    /** For so long after a key has missed a second that closed, it is not taken to have left. */
    static final int SECONDS = 900;

    /** By slide: the keys that came on in it, less those that stopped in it and have come back since. */
    private final Long2IntAVLTreeMap changes = new Long2IntAVLTreeMap();

    private long writtenOffThrough;

    Turnover(long writtenOffThrough) {
        this.writtenOffThrough = writtenOffThrough;
    }

    Turnover copy() {
        Turnover copy = new Turnover(writtenOffThrough);
        copy.changes.putAll(changes);
        return copy;
    }

    void cameOn(long slide) {
        changes.addTo(slide, 1);
    }

    void cameBack(long stoppedIn, long slide) {
        changes.addTo(stoppedIn, -1);
        cameOn(slide);
    }

    /** The keys that stopped in the slides up to this one have left. */
    long writtenOffThrough() {
        return writtenOffThrough;
    }

    void writeOffThrough(long slide) {
        writtenOffThrough = slide;
    }

    void closedThrough(long slide) {
        while (!changes.isEmpty() && changes.firstLongKey() < slide - SECONDS - RecentCounts.UNPROVEN_SECONDS) {
            changes.remove(changes.firstLongKey());
        }
    }

    /**
     * How many keys the fleet is down by at a slide, against any earlier time. One is left to chance for each second since
     * then in which some came on or stopped.
     *
     * @param stopped by slide, the keys that stopped in it and are still away
     */
    long lost(Long2IntMap stopped, long slide) {
        long lost = 0;
        for (Long2IntMap.Entry net : netChanges(stopped, slide).long2IntEntrySet()) {
            long each = net.getLongKey();
            int chance = (stopped.containsKey(each) ? 1 : 0) + (changes.get(each) > 0 ? 1 : 0);
            lost = Math.max(0, lost - net.getIntValue() - chance);
        }
        return lost;
    }

    /** The keys that stopped in the slides up to this one are written off, or others have made up for them all. */
    long replacedThrough(Long2IntMap stopped, long slide) {
        long through = writtenOffThrough;
        long down = 0;
        for (Long2IntMap.Entry net : netChanges(stopped, slide).long2IntEntrySet()) {
            down = Math.max(0, down - net.getIntValue());
            through = down == 0 ? net.getLongKey() : through;
        }
        // The newest may be the first of an outage, whatever has come on beside them.
        return Math.max(writtenOffThrough, Math.min(through, slide - RecentCounts.UNPROVEN_SECONDS));
    }

    private Long2IntSortedMap netChanges(Long2IntMap stopped, long slide) {
        if (stopped.isEmpty()) {
            return Long2IntSortedMaps.EMPTY_MAP;
        }
        Long2IntAVLTreeMap all = new Long2IntAVLTreeMap(changes.tailMap(slide - SECONDS));
        stopped.forEach((each, keys) -> all.addTo(each, -keys));
        return all.tailMap(writtenOffThrough + 1);
    }

    long heapBytes() {
        return 40L * changes.size();
    }

    void write(ByteWriter out) {
        out.putSigned(writtenOffThrough).putVarint(changes.size());
        changes.forEach((slide, change) -> out.putSigned(slide).putSigned(change));
    }

    static Turnover read(ByteReader in) {
        Turnover read = new Turnover(in.getSigned());
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            read.changes.put(in.getSigned(), Math.toIntExact(in.getSigned()));
        }
        return read;
    }
}
