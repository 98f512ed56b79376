package io.surety.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A subscription's second connection, which keeps its rows loaded at another node. It is open only while results are
 * waited for, since it could not hasten a backlog. It asks only for changes, so where all rows are wanted it just shows
 * when the main connection is late, and the two then change places. See journal/decisions/a-standby-by-default.md.
 */
final class Standby {
    private static final long LEAST_WAIT_NS = Duration.ofMillis(300).toNanos();
    private static final int LINES_OF_A_BACKLOG = 30;

    /** By this much, healthy nodes may differ in sending a result. A large one also takes time to write. */
    private static final long GRACE_MS = 100;

    private static final long CHARS_WRITTEN_A_MS = 100_000;

    /** Nodes tell of skipped results only now and then. */
    private static final long GRACE_FOR_PROGRESS_MS = 3_000;

    /** Each move has a node load the rows, and all nodes may be in one zone. */
    private static final int MOST_MOVES_IN_A_ZONE = 3;

    private final ResultQuery query;
    private final ResultSequence sequence;
    private final Function<Standby, ResultReader> readers;
    private @Nullable ResultReader main;
    private boolean hasSecond;
    private int linesWithNoWait = LINES_OF_A_BACKLOG;
    private int lastResultChars;
    private int movesInTheZone;
    private volatile long mainHeardNs = System.nanoTime();

    Standby(ResultQuery query, ResultSequence sequence, Function<Standby, ResultReader> readers) {
        this.query = query;
        this.sequence = sequence;
        this.readers = readers;
    }

    /** Starts the main connection. */
    synchronized void start() {
        main = readers.apply(this);
        main.start();
    }

    @SuppressWarnings("ReferenceEquality")
    synchronized boolean isMain(ResultReader reader) {
        return reader == main;
    }

    synchronized boolean isWanted() {
        return linesWithNoWait < LINES_OF_A_BACKLOG;
    }

    /** Whether the second connection is still wanted at its node. If it could fail with the main one, it tries others. */
    synchronized boolean mayStay(ResultReader second) {
        String mainZone = Objects.requireNonNull(main).zone();
        if (second.zone().isEmpty() || mainZone.isEmpty()) {
            return isWanted();
        }
        if (!second.zone().equals(mainZone)) {
            movesInTheZone = 0;
        } else if (movesInTheZone < MOST_MOVES_IN_A_ZONE) {
            movesInTheZone++;
            return false;
        }
        return isWanted();
    }

    /** Says whether the second connection is to end, and if so takes it to have. */
    synchronized boolean dismisses() {
        hasSecond = isWanted();
        return !hasSecond;
    }

    void noteMainHeard() {
        mainHeardNs = System.nanoTime();
    }

    /** The main connection has read a line, of any kind, after the one that it had to load. */
    synchronized void noteLine(long waitedNs) {
        boolean waited =
                waitedNs >= LEAST_WAIT_NS && query.until() >= Instant.now().getEpochSecond();
        linesWithNoWait = waited ? 0 : Math.min(linesWithNoWait + 1, LINES_OF_A_BACKLOG);
        if (waited && !hasSecond) {
            hasSecond = true;
            readers.apply(this).start();
        }
    }

    synchronized void noteResult(int chars) {
        lastResultChars = chars;
    }

    /** The second connection has seen a result. Waits for the main one to bring it, or else takes its place. */
    void takeOverIfLate(ResultReader second, long windowEnd, boolean wasSkipped) throws InterruptedException {
        long graceMs = wasSkipped ? GRACE_FOR_PROGRESS_MS : graceMs();
        long heardNs;
        do {
            heardNs = mainHeardNs;
            if (sequence.awaitPast(windowEnd, graceMs)) {
                return;
            }
        } while (!wasSkipped && heardNs != mainHeardNs);
        synchronized (this) {
            main = second;
        }
    }

    private synchronized long graceMs() {
        return GRACE_MS + lastResultChars / CHARS_WRITTEN_A_MS;
    }
}
