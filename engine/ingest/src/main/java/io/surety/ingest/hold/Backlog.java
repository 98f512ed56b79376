package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;

/** When the seconds of a hold last gained readings. Other seconds' gains are stragglers, which would keep it going for ever. */
public final class Backlog {
    private final Long2LongSortedMap gainedAtMs = new Long2LongAVLTreeMap();
    private long heldThrough = Long.MIN_VALUE;
    private long lastAtMs = Long.MIN_VALUE;

    /** The present slide when a leader last found a second short. */
    public long heldThrough() {
        return heldThrough;
    }

    public void holdThrough(long slide) {
        heldThrough = Math.max(heldThrough, slide);
    }

    public boolean isAwaitedIn(long slide) {
        return slide <= heldThrough || hasGained(slide);
    }

    public boolean hasGained(long slide) {
        return gainedAtMs.containsKey(slide);
    }

    public void gained(long slide, long atMs) {
        expect(slide, atMs);
        lastAtMs = Math.max(lastAtMs, atMs);
    }

    /** Lets a slide wait as if it had gained at a time, which may be yet to come. */
    public void expect(long slide, long atMs) {
        gainedAtMs.put(slide, Math.max(atMs, gainedAtMs(slide)));
    }

    /** Long.MIN_VALUE for never. */
    public long gainedAtMs(long slide) {
        return gainedAtMs.getOrDefault(slide, Long.MIN_VALUE);
    }

    /** When any second that was due last gained. */
    public long lastAtMs() {
        return lastAtMs;
    }

    public void forgetThrough(long slide) {
        while (!gainedAtMs.isEmpty() && gainedAtMs.firstLongKey() <= slide) {
            gainedAtMs.remove(gainedAtMs.firstLongKey());
        }
    }

    public void write(ByteWriter out) {
        out.putLong(heldThrough).putLong(lastAtMs).putVarint(gainedAtMs.size());
        gainedAtMs.forEach((slide, atMs) -> out.putSigned(slide).putSigned(atMs));
    }

    public static Backlog read(ByteReader in) {
        Backlog read = new Backlog();
        read.heldThrough = in.getLong();
        read.lastAtMs = in.getLong();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            read.gainedAtMs.put(in.getSigned(), in.getSigned());
        }
        return read;
    }
}
