package io.surety.operators.keyed.index;

import java.util.function.ObjIntConsumer;

/** Hands on the keys of those entries that lie in a window, a batch at a time. */
final class Finds {
    private final int[] ids = new int[Run.PAGE];
    private final ObjIntConsumer<int[]> sink;
    private long after;
    private long through;
    private long looked;

    Finds(ObjIntConsumer<int[]> sink) {
        this.sink = sink;
    }

    void within(long afterSlide, long throughSlide) {
        after = afterSlide;
        through = throughSlide;
    }

    /** Takes up to a page of entries. */
    void take(Places places, int[] entries, int from, int to) {
        long first = places.startOf(after + 1);
        long last = places.startOf(through + 1) - 1;
        int mask = places.idMask();
        int count = 0;
        for (int i = from; i < to; i++) {
            ids[count] = entries[i] & mask;
            count += (int) (~((entries[i] - first) | (last - entries[i])) >>> 63);
        }
        looked += to - from;
        if (count > 0) {
            sink.accept(ids, count);
        }
    }

    /** How many entries it has been given since the last call. */
    long takeWork() {
        long work = looked;
        looked = 0;
        return work;
    }
}
