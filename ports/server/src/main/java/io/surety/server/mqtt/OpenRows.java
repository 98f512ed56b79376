package io.surety.server.mqtt;

import io.surety.api.MqttSessions.Stamp;
import io.surety.api.MqttSessions.Stamped;
import io.surety.api.MqttSessions.Wish;
import io.surety.api.StreamsView;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.text.Chunk;
import io.surety.text.MessageRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Those of a {@link Parcel}'s rows that have no verdict yet, and what is known of their times.
 *
 * <p>Rows with no time of their own are stamped by their client's session. They keep their stamp while any attempt may have saved them. One that
 * is `late` is not in its second, which is closed, so no attempt can ever count, and the row gets a new stamp.
 * So does one whose stamp a reading with its own time has taken.
 */
final class OpenRows {
    /** Before any clock's start. The cluster then says that the clock has not started, or that the row is late. */
    private static final long NO_TIME_MS = -(1L << 60);

    /** Whether the session has given them times. */
    boolean bound;

    private final StreamsView.Stream stream;
    private final Verdicts.Builder settled = new Verdicts.Builder();
    private final BitSet needTime;
    private final int rowsInMessage;

    /** The rows of the message that the session knows to be saved, though their partition may not. */
    private final BitSet knownSaved = new BitSet(0);

    private Chunk open;

    /** The row of the message that each is. */
    private int[] messageRows;

    /** Whether an earlier visit may have saved the rows under their present stamp. */
    private boolean leftInDoubt;

    /** Whether it would have saved these very values, so that a conflict is with another's reading. */
    private boolean sameValues = true;

    /** Whether an earlier visit may have kept the message as refused. */
    private boolean timesAreFinal;

    OpenRows(StreamsView.Stream stream, MessageRows rows) {
        this.stream = stream;
        open = rows.chunk();
        needTime = (BitSet) rows.needTime().clone();
        rowsInMessage = open.rows();
        messageRows = IntStream.range(0, rowsInMessage).toArray();
    }

    Chunk chunk() {
        return open;
    }

    /** Whether any row of the message has no time of its own. */
    boolean stamped() {
        return !needTime.isEmpty();
    }

    /** Whether none has. */
    boolean allStamped() {
        return needTime.cardinality() == rowsInMessage;
    }

    boolean anyIsTimeless() {
        return stamped() && timeless().length > 0;
    }

    /** Whether every row of the message is valid, open and in need of a time. */
    boolean areAllTimeless() {
        return timeless().length == rowsInMessage;
    }

    void take(Stamped times) {
        times.stamps().forEach(stamp -> setTime(stamp.rows(), stamp.timeMs()));
        bound = true;
        noteEarlierSends(times);
    }

    /** For rows with their own times, which an earlier send may have had stamped. */
    void takeInsteadOfOwn(Stamped times) {
        times.stamps().forEach(this::replaceOwnTime);
        bound = stamped();
        noteEarlierSends(times);
    }

    void takeNoTime() {
        setTime(needTime, NO_TIME_MS);
    }

    /** The open readings that need a time. */
    private int[] timeless() {
        return IntStream.range(0, open.readings().size())
                .filter(reading -> needTime.get(messageRowOf(reading)))
                .toArray();
    }

    private int messageRowOf(int reading) {
        return messageRows[open.rowOfReading()[reading]];
    }

    private void setTime(BitSet rows, long timeMs) {
        ReadingBatch readings = open.readings();
        for (int reading : timeless()) {
            if (rows.get(messageRowOf(reading))) {
                readings.longs(readings.schema().timeColumn())[reading] = timeMs;
            }
        }
    }

    private void replaceOwnTime(Stamp stamp) {
        ReadingBatch readings = open.readings();
        long[] timesMs = readings.longs(readings.schema().timeColumn());
        for (int reading = 0; reading < readings.size(); reading++) {
            if (stamp.rows().get(messageRowOf(reading)) && timesMs[reading] != stamp.timeMs()) {
                timesMs[reading] = stamp.timeMs();
                needTime.set(messageRowOf(reading));
            }
        }
    }

    /** Under a manual clock there is only the one time to give. */
    Wish wish(long timeMs) {
        BitSet rows = new BitSet(0);
        Arrays.stream(timeless()).map(this::messageRowOf).forEach(rows::set);
        return new Wish(stream.id(), rows, timelessKeys(), timeMs);
    }

    /** For those that share the first one's. */
    Wish wishForOwnTime() {
        ReadingBatch readings = open.readings();
        long[] timesMs = readings.longs(readings.schema().timeColumn());
        BitSet rows = new BitSet(0);
        for (int reading = 0; reading < readings.size(); reading++) {
            rows.set(messageRowOf(reading), timesMs[reading] == timesMs[0]);
        }
        return new Wish(stream.id(), rows, List.of(), timesMs[0]);
    }

    byte[] encodeTimeless() {
        ReadingBatch copy = open.readings().select(timeless());
        Arrays.fill(copy.longs(copy.schema().timeColumn()), 0);
        return copy.encode();
    }

    private void noteEarlierSends(Stamped times) {
        leftInDoubt = times.inherited();
        sameValues = times.sameValues();
        timesAreFinal = times.refused();
        times.stamps().stream().filter(Stamp::saved).forEach(stamp -> knownSaved.or(stamp.rows()));
    }

    List<Integer> timelessKeys() {
        ReadingBatch readings = open.readings();
        return stream.definition().wallClock()
                ? Arrays.stream(timeless())
                        .mapToObj(reading -> hashOfKey(readings, reading))
                        .toList()
                : List.of();
    }

    /** The same at every node. A collision only costs a few milliseconds. */
    private int hashOfKey(ReadingBatch readings, int reading) {
        long hash = stream.id();
        for (Object value : readings.valuesOf(
                reading, readings.schema().keyColumns().stream().mapToInt(Integer::intValue))) {
            hash = hash * 0x9E37_79B9_7F4A_7C15L + value.hashCode();
        }
        return Long.hashCode(hash);
    }

    private static List<Object> keyAndSequence(ReadingBatch readings, int reading) {
        StreamSchema schema = readings.schema();
        return readings.valuesOf(
                reading, IntStream.range(0, schema.columns().size()).filter(schema::identifies));
    }

    /** Gives the verdicts of the whole message, or null if some rows stay open for a new time. */
    @Nullable
    Verdicts settle(Verdicts verdicts, boolean attemptAtLarge, Publication publication) {
        Chunk chunk = open;
        BitSet missed = new BitSet(0);
        BitSet refused = new BitSet(0);
        // Under a manual clock there is no other time to give.
        BitSet takenByOthers = sameValues && stamped() && stream.definition().wallClock()
                ? takenByOthers(chunk, verdicts, !attemptAtLarge && !leftInDoubt)
                : new BitSet(0);
        for (Verdicts.Run run : verdicts.runs()) {
            for (int row = run.first(); row <= run.last(); row++) {
                if (knownSaved.get(messageRows[row])) {
                    settled.add(messageRows[row], Verdict.DUPLICATE, "");
                } else if (!timesAreFinal
                        && (missedItsSecond(run) || takenByOthers.get(row))
                        && needTime.get(messageRows[row])) {
                    missed.set(row);
                } else {
                    settled.add(messageRows[row], run.verdict(), run.detail());
                    refused.set(row, run.verdict() != Verdict.DUPLICATE);
                }
            }
        }
        if (bound) {
            publication.savedByStamp |= leftInDoubt
                    || Arrays.stream(timeless())
                            .map(reading -> chunk.rowOfReading()[reading])
                            .anyMatch(row -> !missed.get(row) && !refused.get(row));
        }
        if (missed.isEmpty()) {
            return settled.build(rowsInMessage);
        }
        int[] again = IntStream.range(0, chunk.readings().size())
                .filter(reading -> missed.get(chunk.rowOfReading()[reading]))
                .toArray();
        messageRows = Arrays.stream(again)
                .map(reading -> messageRows[chunk.rowOfReading()[reading]])
                .toArray();
        open = chunkOf(chunk.readings().select(again));
        leftInDoubt = false;
        return null;
    }

    private boolean missedItsSecond(Verdicts.Run run) {
        return (run.verdict() == Verdict.LATE || run.verdict() == Verdict.FUTURE) && !(leftInDoubt && run.forgotten());
    }

    /** The rows whose identity was taken, other than by a row of their own message. */
    private static BitSet takenByOthers(Chunk chunk, Verdicts verdicts, boolean firstAttempt) {
        BitSet taken = new BitSet(0);
        for (Verdicts.Run run : verdicts.runs()) {
            taken.set(
                    run.first(),
                    run.last() + 1,
                    (firstAttempt && run.verdict() == Verdict.DUPLICATE) || run.verdict() == Verdict.CONFLICT);
        }
        if (taken.isEmpty()) {
            return taken;
        }
        ReadingBatch readings = chunk.readings();
        long[] timesMs = readings.longs(readings.schema().timeColumn());
        Map<List<Object>, Integer> firstRows = new HashMap<>();
        for (int reading = 0; reading < readings.size(); reading++) {
            int row = chunk.rowOfReading()[reading];
            Integer first = firstRows.putIfAbsent(List.of(timesMs[reading], keyAndSequence(readings, reading)), row);
            if (first != null && !taken.get(first)) {
                taken.clear(row);
            }
        }
        return taken;
    }

    static Chunk chunkOf(ReadingBatch readings) {
        return new Chunk(
                readings,
                IntStream.range(0, readings.size()).toArray(),
                List.of(),
                new long[readings.size()],
                List.of());
    }
}
