package io.surety.server.request;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the work that one stream has in hand at a node. Past that its senders wait, unread and unparsed, and other
 * streams' do not. Thread-safe.
 *
 * <p>Senders that are on time take turns, a small request before a large one. Those that have fallen behind come after
 * them, the least behind first: if all shared alike, all would fall behind together, and nothing would be saved.
 */
public final class Throttle {
    /** One turn in so many goes to whoever has waited longest, so that nobody waits for ever. */
    private static final int TURNS_PER_OLDEST = 16;

    /** A request lets those pass that come up to this much later for each byte that they are smaller. */
    private static final long NS_PER_BYTE = 100;

    /** No request counts for more than this share of the limit, so that small ones go on beside it. */
    private static final double LARGEST_SHARE = 0.75;

    /** Waiting senders may hold so many times the highest limit. */
    private static final int WAITING_LIMITS = 4;

    private static final Comparator<Turn> ORDER = Comparator.<Turn, Boolean>comparing(turn -> turn.behind)
            .thenComparing((one, other) ->
                    one.behind ? Long.compare(other.readingsMs, one.readingsMs) : Long.signum(one.dueNs - other.dueNs))
            .thenComparingLong(turn -> turn.number);

    private final long mostBytes;
    private final Limit limit;
    private final TreeSet<Turn> waiting = new TreeSet<>(ORDER);
    private final SequencedSet<Turn> byAge = new LinkedHashSet<>();
    private long usedBytes;
    private long waitingBytes;
    private long asked;
    private long granted;
    private volatile boolean open = true;

    public Throttle(long mostBytes) {
        this.mostBytes = mostBytes;
        limit = new Limit(mostBytes, System.nanoTime());
    }

    /** Whether a sender may go on without a turn. */
    public boolean isOpen() {
        return open;
    }

    /** Counts work that has been let in without a turn of its own. */
    public void begin(long bytes) {
        change(bytes, 0);
    }

    public void finish(long bytes) {
        change(-bytes, bytes);
    }

    private void change(long moreBytes, long doneBytes) {
        List<Turn> due = List.of();
        synchronized (this) {
            if (doneBytes > 0) {
                limit.done(doneBytes, usedBytes, !open, System.nanoTime());
            }
            usedBytes += moreBytes;
            if (!waiting.isEmpty() && usedBytes < limit.bytes()) {
                due = takeDue();
            }
            open = waiting.isEmpty() && usedBytes < limit.bytes();
        }
        for (Turn turn : due) {
            turn.onDecided.accept(true);
        }
    }

    /** Takes a turn at once. It is for a caller that has found the throttle open, or that cannot wait. */
    public Turn take(long bytes) {
        Turn turn = new Turn(bytes, 0, Standing.NEVER_BEHIND, _ -> {});
        synchronized (this) {
            turn.start();
        }
        change(0, 0);
        return turn;
    }

    /**
     * Queues for a turn.
     *
     * @param heldBytes the memory that the sender holds meanwhile. If there is too much, the last in line are turned away.
     * @param onDecided told on any thread whether the turn has come, or never will
     */
    public Turn await(long bytes, long heldBytes, Standing standing, Consumer<Boolean> onDecided) {
        Turn turn = new Turn(bytes, heldBytes, standing, onDecided);
        List<Turn> turnedAway = new ArrayList<>(0);
        synchronized (this) {
            turn.number = asked++;
            waiting.add(turn);
            byAge.add(turn);
            waitingBytes += turn.heldBytes;
            for (Turn last = waiting.last(); last != null && waitingBytes > WAITING_LIMITS * mostBytes; ) {
                if (last.heldBytes > 0) {
                    remove(last);
                    turnedAway.add(last);
                }
                last = waiting.lower(last);
            }
        }
        turnedAway.forEach(last -> last.onDecided.accept(false));
        change(0, 0);
        return turn;
    }

    private List<Turn> takeDue() {
        List<Turn> due = new ArrayList<>();
        while (!waiting.isEmpty() && usedBytes < limit.bytes()) {
            Turn next = ++granted % TURNS_PER_OLDEST == 0 ? byAge.getFirst() : first();
            remove(next);
            next.start();
            due.add(next);
        }
        return due;
    }

    private Turn first() {
        long nowNs = System.nanoTime();
        for (Turn first = waiting.first(); !first.behind && nowNs - first.behindNs >= 0; first = waiting.first()) {
            waiting.removeFirst();
            first.behind = true;
            waiting.add(first);
        }
        return waiting.first();
    }

    private void remove(Turn turn) {
        if (byAge.remove(turn)) {
            waiting.remove(turn);
            waitingBytes -= turn.heldBytes;
        }
    }

    /** A place in the queue, and then a share of the limit. */
    public final class Turn {
        private final long bytes;
        private final long heldBytes;
        private final long readingsMs;
        private final long dueNs;
        private final Consumer<Boolean> onDecided;
        private final long behindNs;
        private boolean behind;
        private long number;
        private long chargedBytes;

        private Turn(long bytes, long heldBytes, Standing standing, Consumer<Boolean> onDecided) {
            this.bytes = bytes;
            this.heldBytes = Math.min(heldBytes, mostBytes);
            long nowNs = System.nanoTime();
            readingsMs = standing.readingsMs();
            behind = standing.slackMs() == 0;
            behindNs = nowNs + TimeUnit.MILLISECONDS.toNanos(standing.slackMs());
            dueNs = nowNs + NS_PER_BYTE * bytes;
            this.onDecided = onDecided;
        }

        private void start() {
            chargedBytes = Math.min(bytes, (long) (LARGEST_SHARE * limit.bytes()));
            usedBytes += chargedBytes;
        }

        /** Gives the share back, with its work done. */
        public void finish() {
            long freed = release();
            change(-freed, freed > 0 ? bytes : 0);
        }

        /** Leaves the queue, or gives back any share that it still has, with nothing done. */
        public void leave() {
            change(-release(), 0);
        }

        private long release() {
            synchronized (Throttle.this) {
                remove(this);
                long freed = chargedBytes;
                chargedBytes = 0;
                return freed;
            }
        }
    }
}
