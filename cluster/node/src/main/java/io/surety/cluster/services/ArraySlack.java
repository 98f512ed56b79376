package io.surety.cluster.services;

/**
 * What a partition takes of a heap beyond its charge. Its keys are in a handful of arrays, and one of over 2 MiB takes
 * whole regions of 4 MiB.
 */
enum ArraySlack {
    /** Regions can double its arrays. And the largest, which is up to half of it, is on the heap twice while it grows. */
    GROWING(4 << 20, 4, 8 << 20, 64 << 20),

    /** A snapshot's price is already that of arrays which have just grown. */
    SNAPSHOT(8 << 20, 1, 0, 16 << 20);

    /** A partition of this size has no array that takes a region to itself. */
    private final long smallBytes;

    /** Past that, the slack rises so many times as fast as the size. */
    private final int rise;

    /** It levels off at these and half the size. */
    private final long fixedBytes;

    private final long mostBytes;

    ArraySlack(long smallBytes, int rise, long fixedBytes, long mostBytes) {
        this.smallBytes = smallBytes;
        this.rise = rise;
        this.fixedBytes = fixedBytes;
        this.mostBytes = mostBytes;
    }

    long addedTo(long bytes) {
        long most = Math.min(bytes, Math.min(fixedBytes + bytes / 2, mostBytes));
        return bytes + Math.clamp(rise * (bytes - smallBytes), 0, most);
    }

    /** The largest charge that fits so many bytes with its slack. */
    long takenFrom(long bytes) {
        long least = Math.max(bytes / 2, Math.max((bytes - fixedBytes) / 3 * 2, bytes - mostBytes));
        return Math.min(bytes, Math.max(least, (bytes + rise * smallBytes) / (1 + rise)));
    }
}
