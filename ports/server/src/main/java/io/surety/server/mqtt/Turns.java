package io.surety.server.mqtt;

import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import io.surety.server.request.Merger;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the messages that one loop has in hand. Past that, connections wait unread.
 *
 * <p>If all had equal shares of too little, all would fall behind together, and every reading would be late. So the newest
 * readings go first, and those that are behind get only what is left over. Where time cannot make a reading late,
 * connections go in the order in which they came. Used on the loop.
 */
final class Turns {
    /** Once a tick, those that are behind may fill this part of the room, so that the others do not queue behind them. */
    private static final int BEHIND_DIVISOR = 4;

    /** They get this part in any case, if there is room, since it may be another stream that takes the rest. */
    private static final int LEAST_DIVISOR = 128;

    /** While some are left behind, one whose last read had fewer messages rests, since a read costs more than several do. */
    private static final int WORTH_A_READ = 12;

    private static final long REST_MS = 200;
    private static final long SLIDE_MS = 1000;

    /** A connection that sends again so soon may be waiting for each answer, as a bridge does. */
    private static final long OFTEN_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A message waits only if that leaves it a second before its close. */
    private static final long LEAST_SLACK_MS = SLIDE_MS + Merger.UNHURRIED_MS;

    /** Runs a task on the loop, in so many milliseconds. */
    interface Timer {
        void after(long delayMs, Runnable task);
    }

    /** One connection's standing. */
    static final class Turn {
        private final Runnable read;
        private @Nullable StreamDefinition stream;
        private long lagMs;
        private int messagesInRead;
        private @Nullable SequencedSet<Turn> line;
        private long ticket;
        private long sentAtNs = System.nanoTime() - 2 * OFTEN_NS;
        private boolean often;
        /** About when its oldest unread reading was taken. */
        private long takenAtMs;

        Turn(Runnable read) {
            this.read = read;
        }

        /** Notes the last reading that it sent. */
        @SuppressWarnings("ReferenceEquality") // Storing it again would give the collector a card to scan.
        void note(StreamDefinition of, long clockMs, long timeMs) {
            if (stream != of) {
                stream = of;
            }
            messagesInRead++;
            lagMs = timeMs < clockMs ? Math.clamp(clockMs - timeMs, 0, Integer.MAX_VALUE) : 0;
        }

        /** Notes a message that was found at some look at the sockets, and says whether it may wait for others to join it. */
        boolean mayWait(StreamDefinition of, long lookNs, long clockMs, long oldestMs) {
            if (lookNs != sentAtNs) {
                often = lookNs - sentAtNs < OFTEN_NS;
                sentAtNs = lookNs;
            }
            // Under a manual clock, a close may come at any moment.
            return !often
                    && of.wallClock()
                    && StreamSchema.slideOf(oldestMs) * SLIDE_MS + of.schema().latenessMs() >= clockMs + LEAST_SLACK_MS;
        }

        boolean hasSentReadings() {
            return stream != null;
        }

        boolean waits() {
            return line != null;
        }

        private boolean perishes() {
            return stream != null && stream.wallClock() && stream.outage() == null;
        }

        private boolean isBehind(long ageMs) {
            return stream != null && ageMs > SLIDE_MS + stream.schema().latenessMs() / 4;
        }
    }

    private final long roomBytes;
    private final Timer timer;
    private final LongSupplier clockNs;
    private final Consumer<String> holdOpen;
    private final SequencedSet<Turn> patient = new LinkedHashSet<>();
    private final SequencedSet<Turn> perishable = new TreeSet<>(
            Comparator.<Turn>comparingLong(turn -> -turn.takenAtMs).thenComparingLong(turn -> turn.ticket));
    private final SequencedSet<Turn> resting = new LinkedHashSet<>();
    private boolean crowded;
    private long heldBytes;
    private long tickets;
    private long tickedAtMs;
    private boolean ticking;
    private boolean patientWentLast;
    private boolean calling;

    /** @param holdOpen told of a stream whose readings are going late unread */
    Turns(long roomBytes, Timer timer, LongSupplier clockNs, Consumer<String> holdOpen) {
        this.roomBytes = roomBytes;
        this.timer = timer;
        this.clockNs = clockNs;
        this.holdOpen = holdOpen;
        tickedAtMs = nowMs();
    }

    /** Whether it may be read without joining a line. */
    boolean admits(Turn turn) {
        return heldBytes < roomBytes && !((crowded || turn.isBehind(turn.lagMs)) && turn.perishes());
    }

    void take(long bytes) {
        heldBytes += bytes;
    }

    void release(long bytes) {
        heldBytes -= bytes;
        if (!calling && !(patient.isEmpty() && perishable.isEmpty())) {
            calling = true;
            timer.after(0, () -> {
                calling = false;
                callWaiting();
            });
        }
    }

    void join(Turn turn) {
        leave(turn);
        turn.takenAtMs = nowMs() - turn.lagMs;
        turn.ticket = tickets++;
        boolean rests = crowded && turn.messagesInRead < WORTH_A_READ && !turn.isBehind(turn.lagMs + 2 * REST_MS);
        turn.messagesInRead = 0;
        turn.line = !turn.perishes() ? patient : rests ? resting : perishable;
        turn.line.add(turn);
        tickSoon();
    }

    void leave(Turn turn) {
        if (turn.line != null) {
            turn.line.remove(turn);
            turn.line = null;
        }
    }

    private void tickSoon() {
        if (!ticking && (crowded || !(resting.isEmpty() && patient.isEmpty() && perishable.isEmpty()))) {
            ticking = true;
            timer.after(Math.max(0, tickedAtMs + Ticks.TICK_MS - nowMs()), this::tick);
        }
    }

    private void tick() {
        while (!resting.isEmpty() && nowMs() - resting.getFirst().takenAtMs - resting.getFirst().lagMs >= REST_MS) {
            Turn rested = resting.removeFirst();
            rested.line = perishable;
            perishable.add(rested);
        }
        callWaiting();
        long mostBytes = Math.clamp(heldBytes + roomBytes / LEAST_DIVISOR, roomBytes / BEHIND_DIVISOR, roomBytes);
        while (heldBytes < mostBytes && !perishable.isEmpty()) {
            call(perishable.getFirst());
        }
        tickedAtMs = nowMs();
        crowded = !perishable.isEmpty();
        Turn oldest = patient.isEmpty() ? null : patient.getFirst();
        if (oldest != null && oldest.stream != null && oldest.isBehind(tickedAtMs - oldest.takenAtMs)) {
            holdOpen.accept(oldest.stream.name());
        }
        ticking = false;
        tickSoon();
    }

    private void callWaiting() {
        long nowMs = nowMs();
        for (Turn next; heldBytes < roomBytes && (next = next(nowMs)) != null; ) {
            call(next);
        }
    }

    private void call(Turn turn) {
        leave(turn);
        turn.read.run();
    }

    private @Nullable Turn next(long nowMs) {
        boolean perishableMayGo = !perishable.isEmpty()
                && !(patient.isEmpty() && perishable.getFirst().isBehind(nowMs - perishable.getFirst().takenAtMs));
        patientWentLast = !patient.isEmpty() && !(patientWentLast && perishableMayGo);
        if (patientWentLast) {
            return patient.getFirst();
        }
        return perishableMayGo ? perishable.getFirst() : null;
    }

    private long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(clockNs.getAsLong());
    }
}
