package io.surety.ingest.format5;

import io.surety.protocol.Outage;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Decides which of the slides that are due stay open, under a stream's {@code outage}. Replicated. */
public final class OldHolds {
    /**
     * A slide that has readings and is due or in a silence, or that has turned some away.
     *
     * @param wasShort when it came due, or for want of room. Only then must it stop gaining, or stragglers would keep a hold going for ever.
     * @param quietAtMs when it will have gained nothing for the lateness
     */
    private record Waiting(boolean wasShort, int readings, long quietAtMs) {}

    private final BlockStore store;
    private final Surroundings around;
    private final NavigableMap<Long, Waiting> waiting = new TreeMap<>();
    private final ClosedCounts closed;
    private final Silences silences;
    private long dueThrough = Long.MIN_VALUE;

    public OldHolds(BlockStore store, Surroundings around) {
        this.store = store;
        this.around = around;
        closed = new ClosedCounts(store, around);
        silences = new Silences(store, around, closed);
    }

    /** Whether slides are open past their time, with leave to take readings. */
    public boolean any() {
        return dueThrough > Math.max(store.closedThrough(), around.lateThrough());
    }

    /** A reading that held slides have left no room for will be sent again, so its slide waits as if it had gained. */
    public void turnedAway(long slide, long clockMs) {
        if (any()) {
            awaitQuiet(slide, store.rowsIn(slide), Math.max(clockMs, slide * 1000 + around.latenessMs(slide)));
        }
    }

    public long dueThrough() {
        return dueThrough;
    }

    /** How far the partition may close in one step, of the slides up to one that is due. */
    public long releasedThrough(long due, long clockMs) {
        long next = store.closedThrough() + 1;
        if (next <= around.lateThrough()) {
            return Math.min(due, around.lateThrough());
        }
        if (waiting.containsKey(next) || next <= dueThrough) {
            noteGain(next, store.rowsIn(next), clockMs);
        }
        silences.examine(next, due, clockMs);
        // Also those that are not due or are past the fence, which a backlog may reach first.
        for (long slide = silences.awaitedThrough(next); slide > next; slide--) {
            noteGain(slide, silences.rowsIn(slide), clockMs);
        }
        if (clockMs < releaseAtMs()) {
            return next - 1;
        }
        // Empty seconds cannot raise a usual count of none, so a long run of them goes at once.
        return closed.median() == 0 && store.rowsIn(next) == 0 ? Math.min(due, store.oldestOpen() - 1) : next;
    }

    /** When the next slide may close, once it is due, if no more readings come. */
    public long releaseAtMs() {
        Outage outage = around.outage();
        long next = store.closedThrough() + 1;
        if (outage == null || next <= around.lateThrough()) {
            return Long.MIN_VALUE;
        }
        if (isShort(store.rowsIn(next)) || silences.keepsOpen(next, outage)) {
            return next * 1000 + outage.latenessMs();
        }
        return waiting.subMap(next, true, silences.awaitedThrough(next), true).values().stream()
                .mapToLong(Waiting::quietAtMs)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Notes the slides that have come due and stay open. Call it before they take another reading. */
    public void cameDue(long through, long clockMs) {
        if (around.outage() == null) {
            waiting.clear();
            dueThrough = Long.MIN_VALUE;
        } else if (through > dueThrough) {
            silences.cameDue(dueThrough, through, clockMs);
            store.forEachOpen(
                    dueThrough,
                    through,
                    (readings, slide) -> waiting.putIfAbsent(
                            slide, new Waiting(isShort(readings.size()), readings.size(), Long.MIN_VALUE)));
            dueThrough = through;
        }
    }

    public void hearOfParentsSilence(long through) {
        silences.hearOf(through);
    }

    /** A backlog that is sent newest first reaches the children first, and shows that the rest is coming. */
    public void foresee(Sequel sequel, long askedAtMs, long clockMs) {
        silences.foresee(sequel, askedAtMs, clockMs);
        for (int index = 0; index < sequel.counts().size(); index++) {
            long slide = around.ownsThrough() + 1 + index;
            if (silences.covers(slide)) {
                noteGain(slide, sequel.count(index), clockMs);
            }
        }
    }

    public void noteGains(long clockMs) {
        store.forEachOpen(Long.MIN_VALUE, dueThrough, (readings, slide) -> noteGain(slide, readings.size(), clockMs));
    }

    /** Call it just before the store closes these slides. */
    public void closing(long through) {
        closed.closing(through);
        waiting.headMap(through, true).clear();
    }

    public void outageAdded(Outage outage, long clockMs) {
        closed.outageAdded(outage, clockMs);
    }

    /** Of the newest closed slides, oldest first. */
    public List<Integer> closedCounts() {
        return closed.counts();
    }

    public void takeIn(long through, List<Integer> counts) {
        closed.takeIn(through, counts);
    }

    /** The slides past this one are open, or their counts have been known since they closed. */
    public long countedAfter() {
        return closed.after();
    }

    public void write(ByteWriter out) {
        closed.write(out.putSigned(dueThrough));
        silences.write(out);
        out.putVarint(waiting.size());
        waiting.forEach((slide, each) -> out.putSigned(slide)
                .putBoolean(each.wasShort)
                .putVarint(each.readings)
                .putSigned(each.quietAtMs));
    }

    public void restore(ByteReader in, boolean hasSilences, long closedThrough) {
        dueThrough = in.getSigned();
        closed.restore(in, hasSilences, closedThrough);
        silences.restore(in, hasSilences);
        waiting.clear();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            waiting.put(in.getSigned(), new Waiting(in.getBoolean(), in.getCount(Integer.MAX_VALUE), in.getSigned()));
        }
    }

    private void noteGain(long slide, int readings, long clockMs) {
        Waiting known = waiting.get(slide);
        if (known == null ? readings > 0 : known.readings < readings && wasShort(slide, known)) {
            awaitQuiet(slide, readings, clockMs);
        }
    }

    private void awaitQuiet(long slide, int readings, long fromMs) {
        waiting.put(slide, new Waiting(true, readings, fromMs + around.latenessMs(slide)));
    }

    /** A silence may be found only after its first slides have come due. */
    private boolean wasShort(long slide, Waiting known) {
        Outage outage = around.outage();
        return known.wasShort
                || (outage != null
                        && silences.covers(slide)
                        && closed.usual().isPartial(known.readings, outage.below()));
    }

    private boolean isShort(int readings) {
        Outage outage = around.outage();
        return outage != null && readings < closed.leastReadings(outage.below());
    }
}
