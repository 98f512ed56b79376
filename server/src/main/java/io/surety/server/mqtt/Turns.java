package io.surety.server.mqtt;

import io.surety.query.manifest.StreamDefinition;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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
    /** Those that are behind fill only this part of the room, so that the others do not queue behind them. */
    private static final int BEHIND_DIVISOR = 16;

    private static final long SLIDE_MS = 1000;
    private static final long TELL_EVERY_MS = 100;

    /** One connection's standing. */
    static final class Turn {
        private final Runnable read;
        private @Nullable StreamDefinition stream;
        private long lagMs;
        private @Nullable SequencedSet<Turn> line;
        private long ticket;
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
            lagMs = timeMs < clockMs ? Math.clamp(clockMs - timeMs, 0, Integer.MAX_VALUE) : 0;
        }

        boolean waits() {
            return line != null;
        }

        private boolean isBehind(long nowMs) {
            return stream != null
                    && nowMs - takenAtMs > SLIDE_MS + stream.schema().latenessMs() / 2;
        }
    }

    private final long roomBytes;
    private final Executor loop;
    private final LongSupplier clockNs;
    private final Function<String, ?> holdOpen;
    private final SequencedSet<Turn> patient = new LinkedHashSet<>();
    private final SequencedSet<Turn> perishable = new TreeSet<>(
            Comparator.<Turn>comparingLong(turn -> -turn.takenAtMs).thenComparingLong(turn -> turn.ticket));
    private long heldBytes;
    private long tickets;
    private long toldAtMs = Long.MIN_VALUE;
    private boolean patientWentLast;
    private boolean calling;

    /** @param holdOpen told of a stream whose readings are going late unread */
    Turns(long roomBytes, Executor loop, LongSupplier clockNs, Function<String, ?> holdOpen) {
        this.roomBytes = roomBytes;
        this.loop = loop;
        this.clockNs = clockNs;
        this.holdOpen = holdOpen;
    }

    boolean hasRoom() {
        return heldBytes < roomBytes;
    }

    void take(long bytes) {
        heldBytes += bytes;
    }

    void release(long bytes) {
        heldBytes -= bytes;
        if (!calling && !(patient.isEmpty() && perishable.isEmpty())) {
            calling = true;
            loop.execute(this::callWaiting);
        }
    }

    void join(Turn turn) {
        leave(turn);
        StreamDefinition stream = turn.stream;
        turn.takenAtMs = nowMs() - turn.lagMs;
        turn.ticket = tickets++;
        turn.line = stream != null && stream.wallClock() && stream.outage() == null ? perishable : patient;
        turn.line.add(turn);
    }

    void leave(Turn turn) {
        if (turn.line != null) {
            turn.line.remove(turn);
            turn.line = null;
        }
    }

    private void callWaiting() {
        calling = false;
        long nowMs = nowMs();
        for (Turn next; hasRoom() && (next = next(nowMs)) != null; ) {
            leave(next);
            next.read.run();
        }
        Turn oldest = patient.isEmpty() ? null : patient.getFirst();
        if (oldest != null && oldest.stream != null && oldest.isBehind(nowMs) && nowMs >= toldAtMs + TELL_EVERY_MS) {
            toldAtMs = nowMs;
            var _ = holdOpen.apply(oldest.stream.name());
        }
    }

    private @Nullable Turn next(long nowMs) {
        boolean perishableMayGo = !perishable.isEmpty()
                && (heldBytes < roomBytes / BEHIND_DIVISOR
                        || !perishable.getFirst().isBehind(nowMs));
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
