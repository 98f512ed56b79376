package io.surety.storage;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The bytes that arrays and tables take on a heap with compressed references. */
public final class HeapSize {
    public static final int REFERENCE = 4;
    public static final int ARRAY_HEADER = 16;

    private HeapSize() {}

    public static long of(long @Nullable [] array) {
        return array == null ? 0 : ofArray(array.length, Long.BYTES);
    }

    public static long of(int @Nullable [] array) {
        return array == null ? 0 : ofArray(array.length, Integer.BYTES);
    }

    public static long of(byte @Nullable [] array) {
        return array == null ? 0 : ofArray(array.length, 1);
    }

    /** With the arrays in it. */
    public static long of(long[] @Nullable [] arrays) {
        long bytes = ofArray(arrays.length, REFERENCE);
        for (long[] array : arrays) {
            bytes += of(array);
        }
        return bytes;
    }

    public static long of(IntArrayList list) {
        return of(list.elements());
    }

    public static long of(LongArrayList list) {
        return of(list.elements());
    }

    public static long ofArray(long length, int elementBytes) {
        return ARRAY_HEADER + length * elementBytes;
    }

    /** One of fastutil's open hash tables, which has held up to so many entries. */
    public static long ofHashTable(int entries, int slotBytes) {
        return ofArray(HashCommon.arraySize(entries, Hash.DEFAULT_LOAD_FACTOR), slotBytes);
    }
}
