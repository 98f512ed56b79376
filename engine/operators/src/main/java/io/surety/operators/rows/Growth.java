package io.surety.operators.rows;

import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Asks for heap before a view uses it. The view's owner can measure what it holds, so this adds only what cannot be
 * measured: what is about to be made, and what one step holds for a moment. Throws {@link ViewTooLargeException} if refused.
 */
final class Growth {
    /** It asks for this much ahead, and again once that is used. A view that changes little seldom asks. */
    private static final long AHEAD_BYTES = 256 << 10;

    private final LongSupplier measuredBytes;
    private LongPredicate mayGrowBy = _ -> true;
    private LongPredicate hasChance = _ -> true;
    private boolean writing;
    private long borrowedBytes;
    private long aheadBytes = AHEAD_BYTES;
    // The most that the view held at once for its last result, and so far for the next.
    private long lastPeakBytes;
    private long peakBytes;

    /** For a decoding that belongs to no view. */
    Growth() {
        this(() -> 0);
    }

    Growth(LongSupplier measuredBytes) {
        this.measuredBytes = measuredBytes;
    }

    /**
     * What the view holds, or what its last result took if that is more. Making a result can take several times what its packed
     * rows do, and a view that has been let in must not lose that room between two.
     */
    long chargedBytes() {
        return Math.max(measuredBytes.getAsLong(), lastPeakBytes);
    }

    void endResult() {
        lastPeakBytes = peakBytes;
        peakBytes = 0;
    }

    void onlyIf(LongPredicate test) {
        mayGrowBy = test;
    }

    void writeOnlyIf(LongPredicate test) {
        hasChance = test;
    }

    /** Writes rows as text. The view can do without that, so it asks only for what it has a chance to get. */
    void write(Runnable work) {
        writing = true;
        try (var _ = step()) {
            work.run();
        } finally {
            writing = false;
        }
    }

    /** Refuses now what would be refused later. */
    void foresee(long bytes) {
        if (bytes > AHEAD_BYTES && !hasChance.test(bytes)) {
            throw new ViewTooLargeException();
        }
    }

    /** Comes before the making of something that will be measured. */
    void expect(long bytes) {
        aheadBytes -= bytes;
        if (aheadBytes < 0) {
            long measured = measuredBytes.getAsLong();
            long needed = measured + borrowedBytes + bytes;
            long wanted = Math.max(0, needed + AHEAD_BYTES - Math.max(measured, lastPeakBytes));
            peakBytes = writing ? peakBytes : Math.max(peakBytes, needed);
            if ((writing && !hasChance.test(wanted)) || !mayGrowBy.test(wanted)) {
                throw new ViewTooLargeException();
            }
            aheadBytes = AHEAD_BYTES;
        }
    }

    /** Comes before the making of something that is garbage by the end of the {@link Step}. */
    void borrow(long bytes) {
        expect(bytes);
        borrowedBytes += bytes;
    }

    Step step() {
        long before = borrowedBytes;
        return () -> borrowedBytes = before;
    }

    interface Step extends AutoCloseable {
        @Override
        void close();
    }
}
