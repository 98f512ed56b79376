package io.surety.cluster;

import io.surety.api.Applied;
import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.api.ClusterStatus;
import io.surety.api.Declaration;
import io.surety.api.Gateway;
import io.surety.api.KeptBatches;
import io.surety.api.MqttSessions;
import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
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
import io.surety.backup.CaptureFiles;
import io.surety.backup.Staging;
import io.surety.backup.StepServer;
import io.surety.cluster.gateway.BackupRequests;
import io.surety.cluster.gateway.ClientRequests;
import io.surety.cluster.gateway.StatusReport;
import io.surety.cluster.gateway.TokenRequests;
import io.surety.cluster.gateway.WebhookRequests;
import io.surety.cluster.kept.KeptRequests;
import io.surety.cluster.sessions.SessionRequests;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.requests.Queries;
import io.surety.control.catalog.requests.Request;
import io.surety.control.removal.MapFile;
import io.surety.dataflow.feed.FullDisk;
import io.surety.dataflow.load.BatchQueue;
import io.surety.mesh.Async;
import io.surety.mesh.Formation;
import io.surety.mesh.Messenger;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.HoldUp;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.Taught;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node of a cluster, as its servers see it. */
public final class Node implements Gateway {
    private final Platform platform;
    private final Loop loop;

    /** However many are sent, only one at a time waits ahead of the peers' pings. */
    private final BatchQueue batches;

    private final Messenger messenger;
    private final Formation formation;
    private final NodeSettings settings;
    private final Refusals refusals = new Refusals();
    private final StepServer backupSteps;
    private final Staging staging;
    private volatile @Nullable Member member;

    private Node(Platform platform, NodeSettings settings) {
        this.platform = platform;
        this.loop = platform.mainLoop();
        this.batches = new BatchQueue("node " + settings.address().id(), loop, platform.clock());
        this.messenger = new Messenger(platform, settings.address(), settings.release());
        this.formation = new Formation(platform, messenger, settings.seeds());
        this.settings = settings;
        this.backupSteps = new StepServer(platform);
        this.staging = new Staging(platform, settings.address(), formation, backupSteps);
        BackupRequests.serve(backupSteps, loop, () -> member().servingWith(), this::clusterId);
    }

    /** Does some tenths of a second of {@link #start}'s work that need no platform, so that another core can meanwhile make one. */
    public static void prepare() {
        var _ = Json.MAPPER.readerFor(ControlState.class);
    }

    /** Starts a node on a platform. It runs until the platform stops; stopping is always a crash, with or without {@link #leave}. */
    public static Node start(Platform platform, NodeSettings settings) {
        ControlState last = FullDisk.isFull(platform.disk()) ? new MapFile(platform).state() : null;
        if (last != null) {
            // It refuses a directory of another level, from which nothing may be deleted.
            var _ = Formation.storedOn(platform.disk());
            FullDisk.makeRoom(
                    platform.disk(), settings.address().id(), last.map().feeds(), last.map()::replicasOf);
        }
        Node node = new Node(platform, settings);
        node.staging.whenFormed(node::becomeMember);
        node.loop.execute(node.formation::start);
        return node;
    }

    /** For before a planned stop, so that it starts again sooner. It goes on serving meanwhile, and may never be done. */
    public CompletableFuture<Void> shortenLogs() {
        return Async.call(loop, () -> member == null ? CompletableFuture.completedFuture(null) : member.shortenLogs());
    }

    /** Tells its peers that it is about to stop, so that it can start again while one of them is down. */
    public CompletableFuture<Boolean> leave() {
        return Async.call(loop, () -> member == null ? CompletableFuture.completedFuture(false) : member.leave());
    }

    @Override
    public CompletableFuture<Void> form(List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy) {
        return done(Async.call(loop, () -> formation.form(nodes, singleMachine, redundancy)));
    }

    @Override
    public CompletableFuture<List<String>> removeNodes(List<String> ids, boolean dryRun) {
        return Async.call(loop, () -> member().control().removeNodes(ids, dryRun));
    }

    @Override
    public CompletableFuture<Ticket> ticket() {
        return serve(ClientRequests::ticket);
    }

    @Override
    public CompletableFuture<Ticket.Since> since(Ticket ticket) {
        return serve(requests -> requests.since(ticket));
    }

    @Override
    public CompletableFuture<Void> survive(Redundancy redundancy, Ticket ticket) {
        return done(serve(requests -> requests.survive(redundancy, ticket)));
    }

    @Override
    public CompletableFuture<UpgradeStatus> upgradeStatus() {
        return serve(_ -> member().upgrades().status());
    }

    @Override
    public CompletableFuture<UpgradeStatus> finalizeUpgrade() {
        return serve(_ -> member().upgrades().finalizeUpgrade());
    }

    @Override
    public CompletableFuture<Void> drainNode(String id, boolean drain, Ticket ticket) {
        return done(serve(requests -> requests.drainNode(id, drain, ticket)));
    }

    @Override
    public CompletableFuture<Manifest> manifest() {
        return serve(ClientRequests::manifest);
    }

    @Override
    public CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun, boolean giveUp, Ticket ticket) {
        return serve(requests -> requests.apply(manifest, dryRun, giveUp, ticket));
    }

    @Override
    public CompletableFuture<Applied> deleteTask(String name, Ticket ticket) {
        return serve(requests -> requests.deleteTask(name, ticket));
    }

    @Override
    public CompletableFuture<Void> deleteStream(String name, Ticket ticket) {
        return done(serve(requests -> requests.deleteStream(name, ticket)));
    }

    @Override
    public CompletableFuture<Void> confirmTable(String name, Ticket ticket) {
        return done(serve(requests -> requests.confirmTable(name, ticket)));
    }

    @Override
    public CompletableFuture<ClockState> moveClock(String stream, ClockMove move, Ticket ticket) {
        return serve(requests -> requests.moveClock(stream, move, ticket));
    }

    @Override
    public long clusterId() {
        return member == null ? 0 : formation.identity().clusterId();
    }

    @Override
    public StreamsView streams() {
        Member known = member;
        return known == null ? StreamsView.NONE : known.streams();
    }

    @Override
    public CompletableFuture<Void> updateStreams() {
        return done(serve(_ -> member().control().current()));
    }

    @Override
    public Webhooks webhooks() {
        return new WebhookRequests(
                loop, () -> member().services(), () -> member().requests(), () -> member().webhookProgress());
    }

    @Override
    public Tokens tokens() {
        Member known = member;
        return new TokenRequests(loop, known == null ? null : known.services(), () -> member().requests());
    }

    @Override
    public MqttSessions sessions() {
        return new SessionRequests(loop, () -> member().servingWith());
    }

    @Override
    public CompletableFuture<byte[]> backupStep(String step, byte[] request) {
        return backupSteps.call(step, request);
    }

    @Override
    public KeptBatches kept() {
        return new KeptRequests(loop, () -> member().servingWith());
    }

    @Override
    public CompletableFuture<StreamRoute> route(String stream) {
        return serve(requests -> requests.route(stream));
    }

    @Override
    public CompletableFuture<Verdicts> ingest(long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        return batches.call(() -> member().requests().ingest(streamId, partition, batch, waited));
    }

    @Override
    public CompletableFuture<Taught> ingestAndTeach(
            long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        return batches.call(() -> member().requests().ingest(streamId, partition, batch, waited, true));
    }

    @Override
    public CompletableFuture<Void> senderWaits(long streamId, int partition, List<Long> slides, HoldUp holdUp) {
        return Async.call(loop, () -> member().senderWaits(streamId, partition, slides, holdUp));
    }

    @Override
    public CompletableFuture<Void> devicesCameBack(long streamId, long slide, int devices) {
        return serve(requests -> requests.devicesCameBack(streamId, slide, devices));
    }

    @Override
    public CompletableFuture<Declaration> declareProgress(
            String stream, String sender, long through, @Nullable Long stamp) {
        return serve(requests -> requests.declareProgress(stream, sender, through, stamp));
    }

    @Override
    public CompletableFuture<Void> dismissSender(String stream, String sender) {
        return done(serve(requests -> requests.dismissSender(stream, sender)));
    }

    @Override
    public CompletableFuture<Void> senderTurnedAway(String stream) {
        return serve(requests -> requests.senderTurnedAway(stream));
    }

    @Override
    public CompletableFuture<Subscription> subscribe(String task, ResultQuery query) {
        return serve(requests -> requests.subscribe(task, query));
    }

    @Override
    public CompletableFuture<PastLines> read(String stream, PastQuery query) {
        return serve(requests -> requests.past().start(stream, query));
    }

    @Override
    public CompletableFuture<Subscription> query(TaskDefinition task, long from, long until, Ticket ticket) {
        return serve(
                requests -> requests.queries().start(new Queries.Question(task, from, until, new Request(ticket))));
    }

    @Override
    public HeapBudget heap() {
        return platform.heap();
    }

    @Override
    public Refusals refusals() {
        return refusals;
    }

    @Override
    public CompletableFuture<RecordReport> record(long firstMs, long lastMs) {
        return serve(requests -> requests.record(firstMs, lastMs));
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return Async.call(
                loop,
                () -> member == null
                        ? CompletableFuture.completedFuture(StatusReport.unformed(
                                messenger.self(),
                                formation.whyUnformed(),
                                platform.disk().freeBytes()))
                        : member.status());
    }

    private void becomeMember() {
        member = new Member(platform, messenger, formation, settings, refusals);
        CaptureFiles.serve(member.links(), member.control());
    }

    private Member member() {
        if (member == null) {
            throw SuretyException.unavailable("this node belongs to no cluster yet");
        }
        return member;
    }

    private <T> CompletableFuture<T> serve(Function<ClientRequests, CompletableFuture<T>> request) {
        return Async.call(loop, () -> request.apply(member().requests()));
    }

    private static CompletableFuture<Void> done(CompletableFuture<?> future) {
        return future.thenAccept(_ -> {});
    }
}
