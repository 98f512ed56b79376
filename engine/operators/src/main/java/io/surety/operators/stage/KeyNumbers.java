package io.surety.operators.stage;

import io.surety.operators.expression.Vector;
import io.surety.operators.expression.Vectors;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;

/**
 * Dense numbers for the keys of rows, which are their first columns. Its owner keeps more by number, in arrays. A removed
 * key's number is reused. Rows are looked up many at a time, in short loops whose cache misses overlap.
 */
public final class KeyNumbers {
    /** With its share of the slots, at the mean of their load. */
    public static final int INDEX_BYTES_PER_KEY = 8;

    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final int LEAST_SLOTS = 8;

    private final int keyCount;
    private final IntArrayList free = new IntArrayList();
    private Rows keys;
    private int limit;

    /** An open hash table. A slot is 0, or a number plus 1 in the bits that index the slots, under bits of its key's hash. */
    private int[] slots = new int[LEAST_SLOTS];

    public KeyNumbers(int keyCount) {
        this.keyCount = keyCount;
        keys = Rows.blank(0, keyCount);
    }

    /** This one must be new. Each key keeps its number. */
    public void copyFrom(KeyNumbers other) {
        keys = other.copyOfKeys(other.keys.size());
        limit = other.limit;
        slots = other.slots.clone();
        free.addAll(other.free);
    }

    /** Every number is below this. */
    public int limit() {
        return limit;
    }

    /** The number of each row's key, which is added if it is absent. */
    public int[] numbersOf(Rows rows) {
        // A row that changes comes twice, and a home's plugs often come together.
        boolean[] endsRun = rows.steps(keyCount);
        int[] numbers = new int[endsRun.length];
        int runs = 0;
        for (int index = 0; index < numbers.length; index++) {
            numbers[runs] = index;
            runs += endsRun[index] ? 1 : 0;
        }
        if (runs == numbers.length) {
            return runs == 0 ? numbers : lookUp(rows);
        }
        int[] ofRuns = lookUp(rows.keys(keyCount).select(numbers, runs));
        for (int index = 0, run = 0; index < numbers.length; index++) {
            numbers[index] = ofRuns[run];
            run += endsRun[index] ? 1 : 0;
        }
        return numbers;
    }

    private int[] lookUp(Rows rows) {
        int[] numbers = new int[rows.size()];
        long[] hashes = hashesOf(rows);
        int mask = slots.length - 1;
        for (int index = 0; index < numbers.length; index++) {
            numbers[index] = slots[homeOf(hashes[index], mask)];
        }
        for (int index = 0; index < numbers.length; index++) {
            int slot = numbers[index];
            for (int at = homeOf(hashes[index], mask); slot != 0 && !hasTag(slot, hashes[index], mask); ) {
                at = (at + 1) & mask;
                slot = slots[at];
            }
            numbers[index] = (slot & mask) - 1;
        }
        for (int column = 0; column < keyCount; column++) {
            dropMismatches(numbers, keys.column(column), rows.column(column));
        }
        for (int index = 0; index < numbers.length; index++) {
            if (numbers[index] < 0) {
                numbers[index] = findOrAdd(rows, index, hashes[index]);
            }
        }
        return numbers;
    }

    /** The keys of the first {@code count} of some numbers. */
    public Rows keysOf(int[] numbers, int count) {
        return keys.select(numbers, count);
    }

    public void remove(int number) {
        int mask = slots.length - 1;
        int gap = homeOf(hashOf(number), mask);
        while ((slots[gap] & mask) != number + 1) {
            gap = (gap + 1) & mask;
        }
        for (int at = (gap + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
            int home = homeOf(hashOf((slots[at] & mask) - 1), mask);
            if (((at - home) & mask) >= ((at - gap) & mask)) {
                slots[gap] = slots[at];
                gap = at;
            }
        }
        slots[gap] = 0;
        for (int column = 0; column < keyCount; column++) {
            keys.column(column).set(number, Vector.VALUE, 0, null);
        }
        free.add(number);
    }

    /** Without the texts, as for a {@link Row}. */
    public long heapBytes() {
        return keys.heapBytes() + HeapSize.of(slots) + HeapSize.of(free);
    }

    private static void dropMismatches(int[] numbers, Vector known, Vector cells) {
        for (int index = 0; index < numbers.length; index++) {
            if (numbers[index] >= 0 && !Vectors.same(known, numbers[index], cells, index)) {
                numbers[index] = -1;
            }
        }
    }

    private int findOrAdd(Rows rows, int index, long hash) {
        int mask = slots.length - 1;
        for (int at = homeOf(hash, mask); slots[at] != 0; at = (at + 1) & mask) {
            if (hasTag(slots[at], hash, mask) && isKey((slots[at] & mask) - 1, rows, index)) {
                return (slots[at] & mask) - 1;
            }
        }
        int number = free.isEmpty() ? newNumber() : free.popInt();
        for (int column = 0; column < keyCount; column++) {
            Vector from = rows.column(column);
            keys.column(column).set(number, from.state(index), from.numberAt(index), from.textAt(index));
        }
        place(number, hash);
        return number;
    }

    /** No number is free, so all below the limit have keys. */
    private int newNumber() {
        if (limit == keys.size()) {
            keys = copyOfKeys(limit + limit / 8 + 4);
        }
        if (limit >= slots.length - slots.length / 4) {
            slots = new int[2 * slots.length];
            for (int number = 0; number < limit; number++) {
                place(number, hashOf(number));
            }
        }
        return limit++;
    }

    private Rows copyOfKeys(int capacity) {
        return Rows.byColumn(capacity, keyCount, column -> Vectors.copyOf(keys.column(column), 0, limit, capacity));
    }

    private void place(int number, long hash) {
        int mask = slots.length - 1;
        int at = homeOf(hash, mask);
        while (slots[at] != 0) {
            at = (at + 1) & mask;
        }
        slots[at] = ((int) hash & ~mask) | (number + 1);
    }

    private boolean isKey(int number, Rows rows, int index) {
        for (int column = 0; column < keyCount; column++) {
            if (!Vectors.same(keys.column(column), number, rows.column(column), index)) {
                return false;
            }
        }
        return true;
    }

    private long[] hashesOf(Rows rows) {
        long[] hashes = new long[rows.size()];
        for (int column = 0; column < keyCount; column++) {
            Vector cells = rows.column(column);
            for (int index = 0; index < hashes.length; index++) {
                hashes[index] = mix(hashes[index], cells, index);
            }
        }
        return hashes;
    }

    private long hashOf(int number) {
        long hash = 0;
        for (int column = 0; column < keyCount; column++) {
            hash = mix(hash, keys.column(column), number);
        }
        return hash;
    }

    /** A null hashes as 0 does. */
    private static long mix(long hash, Vector cells, int index) {
        long cell = cells.isPlain()
                ? cells.numbers()[index]
                : cells.numberAt(index) + Objects.hashCode(cells.textAt(index));
        long bits = (hash + cell) * SPREAD;
        return (bits ^ (bits >>> 32)) * SPREAD;
    }

    private static int homeOf(long hash, int mask) {
        return (int) (hash >>> 32) & mask;
    }

    private static boolean hasTag(int slot, long hash, int mask) {
        return ((slot ^ (int) hash) & ~mask) == 0;
    }
}
