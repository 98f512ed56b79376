package io.surety.protocol;

import java.nio.charset.StandardCharsets;

/** Maps a reading's first key column to its partition. Clients and stored data depend on it, so it never changes. */
public final class Routing {
    private Routing() {}

    /** SplitMix64's finaliser. Partitions are equal ranges of the hash, so that one can be split without moving others. */
    public static int partitionOf(long key, int partitionCount) {
        long hash = (key ^ (key >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return (int) Math.unsignedMultiplyHigh(hash ^ (hash >>> 31), partitionCount);
    }

    /** Text is first reduced to a number by 64-bit FNV-1a over its UTF-8 bytes. */
    public static int partitionOf(String key, int partitionCount) {
        long hash = 0xCBF29CE484222325L;
        for (byte next : key.getBytes(StandardCharsets.UTF_8)) {
            hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
        }
        return partitionOf(hash, partitionCount);
    }
}
