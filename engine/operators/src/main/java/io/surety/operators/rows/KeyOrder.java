package io.surety.operators.rows;

import io.surety.operators.Slice;
import io.surety.operators.stage.RowMap;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/** Remembers the order of a table's keys, which change far less often than its rows. Only newcomers are ever compared. */
final class KeyOrder {
    private static final int GONE = -1;
    private static final int FEW = 256;

    /** Sorting a batch takes some milliseconds. Finding its places among many more rows takes a cache miss a step. */
    private static final int LEAST_BATCH = 65_536;

    private static final int ROWS_PER_NEWCOMER = 32;
    private static final int WORK_PER_NEWCOMER = 50;

    private final RowMap rows;
    private final BitSet newcomers = new BitSet();
    private int newcomerCount;
    private int[] numberByRank = {};
    private int[] rankByNumber = {};

    KeyOrder(RowMap rows) {
        this.rows = rows;
    }

    void add(int number) {
        newcomers.set(number);
        newcomerCount++;
    }

    void remove(int number) {
        if (newcomers.get(number)) {
            newcomers.clear(number);
            newcomerCount--;
        } else {
            numberByRank[rankByNumber[number]] = GONE;
        }
    }

    /** Gives newcomers their ranks until few are left, and says whether that is done. */
    boolean settle(Slice slice) {
        while (newcomerCount > FEW + numberByRank.length / ROWS_PER_NEWCOMER) {
            if (slice.isOver()) {
                return false;
            }
            int[] batch = newcomers.stream()
                    .limit(Math.max(
                            slice.left() / WORK_PER_NEWCOMER,
                            LEAST_BATCH + (long) numberByRank.length / ROWS_PER_NEWCOMER))
                    .toArray();
            newcomers.clear(0, batch[batch.length - 1] + 1);
            newcomerCount -= batch.length;
            numberByRank = merge(ranked(), batch);
            rankByNumber = IntArrays.grow(rankByNumber, rows.limit(), 0);
            for (int rank = 0; rank < numberByRank.length; rank++) {
                rankByNumber[numberByRank[rank]] = rank;
            }
            slice.spend((long) WORK_PER_NEWCOMER * batch.length);
        }
        return true;
    }

    int[] all() {
        return merge(ranked(), newcomers.stream().toArray());
    }

    int[] sorted(IntArrayList numbers) {
        IntArrayList ranks = new IntArrayList(numbers.size());
        IntArrayList unranked = new IntArrayList();
        for (int i = 0; i < numbers.size(); i++) {
            int number = numbers.getInt(i);
            if (newcomers.get(number)) {
                unranked.add(number);
            } else {
                ranks.add(rankByNumber[number]);
            }
        }
        int[] known = ranks.toIntArray();
        sortRanks(known);
        Arrays.setAll(known, i -> numberByRank[known[i]]);
        return merge(known, unranked.toIntArray());
    }

    /** They are distinct, so a bitmap sorts many with no comparison. */
    private void sortRanks(int[] ranks) {
        if (ranks.length < numberByRank.length / FEW) {
            Arrays.sort(ranks);
            return;
        }
        BitSet taken = new BitSet(numberByRank.length);
        for (int rank : ranks) {
            taken.set(rank);
        }
        for (int i = 0, rank = -1; i < ranks.length; i++) {
            rank = taken.nextSetBit(rank + 1);
            ranks[i] = rank;
        }
    }

    long heapBytes() {
        return HeapSize.of(numberByRank) + HeapSize.of(rankByNumber);
    }

    private int[] ranked() {
        int[] kept = new int[numberByRank.length];
        int count = 0;
        for (int number : numberByRank) {
            if (number != GONE) {
                kept[count++] = number;
            }
        }
        return IntArrays.trim(kept, count);
    }

    private int[] merge(int[] sorted, int[] others) {
        if (others.length == 0) {
            return sorted;
        }
        sort(others);
        int[] merged = new int[sorted.length + others.length];
        int stride = Math.max(1, sorted.length / others.length);
        int taken = 0;
        for (int i = 0; i < others.length; i++) {
            int place = placeOf(others[i], sorted, taken, stride);
            System.arraycopy(sorted, taken, merged, taken + i, place - taken);
            merged[place + i] = others[i];
            taken = place;
        }
        System.arraycopy(sorted, taken, merged, taken + others.length, sorted.length - taken);
        return merged;
    }

    private void sort(int[] numbers) {
        long[] starts = new long[numbers.length];
        int[] places = new int[numbers.length];
        for (int i = 0; i < numbers.length; i++) {
            starts[i] = rows.startOfKey(numbers[i]);
            places[i] = i;
        }
        LongArrays.quickSortIndirect(places, starts);
        int[] unsorted = numbers.clone();
        for (int from = 0, to = 0; from < numbers.length; from = to) {
            for (; to < numbers.length && starts[places[to]] == starts[places[from]]; to++) {
                numbers[to] = unsorted[places[to]];
            }
            IntArrays.quickSort(numbers, from, to, rows::compareKeys);
        }
    }

    private int placeOf(int number, int[] sorted, int from, int stride) {
        int low = from;
        while (low + stride <= sorted.length && rows.compareKeys(sorted[low + stride - 1], number) < 0) {
            low += stride;
        }
        for (int high = Math.min(sorted.length, low + stride - 1); low < high; ) {
            int middle = (low + high) >>> 1;
            if (rows.compareKeys(sorted[middle], number) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
