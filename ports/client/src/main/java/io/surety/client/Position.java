package io.surety.client;

/**
 * Where a program stood when it offered some readings.
 *
 * @param offeredNs when it would have offered them, had it never been kept waiting
 * @param newestMs the newest reading's time, or that of its slowest thread. A program that limits its sends in flight shows its lag only by this.
 */
record Position(long offeredNs, long newestMs) {
    Position earliest(Position other) {
        return new Position(
                offeredNs - other.offeredNs < 0 ? offeredNs : other.offeredNs, Math.min(newestMs, other.newestMs));
    }
}
