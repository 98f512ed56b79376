package io.surety.ingest;

import io.surety.protocol.Outage;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides which of the slides that are due stay open, under a stream's {@code outage}. Replicated. */
final class Holds {
    /**
     * A slide that has readings and is due or in a silence, or that has turned some away.
     *
     * @param wasShort when it came due, or for want of room. Only then must it stop gaining, or stragglers would keep a hold going for ever.
     * @param quietAtMs when it will have gained nothing for the lateness
     */
    private record Waiting(boolean wasShort, int readings, long quietAtMs) {}

    private final BlockStore store;
    private final Cutoffs cutoffs;
    private final Tenure tenure;
    private final NavigableMap<Long, Waiting> waiting = new TreeMap<>();
    private final ClosedCounts closed;
    private final Silences silences;
    private long dueThrough = Long.MIN_VALUE;

    Holds(BlockStore store, Cutoffs cutoffs, Tenure tenure) {
        this.store = store;
        this.cutoffs = cutoffs;
        this.tenure = tenure;
        closed = new ClosedCounts(store, cutoffs);
        silences = new Silences(store, cutoffs, tenure, closed);
    }

    /** Whether slides are open past their time, with leave to take readings. */
    boolean any() {
        return dueThrough > Math.max(store.closedThrough(), cutoffs.lateThrough());
    }

    /** A reading that held slides have left no room for will be sent again, so its slide waits as if it had gained. */
    void turnedAway(long slide, long clockMs) {
        if (any()) {
            awaitQuiet(
                    slide,
                    store.rowsIn(slide),
                    Math.max(clockMs, cutoffs.timetable().dueAtMs(slide)));
        }
    }

    /** Null if the next slide is not held. */
    @Nullable
    Hold current() {
        Outage outage = cutoffs.timing().outage();
        long first = store.closedThrough() + 1;
        return outage == null || dueThrough < first
                ? null
                : new Hold(
                        first,
                        dueThrough,
                        store.rowsIn(first),
                        closed.median(),
                        Math.max(
                                closed.leastReadings(outage.below()),
                                silences.keepsOpen(first, outage) ? store.rowsIn(first) + 1 : 0),
                        first * 1000 + outage.latenessMs());
    }

    /** How far the partition may close in one step, of the slides up to one that is due. */
    long releasedThrough(long due, long clockMs) {
        long next = store.closedThrough() + 1;
        if (next <= cutoffs.lateThrough()) {
            return Math.min(due, cutoffs.lateThrough());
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
    long releaseAtMs() {
        Outage outage = cutoffs.timing().outage();
        long next = store.closedThrough() + 1;
        if (outage == null || next <= cutoffs.lateThrough()) {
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
    void cameDue(long through, long clockMs) {
        if (cutoffs.timing().outage() == null) {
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

    boolean silenceMayCrossFence() {
        return silences.mayCrossFence();
    }

    Sequel.Question questionForHeirs() {
        return silences.questionForHeirs();
    }

    Sequel answer(Sequel.Question question, long clockMs) {
        return silences.answer(question, clockMs);
    }

    /** A backlog that is sent newest first reaches the children first, and shows that the rest is coming. */
    void foresee(Sequel sequel, long askedAtMs, long clockMs) {
        silences.foresee(sequel, askedAtMs, clockMs);
        for (int index = 0; index < sequel.counts().size(); index++) {
            long slide = tenure.through() + 1 + index;
            if (silences.covers(slide)) {
                noteGain(slide, sequel.count(index), clockMs);
            }
        }
    }

    void noteGains(long clockMs) {
        store.forEachOpen(Long.MIN_VALUE, dueThrough, (readings, slide) -> noteGain(slide, readings.size(), clockMs));
    }

    /** Call it just before the store closes these slides. */
    void closing(long through) {
        closed.closing(through);
        waiting.headMap(through, true).clear();
    }

    void outageAdded(Outage outage, long clockMs) {
        closed.outageAdded(outage, clockMs);
    }

    ClosedCounts closedCounts() {
        return closed;
    }

    /** The slides past this one are open, or their counts have been known since they closed. */
    long countedAfter() {
        return closed.after();
    }

    /** The readings of a slide past {@link #countedAfter}. */
    int readingsIn(long slide) {
        return closed.readingsIn(slide);
    }

    void write(ByteWriter out) {
        closed.write(out.putSigned(dueThrough));
        silences.write(out);
        Formats.writeList(
                out,
                List.copyOf(waiting.entrySet()),
                entry -> out.putSigned(entry.getKey())
                        .putBoolean(entry.getValue().wasShort)
                        .putVarint(entry.getValue().readings)
                        .putSigned(entry.getValue().quietAtMs));
    }

    void restore(ByteReader in, int version, long closedThrough) {
        dueThrough = in.getSigned();
        closed.restore(in, version, closedThrough);
        silences.restore(in, version);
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
        waiting.put(
                slide, new Waiting(true, readings, fromMs + cutoffs.timetable().latenessMs(slide)));
    }

    /** A silence may be found only after its first slides have come due. */
    private boolean wasShort(long slide, Waiting known) {
        Outage outage = cutoffs.timing().outage();
        return known.wasShort
                || (outage != null
                        && silences.covers(slide)
                        && closed.usual().isPartial(known.readings, outage.below()));
    }

    private boolean isShort(int readings) {
        Outage outage = cutoffs.timing().outage();
        return outage != null && readings < closed.leastReadings(outage.below());
    }
}
