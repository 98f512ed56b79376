package io.surety.client;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The leases of keys that have no handles, by a hash of each that nobody else can guess. It keeps no keys: should two share
 * a hash, the leader finds the proof wrong. It has many small tables, so that growing one never holds up the client's loop.
 */
final class Leases {
    private static final int TABLE_BITS = 6;
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final int FEWEST_SLOTS = 4;

    /** Each slot is a hash and then its lease. An empty one has the hash 0. */
    private final long[][] tables = new long[1 << TABLE_BITS][2 * FEWEST_SLOTS];

    private final int[] sizes = new int[tables.length];

    private final int mostSlots;

    /** Only stops the compiler from dropping {@link #fetch}. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private long fetched;

    Leases(long mostBytes) {
        mostSlots = Math.clamp(mostBytes / SLOT_BYTES / tables.length, FEWEST_SLOTS, 1 << 24);
    }

    /** Loads the slots of some hashes into the cache. No branch waits for one, so the misses overlap. */
    void fetch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long[] table = tableOf(hashes[i]);
            sum += table[home(hashes[i], table)];
        }
        fetched = sum;
    }

    long[] tableOf(long hash) {
        return tables[numberOf(hash)];
    }

    /** The place of a hash's lease in its table. That of an unknown hash holds 0, and must be left so. */
    static int placeOf(long hash, long[] table) {
        int at = home(hash, table);
        while (table[at] != hash && table[at] != 0) {
            at = at + 2 == table.length ? 0 : at + 2;
        }
        return at + 1;
    }

    /** Says false if there is no room, even without the leases that are no longer alive. */
    boolean put(long hash, long lease, LongPredicate isAlive) {
        int number = numberOf(hash);
        long[] table = tables[number];
        int place = placeOf(hash, table);
        if (table[place - 1] != 0) {
            table[place] = lease;
        } else if (hash != 0 && lease != 0) {
            if (!hasRoom(number) && !makeRoom(number, isAlive)) {
                return false;
            }
            add(number, hash, lease);
        }
        return true;
    }

    long heapBytes() {
        return Arrays.stream(tables).mapToLong(table -> table.length).sum() * Long.BYTES;
    }

    private boolean hasRoom(int number) {
        return sizes[number] < tables[number].length / 2 * 3 / 4;
    }

    private boolean makeRoom(int number, LongPredicate isAlive) {
        long[] old = tables[number];
        int alive = 0;
        for (int at = 0; at < old.length; at += 2) {
            alive += old[at] != 0 && isAlive.test(old[at + 1]) ? 1 : 0;
        }
        int slots = Math.clamp(alive * 5L / 2, FEWEST_SLOTS, mostSlots);
        if (alive > slots * 2L / 3) {
            return false;
        }
        tables[number] = new long[2 * slots];
        sizes[number] = 0;
        for (int at = 0; at < old.length; at += 2) {
            if (old[at] != 0 && isAlive.test(old[at + 1])) {
                add(number, old[at], old[at + 1]);
            }
        }
        return true;
    }

    private void add(int number, long hash, long lease) {
        int place = placeOf(hash, tables[number]);
        tables[number][place - 1] = hash;
        tables[number][place] = lease;
        sizes[number]++;
    }

    private static int numberOf(long hash) {
        return (int) (hash >>> (Long.SIZE - TABLE_BITS));
    }

    private static int home(long hash, long[] table) {
        return 2 * (int) (((hash & 0xFFFFFFFFL) * (table.length >> 1)) >>> Integer.SIZE);
    }
}
