package io.surety.consensus.raft;

import java.util.ArrayDeque;
import java.util.Deque;

/** The arrays in which a node's logs keep committed commands. They are used again, so the collector seldom sees a new one. */
public final class Pages {
    static final int BYTES = 16 << 10;

    private final Deque<byte[]> spare = new ArrayDeque<>();
    private long mostSpare;
    private int fewestSpare;

    /** Lets go of spare pages past this size, now and from now on. */
    public void keepAtMost(long bytes) {
        mostSpare = bytes / BYTES;
        dropTo(mostSpare);
    }

    /** Lets go of as many as nobody has needed since the last call. */
    public void dropUnused() {
        dropTo(spare.size() - fewestSpare);
        fewestSpare = spare.size();
    }

    byte[] take() {
        byte[] page = spare.pollFirst();
        fewestSpare = Math.min(fewestSpare, spare.size());
        return page == null ? new byte[BYTES] : page;
    }

    void give(byte[] page) {
        if (spare.size() < mostSpare) {
            spare.addFirst(page);
        }
    }

    private void dropTo(long count) {
        while (spare.size() > count) {
            spare.removeLast();
        }
        fewestSpare = Math.min(fewestSpare, spare.size());
    }
}
