package io.surety.workload;

import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** A trace's parcels in the order in which they are due. Not thread-safe. */
public final class Schedule implements Iterator<Parcel> {
    private final Trace trace;
    private final Delivery delivery;
    private final int parcelPlugs;
    private final PriorityQueue<Parcel> waiting = new PriorityQueue<>(Comparator.comparingLong(Parcel::dueMs)
            .thenComparingLong(Parcel::second)
            .thenComparingInt(Parcel::fromPlug));
    private Consumer<Parcel> sent = waiting::add;
    private long nextSecond;
    private long endSecond;

    /** The parcels of seconds [fromSecond, endSecond), each of at most {@code parcelPlugs} plugs. */
    public Schedule(Trace trace, Delivery delivery, int parcelPlugs, long fromSecond, long endSecond) {
        if (parcelPlugs < 1) {
            throw new IllegalArgumentException("a parcel must hold at least one plug, not " + parcelPlugs);
        }
        this.trace = trace;
        this.delivery = delivery;
        this.parcelPlugs = parcelPlugs;
        this.nextSecond = fromSecond;
        this.endSecond = trace.plugCount() == 0 ? fromSecond : endSecond;
    }

    /** For the seconds that it has yet to plan. */
    public void add(Silence silence) {
        int endPlug = Silence.endPlug(trace);
        sent = parcel -> silence.send(parcel, endPlug, waiting::add);
    }

    /** Plans no second from this one on. */
    public void endAt(long second) {
        endSecond = Math.min(endSecond, second);
    }

    @Override
    public boolean hasNext() {
        while (nextSecond < endSecond && (waiting.isEmpty() || waiting.element().dueMs() >= nextSecond * 1000)) {
            plan(nextSecond++);
        }
        return !waiting.isEmpty();
    }

    /** The next parcel, which stays the next. */
    public Parcel peek() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return waiting.element();
    }

    @Override
    public Parcel next() {
        Parcel next = peek();
        waiting.remove();
        return next;
    }

    private void plan(long second) {
        long start = trace.spec().startSecond();
        int parcels = Math.ceilDiv(trace.plugCount(), parcelPlugs);
        for (int parcel = 0; parcel < parcels; parcel++) {
            int from = parcel * parcelPlugs;
            int to = (int) Math.min((long) from + parcelPlugs, trace.plugCount());
            long seed = Dice.roll(trace.homeId(from) + trace.plugId(from), second - start);
            double place = (parcel + Dice.uniform(seed, 2)) / parcels;
            // Meters bunch at the top of the second, where the rate is 7/3 of that at its end.
            long offsetMs = (long) (1000 * place * (0.6 + 0.4 * place));
            delivery.send(new Parcel(second, from, to, second * 1000 + offsetMs, false), start * 1000, seed, sent);
        }
    }
}
