package io.surety.server.mqtt;

import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Stamp;
import io.surety.api.MqttSessions.Stamped;
import io.surety.api.MqttSessions.Status;
import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SentBackException;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.text.Chunk;
import io.surety.text.MessageRows;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One stream's rows of a message, on their way to their verdicts through elections and overload. */
final class Parcel {
    /** A first attempt that was made in a {@link Round}. The verdicts mean nothing if it failed. */
    record Attempt(
            StreamsView.Stream stream,
            Chunk chunk,
            Verdicts verdicts,
            @Nullable SuretyException failure) {}

    private final Publisher publisher;
    private final StreamsView.Stream stream;

    /** Null once all have their verdicts. */
    private @Nullable OpenRows open;

    /** The time to give them, if not the present one. */
    private long arrivalMs = StreamsView.UNKNOWN_CLOCK;

    private boolean streamIsGone;
    private @Nullable Refusal refusal;

    Parcel(Publisher publisher, StreamsView.Stream stream, MessageRows rows, long arrivalMs) {
        this.publisher = publisher;
        this.stream = stream;
        this.arrivalMs = arrivalMs;
        open = new OpenRows(stream, rows);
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

    boolean streamIsGone() {
        return streamIsGone;
    }

    @Nullable
    Refusal refusal() {
        return refusal;
    }

    /** Completes on the visit's loop, and fails if the outcome is unknown. */
    CompletableFuture<Void> deliver(Visit visit) {
        if (open == null) {
            return CompletableFuture.completedFuture(null);
        }
        Attempts attempts = new Attempts(visit, open);
        if (open.anyIsTimeless()) {
            visit.device().stampInTurn(attempts.takeTurn(), attempts.over);
        } else if (visit.publication().holdsId && open.chunk().readings().size() > 0) {
            attempts.enterAndSend();
        } else {
            attempts.send();
        }
        return attempts.over;
    }

    /** Like {@link #deliver}, after an attempt that has been made. */
    CompletableFuture<Void> resume(Visit visit, Attempt first) {
        Attempts attempts = new Attempts(visit, Objects.requireNonNull(open));
        if (first.failure == null) {
            attempts.judged(first.verdicts);
        } else {
            attempts.failed(first.failure);
        }
        return attempts.over;
    }

    /** Those of one visit. */
    private final class Attempts implements Convoy.Member {
        final CompletableFuture<Void> over = new CompletableFuture<>();
        private final Visit visit;
        private final OpenRows rows;
        private boolean attemptAtLarge;
        private boolean mustBeSentAgain;

        /** One of a line of messages for a key cannot wait for others to share its batch. */
        private boolean queued;

        /** Those that share its next attempt. */
        private Convoy convoy = Convoy.NONE;

        /** Of an attempt that an earlier message made for it. */
        private @Nullable CompletableFuture<Verdicts> sharedOutcome;

        Attempts(Visit visit, OpenRows rows) {
            this.visit = visit;
            this.rows = rows;
        }

        /** Joins the line of each key, and gives what starts the attempts. */
        Runnable takeTurn() {
            CompletableFuture<?> turn = visit.device().keyOrder.turnToSave(this, rows.timelessKeys(), over);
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
            return rows.chunk().readings();
        }

        @Override
        public boolean mayFollow() {
            return !rows.bound && rows.areAllTimeless() && visit.session().isNew(visit.publication());
        }

        @Override
        public CompletableFuture<Boolean> stampBy(long latestMs) {
            return visit.session()
                    .bind(visit.publication(), rows.wish(wantedMs()).noLaterThan(latestMs), false, rows::encodeTimeless)
                    .handle((reply, thrown) -> {
                        if (reply instanceof Stamped times && !times.inherited()) {
                            take(times);
                            return true;
                        }
                        // It may have been given a time, which one before it could yet pass. So it takes a new one.
                        rows.bound = thrown != null && !visit.publication().repeated;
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
            Chunk chunk = rows.chunk();
            Arrival since = visit.mayBeSentAgain() ? visit.arrival() : Arrival.now(publisher.gateway);
            boolean prompt = queued && rows.allStamped();
            await(convoy.send(
                    chunk,
                    all -> topics.targetOf(stream).thenCompose(target -> {
                        requireNoRowWasAhead(chunk.readings());
                        return rows.stamped()
                                ? publisher.merger.attempt(target, all, prompt, since)
                                : publisher.merger.save(target, all, prompt, since);
                    })));
            convoy = Convoy.NONE;
        }

        private void await(CompletableFuture<Verdicts> outcome) {
            var _ = outcome.whenCompleteAsync(
                    (verdicts, thrown) -> {
                        if (thrown == null) {
                            judged(verdicts);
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
                    && !rows.allStamped()
                    && (attemptAtLarge || arrival.heldUp())
                    && arrival.anyRowWasAhead(stream.id(), readings)) {
                mustBeSentAgain = true;
                throw Arrival.sendAgain();
            }
        }

        private void judged(Verdicts verdicts) {
            if (attemptAtLarge && verdicts.runs().stream().anyMatch(Verdicts.Run::doubtfulAfterResend)) {
                leaveInDoubt("an earlier attempt may count", verdicts);
            } else if (!rows.stamped()
                    && attemptAtLarge
                    && verdicts.count(Verdict.DUPLICATE) > 0
                    && verdicts.refused() > 0) {
                // A refusal is reported with the counts, and only a device's own resend may find its rows duplicates.
                leaveInDoubt("an earlier attempt may have saved some rows", verdicts);
            } else {
                settle(verdicts);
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

        private void settle(Verdicts verdicts) {
            Verdicts all = rows.settle(verdicts, attemptAtLarge, visit.publication());
            if (all == null) {
                attemptAtLarge = false;
                retry(0, this::stampAndSend, tooSlow());
            } else if (all.refused() == 0) {
                finish(null);
            } else if (rows.stamped()) {
                var _ = publisher
                        .merger
                        .countRefused(stream.id(), all)
                        .thenRunAsync(() -> finish(Refusal.of(stream.name(), all)), visit.loop());
            } else {
                finish(Refusal.of(stream.name(), all));
            }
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
                rows.takeNoTime();
                send();
                return;
            }
            var _ = visit.session()
                    .bind(visit.publication(), rows.wish(timeMs), rows.bound, rows::encodeTimeless)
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
            var _ = visit.session()
                    .bind(visit.publication(), rows.wishForOwnTime(), false, () -> new byte[0])
                    .whenComplete((reply, thrown) -> {
                        if (reply instanceof Stamped times) {
                            rows.takeInsteadOfOwn(times);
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
            rows.take(times);
            arrivalMs = StreamsView.UNKNOWN_CLOCK;
        }

        private void sendWith(Stamped times) {
            take(times);
            long latestMs =
                    times.stamps().stream().mapToLong(Stamp::timeMs).max().orElseThrow();
            boolean mayLead = rows.areAllTimeless() && !times.inherited();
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
                if (failure instanceof SentBackException) {
                    visit.publication().doubt = MessageDoubt.ONCE_FUTURE;
                }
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

    private static SuretyException tooSlow() {
        return SuretyException.unavailable("the reading was not saved before its second closed; send it again");
    }
}
