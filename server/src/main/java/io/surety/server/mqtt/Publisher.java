package io.surety.server.mqtt;

import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.text.Chunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes one message to its verdicts, through elections and overload, and counts those that fail whole. Thread-safe. */
final class Publisher {
    private static final int MAX_ROWS = 10_000;
    private static final long PATIENCE_NS = Duration.ofSeconds(10).toNanos();
    private static final long RETRY_MS = 100;
    private static final long CHECK_INTERVAL_MS = 10;

    private final Gateway gateway;
    private final Merger merger;
    private final ScheduledExecutorService timer;
    private volatile Topics topics;
    private @Nullable CompletableFuture<Void> nextCheck;

    Publisher(Gateway gateway, Merger merger, ScheduledExecutorService timer) {
        this.gateway = gateway;
        this.merger = merger;
        this.timer = timer;
        this.topics = new Topics(gateway, gateway.streams());
    }

    /** Gives a refusal for each stream that did not save all of the message, and fails if that is unknown. Called on the loop. */
    CompletableFuture<List<Refusal>> publish(Message message, MemoryBudget.Lease lease, Executor loop) {
        Delivery delivery = new Delivery(message, lease, loop);
        delivery.attempt(delivery.arrival.streams());
        return delivery.result;
    }

    private Topics topicsOf(StreamsView view) {
        Topics known = topics;
        if (known.version != view.version()) {
            known = new Topics(gateway, view);
            topics = known;
        }
        return known;
    }

    /** Many messages share a check, so that a flood of them costs the node little. */
    private synchronized CompletableFuture<Void> streamsKnown() {
        CompletableFuture<Void> check = nextCheck;
        if (check == null) {
            CompletableFuture<Void> due = new CompletableFuture<>();
            check = due.thenCompose(_ -> startCheck());
            nextCheck = check;
            var _ = timer.schedule(() -> due.complete(null), CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
        return check;
    }

    private synchronized CompletableFuture<Void> startCheck() {
        nextCheck = null;
        return gateway.updateStreams();
    }

    /** One message, which goes to its streams in turn. Its steps run on several threads, but one after another. */
    private final class Delivery {
        final CompletableFuture<List<Refusal>> result = new CompletableFuture<>();
        final Arrival arrival = Arrival.now(gateway);
        private final Message message;
        private final MemoryBudget.Lease lease;
        private final Executor loop;
        private final List<Refusal> refusals = new ArrayList<>(0);
        private final List<Long> streamsDone = new ArrayList<>(1);
        private long arrivalMs = StreamsView.UNKNOWN_CLOCK;
        private boolean streamsAreCurrent;
        private boolean charged;
        private boolean retried;
        private boolean attemptAtLarge;

        Delivery(Message message, MemoryBudget.Lease lease, Executor loop) {
            this.message = message;
            this.lease = lease;
            this.loop = loop;
        }

        /** Each attempt looks at the topics afresh, since a node that was cut off may learn of a change. */
        void attempt(StreamsView view) {
            List<Topics.Destination> destinations = topicsOf(view).destinationsOf(message.topic());
            for (Topics.Destination destination : destinations) {
                if (!streamsDone.contains(destination.stream().id())
                        && deliver(view, destination, destinations.size() == streamsDone.size() + 1)) {
                    return;
                }
            }
            if (!streamsDone.isEmpty()) {
                result.complete(refusals);
            } else if (streamsAreCurrent) {
                refuseUnwanted();
            } else {
                var _ = streamsKnown().whenComplete((_, thrown) -> {
                    streamsAreCurrent = thrown == null;
                    if (thrown == null) {
                        again();
                    } else {
                        retryOrGiveUp(Topics.streamNamedBy(message.topic()), Failures.explainIngest(thrown));
                    }
                });
            }
        }

        private void again() {
            loop.execute(() -> attempt(gateway.streams()));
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
            result.complete(refusals);
        }

        /** Returns false if the stream's mappings find no reading in the message. */
        private boolean deliver(StreamsView view, Topics.Destination destination, boolean last) {
            StreamsView.Stream stream = destination.stream();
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
            var _ = topicsOf(view)
                    .targetOf(stream)
                    .thenCompose(target -> {
                        requireNoRowWasAhead(stream, chunk.readings());
                        return merger.save(target, chunk, false);
                    })
                    .whenComplete((verdicts, thrown) -> {
                        if (thrown == null) {
                            judged(stream, verdicts, last);
                        } else {
                            failed(stream, Failures.explainIngest(thrown), last);
                        }
                    });
            return true;
        }

        private @Nullable Chunk read(Topics.Destination destination, StreamsView view) {
            if (message.packetBytes() > Device.MAX_PACKET_BYTES) {
                throw new SuretyException(
                        ErrorCode.TOO_LARGE, "a message may have " + (Device.MAX_PACKET_BYTES >> 10) + " KiB at most");
            }
            Chunk chunk;
            try {
                chunk = destination.read(message.payload(), () -> arrivalMs(destination.stream(), view), MAX_ROWS + 1);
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

        private void requireNoRowWasAhead(StreamsView.Stream stream, ReadingBatch readings) {
            if ((retried || arrival.heldUp()) && arrival.anyRowWasAhead(stream.id(), readings)) {
                throw giveUp(stream.name(), Arrival.sendAgain());
            }
        }

        private void judged(StreamsView.Stream stream, Verdicts verdicts, boolean last) {
            if (attemptAtLarge && verdicts.runs().stream().anyMatch(Verdicts.Run::doubtfulAfterResend)) {
                giveUp(stream.name(), SuretyException.unavailable("an earlier attempt may count"));
            } else if (retried && verdicts.count(Verdict.DUPLICATE) > 0 && verdicts.refused() > 0) {
                // A refusal is reported with the counts, and only a device's own resend may find its rows duplicates.
                giveUp(stream.name(), SuretyException.unavailable("an earlier attempt may have saved some rows"));
            } else {
                if (verdicts.refused() > 0) {
                    refusals.add(Refusal.of(stream.name(), verdicts));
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
                result.complete(refusals);
            } else {
                streamsDone.add(stream.id());
                charged = false;
                arrivalMs = StreamsView.UNKNOWN_CLOCK;
                again();
            }
        }

        private void refuse(String stream, SuretyException failure) {
            gateway.refusals().countRequest(stream, failure);
            refusals.add(Refusal.of(stream, failure));
        }

        private void retryOrGiveUp(String stream, SuretyException failure) {
            if (result.isDone()) {
                return;
            } else if (arrival.waitedNs() < PATIENCE_NS) {
                retried = true;
                var _ = timer.schedule(this::again, RETRY_MS, TimeUnit.MILLISECONDS);
            } else {
                giveUp(stream, failure);
            }
        }

        private SuretyException giveUp(String stream, SuretyException unknown) {
            gateway.refusals().countRequest(stream, unknown);
            result.completeExceptionally(unknown);
            return unknown;
        }
    }
}
