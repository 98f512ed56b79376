package io.surety.server.mqtt;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The packet ids that one connection has freed, for which another node's memory is out of date. Most clients count up or
 * use a few, so it keeps runs. Past their limit it keeps a bit for each id. Guarded by its {@link Resends}.
 */
final class FreedIds {
    private static final int MAX_RUNS = 64;
    private static final int IDS = 1 << 16;

    /**
     * Bounds a node's sets of bits. Resends come at a connection's start, so the oldest set gives way. Its connection
     * then takes every id for freed.
     */
    static final class Room {
        private final ArrayDeque<FreedIds> oldestFirst = new ArrayDeque<>();
        private final long maxSets;

        Room(long maxBytes) {
            maxSets = maxBytes / (IDS / Byte.SIZE);
        }

        private void admit(FreedIds ids) {
            oldestFirst.add(ids);
            if (oldestFirst.size() > maxSets) {
                oldestFirst.remove().addAll();
            }
        }
    }

    private final Room room;

    /** The first and last id of each. */
    private int[] runs = new int[0];

    /** Those that fit in no run. */
    private @Nullable BitSet scattered;

    FreedIds(Room room) {
        this.room = room;
    }

    void add(int packetId) {
        if (contains(packetId)) {
            return;
        }
        for (int last = 1; last < runs.length; last += 2) {
            if (runs[last] == packetId - 1) {
                runs[last] = packetId;
                return;
            }
        }
        if (runs.length < 2 * MAX_RUNS) {
            runs = Arrays.copyOf(runs, runs.length + 2);
            Arrays.fill(runs, runs.length - 2, runs.length, packetId);
        } else if (scattered != null) {
            scattered.set(packetId);
        } else {
            scattered = new BitSet(IDS);
            scattered.set(packetId);
            room.admit(this);
        }
    }

    private void addAll() {
        runs = new int[] {0, IDS};
        scattered = null;
    }

    boolean contains(int packetId) {
        for (int first = 0; first < runs.length; first += 2) {
            if (runs[first] <= packetId && packetId <= runs[first + 1]) {
                return true;
            }
        }
        return scattered != null && scattered.get(packetId);
    }
}
