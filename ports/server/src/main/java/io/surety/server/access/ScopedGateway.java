package io.surety.server.access;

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
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.api.UpgradeStatus;
import io.surety.api.Waited;
import io.surety.api.Webhooks;
import io.surety.platform.HeapBudget;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.Taught;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.server.request.Failures;
import io.surety.server.watch.MeteredGateway;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node as the holder of an issued token may use it. Every call is narrowed or refused, and a new one will not compile until it is. */
record ScopedGateway(MeteredGateway node, ScopedCaller caller) implements Gateway {
    private TokenScope scope() {
        return caller.scope();
    }

    private Sight sight() {
        return new Sight(scope(), caller.known());
    }

    private <T> CompletableFuture<T> call(Reach reach, String name, Supplier<CompletableFuture<T>> call) {
        return censored(caller.ifInForce(() -> {
            reach.require(scope(), name);
            return call.get();
        }));
    }

    private <T> CompletableFuture<T> censored(CompletableFuture<T> answer) {
        return answer.exceptionally(thrown -> {
            throw caller.told(Failures.explain(thrown));
        });
    }

    private static SuretyException refused() {
        return Reach.NONE.refusal("");
    }

    @Override
    public long clusterId() {
        return node.clusterId();
    }

    @Override
    public StreamsView streams() {
        return Sight.of(scope(), node.streams());
    }

    @Override
    public CompletableFuture<Void> updateStreams() {
        return call(Reach.ANY, "", node::updateStreams);
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return call(Reach.ANY, "", node::status).thenApply(status -> sight().of(status));
    }

    @Override
    public CompletableFuture<RecordReport> record(long firstMs, long lastMs) {
        return call(Reach.ANY, "", () -> node.record(firstMs, lastMs)).thenApply(record -> sight().of(record));
    }

    @Override
    public CompletableFuture<Manifest> manifest() {
        return call(Reach.ANY, "", node::manifest).thenApply(whole -> sight().of(whole));
    }

    @Override
    public CompletableFuture<Ticket> ticket() {
        return call(Reach.ANY, "", node::ticket);
    }

    @Override
    public CompletableFuture<Ticket.Since> since(Ticket ticket) {
        return call(Reach.APPLY_SOME, "", () -> node.since(ticket)).thenApply(since -> {
            Applied own = since.own();
            return new Ticket.Since(sight().of(since.all()), own == null ? null : sight().of(own));
        });
    }

    @Override
    public CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun, boolean giveUp, Ticket ticket) {
        return call(Reach.APPLY_SOME, "", () -> {
                    caller.requireWithin(manifest);
                    manifest.streams().forEach(this::requireNoNewMapping);
                    return node.apply(manifest, dryRun, giveUp, ticket);
                })
                .thenApply(applied -> sight().of(applied));
    }

    /** A new mapping could copy the messages that are meant for other streams. */
    private void requireNoNewMapping(StreamDefinition stream) {
        boolean keepsMappings = node.streams().streams().stream()
                .anyMatch(running -> running.name().equals(stream.name())
                        && running.definition().mqtt().containsAll(stream.mqtt()));
        if (!stream.mqtt().isEmpty() && !keepsMappings) {
            throw new SuretyException(ErrorCode.FORBIDDEN, "a new mqtt mapping needs the admin token");
        }
    }

    @Override
    public CompletableFuture<Applied> deleteTask(String name, Ticket ticket) {
        // Afterwards the names of what went with it are not known.
        Sight before = sight();
        return call(Reach.APPLY_NAME, name, () -> node.deleteTask(name, ticket)).thenApply(before::of);
    }

    @Override
    public CompletableFuture<Void> deleteStream(String name, Ticket ticket) {
        return call(Reach.APPLY_NAME, name, () -> node.deleteStream(name, ticket));
    }

    @Override
    public CompletableFuture<StreamRoute> route(String stream) {
        return call(Reach.SEND_NAME, stream, () -> node.route(stream));
    }

    @Override
    public CompletableFuture<Verdicts> ingest(long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        String key = scope().key();
        return sendTo(
                streamId,
                schema -> key == null
                        ? node.ingest(streamId, partition, batch, waited)
                        : ingestOwn(streamId, partition, new OneKey(key), decode(schema, batch), waited));
    }

    /** An id can name any key of its partition, so a token for one key is taught none, and none is taken from it. */
    @Override
    public CompletableFuture<Taught> ingestAndTeach(
            long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        return scope().key() == null
                ? sendTo(streamId, _ -> node.ingestAndTeach(streamId, partition, batch, waited))
                : Gateway.super.ingestAndTeach(streamId, partition, batch, waited);
    }

    private <T> CompletableFuture<T> sendTo(long streamId, Function<StreamSchema, CompletableFuture<T>> send) {
        return call(
                Reach.SEND_SOME,
                "",
                () -> send.apply(streams().streams().stream()
                        .filter(stream -> stream.id() == streamId)
                        .findFirst()
                        .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "there is no such stream any more"))
                        .definition()
                        .schema()));
    }

    private static ReadingBatch decode(StreamSchema schema, byte[] batch) {
        try {
            if (NumberedFormat.isNumbered(batch)) {
                throw new SuretyException(ErrorCode.STALE_IDS, "a token for one key cannot send ids; send the keys");
            }
            return ReadingBatch.decode(schema, batch);
        } catch (MalformedBytesException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the batch is malformed: " + e.getMessage());
        }
    }

    /** The rows are encoded again, so that what is sent is what was checked. */
    private CompletableFuture<Verdicts> ingestOwn(
            long streamId, int partition, OneKey key, ReadingBatch batch, @Nullable Waited waited) {
        int[] own = key.rowsIn(batch);
        String detail = OneKey.refusalIn(batch.schema());
        Verdicts.Builder all = new Verdicts.Builder();
        IntStream.range(0, batch.size())
                .filter(row -> Arrays.binarySearch(own, row) < 0)
                .forEach(row -> all.add(row, Verdict.INVALID, detail));
        List<Verdicts.Run> foreign = all.build(batch.size()).runs();
        CompletableFuture<Verdicts> judged = own.length == 0
                ? CompletableFuture.completedFuture(Verdicts.allSaved(0))
                : node.ingest(streamId, partition, batch.select(own).encode(), waited);
        return judged.thenCompose(verdicts -> node.countRefused(streamId, foreign)
                .thenApply(_ -> all.scatter(verdicts, own).build(batch.size())));
    }

    /** One key's word does not hold a second open for all. */
    @Override
    public CompletableFuture<Void> senderWaits(long streamId, int partition, List<Long> slides, HoldUp holdUp) {
        return sendTo(
                streamId,
                _ -> scope().key() == null
                        ? node.senderWaits(streamId, partition, slides, holdUp)
                        : CompletableFuture.completedFuture(null));
    }

    @Override
    public CompletableFuture<Declaration> declareProgress(
            String stream, String sender, long through, @Nullable Long stamp) {
        return call(Reach.SEND_EVERY_KEY, stream, () -> node.declareProgress(stream, sender, through, stamp));
    }

    @Override
    public CompletableFuture<Void> dismissSender(String stream, String sender) {
        return call(Reach.SEND_EVERY_KEY, stream, () -> node.dismissSender(stream, sender));
    }

    @Override
    public CompletableFuture<Subscription> subscribe(String task, ResultQuery query) {
        String key = scope().key();
        return call(Reach.READ_NAME, task, () -> {
            if (key == null) {
                return node.subscribe(task, query).thenApply(lines -> guarded(lines, same -> same));
            }
            long id = idByOwnKey(task);
            ResultQuery own = query.of(new OneKey(key).narrow(query.key()), id);
            if (query.tracking().taskId() != null && query.tracking().taskId() != id) {
                throw noTask(task);
            }
            return node.subscribe(task, own)
                    .thenApply(lines -> guarded(lines, piece -> {
                        // A revision may group by another column of the same name.
                        if (idByOwnKey(task) != id) {
                            throw noTask(task);
                        }
                        return OneKey.censor(piece);
                    }));
        });
    }

    private long idByOwnKey(String task) {
        return caller.known().idIfByOwnKey(task, scope()).orElseThrow(() -> noTask(task));
    }

    private static SuretyException noTask(String task) {
        return new SuretyException(
                ErrorCode.NOT_FOUND, "there is no task " + task + " whose rows are by this token's key column");
    }

    @Override
    public CompletableFuture<PastLines> read(String stream, PastQuery query) {
        String key = scope().key();
        return call(Reach.READ_STREAM, stream, () -> {
                    List<String> own = key == null ? query.key() : new OneKey(key).narrow(query.key());
                    return node.read(
                            stream,
                            switch (query) {
                                case PastQuery.Readings asked ->
                                    new PastQuery.Readings(asked.fromMs(), asked.untilMs(), own);
                                case PastQuery.Rows asked -> new PastQuery.Rows(asked.asOfMs(), own);
                            });
                })
                .thenApply(past -> new PastLines(
                        past.streamId(),
                        past.untilMs(),
                        past.gap(),
                        past.doubts(),
                        guarded(past.lines(), same -> same)));
    }

    @Override
    public CompletableFuture<Subscription> query(TaskDefinition task, long from, long until, Ticket ticket) {
        return call(Reach.QUERY, "", () -> {
                    caller.requireWithin(new Manifest(List.of(), List.of(task)));
                    return node.query(task, from, until, ticket);
                })
                .thenApply(lines -> guarded(lines, same -> same));
    }

    /** No line passes that was made after the token ended. */
    private Subscription guarded(Subscription lines, UnaryOperator<byte[]> narrow) {
        return new Subscription() {
            @Override
            public CompletableFuture<byte[]> next() {
                return censored(lines.next()
                        .thenCompose(piece ->
                                caller.ifInForce(() -> CompletableFuture.completedFuture(narrow.apply(piece)))));
            }

            @Override
            public CompletableFuture<Boolean> dropped() {
                return lines.dropped();
            }

            @Override
            public List<Long> inputIds() {
                return lines.inputIds();
            }

            @Override
            public void close() {
                lines.close();
            }
        };
    }

    @Override
    public CompletableFuture<Void> form(List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy) {
        throw refused();
    }

    @Override
    public CompletableFuture<List<String>> removeNodes(List<String> ids, boolean dryRun) {
        throw refused();
    }

    @Override
    public CompletableFuture<Void> drainNode(String id, boolean drain, Ticket ticket) {
        throw refused();
    }

    @Override
    public CompletableFuture<Void> survive(Redundancy redundancy, Ticket ticket) {
        throw refused();
    }

    @Override
    public CompletableFuture<UpgradeStatus> upgradeStatus() {
        throw refused();
    }

    @Override
    public CompletableFuture<UpgradeStatus> finalizeUpgrade() {
        throw refused();
    }

    @Override
    public CompletableFuture<Void> confirmTable(String name, Ticket ticket) {
        throw refused();
    }

    @Override
    public CompletableFuture<ClockState> moveClock(String stream, ClockMove move, Ticket ticket) {
        throw refused();
    }

    @Override
    public CompletableFuture<byte[]> backupStep(String step, byte[] request) {
        throw refused();
    }

    @Override
    public CompletableFuture<Void> senderTurnedAway(String stream) {
        throw refused();
    }

    @Override
    public CompletableFuture<Void> devicesCameBack(long streamId, long slide, int devices) {
        throw refused();
    }

    @Override
    public KeptBatches kept() {
        throw refused();
    }

    @Override
    public MqttSessions sessions() {
        throw refused();
    }

    @Override
    public Webhooks webhooks() {
        throw refused();
    }

    @Override
    public Tokens tokens() {
        throw refused();
    }

    @Override
    public HeapBudget heap() {
        throw refused();
    }

    @Override
    public Refusals refusals() {
        throw refused();
    }
}
