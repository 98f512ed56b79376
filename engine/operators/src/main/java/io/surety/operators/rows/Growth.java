package io.surety.operators.rows;

import java.util.function.LongPredicate;

/**
 * Asks for heap before a view uses it. The view's owner can measure what it holds, so this adds only what cannot be
 * measured: what is about to be made, and what one step holds for a moment. Throws {@link ViewTooLargeException} if refused.
 */
final class Growth {
    /** It asks for this much ahead, and again once that is used. A view that changes little seldom asks. */
    private static final long AHEAD_BYTES = 256 << 10;

    private LongPredicate mayGrowBy = _ -> true;
    private LongPredicate hasChance = _ -> true;
    private boolean writing;
    private long borrowedBytes;
    private long aheadBytes = AHEAD_BYTES;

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
            long wanted = borrowedBytes + bytes + AHEAD_BYTES;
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
