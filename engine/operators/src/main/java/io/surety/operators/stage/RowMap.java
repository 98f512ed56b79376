package io.surety.operators.stage;

import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;

/**
 * Rows by their first {@code keyCount} columns. Each has a dense number, by which its owner can keep more in arrays.
 * A removed row's number is reused.
 */
public final class RowMap {
    public static final int ABSENT = -1;

    /** Looking at the hashes of so many neighbouring rows costs less than the cache misses of one look-up by hash. */
    private static final int NEARBY = 64;

    private static final int FETCHED = 64;
    private static final int CACHED_ROWS = 2_048;

    private final int keyCount;
    private final RowSlots rows = new RowSlots();
    private final Int2IntOpenHashMap firstWithHash = new Int2IntOpenHashMap();
    private final IntArrayList nextWithHash = new IntArrayList();
    private final IntArrayList hashes = new IntArrayList();
    private final IntArrayList free = new IntArrayList();
    private int lastFound;
    private boolean inOrder;

    public RowMap(int keyCount) {
        this.keyCount = keyCount;
        firstWithHash.defaultReturnValue(ABSENT);
    }

    /** This one must be new. Each row keeps its number. */
    public void copyFrom(RowMap other) {
        for (int number = 0; number < other.limit(); number++) {
            if (other.has(number)) {
                rows.set(number, other.get(number));
            }
        }
        firstWithHash.putAll(other.firstWithHash);
        nextWithHash.addAll(other.nextWithHash);
        hashes.addAll(other.hashes);
        free.addAll(other.free);
    }

    /** Every number is below this. */
    public int limit() {
        return nextWithHash.size();
    }

    /** Without the texts, as for a {@link Row}. */
    public long heapBytes() {
        return rows.heapBytes()
                + HeapSize.ofHashTable(limit(), 2 * Integer.BYTES)
                + HeapSize.of(nextWithHash)
                + HeapSize.of(hashes)
                + HeapSize.of(free);
    }

    /** The part of that which the rows themselves take. */
    public long rowsBytes() {
        return rows.heapBytes();
    }

    public boolean has(int number) {
        return rows.has(number);
    }

    /**
     * To be called before each of some changes is looked up. Now and then it brings the next few rows to the cache, in short
     * loops whose misses overlap, where each look-up would wait for its own in turn.
     */
    public void fetchAhead(Changes changes, int index) {
        if (index % FETCHED == 0 && !inOrder && limit() > CACHED_ROWS) {
            int count = Math.min(FETCHED, changes.size() - index);
            int[] numbers = new int[count];
            for (int i = 0; i < count; i++) {
                numbers[i] = changes.row(index + i).hashOfPrefix(keyCount);
            }
            for (int i = 0; i < count; i++) {
                numbers[i] = firstWithHash.get(numbers[i]);
            }
            for (int i = count - 1; i >= 0; i--) {
                lastFound = numbers[i] != ABSENT && rows.has(numbers[i]) ? numbers[i] : lastFound;
            }
        }
    }

    /** The number of the row with the same key, or {@link #ABSENT}. */
    public int find(Row row) {
        // A changed row leaves and enters in turn, and many changes often come in the order of their numbers.
        int hash = row.hashOfPrefix(keyCount);
        int[] known = hashes.elements();
        for (int near = lastFound, end = Math.min(limit(), lastFound + (inOrder ? NEARBY : 1)); near < end; near++) {
            if (known[near] == hash && rows.has(near) && rows.startsLike(near, row, keyCount)) {
                lastFound = near;
                return near;
            }
        }
        int number = firstWithHash.get(hash);
        while (number != ABSENT && !rows.startsLike(number, row, keyCount)) {
            number = nextWithHash.getInt(number);
        }
        inOrder = number > lastFound && number - lastFound <= 2 * NEARBY;
        lastFound = Math.max(0, number);
        return number;
    }

    /** Adds a row whose key is absent, and returns its number. */
    public int add(Row row) {
        if (free.isEmpty()) {
            free.add(limit());
            nextWithHash.add(ABSENT);
            hashes.add(0);
        }
        int number = free.popInt();
        rows.set(number, row);
        hashes.set(number, row.hashOfPrefix(keyCount));
        nextWithHash.set(number, firstWithHash.put(hashes.getInt(number), number));
        return number;
    }

    /** For a map of keys alone: the number of a row's key, which is added if it is absent. */
    public int numberOfKey(Row row) {
        int number = find(row);
        return number == ABSENT ? add(row.key(keyCount)) : number;
    }

    public Row get(int number) {
        return Objects.requireNonNull(rows.get(number));
    }

    /** A new row of {@code width} columns that starts with a row's key. */
    public Row key(int number, int width) {
        return rows.prefix(number, keyCount, width);
    }

    /** As their keys compare. */
    public int compareKeys(int number, int other) {
        return rows.compare(number, other, keyCount);
    }

    /** Keys for which this differs compare as it does. */
    public long startOfKey(int number) {
        return keyCount == 0 ? 0 : rows.startOfFirstColumn(number);
    }

    /** Whether a number's row equals this one. */
    public boolean holds(int number, Row row) {
        return rows.startsLike(number, row, row.width());
    }

    /** Puts a row in the place of one with the same key. */
    public void replace(int number, Row row) {
        rows.set(number, row);
    }

    public void remove(int number) {
        int hash = hashes.getInt(number);
        int next = nextWithHash.getInt(number);
        int previous = firstWithHash.get(hash);
        if (previous != number) {
            while (nextWithHash.getInt(previous) != number) {
                previous = nextWithHash.getInt(previous);
            }
            nextWithHash.set(previous, next);
        } else if (next == ABSENT) {
            firstWithHash.remove(hash);
        } else {
            firstWithHash.put(hash, next);
        }
        rows.clear(number);
        free.add(number);
    }
}
