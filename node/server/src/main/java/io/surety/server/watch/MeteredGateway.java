package io.surety.server.watch;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.KeptBatches;
import io.surety.api.NodeAddress;
import io.surety.api.RecordReport;
import io.surety.api.Refusals;
import io.surety.api.ResultQuery;
import io.surety.api.StreamsView;
import io.surety.api.Subscription;
import io.surety.platform.HeapBudget;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.keys.Answer;
import io.surety.query.manifest.Manifest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Counts and times the batches that clients of every protocol send through a node. Nothing is paid for each reading. */
public final class MeteredGateway implements Gateway {
    private final Gateway node;
    private final Counter readings;
    private final Counter unanswered;
    private final Histogram acknowledgement;

    public MeteredGateway(Gateway node, PrometheusRegistry registry) {
        this.node = node;
        readings = Counter.builder()
                .name("surety_readings_total")
                .help("Readings that were sent through this node")
                .labelNames("verdict")
                .withoutExemplars()
                .register(registry);
        for (Verdict verdict : Verdict.values()) {
            readings.initLabelValues(verdict.wireName());
        }
        unanswered = Counter.builder()
                .name("surety_failed_batches_total")
                .help("Batches that got an error in place of verdicts")
                .withoutExemplars()
                .register(registry);
        acknowledgement = Histogram.builder()
                .name("surety_acknowledgement_seconds")
                .help("From this node's taking a batch to its verdicts")
                .unit(Unit.SECONDS)
                .classicOnly()
                .classicUpperBounds(0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5)
                .withoutExemplars()
                .register(registry);
    }

    /** Rows that this node refused itself, and so never reached a partition. */
    public void countRefused(long streamId, List<Verdicts.Run> runs) {
        runs.forEach(run -> readings.labelValues(run.verdict().wireName()).inc(run.size()));
        node.refusals().countReadings(streamId, runs);
    }

    @Override
    public CompletableFuture<Answer> submit(long streamId, int partition, byte[] batch) {
        long startedNs = System.nanoTime();
        return node.submit(streamId, partition, batch).whenComplete((answer, thrown) -> {
            if (thrown == null) {
                count(streamId, answer.verdicts(), startedNs);
            } else if (!isAboutStaleIds(thrown)) {
                unanswered.inc();
            }
        });
    }

    /** The sender mends that by itself, at once. */
    private static boolean isAboutStaleIds(Throwable thrown) {
        return (thrown instanceof CompletionException ? thrown.getCause() : thrown) instanceof SuretyException refusal
                && refusal.code() == ErrorCode.STALE_KEY_IDS;
    }

    private void count(long streamId, Verdicts verdicts, long startedNs) {
        node.refusals().countReadings(streamId, verdicts.runs());
        acknowledgement.observe(Unit.nanosToSeconds(System.nanoTime() - startedNs));
        for (Verdict verdict : Verdict.values()) {
            int count = verdicts.count(verdict);
            if (count > 0) {
                readings.labelValues(verdict.wireName()).inc(count);
            }
        }
    }

    @Override
    public CompletableFuture<Void> form(List<NodeAddress> nodes, boolean singleMachine) {
        return node.form(nodes, singleMachine);
    }

    @Override
    public CompletableFuture<Void> removeNode(String id) {
        return node.removeNode(id);
    }

    @Override
    public CompletableFuture<Void> drainNode(String id, boolean drain) {
        return node.drainNode(id, drain);
    }

    @Override
    public CompletableFuture<Manifest> manifest() {
        return node.manifest();
    }

    @Override
    public CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun) {
        return node.apply(manifest, dryRun);
    }

    @Override
    public CompletableFuture<Void> deleteTask(String name) {
        return node.deleteTask(name);
    }

    @Override
    public CompletableFuture<Void> deleteStream(String name) {
        return node.deleteStream(name);
    }

    @Override
    public CompletableFuture<Void> advanceClock(String stream, long nowMs) {
        return node.advanceClock(stream, nowMs);
    }

    @Override
    public StreamsView streams() {
        return node.streams();
    }

    @Override
    public CompletableFuture<Void> updateStreams() {
        return node.updateStreams();
    }

    @Override
    public KeptBatches kept() {
        return node.kept();
    }

    @Override
    public CompletableFuture<StreamRoute> route(String stream) {
        return node.route(stream);
    }

    @Override
    public CompletableFuture<Subscription> subscribe(String task, ResultQuery query) {
        return node.subscribe(task, query);
    }

    @Override
    public HeapBudget heap() {
        return node.heap();
    }

    @Override
    public Refusals refusals() {
        return node.refusals();
    }

    @Override
    public CompletableFuture<RecordReport> record(long firstMs, long lastMs) {
        return node.record(firstMs, lastMs);
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return node.status();
    }
}
