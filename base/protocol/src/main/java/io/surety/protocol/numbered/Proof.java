package io.surety.protocol.numbered;

/**
 * How a sender shows which keys it means by its ids: a sum over the rows, of a hash of each one's key and id. The leader
 * takes the same sum over the keys that have those ids now. So nobody need know why or when an id went stale, and ids
 * outlive a leader. A wrong one passes about once in 2^64.
 */
public final class Proof {
    /** The seed of the digests in a proof, and the digest of a key before its first part. */
    public static final long SEED = 0x5375726574792121L;

    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    /** Four first halves of surrogate pairs. No key has them, so no factor is 0. */
    private static final long NO_TEXT = 0xD8B7DA3CD9E1DB45L;

    private Proof() {}

    /** One row's share. */
    public static long of(long keyDigest, int id) {
        return fold(keyDigest, id * GOLDEN);
    }

    /** Adds a key's next part to its digest, by SplitMix64's finaliser. */
    public static long fold(long digest, long part) {
        long hash = digest + part;
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    /** A text as a key's part, eight characters at a step. Not String.hashCode, whose collisions are easy to come by. */
    public static long partOf(long seed, String text) {
        int length = text.length();
        long hash = seed + length * GOLDEN;
        int at = 0;
        for (; at + 8 <= length; at += 8) {
            hash = multiply(wordAt(text, at) ^ NO_TEXT, wordAt(text, at + 4) ^ hash);
        }
        long word = 0;
        if (at + 4 <= length) {
            word = wordAt(text, at);
            at += 4;
        }
        long rest = 0;
        for (; at < length; at++) {
            rest = rest << Character.SIZE | text.charAt(at);
        }
        return multiply(word ^ NO_TEXT, rest ^ hash);
    }

    private static long wordAt(String text, int at) {
        return text.charAt(at)
                | (long) text.charAt(at + 1) << 16
                | (long) text.charAt(at + 2) << 32
                | (long) text.charAt(at + 3) << 48;
    }

    /** As in wyhash. */
    private static long multiply(long one, long other) {
        return Math.multiplyHigh(one, other) ^ (one * other);
    }
}
