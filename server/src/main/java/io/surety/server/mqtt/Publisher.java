package io.surety.server.mqtt;

import io.surety.cluster.api.Gateway;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.text.Chunk;
import io.surety.server.text.TextReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes one message to its verdicts, through elections and overload. Thread-safe. */
final class Publisher {
    private static final Pattern TOPIC = Pattern.compile("streams/([^/]+)/(csv|ndjson)(/.*)?");
    private static final int MAX_ROWS = 10_000;
    private static final long ROUTE_LIFE_MS = 1000;
    private static final long PATIENCE_NS = Duration.ofSeconds(10).toNanos();
    private static final long RETRY_MS = 100;

    private final Gateway gateway;
    private final Merger merger;
    private final ScheduledExecutorService timer;
    /** Asking for each message would load the node's main loop. */
    private final Map<String, CompletableFuture<Merger.Target>> targets = new ConcurrentHashMap<>();

    Publisher(Gateway gateway, Merger merger, ScheduledExecutorService timer) {
        this.gateway = gateway;
        this.merger = merger;
        this.timer = timer;
    }

    /** Parses on the given loop. A retryable failure means that the outcome is unknown. */
    CompletableFuture<Verdicts> publish(String topic, byte[] payload, MemoryBudget.Lease lease, Executor loop) {
        Matcher levels = TOPIC.matcher(topic);
        if (!levels.matches()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "the topic must be streams/NAME/csv or streams/NAME/ndjson");
        }
        TextReader.Format format = levels.group(2).equals("csv") ? TextReader.Format.CSV : TextReader.Format.NDJSON;
        Delivery delivery = new Delivery(levels.group(1), format, payload, lease, loop);
        delivery.attempt();
        return delivery.result;
    }

    private CompletableFuture<Merger.Target> targetOf(String stream) {
        CompletableFuture<Merger.Target> known = targets.get(stream);
        if (known != null) {
            return known;
        }
        CompletableFuture<Merger.Target> asked =
                Failures.attempt(() -> gateway.route(stream)).thenApply(Merger.Target::new);
        targets.put(stream, asked);
        var _ = asked.whenComplete((_, thrown) -> {
            var _ = timer.schedule(
                    () -> targets.remove(stream, asked), thrown == null ? ROUTE_LIFE_MS : 0, TimeUnit.MILLISECONDS);
        });
        return asked;
    }

    /** One message. Its steps run on several threads, but one after another. */
    private final class Delivery {
        final CompletableFuture<Verdicts> result = new CompletableFuture<>();
        private final long deadlineNs = System.nanoTime() + PATIENCE_NS;
        private final String stream;
        private final TextReader.Format format;
        private final byte[] payload;
        private final MemoryBudget.Lease lease;
        private final Executor loop;
        private int attempts;
        private boolean attemptAtLarge;

        Delivery(String stream, TextReader.Format format, byte[] payload, MemoryBudget.Lease lease, Executor loop) {
            this.stream = stream;
            this.format = format;
            this.payload = payload;
            this.lease = lease;
            this.loop = loop;
        }

        void attempt() {
            var _ = targetOf(stream)
                    .whenCompleteAsync(
                            (target, thrown) -> {
                                if (thrown == null) {
                                    var _ = Failures.attempt(() -> save(target)).whenComplete(this::answered);
                                } else {
                                    retryOrFail(Failures.explain(thrown), false);
                                }
                            },
                            loop);
        }

        private CompletableFuture<Verdicts> save(Merger.Target target) {
            Chunk chunk;
            try {
                chunk = TextReader.ofMessage(format, payload, target.route().schema())
                        .read(MAX_ROWS + 1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (chunk.rows() > MAX_ROWS) {
                throw new SuretyException(ErrorCode.TOO_LARGE, "a message may hold " + MAX_ROWS + " rows at most");
            }
            lease.take(attempts++ == 0 ? Merger.bytesHeldBy(chunk) : 0);
            return merger.save(target, chunk, false);
        }

        private void answered(Verdicts verdicts, @Nullable Throwable thrown) {
            if (thrown != null) {
                SuretyException failure = Failures.explainIngest(thrown);
                attemptAtLarge |= failure.code() == ErrorCode.UNAVAILABLE;
                // The stream may have been replaced since its route was cached. The next lookup will say.
                retryOrFail(failure, failure.code() == ErrorCode.NOT_FOUND);
            } else if (attemptAtLarge && verdicts.count(Verdict.FUTURE) > 0) {
                // Of all refusals only this one can lapse, and let the other attempt save the reading.
                result.completeExceptionally(SuretyException.unavailable("an earlier attempt might still be saved"));
            } else if (attempts > 1 && verdicts.count(Verdict.DUPLICATE) > 0 && verdicts.refused() > 0) {
                // A refusal is reported with the counts, and only a device's own resend may find its rows duplicates.
                result.completeExceptionally(
                        SuretyException.unavailable("an earlier attempt may have saved some rows"));
            } else {
                result.complete(verdicts);
            }
        }

        private void retryOrFail(SuretyException failure, boolean staleRoute) {
            if ((failure.code().retryable() || staleRoute) && System.nanoTime() - deadlineNs < 0) {
                var _ = timer.schedule(this::attempt, RETRY_MS, TimeUnit.MILLISECONDS);
            } else {
                result.completeExceptionally(failure);
            }
        }
    }
}
