package io.surety.server.mqtt;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.request.Throttle;
import io.surety.server.request.Throttles;
import io.surety.server.text.Chunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes one message to its verdicts, through elections and overload, and counts those that fail whole. Each of the port's
 * loops has its own.
 */
final class Publisher {
    /** What a message counts for at its stream's throttle, beside its payload. */
    static final int MESSAGE_BYTES = 256;

    private static final int MAX_ROWS = 10_000;
    private static final long PATIENCE_NS = Duration.ofSeconds(10).toNanos();
    private static final long RETRY_MS = 100;
    private static final long CHECK_INTERVAL_MS = 10;

    /** Hears, on the loop, what has become of a message. */
    interface Outcome {
        /** With a refusal for each stream that did not save all of it. */
        void judged(List<Refusal> refusals);

        void unknown(SuretyException cause);
    }

    private final Gateway gateway;
    private final Merger merger;
    private final Throttles throttles;
    private final ScheduledExecutorService loop;
    private Topics topics;
    private @Nullable CompletableFuture<Void> nextCheck;

    Publisher(Gateway gateway, Merger merger, Throttles throttles, ScheduledExecutorService loop) {
        this.gateway = gateway;
        this.merger = merger;
        this.throttles = throttles;
        this.loop = loop;
        this.topics = new Topics(gateway, StreamsView.NONE, throttles);
    }

    void publish(Message message, Pacer pacer, MemoryBudget.Lease lease, Outcome outcome) {
        Arrival arrival = pacer.arrival();
        new Delivery(message, pacer, arrival, lease, outcome)
                .attempt(arrival.streams().version() < topics.version ? gateway.streams() : arrival.streams());
    }

    private Topics topicsOf(StreamsView view) {
        if (topics.version != view.version()) {
            topics = new Topics(gateway, view, throttles);
        }
        return topics;
    }

    /** Many messages share a check, so that a flood of them costs the node little. */
    private CompletableFuture<Void> streamsKnown() {
        CompletableFuture<Void> check = nextCheck;
        if (check == null) {
            CompletableFuture<Void> due = new CompletableFuture<>();
            check = due.thenCompose(_ -> {
                nextCheck = null;
                return gateway.updateStreams();
            });
            nextCheck = check;
            var _ = loop.schedule(() -> due.complete(null), CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
        return check;
    }

    /** One message, which goes to its streams in turn. */
    private final class Delivery {
        private final Message message;
        private final Pacer pacer;
        private final Arrival arrival;
        private final MemoryBudget.Lease lease;
        private final Outcome outcome;
        private final long startedNs = System.nanoTime();
        private List<Refusal> refusals = List.of();
        private List<Long> streamsDone = List.of();
        /** That of the stream to which it is on its way. */
        private @Nullable Throttle throttle;

        private long arrivalMs = StreamsView.UNKNOWN_CLOCK;
        private boolean streamsAreCurrent;
        private boolean charged;
        private boolean retried;
        private boolean attemptAtLarge;

        Delivery(Message message, Pacer pacer, Arrival arrival, MemoryBudget.Lease lease, Outcome outcome) {
            this.message = message;
            this.pacer = pacer;
            this.arrival = arrival;
            this.lease = lease;
            this.outcome = outcome;
        }

        /** Each attempt looks at the topics afresh, since a node that was cut off may learn of a change. */
        void attempt(StreamsView view) {
            List<Topics.Destination> destinations = topicsOf(view).destinationsOf(message.topic());
            for (Topics.Destination destination : destinations) {
                if ((streamsDone.isEmpty()
                                || !streamsDone.contains(
                                        destination.source().stream.id()))
                        && deliver(view, destination, destinations.size() == streamsDone.size() + 1)) {
                    return;
                }
            }
            if (!streamsDone.isEmpty()) {
                finish();
            } else if (streamsAreCurrent) {
                refuseUnwanted();
            } else {
                var _ = streamsKnown()
                        .whenCompleteAsync(
                                (_, thrown) -> {
                                    streamsAreCurrent = thrown == null;
                                    if (thrown == null) {
                                        again();
                                    } else {
                                        retryOrGiveUp(
                                                Topics.streamNamedBy(message.topic()), Failures.explainIngest(thrown));
                                    }
                                },
                                loop);
            }
        }

        private void again() {
            attempt(gateway.streams());
        }

        private void refuseUnwanted() {
            String stream = Topics.streamNamedBy(message.topic());
            refuse(
                    stream,
                    new SuretyException(
                            ErrorCode.NOT_FOUND,
                            stream.isEmpty()
                                    ? "no stream takes this message: its topic is not streams/NAME/csv or"
                                            + " streams/NAME/ndjson, and no stream's mqtt mapping fits it"
                                    : "there is no stream " + stream));
            finish();
        }

        /** Returns false if the stream's mappings find no reading in the message. */
        private boolean deliver(StreamsView view, Topics.Destination destination, boolean last) {
            Topics.Source source = destination.source();
            StreamsView.Stream stream = source.stream;
            Chunk chunk;
            try {
                chunk = read(destination, view);
            } catch (RuntimeException e) {
                // Even after a defect nothing was sent, and the same message would only fail again.
                failed(stream, Failures.explain(e), last);
                return true;
            }
            if (chunk == null) {
                return false;
            }
            pacer.saw(source, Arrival.latestMs(chunk.readings()), startedNs);
            if (throttle == null) {
                throttle = source.throttle;
                throttle.begin(throttledBytes());
            }
            CompletableFuture<Merger.Target> target = source.target();
            if (target.state() != Future.State.SUCCESS) {
                // The chunk will not last, so the message is read again.
                var _ = target.whenCompleteAsync((_, thrown) -> goOn(stream, thrown, last), loop);
            } else if ((retried || arrival.heldUp()) && arrival.anyRowWasAhead(stream.id(), chunk.readings())) {
                giveUp(stream.name(), Arrival.sendAgain());
            } else {
                save(target.resultNow(), stream, chunk, last);
            }
            return true;
        }

        private void goOn(StreamsView.Stream stream, @Nullable Throwable thrown, boolean last) {
            if (thrown == null) {
                again();
            } else {
                failed(stream, Failures.explainIngest(thrown), last);
            }
        }

        private void save(Merger.Target target, StreamsView.Stream stream, Chunk chunk, boolean last) {
            var _ = Failures.attempt(() -> merger.save(target, chunk, false))
                    .whenCompleteAsync(
                            (verdicts, thrown) -> {
                                if (thrown == null) {
                                    judged(stream, verdicts, last);
                                } else {
                                    failed(stream, Failures.explainIngest(thrown), last);
                                }
                            },
                            loop);
        }

        private @Nullable Chunk read(Topics.Destination destination, StreamsView view) {
            if (message.packetBytes() > Device.MAX_PACKET_BYTES) {
                throw new SuretyException(
                        ErrorCode.TOO_LARGE, "a message may have " + (Device.MAX_PACKET_BYTES >> 10) + " KiB at most");
            }
            Chunk chunk;
            try {
                chunk = destination.read(
                        message.payload(), () -> arrivalMs(destination.source().stream, view), MAX_ROWS + 1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (chunk == null) {
                return null;
            } else if (chunk.rows() > MAX_ROWS) {
                throw new SuretyException(ErrorCode.TOO_LARGE, "a message may hold " + MAX_ROWS + " rows at most");
            }
            lease.take(charged ? 0 : Merger.bytesHeldBy(chunk));
            charged = true;
            return chunk;
        }

        /** The same at every attempt, or the node's own retry would count a reading twice. */
        private long arrivalMs(StreamsView.Stream stream, StreamsView view) {
            if (arrivalMs == StreamsView.UNKNOWN_CLOCK) {
                arrivalMs = arrival.streams().clockMs(stream.id());
            }
            if (arrivalMs == StreamsView.UNKNOWN_CLOCK) {
                arrivalMs = view.clockMs(stream.id());
            }
            if (arrivalMs == StreamsView.UNKNOWN_CLOCK) {
                throw new SuretyException(
                        stream.definition().wallClock() ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
                        "the clock of " + stream.name() + " has not started, or this node does not know it yet");
            }
            return arrivalMs;
        }

        private void judged(StreamsView.Stream stream, Verdicts verdicts, boolean last) {
            if (verdicts.runs().isEmpty()) {
                done(stream, last);
            } else if (attemptAtLarge && verdicts.runs().stream().anyMatch(Verdicts.Run::doubtfulAfterResend)) {
                giveUp(stream.name(), SuretyException.unavailable("an earlier attempt may count"));
            } else if (retried && verdicts.count(Verdict.DUPLICATE) > 0 && verdicts.refused() > 0) {
                // A refusal is reported with the counts, and only a device's own resend may find its rows duplicates.
                giveUp(stream.name(), SuretyException.unavailable("an earlier attempt may have saved some rows"));
            } else {
                if (verdicts.refused() > 0) {
                    refusals = with(refusals, Refusal.of(stream.name(), verdicts));
                }
                done(stream, last);
            }
        }

        private void failed(StreamsView.Stream stream, SuretyException failure, boolean last) {
            // If the stream has gone, the next look at the topics will say so.
            if (failure.code().retryable() || failure.code() == ErrorCode.NOT_FOUND) {
                // Even with overload, the message's rows for another partition may have been saved.
                attemptAtLarge = true;
                retryOrGiveUp(stream.name(), failure);
            } else {
                refuse(stream.name(), failure);
                done(stream, last);
            }
        }

        private void done(StreamsView.Stream stream, boolean last) {
            if (last) {
                finish();
            } else {
                leaveThrottle();
                streamsDone = with(streamsDone, stream.id());
                charged = false;
                arrivalMs = StreamsView.UNKNOWN_CLOCK;
                again();
            }
        }

        private void refuse(String stream, SuretyException failure) {
            gateway.refusals().countRequest(stream, failure);
            refusals = with(refusals, Refusal.of(stream, failure));
        }

        private void retryOrGiveUp(String stream, SuretyException failure) {
            if (System.nanoTime() - startedNs < PATIENCE_NS) {
                retried = true;
                var _ = loop.schedule(this::again, RETRY_MS, TimeUnit.MILLISECONDS);
            } else {
                giveUp(stream, failure);
            }
        }

        private void giveUp(String stream, SuretyException unknown) {
            gateway.refusals().countRequest(stream, unknown);
            leaveThrottle();
            outcome.unknown(unknown);
        }

        private void finish() {
            leaveThrottle();
            outcome.judged(refusals);
        }

        private long throttledBytes() {
            return (long) MESSAGE_BYTES + message.payload().length;
        }

        private void leaveThrottle() {
            if (throttle != null) {
                throttle.finish(throttledBytes());
                throttle = null;
            }
        }
    }

    private static <T> List<T> with(List<T> list, T item) {
        List<T> longer = new ArrayList<>(list);
        longer.add(item);
        return longer;
    }
}
