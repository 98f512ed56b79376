package io.surety.server.mqtt;

import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Stamp;
import io.surety.api.MqttSessions.Stamped;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Wish;
import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SentBackException;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.text.Chunk;
import io.surety.server.text.MessageRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One stream's rows of a message, on their way to their verdicts through elections and overload.
 *
 * <p>Rows with no time of their own are stamped by their client's session. They keep their stamp while any attempt may have saved them. One that
 * is `late` is not in its second, which is closed, so no attempt can ever count, and the row gets a new stamp.
 * So does one whose stamp a reading with its own time has taken.
 */
final class Parcel {
    /** Before any clock's start. The cluster then says that the clock has not started, or that the row is late. */
    private static final long NO_TIME_MS = -(1L << 60);

    /** A first attempt that was made in a {@link Round}. The verdicts mean nothing if it failed. */
    record Attempt(
            StreamsView.Stream stream,
            Chunk chunk,
            Verdicts verdicts,
            @Nullable SuretyException failure) {}

    private final Publisher publisher;
    private final StreamsView.Stream stream;
    private final Verdicts.Builder settled = new Verdicts.Builder();

    /** The readings that have no verdict yet, and the row of the message that each is. Null once there are none. */
    private @Nullable Chunk open;

    private BitSet needTime = new BitSet(0);
    private int[] messageRows = new int[0];
    private int rowsInMessage;

    /** The time to give them, if not the present one. */
    private long arrivalMs = StreamsView.UNKNOWN_CLOCK;

    /** Whether the session has given them times. */
    private boolean bound;

    private boolean streamIsGone;

    /** Whether an earlier visit may have saved the rows under their present stamp. */
    private boolean leftInDoubt;

    /** Whether it would have saved these very values, so that a conflict is with another's reading. */
    private boolean sameValues = true;

    /** The rows of the message that the session knows to be saved, though their partition may not. */
    private final BitSet knownSaved = new BitSet(0);

    private @Nullable Refusal refusal;

    Parcel(Publisher publisher, StreamsView.Stream stream, MessageRows rows, long arrivalMs) {
        this.publisher = publisher;
        this.stream = stream;
        open = rows.chunk();
        needTime = (BitSet) rows.needTime().clone();
        this.arrivalMs = arrivalMs;
        rowsInMessage = rows.chunk().rows();
        messageRows = IntStream.range(0, rowsInMessage).toArray();
    }

    /** Of a message that the stream cannot read. */
    Parcel(Publisher publisher, StreamsView.Stream stream, Refusal refusal) {
        this.publisher = publisher;
        this.stream = stream;
        this.refusal = refusal;
    }

    boolean isFor(StreamsView.Stream other) {
        return stream.id() == other.id();
    }

    private boolean stamped() {
        return !needTime.isEmpty();
    }

    boolean streamIsGone() {
        return streamIsGone;
    }

    @Nullable
    Refusal refusal() {
        return refusal;
    }

    /** The open readings that need a time. */
    private int[] timeless() {
        return IntStream.range(0, Objects.requireNonNull(open).readings().size())
                .filter(reading -> needTime.get(messageRowOf(reading)))
                .toArray();
    }

    private int messageRowOf(int reading) {
        return messageRows[Objects.requireNonNull(open).rowOfReading()[reading]];
    }

    private void setTime(BitSet rows, long timeMs) {
        ReadingBatch readings = Objects.requireNonNull(open).readings();
        for (int reading : timeless()) {
            if (rows.get(messageRowOf(reading))) {
                readings.longs(readings.schema().timeColumn())[reading] = timeMs;
            }
        }
    }

    private void replaceOwnTime(Stamp stamp) {
        ReadingBatch readings = Objects.requireNonNull(open).readings();
        long[] timesMs = readings.longs(readings.schema().timeColumn());
        for (int reading = 0; reading < readings.size(); reading++) {
            if (stamp.rows().get(messageRowOf(reading)) && timesMs[reading] != stamp.timeMs()) {
                timesMs[reading] = stamp.timeMs();
                needTime.set(messageRowOf(reading));
            }
        }
    }

    /** Under a manual clock there is only the one time to give. */
    private Wish wish(long timeMs) {
        BitSet rows = new BitSet(0);
        Arrays.stream(timeless()).map(this::messageRowOf).forEach(rows::set);
        return new Wish(stream.id(), rows, timelessKeys(), timeMs);
    }

    private byte[] encodeTimeless() {
        ReadingBatch copy = Objects.requireNonNull(open).readings().select(timeless());
        Arrays.fill(copy.longs(copy.schema().timeColumn()), 0);
        return copy.encode();
    }

    private void noteEarlierSends(Stamped times) {
        leftInDoubt = times.inherited();
        sameValues = times.sameValues();
        times.stamps().stream().filter(Stamp::saved).forEach(stamp -> knownSaved.or(stamp.rows()));
    }

    private List<Integer> timelessKeys() {
        ReadingBatch readings = Objects.requireNonNull(open).readings();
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

    /** Completes on the visit's loop, and fails if the outcome is unknown. */
    CompletableFuture<Void> deliver(Visit visit) {
        if (open == null) {
            return CompletableFuture.completedFuture(null);
        }
        Attempts attempts = new Attempts(visit);
        if (stamped() && timeless().length > 0) {
            visit.device().stampInTurn(attempts.takeTurn(), attempts.over);
        } else if (visit.publication().holdsId && open.readings().size() > 0) {
            attempts.enterAndSend();
        } else {
            attempts.send();
        }
        return attempts.over;
    }

    /** Like {@link #deliver}, after an attempt that has been made. */
    CompletableFuture<Void> resume(Visit visit, Attempt first) {
        Attempts attempts = new Attempts(visit);
        if (first.failure == null) {
            attempts.judged(first.chunk, first.verdicts);
        } else {
            attempts.failed(first.failure);
        }
        return attempts.over;
    }

    /** Those of one visit. */
    private final class Attempts implements Convoy.Member {
        final CompletableFuture<Void> over = new CompletableFuture<>();
        private final Visit visit;
        private boolean attemptAtLarge;
        private boolean mustBeSentAgain;

        /** One of a line of messages for a key cannot wait for others to share its batch. */
        private boolean queued;

        /** Those that share its next attempt. */
        private Convoy convoy = Convoy.NONE;

        /** Of an attempt that an earlier message made for it. */
        private @Nullable CompletableFuture<Verdicts> sharedOutcome;

        Attempts(Visit visit) {
            this.visit = visit;
        }

        /** Joins the line of each key, and gives what starts the attempts. */
        Runnable takeTurn() {
            CompletableFuture<?> turn = visit.device().keyOrder.turnToSave(this, timelessKeys(), over);
            queued = !turn.isDone();
            return () -> {
                var _ = turn.whenCompleteAsync(
                        (_, earlierGivenUp) -> {
                            if (earlierGivenUp != null && visit.mayBeSentAgain()) {
                                giveUp(Failures.explain(earlierGivenUp));
                            } else if (sharedOutcome != null) {
                                await(sharedOutcome);
                            } else {
                                stampAndSend();
                            }
                        },
                        visit.loop());
            };
        }

        @Override
        public long streamId() {
            return stream.id();
        }

        @Override
        public ReadingBatch readings() {
            return Objects.requireNonNull(open).readings();
        }

        @Override
        public boolean mayFollow() {
            return !bound && isAllTimeless() && visit.session().isNew(visit.publication());
        }

        private boolean isAllTimeless() {
            return timeless().length == rowsInMessage;
        }

        @Override
        public CompletableFuture<Boolean> stampBy(long latestMs) {
            return visit.session()
                    .bind(
                            visit.publication(),
                            wish(wantedMs()).noLaterThan(latestMs),
                            false,
                            Parcel.this::encodeTimeless)
                    .handle((reply, thrown) -> {
                        if (reply instanceof Stamped times && !times.inherited()) {
                            take(times);
                            return true;
                        }
                        // It may have been given a time, which one before it could yet pass. So it takes a new one.
                        bound = thrown != null && !visit.publication().repeated;
                        return false;
                    });
        }

        @Override
        public void attempted(CompletableFuture<Verdicts> outcome) {
            sharedOutcome = outcome;
        }

        void send() {
            Topics topics = publisher.topicsOf(publisher.gateway.streams());
            if (!topics.has(stream)) {
                streamIsGone = true;
                finish(null);
                return;
            }
            Chunk chunk = Objects.requireNonNull(open);
            Arrival since = visit.mayBeSentAgain() ? visit.arrival() : Arrival.now(publisher.gateway);
            boolean prompt = queued && needTime.cardinality() == rowsInMessage;
            Runnable lastCheck = () -> requireNoRowWasAhead(chunk.readings());
            await(convoy.send(chunk, rows -> publisher.save(topics, stream, rows, since, prompt, lastCheck)));
            convoy = Convoy.NONE;
        }

        private void await(CompletableFuture<Verdicts> outcome) {
            Chunk chunk = Objects.requireNonNull(open);
            var _ = outcome.whenCompleteAsync(
                    (verdicts, thrown) -> {
                        if (thrown == null) {
                            judged(chunk, verdicts);
                        } else {
                            failed(Failures.explainIngest(thrown));
                        }
                    },
                    visit.loop());
        }

        /** No other node can have called a stamped row `future`, since it would have given it another time. */
        private void requireNoRowWasAhead(ReadingBatch readings) {
            Arrival arrival = visit.arrival();
            if (visit.mayBeSentAgain()
                    && needTime.cardinality() < rowsInMessage
                    && (attemptAtLarge || arrival.heldUp())
                    && arrival.anyRowWasAhead(stream.id(), readings)) {
                mustBeSentAgain = true;
                throw Arrival.sendAgain();
            }
        }

        private void judged(Chunk chunk, Verdicts verdicts) {
            if (attemptAtLarge && verdicts.runs().stream().anyMatch(Verdicts.Run::doubtfulAfterResend)) {
                leaveInDoubt("an earlier attempt may count", verdicts);
            } else if (!stamped()
                    && attemptAtLarge
                    && verdicts.count(Verdict.DUPLICATE) > 0
                    && verdicts.refused() > 0) {
                // A refusal is reported with the counts, and only a device's own resend may find its rows duplicates.
                leaveInDoubt("an earlier attempt may have saved some rows", verdicts);
            } else {
                settle(chunk, verdicts);
            }
        }

        /** A resend would settle it. At QoS 0 none comes, so it is refused with all that is known. */
        private void leaveInDoubt(String doubt, Verdicts verdicts) {
            if (visit.mayBeSentAgain()) {
                giveUp(SuretyException.unavailable(doubt));
            } else {
                String last = Refusal.of(stream.name(), verdicts).reason();
                finish(publisher.refuse(stream.name(), SuretyException.unavailable(last + ", but " + doubt)));
            }
        }

        private void settle(Chunk chunk, Verdicts verdicts) {
            BitSet missed = new BitSet(0);
            BitSet refused = new BitSet(0);
            // Under a manual clock there is no other time to give.
            BitSet takenByOthers =
                    sameValues && stamped() && stream.definition().wallClock()
                            ? takenByOthers(chunk, verdicts, !attemptAtLarge && !leftInDoubt)
                            : new BitSet(0);
            for (Verdicts.Run run : verdicts.runs()) {
                for (int row = run.first(); row <= run.last(); row++) {
                    if (knownSaved.get(messageRows[row])) {
                        settled.add(messageRows[row], Verdict.DUPLICATE, "");
                    } else if ((missedItsSecond(run) || takenByOthers.get(row)) && needTime.get(messageRows[row])) {
                        missed.set(row);
                    } else {
                        settled.add(messageRows[row], run.verdict(), run.detail());
                        refused.set(row, run.verdict() != Verdict.DUPLICATE);
                    }
                }
            }
            if (bound) {
                visit.publication().savedByStamp |= leftInDoubt
                        || Arrays.stream(timeless())
                                .map(reading -> chunk.rowOfReading()[reading])
                                .anyMatch(row -> !missed.get(row) && !refused.get(row));
            }
            if (missed.isEmpty()) {
                Verdicts all = settled.build(rowsInMessage);
                finish(all.refused() > 0 ? Refusal.of(stream.name(), all) : null);
                return;
            }
            int[] again = IntStream.range(0, chunk.readings().size())
                    .filter(reading -> missed.get(chunk.rowOfReading()[reading]))
                    .toArray();
            messageRows = Arrays.stream(again)
                    .map(reading -> messageRows[chunk.rowOfReading()[reading]])
                    .toArray();
            open = chunkOf(chunk.readings().select(again));
            attemptAtLarge = false;
            leftInDoubt = false;
            retry(0, this::stampAndSend, tooSlow());
        }

        private boolean missedItsSecond(Verdicts.Run run) {
            return (run.verdict() == Verdict.LATE || run.verdict() == Verdict.FUTURE)
                    && !(leftInDoubt && run.forgotten());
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
                Integer first =
                        firstRows.putIfAbsent(List.of(timesMs[reading], keyAndSequence(readings, reading)), row);
                if (first != null && !taken.get(first)) {
                    taken.clear(row);
                }
            }
            return taken;
        }

        private void stampAgain() {
            if (visit.abandoned()) {
                giveUp(tooSlow());
            } else {
                stampAndSend();
            }
        }

        private long wantedMs() {
            return arrivalMs == StreamsView.UNKNOWN_CLOCK ? clockMs() : arrivalMs;
        }

        void stampAndSend() {
            long timeMs = wantedMs();
            if (timeMs == StreamsView.UNKNOWN_CLOCK) {
                setTime(needTime, NO_TIME_MS);
                send();
                return;
            }
            var _ = visit.session()
                    .bind(visit.publication(), wish(timeMs), bound, Parcel.this::encodeTimeless)
                    .whenComplete((reply, thrown) -> {
                        if (reply instanceof Stamped times) {
                            sendWith(times);
                        } else {
                            notStamped(reply, thrown, this::stampAgain);
                        }
                    });
        }

        /** Rows that share a time of their own leave it with the session, unless an earlier send has given them another. */
        void enterAndSend() {
            ReadingBatch readings = Objects.requireNonNull(open).readings();
            long[] timesMs = readings.longs(readings.schema().timeColumn());
            BitSet rows = new BitSet(0);
            for (int reading = 0; reading < readings.size(); reading++) {
                rows.set(messageRowOf(reading), timesMs[reading] == timesMs[0]);
            }
            var _ = visit.session()
                    .bind(
                            visit.publication(),
                            new Wish(stream.id(), rows, List.of(), timesMs[0]),
                            false,
                            () -> new byte[0])
                    .whenComplete((reply, thrown) -> {
                        if (reply instanceof Stamped times) {
                            times.stamps().forEach(Parcel.this::replaceOwnTime);
                            bound = stamped();
                            noteEarlierSends(times);
                            send();
                        } else if (Status.FULL.equals(reply)) {
                            send();
                        } else {
                            notStamped(reply, thrown, this::enterAndSend);
                        }
                    });
        }

        private void notStamped(MqttSessions.Reply reply, @Nullable Throwable thrown, Runnable again) {
            SuretyException failure = thrown == null ? ClientSession.failureOf(reply) : Failures.explainIngest(thrown);
            if (failure == null) {
                visit.publication().savedByStamp = true;
                if (reply instanceof MqttSessions.Kept(String reason)) {
                    visit.publication().keptFor = reason;
                }
                finish(null);
            } else if (Status.SUPERSEDED.equals(reply)) {
                giveUp(failure);
            } else {
                retry(Visit.RETRY_MS, again, failure);
            }
        }

        private long clockMs() {
            return publisher.gateway.streams().clockMs(stream.id());
        }

        private void take(Stamped times) {
            times.stamps().forEach(stamp -> setTime(stamp.rows(), stamp.timeMs()));
            bound = true;
            noteEarlierSends(times);
            arrivalMs = StreamsView.UNKNOWN_CLOCK;
        }

        private void sendWith(Stamped times) {
            take(times);
            long latestMs =
                    times.stamps().stream().mapToLong(Stamp::timeMs).max().orElseThrow();
            boolean mayLead = isAllTimeless() && !leftInDoubt;
            var _ = Convoy.form(this, mayLead ? visit.device().keyOrder.behind(this) : List.of())
                    .thenAccept(formed -> {
                        convoy = formed;
                        sendAt(Math.max(latestMs, formed.latestMs()));
                    });
        }

        /** A time that is ahead of the clock is waited for, since it could be `future`. */
        private void sendAt(long latestMs) {
            long nowMs = clockMs();
            if (nowMs != StreamsView.UNKNOWN_CLOCK && latestMs > nowMs) {
                retry(Math.min(latestMs - nowMs, MqttSessions.MAX_LEAD_MS), this::send, tooSlow());
            } else {
                send();
            }
        }

        private void failed(SuretyException failure) {
            if (mustBeSentAgain || (failure instanceof SentBackException && visit.mayBeSentAgain())) {
                giveUp(failure);
            } else if (failure.code().retryable() || failure.code() == ErrorCode.NOT_FOUND) {
                // Even with overload, the rows for another partition may have been saved.
                attemptAtLarge = true;
                // If the stream has gone, the next look at the topics will say so.
                retry(Visit.RETRY_MS, this::send, failure);
            } else {
                finish(publisher.refuse(stream.name(), failure));
            }
        }

        private void retry(long delayMs, Runnable step, SuretyException failure) {
            if (!visit.retry(delayMs, step)) {
                giveUp(failure);
            }
        }

        private void finish(@Nullable Refusal outcome) {
            open = null;
            refusal = outcome;
            over.complete(null);
        }

        private void giveUp(SuretyException unknown) {
            publisher.giveUp(over, stream.name(), unknown);
        }
    }

    static Chunk chunkOf(ReadingBatch readings) {
        return new Chunk(
                readings,
                IntStream.range(0, readings.size()).toArray(),
                List.of(),
                new long[readings.size()],
                List.of());
    }

    private static SuretyException tooSlow() {
        return SuretyException.unavailable("the reading was not saved before its second closed; send it again");
    }
}
