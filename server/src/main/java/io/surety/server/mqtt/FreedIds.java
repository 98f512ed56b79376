package io.surety.server.mqtt;

import java.util.Arrays;

/**
 * The packet ids that one connection has freed, for which another node's memory is out of date. Most clients count up or
 * use a few, so it keeps runs. Past its limit it takes every id for freed. Used on the connection's loop.
 */
final class FreedIds {
    private static final int MAX_RUNS = 64;

    /** The first and last id of each. */
    private int[] runs = new int[0];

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
        if (runs.length == 2 * MAX_RUNS) {
            runs = new int[] {0, Integer.MAX_VALUE};
        } else {
            runs = Arrays.copyOf(runs, runs.length + 2);
            Arrays.fill(runs, runs.length - 2, runs.length, packetId);
        }
    }

    boolean contains(int packetId) {
        for (int first = 0; first < runs.length; first += 2) {
            if (runs[first] <= packetId && packetId <= runs[first + 1]) {
                return true;
            }
        }
        return false;
    }
}
