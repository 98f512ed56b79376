package io.surety.protocol;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** Finds the range that a reading's first key column falls in. Clients and stored data depend on the hash, so it never changes. */
public final class Routing {
    private static final int BUCKETS_PER_RANGE = 16;

    private final long[] ends;
    /** For each of many equal slices of the hashes, the range that it begins in. */
    private final int[] firstRanges;

    /** Takes ranges that follow one another and cover every hash. */
    public Routing(List<HashRange> ranges) {
        ends = ranges.stream().mapToLong(HashRange::to).toArray();
        firstRanges = new int[ranges.size() * BUCKETS_PER_RANGE];
        for (int bucket = 0, range = 0; bucket < firstRanges.length; bucket++) {
            range = search(range, HashRange.ALL.part(bucket, firstRanges.length).from());
            firstRanges[bucket] = range;
        }
    }

    /** The top 32 bits of SplitMix64's finaliser. */
    public static long hashOf(long key) {
        long hash = (key ^ (key >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return (hash ^ (hash >>> 31)) >>> Integer.SIZE;
    }

    public static long hashOf(String key) {
        return hashOf(digestOf(key));
    }

    /** 64-bit FNV-1a over a text's UTF-8 bytes. */
    public static long digestOf(String key) {
        long hash = 0xCBF29CE484222325L;
        for (byte next : key.getBytes(StandardCharsets.UTF_8)) {
            hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
        }
        return hash;
    }

    /** Which of so many equal ranges holds a hash. */
    public static int equalRangeOf(long hash, int ranges) {
        return (int) ((hash * ranges) >>> Integer.SIZE);
    }

    /** The index of the range that holds a hash. */
    public int rangeOf(long hash) {
        return search(firstRanges[equalRangeOf(hash, firstRanges.length)], hash);
    }

    private int search(int first, long hash) {
        int range = first;
        while (hash >= ends[range]) {
            range++;
        }
        return range;
    }
}
