package io.surety.operators.keyed.aggregate;

import io.surety.storage.HeapSize;
import java.util.Arrays;

/**
 * For each group, the readings that may yet be its least: a queue in which slides and values both ascend. It keeps only
 * the least of each period, so it is exact only while whole periods expire.
 */
final class CandidateQueues {
    static final int BYTES_PER_GROUP = HeapSize.REFERENCE + HeapSize.ARRAY_HEADER + 2 * Integer.BYTES;

    private static final long[] NONE = new long[0];
    private static final int ENTRY_LONGS = 2;

    // Each holds (slide, value) pairs in [head, tail).
    private long[][] queues = new long[0][];
    private int[] heads = new int[0];
    private int[] tails = new int[0];
    private long bytes;

    void copyFrom(CandidateQueues other) {
        Arrays.setAll(queues, group -> other.queues[group].clone());
        heads = other.heads.clone();
        tails = other.tails.clone();
        bytes = other.bytes;
    }

    void grow(int groupLimit) {
        int before = queues.length;
        queues = Arrays.copyOf(queues, groupLimit);
        Arrays.fill(queues, before, groupLimit, NONE);
        heads = Arrays.copyOf(heads, groupLimit);
        tails = Arrays.copyOf(tails, groupLimit);
    }

    /** @param periodStart the first slide of this slide's period */
    void offer(int group, long slide, long periodStart, long value) {
        long[] queue = queues[group];
        int head = heads[group];
        int tail = tails[group];
        while (tail > head && queue[tail - 1] >= value) {
            tail -= ENTRY_LONGS;
        }
        append(group, tail, slide, periodStart, value);
    }

    /** For queues of candidates for the first reading, where values play no part. */
    void offerAsFirst(int group, long slide, long periodStart, long value) {
        append(group, tails[group], slide, periodStart, value);
    }

    private void append(int group, int from, long slide, long periodStart, long value) {
        long[] queue = queues[group];
        int head = heads[group];
        int tail = from;
        if (tail == head || queue[tail - ENTRY_LONGS] < periodStart) {
            if (tail == queue.length) {
                tail -= head;
                queue = makeRoom(group, tail);
            }
            queue[tail++] = slide;
            queue[tail++] = value;
        }
        tails[group] = tail;
    }

    void expire(int group, long throughSlide) {
        while (!isEmpty(group) && queues[group][heads[group]] <= throughSlide) {
            heads[group] += ENTRY_LONGS;
        }
    }

    long bytes() {
        return bytes;
    }

    boolean isEmpty(int group) {
        return heads[group] == tails[group];
    }

    /** Long.MAX_VALUE for an empty queue. */
    long headSlide(int group) {
        return isEmpty(group) ? Long.MAX_VALUE : queues[group][heads[group]];
    }

    /** Long.MAX_VALUE for an empty queue. */
    long headValue(int group) {
        return isEmpty(group) ? Long.MAX_VALUE : queues[group][heads[group] + 1];
    }

    private long[] makeRoom(int group, int length) {
        long[] queue = queues[group];
        int wanted = length + (length / (4 * ENTRY_LONGS) + 1) * ENTRY_LONGS;
        long[] moved = wanted <= queue.length ? queue : new long[wanted];
        System.arraycopy(queue, heads[group], moved, 0, length);
        bytes += (long) Long.BYTES * (moved.length - queue.length);
        queues[group] = moved;
        heads[group] = 0;
        return moved;
    }
}
