package io.surety.server.watch;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.surety.api.Applied;
import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.api.ClusterStatus;
import io.surety.api.Declaration;
import io.surety.api.Gateway;
import io.surety.api.KeptBatches;
import io.surety.api.MqttSessions;
import io.surety.api.NodeAddress;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.api.RecordReport;
import io.surety.api.Redundancy;
import io.surety.api.Refusals;
import io.surety.api.ResultQuery;
import io.surety.api.StreamsView;
import io.surety.api.Subscription;
import io.surety.api.Ticket;
import io.surety.api.Tokens;
import io.surety.api.UpgradeStatus;
import io.surety.api.Waited;
import io.surety.api.Webhooks;
import io.surety.platform.HeapBudget;
import io.surety.protocol.HoldUp;
import io.surety.protocol.SentBackException;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.Taught;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

    /** Rows that this node refused itself, or that were tentative. Their sender is answered after the future. */
    public CompletableFuture<Boolean> countRefused(long streamId, List<Verdicts.Run> runs) {
        runs.forEach(run -> readings.labelValues(run.verdict().wireName()).inc(run.size()));
        node.refusals().countReadings(streamId, runs);
        return savedIfAnyIn(runs);
    }

    @Override
    public CompletableFuture<Verdicts> ingest(long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        return ingest(streamId, partition, batch, waited, new BitSet(0));
    }

    @Override
    public CompletableFuture<Taught> ingestAndTeach(
            long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        return counted(
                streamId,
                new BitSet(0),
                () -> node.ingestAndTeach(streamId, partition, batch, waited),
                Taught::verdicts);
    }

    /** Leaves the refusals of tentative rows to {@link #countRefused}, since they need not be final. */
    public CompletableFuture<Verdicts> ingest(
            long streamId, int partition, byte[] batch, @Nullable Waited waited, BitSet tentative) {
        return counted(
                streamId, tentative, () -> node.ingest(streamId, partition, batch, waited), verdicts -> verdicts);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed at once.
    private <T> CompletableFuture<T> counted(
            long streamId, BitSet tentative, Supplier<CompletableFuture<T>> send, Function<T, Verdicts> verdictsOf) {
        long startedNs = System.nanoTime();
        return send.get()
                .handle((answer, thrown) -> thrown == null
                        ? count(streamId, verdictsOf.apply(answer), 0, tentative, startedNs)
                                .thenApply(_ -> answer)
                        : countFailure(streamId, thrown, tentative, startedNs)
                                .thenCompose(_ -> CompletableFuture.<T>failedFuture(thrown)))
                .thenCompose(counted -> counted);
    }

    private CompletableFuture<Boolean> savedIfAnyIn(List<Verdicts.Run> runs) {
        return runs.stream().anyMatch(run -> run.verdict().refused())
                ? node.refusals().saved()
                : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<Boolean> countFailure(long streamId, Throwable thrown, BitSet tentative, long startedNs) {
        unanswered.inc();
        return (thrown instanceof CompletionException ? thrown.getCause() : thrown) instanceof SentBackException partly
                ? count(streamId, partly.verdicts(), partly.rows().size(), tentative, startedNs)
                : CompletableFuture.completedFuture(true);
    }

    /** Senders are answered after the future. */
    private CompletableFuture<Boolean> count(
            long streamId, Verdicts verdicts, int sentBack, BitSet tentative, long startedNs) {
        acknowledgement.observe(Unit.nanosToSeconds(System.nanoTime() - startedNs));
        for (Verdict verdict : Verdict.values()) {
            int count = verdicts.count(verdict) - (verdict == Verdict.SAVED ? sentBack : 0);
            if (count > 0 && !verdict.refused()) {
                readings.labelValues(verdict.wireName()).inc(count);
            }
        }
        List<Verdicts.Run> refused = new ArrayList<>();
        for (Verdicts.Run run : verdicts.runs()) {
            int left = tentative.isEmpty()
                    ? 0
                    : tentative.get(run.first(), run.last() + 1).cardinality();
            if (run.verdict().refused() && left < run.size()) {
                refused.add(new Verdicts.Run(run.first(), run.last() - left, run.verdict(), run.detail()));
            }
        }
        return refused.isEmpty() ? CompletableFuture.completedFuture(true) : countRefused(streamId, refused);
    }

    @Override
    public CompletableFuture<Void> form(List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy) {
        return node.form(nodes, singleMachine, redundancy);
    }

    @Override
    public CompletableFuture<List<String>> removeNodes(List<String> ids, boolean dryRun) {
        return node.removeNodes(ids, dryRun);
    }

    @Override
    public CompletableFuture<Ticket> ticket() {
        return node.ticket();
    }

    @Override
    public CompletableFuture<Ticket.Since> since(Ticket ticket) {
        return node.since(ticket);
    }

    @Override
    public CompletableFuture<UpgradeStatus> upgradeStatus() {
        return node.upgradeStatus();
    }

    @Override
    public CompletableFuture<UpgradeStatus> finalizeUpgrade() {
        return node.finalizeUpgrade();
    }

    @Override
    public CompletableFuture<Void> survive(Redundancy redundancy, Ticket ticket) {
        return node.survive(redundancy, ticket);
    }

    @Override
    public CompletableFuture<Void> drainNode(String id, boolean drain, Ticket ticket) {
        return node.drainNode(id, drain, ticket);
    }

    @Override
    public CompletableFuture<Manifest> manifest() {
        return node.manifest();
    }

    @Override
    public CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun, boolean giveUp, Ticket ticket) {
        return node.apply(manifest, dryRun, giveUp, ticket);
    }

    @Override
    public CompletableFuture<Applied> deleteTask(String name, Ticket ticket) {
        return node.deleteTask(name, ticket);
    }

    @Override
    public CompletableFuture<Void> deleteStream(String name, Ticket ticket) {
        return node.deleteStream(name, ticket);
    }

    @Override
    public CompletableFuture<Void> confirmTable(String name, Ticket ticket) {
        return node.confirmTable(name, ticket);
    }

    @Override
    public CompletableFuture<ClockState> moveClock(String stream, ClockMove move, Ticket ticket) {
        return node.moveClock(stream, move, ticket);
    }

    @Override
    public long clusterId() {
        return node.clusterId();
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
    public Webhooks webhooks() {
        return node.webhooks();
    }

    @Override
    public Tokens tokens() {
        return node.tokens();
    }

    @Override
    public MqttSessions sessions() {
        return node.sessions();
    }

    @Override
    public CompletableFuture<byte[]> backupStep(String step, byte[] request) {
        return node.backupStep(step, request);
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
    public CompletableFuture<Void> senderWaits(long streamId, int partition, List<Long> slides, HoldUp holdUp) {
        return node.senderWaits(streamId, partition, slides, holdUp);
    }

    @Override
    public CompletableFuture<Void> devicesCameBack(long streamId, long slide, int devices) {
        return node.devicesCameBack(streamId, slide, devices);
    }

    @Override
    public CompletableFuture<Declaration> declareProgress(
            String stream, String sender, long through, @Nullable Long stamp) {
        return node.declareProgress(stream, sender, through, stamp);
    }

    @Override
    public CompletableFuture<Void> dismissSender(String stream, String sender) {
        return node.dismissSender(stream, sender);
    }

    @Override
    public CompletableFuture<Void> senderTurnedAway(String stream) {
        return node.senderTurnedAway(stream);
    }

    @Override
    public CompletableFuture<Subscription> subscribe(String task, ResultQuery query) {
        return node.subscribe(task, query);
    }

    @Override
    public CompletableFuture<PastLines> read(String stream, PastQuery query) {
        return node.read(stream, query);
    }

    @Override
    public CompletableFuture<Subscription> query(TaskDefinition task, long from, long until, Ticket ticket) {
        return node.query(task, from, until, ticket);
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
