package io.surety.operators.keyed.index;

import io.surety.kernels.IntKernels;
import io.surety.storage.HeapSize;

/** One threshold's place in a run. It keeps that page decoded, so a small move reads nothing. */
final class RunCursor {
    private static final int PAGES_AT_ONCE = 32;
    private static final int OBJECT_BYTES = 80;

    private final Run run;
    private final long[] values;
    private final int[] entries;
    private int page = -1;
    private int size;
    private int at;
    // Copies, which spare a small move three cache misses in every run.
    private final Places places;
    private long least = Long.MAX_VALUE;
    private long greatest;

    RunCursor(Run run) {
        this.run = run;
        places = run.address().places();
        values = new long[Math.min(Run.PAGE, run.address().size())];
        entries = new int[values.length + IntKernels.SPARE];
    }

    /** Finds the entries in [low, high], and stays at the end that the threshold is moving to. */
    void find(long low, long high, boolean upwards, Finds finds, Workspace workspace) {
        if (least < low && high < greatest) {
            findInPage(low, high, finds);
            return;
        }
        if (!run.overlaps(low, high)) {
            return;
        }
        int first = run.pageOf(low);
        int last = high == Long.MAX_VALUE ? run.address().pages() - 1 : run.pageOf(high + 1);
        if (page == first) {
            findInPage(low, high, finds);
            first++;
        } else if (page == last) {
            findInPage(low, high, finds);
            last--;
        }
        for (int left = last - first + 1; left > 0; left -= PAGES_AT_ONCE) {
            int count = Math.min(left, PAGES_AT_ONCE);
            int from = upwards ? last + 1 - left : first + left - count;
            byte[] bytes = workspace.bytes(run.offsetOf(from + count) - run.offsetOf(from));
            run.fetch(from, from + count, bytes);
            for (int i = 0; i < count; i++) {
                int next = upwards ? from + i : from + count - 1 - i;
                size = run.decode(
                        next, bytes, run.offsetOf(next) - run.offsetOf(from), values, entries, workspace.codec);
                page = next;
                at = 0;
                least = values[0];
                greatest = values[size - 1];
                findInPage(low, high, finds);
            }
        }
    }

    boolean isIn(Run other) {
        return run.equals(other);
    }

    long heapBytes() {
        return OBJECT_BYTES + HeapSize.of(values) + HeapSize.of(entries);
    }

    /** Walks from where the last move ended, which touches fewer cache lines than a binary search. */
    private void findInPage(long low, long high, Finds finds) {
        int from = at;
        while (from > 0 && values[from - 1] >= low) {
            from--;
        }
        while (from < size && values[from] < low) {
            from++;
        }
        int to = greatest <= high ? size : from;
        while (to < size && values[to] <= high) {
            to++;
        }
        at = to;
        finds.take(places, entries, from, to);
    }
}
