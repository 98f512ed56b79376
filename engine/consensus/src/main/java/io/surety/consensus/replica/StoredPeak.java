package io.surety.consensus.replica;

/**
 * The most heap that a machine has held since its last snapshot. A restart takes it through that peak again, together with
 * every other group's, although the heap may have had room for only one of them at a time.
 */
final class StoredPeak {
    /** The peaks that a node's groups may keep beyond what they hold come to one part in so many of its heap. */
    private static final int PARTS_OF_HEAP = 16;

    /** A stream shrinks at each close, and grows again. */
    private static final int SETTLING_MS = 3_000;

    private final Seat seat;
    private long peakBytes;
    private long nearPeakAtMs;

    StoredPeak(Seat seat) {
        this.seat = seat;
    }

    /** Whether the machine has shrunk so far that it calls for a snapshot. Asked at each tick. */
    boolean hasPassed() {
        Host host = seat.host();
        long heldBytes = seat.applier().heap().heldBytes();
        peakBytes = Math.max(peakBytes, heldBytes);
        long shareBytes = host.platform().heapBytes()
                / PARTS_OF_HEAP
                / Math.max(1, host.groupCount().getAsInt());
        if (peakBytes - heldBytes <= Math.max(shareBytes, heldBytes / 4)) {
            nearPeakAtMs = seat.nowMs();
        }
        return seat.nowMs() - nearPeakAtMs >= SETTLING_MS
                && (!host.diskLow().getAsBoolean()
                        || heldBytes < host.platform().disk().freeBytes() / 4);
    }

    /** A snapshot is being taken. */
    void forget() {
        peakBytes = seat.applier().heap().heldBytes();
    }
}
