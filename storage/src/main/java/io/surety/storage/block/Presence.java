package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A bit for each key id that has a reading in a slide. It is in pages, so that a slide with few readings is small. */
final class Presence {
    private static final int PAGE_ID_BITS = 11;
    private static final int PAGE_WORDS = 1 << (PAGE_ID_BITS - 6);

    private long[] @Nullable [] pages = {};
    private int pageCount;
    private int size;

    /** How many ids it has. */
    int size() {
        return size;
    }

    long word(int index) {
        int number = index >>> (PAGE_ID_BITS - 6);
        long[] page = number < pages.length ? pages[number] : null;
        return page == null ? 0 : page[index & PAGE_WORDS - 1];
    }

    boolean has(int id) {
        return (word(id >>> 6) & 1L << id) != 0;
    }

    void add(int index, long ids) {
        long[] page = pageAt(index / PAGE_WORDS);
        size += Long.bitCount(ids & ~page[index & PAGE_WORDS - 1]);
        page[index & PAGE_WORDS - 1] |= ids;
    }

    /** The ids ascend. */
    void addAll(int[] ids, int count) {
        int added = 0;
        for (int row = 0; row < count; ) {
            int number = ids[row] >>> PAGE_ID_BITS;
            long[] page = pageAt(number);
            for (; row < count && ids[row] >>> PAGE_ID_BITS == number; row++) {
                int word = ids[row] >>> 6 & PAGE_WORDS - 1;
                added += (int) (~page[word] >>> ids[row]) & 1;
                page[word] |= 1L << ids[row];
            }
        }
        size += added;
    }

    long heapBytes() {
        return HeapSize.ofArray(pages.length, HeapSize.REFERENCE)
                + pageCount * HeapSize.ofArray(PAGE_WORDS, Long.BYTES);
    }

    void write(ByteWriter out) {
        out.putVarint(pageCount);
        for (int number = 0; number < pages.length; number++) {
            long[] page = pages[number];
            if (page != null) {
                PackedLongs.write(out.putVarint(number), page, 0, PAGE_WORDS);
            }
        }
    }

    void restore(ByteReader in) {
        long[] words = new long[PAGE_WORDS];
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            int number = in.getCount(HashKeyTable.MAX_KEYS / Long.SIZE / PAGE_WORDS);
            PackedLongs.read(in, words, 0, PAGE_WORDS);
            for (int word = 0; word < PAGE_WORDS; word++) {
                add(number * PAGE_WORDS + word, words[word]);
            }
        }
    }

    private long[] pageAt(int number) {
        if (number >= pages.length) {
            pages = Arrays.copyOf(pages, number + number / 2 + 1);
        }
        long[] page = pages[number];
        if (page == null) {
            page = new long[PAGE_WORDS];
            pages[number] = page;
            pageCount++;
        }
        return page;
    }
}
