package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMaps;

/** How a fleet has lately changed in size. Partitions add theirs up before it is judged, since a key's replacement may be at another. */
public final class Loss {
    public static final Loss NONE = new Loss(Long2IntSortedMaps.EMPTY_MAP, Long2IntSortedMaps.EMPTY_MAP);

    /** The fleet has so many keys fewer than it had after a slide. */
    private record Fall(long keys, long after) {}

    private final Long2IntSortedMap cameOn;
    private final Long2IntSortedMap stopped;

    /** Takes numbers of keys by slide. Those that stopped and have come back count against the first. */
    Loss(Long2IntSortedMap cameOn, Long2IntSortedMap stopped) {
        this.cameOn = cameOn;
        this.stopped = stopped;
    }

    /** How far it is down against any earlier time, less one key for each second since in which some came on. */
    public long keys() {
        return fall().keys;
    }

    /** Less one more for each second in which some stopped. */
    long pastChance() {
        Fall fall = fall();
        return Math.max(0, fall.keys - stopped.tailMap(fall.after + 1).size());
    }

    /** A copy for the slides [first, end). */
    public Loss between(long first, long end) {
        return new Loss(
                new Long2IntAVLTreeMap(cameOn.subMap(first, end)), new Long2IntAVLTreeMap(stopped.subMap(first, end)));
    }

    /** Without the keys that were replaced, and their successors, which can make up for no others. */
    Loss without(Replacements.Match match) {
        Long2IntSortedMap others = new Long2IntAVLTreeMap(cameOn);
        others.replaceAll(
                (slide, keys) -> keys - Math.clamp(keys, 0, match.spent().get((long) slide)));
        Long2IntSortedMap awaited = new Long2IntAVLTreeMap(stopped);
        awaited.replaceAll((slide, keys) -> keys - match.among(slide, keys));
        awaited.values().removeIf((int keys) -> keys == 0);
        return new Loss(others, awaited);
    }

    Loss plus(Loss other) {
        return new Loss(BySlide.sum(cameOn, other.cameOn, 1), BySlide.sum(stopped, other.stopped, 1));
    }

    void write(ByteWriter out) {
        BySlide.write(out, cameOn);
        BySlide.write(out, stopped);
    }

    static Loss read(ByteReader in) {
        return new Loss(BySlide.read(in), BySlide.read(in));
    }

    private Fall fall() {
        if (stopped.isEmpty()) {
            return new Fall(0, Long.MIN_VALUE);
        }
        long keys = 0;
        long after = Long.MIN_VALUE;
        for (Long2IntMap.Entry net : BySlide.sum(cameOn, stopped, -1).long2IntEntrySet()) {
            keys = Math.max(0, keys - net.getIntValue() - (cameOn.get(net.getLongKey()) > 0 ? 1 : 0));
            after = keys == 0 ? net.getLongKey() : after;
        }
        return new Fall(keys, after);
    }
}
