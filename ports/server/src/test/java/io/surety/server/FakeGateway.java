package io.surety.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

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
import io.surety.api.Release;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.StreamsView;
import io.surety.api.Subscription;
import io.surety.api.Ticket;
import io.surety.api.Tokens;
import io.surety.api.UpgradeStatus;
import io.surety.api.Waited;
import io.surety.api.Webhooks;
import io.surety.platform.HeapBudget;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.ScopedId;
import io.surety.protocol.SentBackException;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.Taught;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.TopicMapping;
import io.surety.sql.ManifestCompiler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node with one stream and one task. Nodes that share a map of saved readings act as a cluster. */
final class FakeGateway implements Gateway {
    static final int PARTITIONS = 3;
    static final long TASK_ID = 8;
    static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("home", ColumnType.BIGINT),
                    new Column("load", ColumnType.decimal(9, 3))),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            600_000);

    final Set<Long> awaitedSlides = ConcurrentHashMap.newKeySet();
    final Set<String> awaitedStreams = ConcurrentHashMap.newKeySet();
    final Map<Long, Integer> latecomersBySlide = new ConcurrentHashMap<>();
    final Map<List<Long>, Long> saved;
    final HeapBudget heap = new HeapBudget(4L << 30);
    final Refusals refusals = new Refusals();
    final FakeSessions sessions = new FakeSessions(() -> streams().clockMs(7));
    final FakeKept kept = new FakeKept();
    final AtomicInteger batches = new AtomicInteger();
    final AtomicInteger resultsRead = new AtomicInteger();
    final List<String> calls = new CopyOnWriteArrayList<>();
    final CompletableFuture<Void> subscriptionClosed = new CompletableFuture<>();
    volatile Supplier<CompletableFuture<Void>> beforeIngest = () -> completedFuture(null);
    volatile Supplier<CompletableFuture<Void>> beforeRoute = () -> completedFuture(null);
    volatile Function<Ticket, CompletableFuture<Void>> beforeChange = _ -> completedFuture(null);

    volatile Supplier<CompletableFuture<Void>> beforeRemoval = () -> completedFuture(null);
    volatile Supplier<CompletableFuture<Void>> beforeUpdate = () -> completedFuture(null);
    final AtomicInteger streamsVersion = new AtomicInteger(1);
    volatile long closedBeforeMs;
    volatile long fullBeforeMs = Long.MIN_VALUE;
    volatile long clusterId = 0x1234_5678_9ABC_DEF1L;
    /** The routes to give in place of three equal partitions, any of which then takes any key. */
    volatile List<StreamRoute.Target> targets;
    /** Where the progress lines that open a subscription say that it is, in place of its start. */
    volatile List<String> progress;

    volatile boolean wallClock = true;
    volatile long pausedMs;

    /** The identities that are sent back the next time. */
    final Set<List<Long>> onceFuture = ConcurrentHashMap.newKeySet();

    final Queue<HoldUp> holdUps = new ConcurrentLinkedQueue<>();
    final Queue<Waited> waits = new ConcurrentLinkedQueue<>();
    volatile List<String> nodes = List.of("127.0.0.1:0");
    volatile List<TopicMapping> mappings = List.of();
    volatile int leader;
    volatile boolean tellsStaleIds;

    volatile String staleDetail = "send its keys";
    volatile long horizonMs = Long.MAX_VALUE;
    volatile String lateDetail = "closed";
    volatile boolean serving = true;
    volatile ResultQuery query;
    volatile String padding = "";
    /** Results after this one wait for {@link #afterNewest}. */
    volatile long newest = Long.MAX_VALUE;

    volatile CompletableFuture<byte[]> afterNewest = new CompletableFuture<>();

    FakeGateway() {
        this(new ConcurrentHashMap<>());
    }

    FakeGateway(Map<List<Long>, Long> saved) {
        this.saved = saved;
        refusals.setStreams(Map.of(7L, "readings"));
    }

    @Override
    public long clusterId() {
        return clusterId;
    }

    @Override
    public StreamsView streams() {
        long clockMs = horizonMs - SCHEMA.aheadMs();
        long version = streamsVersion.get();
        List<TopicMapping> mapped = mappings;
        return new StreamsView() {
            @Override
            public long version() {
                return version;
            }

            @Override
            public List<Stream> streams() {
                return List.of(
                        new Stream(7, new StreamDefinition("readings", SCHEMA, wallClock, 0, false, 0, mapped, null)));
            }

            @Override
            public long clockMs(long streamId) {
                return clockMs;
            }

            @Override
            public long clockBeforePauseMs(long streamId) {
                return clockMs - pausedMs;
            }

            @Override
            public long clusterTimeMs() {
                return clockMs;
            }

            @Override
            public long clusterTimeBeforePauseMs() {
                return clockMs - pausedMs;
            }
        };
    }

    @Override
    public CompletableFuture<Void> updateStreams() {
        return beforeUpdate.get();
    }

    @Override
    public Webhooks webhooks() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Tokens tokens() {
        throw new UnsupportedOperationException();
    }

    @Override
    public MqttSessions sessions() {
        return sessions;
    }

    @Override
    public CompletableFuture<byte[]> backupStep(String step, byte[] request) {
        return CompletableFuture.completedFuture(request);
    }

    @Override
    public KeptBatches kept() {
        return kept;
    }

    @Override
    public CompletableFuture<StreamRoute> route(String stream) {
        return stream.equals("readings")
                ? beforeRoute
                        .get()
                        .thenApply(_ -> targets != null
                                ? new StreamRoute(7, SCHEMA, targets, nodes)
                                : StreamRoute.even(
                                        7, SCHEMA, Collections.nCopies(PARTITIONS, nodes.get(leader)), nodes))
                : failedFuture(new SuretyException(ErrorCode.NOT_FOUND, "no stream " + stream));
    }

    @Override
    public CompletableFuture<Verdicts> ingest(long streamId, int partition, byte[] encoded, @Nullable Waited waited) {
        batches.incrementAndGet();
        Optional.ofNullable(waited).ifPresent(waits::add);
        return beforeIngest.get().thenApplyAsync(_ -> judge(partition, ReadingBatch.decode(SCHEMA, encoded)));
    }

    @Override
    public CompletableFuture<Taught> ingestAndTeach(
            long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        if (NumberedFormat.isNumbered(batch)) {
            return CompletableFuture.failedFuture(new SuretyException(ErrorCode.STALE_IDS, staleDetail));
        }
        return ingest(streamId, partition, batch, waited)
                .thenApply(verdicts -> new Taught(verdicts, tellsStaleIds ? new int[verdicts.rows()] : Taught.NO_IDS));
    }

    private Verdicts judge(int partition, ReadingBatch batch) {
        List<Integer> sentBack = new ArrayList<>();
        Verdicts.Builder verdicts = new Verdicts.Builder();
        for (int row = 0; row < batch.size(); row++) {
            if (targets == null && batch.partitionOf(row, PARTITIONS) != partition) {
                throw new SuretyException(ErrorCode.BAD_REQUEST, "wrong partition");
            }
            long load = batch.longs(2)[row];
            List<Long> identity = List.of(batch.longs(0)[row], batch.longs(1)[row]);
            if (batch.longs(0)[row] < closedBeforeMs && !saved.containsKey(identity)) {
                verdicts.add(row, Verdict.LATE, lateDetail);
                continue;
            }
            if (batch.longs(0)[row] > horizonMs && !saved.containsKey(identity)) {
                verdicts.add(row, Verdict.FUTURE, "ahead");
                continue;
            }
            if (batch.longs(0)[row] < fullBeforeMs && !saved.containsKey(identity)) {
                verdicts.add(row, Verdict.OVER_RATE, "full");
                continue;
            }
            if (onceFuture.remove(identity)) {
                sentBack.add(row);
                continue;
            }
            Long earlier = saved.putIfAbsent(identity, load);
            if (earlier != null) {
                verdicts.add(row, earlier == load ? Verdict.DUPLICATE : Verdict.CONFLICT, "seen");
            }
        }
        if (!sentBack.isEmpty()) {
            throw new SentBackException(verdicts.build(batch.size()), sentBack);
        }
        return verdicts.build(batch.size());
    }

    @Override
    public CompletableFuture<Void> senderWaits(long streamId, int partition, List<Long> slides, HoldUp holdUp) {
        awaitedSlides.addAll(slides);
        holdUps.add(holdUp);
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> devicesCameBack(long streamId, long slide, int devices) {
        latecomersBySlide.merge(slide, devices, Integer::sum);
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Declaration> declareProgress(
            String stream, String sender, long through, @Nullable Long stamp) {
        return note("declare " + stream + " " + sender + " " + through).thenApply(_ -> new Declaration(through, 0));
    }

    @Override
    public CompletableFuture<Void> dismissSender(String stream, String sender) {
        return note("dismiss " + stream + " " + sender);
    }

    @Override
    public CompletableFuture<Void> senderTurnedAway(String stream) {
        awaitedStreams.add(stream);
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Subscription> subscribe(String task, ResultQuery asked) {
        query = asked;
        if (asked.from() != null && asked.from() < 100) {
            return failedFuture(new ResultsGoneException(100));
        }
        return completedFuture(new Subscription() {
            private long next = asked.from() == null ? 100 : asked.from();
            private final Iterator<String> positions = Objects.requireNonNullElse(
                            progress, List.of(Long.toString(next)))
                    .iterator();

            @Override
            public CompletableFuture<byte[]> next() {
                if (asked.tracking().progress() && positions.hasNext()) {
                    String line = "{\"task_id\":\"%x\",\"from\":%s}\n"
                            .formatted(ScopedId.of(clusterId, TASK_ID), positions.next());
                    return completedFuture(line.getBytes(StandardCharsets.UTF_8));
                } else if (asked.until() != null && next > asked.until()) {
                    return completedFuture(new byte[0]);
                } else if (next > newest) {
                    return afterNewest;
                }
                resultsRead.incrementAndGet();
                String line = "{\"task\":\"" + task + "\",\"window_end\":" + next + padding + "}\n";
                next += asked.step();
                return completedFuture(line.getBytes(StandardCharsets.UTF_8));
            }

            @Override
            public void close() {
                subscriptionClosed.complete(null);
            }
        });
    }

    volatile BiFunction<String, PastQuery, CompletableFuture<PastLines>> onRead =
            (stream, _) -> CompletableFuture.failedFuture(new SuretyException(ErrorCode.NOT_FOUND, stream));

    @Override
    public CompletableFuture<PastLines> read(String stream, PastQuery query) {
        return onRead.apply(stream, query);
    }

    @Override
    public CompletableFuture<Subscription> query(TaskDefinition task, long from, long until, Ticket ticket) {
        return subscribe(
                "query", new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
    }

    @Override
    public HeapBudget heap() {
        return heap;
    }

    @Override
    public Refusals refusals() {
        return refusals;
    }

    @Override
    public CompletableFuture<RecordReport> record(long firstMs, long lastMs) {
        return completedFuture(new RecordReport(firstMs, lastMs, List.of(), List.of(), List.of()));
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return completedFuture(new ClusterStatus(
                new NodeAddress("n1", "url", "ingest", "peer"),
                serving,
                serving,
                serving ? List.of() : List.of("catching up"),
                "c",
                true,
                1,
                3,
                120,
                1,
                "n1",
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                0));
    }

    @Override
    public CompletableFuture<Manifest> manifest() {
        return completedFuture(new Manifest(List.of(), List.of()));
    }

    @Override
    public CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun, boolean giveUp, Ticket ticket) {
        return note("apply " + dryRun, ticket)
                .thenApply(_ -> new Applied(
                        manifest.streams().stream()
                                .map(stream -> new Applied.Change(stream.name(), "created", null))
                                .toList(),
                        manifest.tasks().stream()
                                .map(task -> new Applied.Change(task.name(), "created", null))
                                .toList()));
    }

    @Override
    public CompletableFuture<Void> form(List<NodeAddress> members, boolean singleMachine, Redundancy redundancy) {
        return note("form " + members.getFirst().peer() + " " + singleMachine);
    }

    @Override
    public CompletableFuture<List<String>> removeNodes(List<String> ids, boolean dryRun) {
        return beforeRemoval
                .get()
                .thenCompose(_ -> note((dryRun ? "plan to remove " : "remove ") + String.join(" and ", ids)))
                .thenApply(_ -> List.of());
    }

    @Override
    public CompletableFuture<Ticket> ticket() {
        return completedFuture(new Ticket(ThreadLocalRandom.current().nextLong(), 1));
    }

    @Override
    public CompletableFuture<Ticket.Since> since(Ticket ticket) {
        return completedFuture(new Ticket.Since(new Applied(List.of(), List.of()), null));
    }

    @Override
    public CompletableFuture<UpgradeStatus> upgradeStatus() {
        return CompletableFuture.completedFuture(
                new UpgradeStatus(1, List.of(new UpgradeStatus.Member("n1", Release.UNNAMED)), null));
    }

    @Override
    public CompletableFuture<UpgradeStatus> finalizeUpgrade() {
        return upgradeStatus();
    }

    @Override
    public CompletableFuture<Void> survive(Redundancy redundancy, Ticket ticket) {
        return note("survive " + redundancy.survive() + " " + redundancy.computing(), ticket);
    }

    @Override
    public CompletableFuture<Void> drainNode(String id, boolean drain, Ticket ticket) {
        return note((drain ? "drain " : "keep ") + id, ticket);
    }

    @Override
    public CompletableFuture<Applied> deleteTask(String name, Ticket ticket) {
        return note("delete task " + name, ticket).thenApply(_ -> new Applied(List.of(), List.of()));
    }

    @Override
    public CompletableFuture<Void> deleteStream(String name, Ticket ticket) {
        return note("delete stream " + name, ticket);
    }

    @Override
    public CompletableFuture<Void> confirmTable(String name, Ticket ticket) {
        return note("confirm " + name, ticket);
    }

    @Override
    public CompletableFuture<ClockState> moveClock(String stream, ClockMove move, Ticket ticket) {
        return note("clock " + stream + " " + move.nowMs(), ticket)
                .thenApply(_ -> new ClockState(null, move.seal(), List.of()));
    }

    private CompletableFuture<Void> note(String call, Ticket ticket) {
        return beforeChange.apply(ticket).thenCompose(_ -> note(call));
    }

    private CompletableFuture<Void> note(String call) {
        calls.add(call);
        return completedFuture(null);
    }

    void mapBy(String declared) {
        mappings = ManifestCompiler.compile("""
                streams:
                  readings:
                    columns: {ts: TIMESTAMP, home: BIGINT, load: "DECIMAL(9,3)"}
                    time: ts
                    key: [home]
                    lateness: 5s
                    mqtt: [%s]
                """.formatted(declared), new Manifest(List.of(), List.of()))
                .streams()
                .getFirst()
                .mqtt();
    }
}
