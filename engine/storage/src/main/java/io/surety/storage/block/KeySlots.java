package io.surety.storage.block;

import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * The hash table under {@link HashKeyTable}: linear probing over ints, at most half full. A slot holds an id, plus one,
 * under ten bits of its hash, so that other keys' records are seldom loaded.
 */
final class KeySlots {
    static final int ABSENT = -1;

    private static final int FEWEST_SLOTS = 64;
    private static final int ID_MASK = (1 << 22) - 1;

    private final IntToLongFunction hashOfId;
    private int[] slots = new int[FEWEST_SLOTS];
    private int size;

    /** Only stops the compiler from dropping a fetch. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private int fetched;

    KeySlots(IntToLongFunction hashOfId) {
        this.hashOfId = hashOfId;
    }

    /** The first slot whose id may have this hash, or ABSENT. */
    int first(long hash) {
        return scan(hash, home(hash));
    }

    int next(long hash, int slot) {
        return scan(hash, following(slot));
    }

    int idAt(int slot) {
        return (slots[slot] & ID_MASK) - 1;
    }

    /** For each hash, the id in its {@link #first} slot, or ABSENT, into ids[from...]. */
    void firstIds(long[] hashes, int count, int[] ids, int from) {
        // No branch here waits for a load, so the misses overlap.
        for (int i = 0; i < count; i++) {
            ids[from + i] = slots[home(hashes[i])];
        }
        for (int i = 0; i < count; i++) {
            if ((ids[from + i] & ~ID_MASK) == tag(hashes[i])) {
                ids[from + i] = (ids[from + i] & ID_MASK) - 1;
            } else {
                int slot = first(hashes[i]);
                ids[from + i] = slot == ABSENT ? ABSENT : idAt(slot);
            }
        }
    }

    void add(int id) {
        if (++size > slots.length / 2) {
            // In the order of their ids, the keys are read without a miss each.
            BitSet ids = new BitSet();
            for (int entry : slots) {
                ids.set(entry & ID_MASK);
            }
            ids.clear(0);
            slots = new int[slots.length * 2];
            placeAll(ids.stream().map(idPlusOne -> idPlusOne - 1).toArray());
        }
        place(id, hashOfId.applyAsLong(id));
    }

    void replaceAll(int[] ids) {
        slots = new int[Math.max(FEWEST_SLOTS, HashCommon.nextPowerOfTwo(2 * ids.length))];
        size = ids.length;
        placeAll(ids);
    }

    /** The loop stands still meanwhile, so each step is one in which the cache misses overlap. */
    private void placeAll(int[] ids) {
        int count = ids.length;
        long[] hashes = new long[Math.min(count, HashKeyTable.LOOKUP_ROWS)];
        for (int from = 0; from < count; from += hashes.length) {
            int step = Math.min(hashes.length, count - from);
            int sum = 0;
            for (int i = 0; i < step; i++) {
                hashes[i] = hashOfId.applyAsLong(ids[from + i]);
            }
            for (int i = 0; i < step; i++) {
                sum += slots[home(hashes[i])];
            }
            fetched = sum;
            for (int i = 0; i < step; i++) {
                place(ids[from + i], hashes[i]);
            }
        }
    }

    /** Call while the id still has its hash. */
    void remove(int id) {
        int gap = home(hashOfId.applyAsLong(id));
        while (idAt(gap) != id) {
            gap = following(gap);
        }
        // Close the gap, or it would end the search for the entries that probed past it.
        int mask = slots.length - 1;
        for (int slot = following(gap); slots[slot] != 0; slot = following(slot)) {
            int probes = (slot - home(hashOfId.applyAsLong(idAt(slot)))) & mask;
            if (probes >= ((slot - gap) & mask)) {
                slots[gap] = slots[slot];
                gap = slot;
            }
        }
        slots[gap] = 0;
        size--;
    }

    private void place(int id, long hash) {
        int slot = home(hash);
        while (slots[slot] != 0) {
            slot = following(slot);
        }
        slots[slot] = tag(hash) | (id + 1);
    }

    private int scan(long hash, int from) {
        for (int slot = from; slots[slot] != 0; slot = following(slot)) {
            if ((slots[slot] & ~ID_MASK) == tag(hash)) {
                return slot;
            }
        }
        return ABSENT;
    }

    private int home(long hash) {
        return (int) (hash >>> 40) & (slots.length - 1);
    }

    private int following(int slot) {
        return (slot + 1) & (slots.length - 1);
    }

    private static int tag(long hash) {
        return (int) (hash >>> 8) & ~ID_MASK;
    }

    long heapBytes() {
        return HeapSize.of(slots);
    }
}
