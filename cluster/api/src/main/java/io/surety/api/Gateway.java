package io.surety.api;

import io.surety.platform.HeapBudget;
import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.Taught;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a node offers its clients, whatever their protocol. Any thread may call it. Futures complete on the node's loops,
 * within seconds, and fail with {@link SuretyException}.
 */
public interface Gateway {
    /** Forms a cluster of these nodes, this one among them. Refused if any of them already belongs to one. */
    CompletableFuture<Void> form(List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy);

    default CompletableFuture<Void> form(List<NodeAddress> nodes, boolean singleMachine) {
        return form(nodes, singleMachine, Redundancy.usualFor(nodes.size()));
    }

    /**
     * Declares that some nodes will never return, so that the others stop waiting for them and rebuild their copies. It is
     * all or none. Completes with a sentence for each group that may lose something.
     */
    CompletableFuture<List<String>> removeNodes(List<String> ids, boolean dryRun);

    default CompletableFuture<List<String>> removeNode(String id) {
        return removeNodes(List.of(id), false);
    }

    /** For one of the changes below. Those that are given none take their own. */
    CompletableFuture<Ticket> ticket();

    CompletableFuture<Ticket.Since> since(Ticket ticket);

    /** Starts moving everything off a node, or with false calls that off. The status shows when it is drained. */
    CompletableFuture<Void> drainNode(String id, boolean drain, Ticket ticket);

    default CompletableFuture<Void> drainNode(String id, boolean drain) {
        return ticket().thenCompose(ticket -> drainNode(id, drain, ticket));
    }

    /** Changes what the cluster is to survive. A raised setting holds once the status says that it could lose so many. */
    CompletableFuture<Void> survive(Redundancy redundancy, Ticket ticket);

    default CompletableFuture<Void> survive(Redundancy redundancy) {
        return ticket().thenCompose(ticket -> survive(redundancy, ticket));
    }

    CompletableFuture<UpgradeStatus> upgradeStatus();

    /** Raises the cluster to the level of the release that every member runs. No node can go back afterwards. */
    CompletableFuture<UpgradeStatus> finalizeUpgrade();

    CompletableFuture<Manifest> manifest();

    /**
     * The ticket must have been taken before the {@link #manifest} that this one was compiled against was read.
     *
     * @param giveUp whether a lowered {@code retain} may drop results or readings
     */
    CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun, boolean giveUp, Ticket ticket);

    default CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun, Ticket ticket) {
        return apply(manifest, dryRun, false, ticket);
    }

    /** Only for a manifest that holds whatever else is applied meanwhile. */
    default CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun) {
        return Ticket.renewing(this::ticket, ticket -> apply(manifest, dryRun, ticket));
    }

    /** Returns the results and history that went with it. */
    CompletableFuture<Applied> deleteTask(String name, Ticket ticket);

    default CompletableFuture<Applied> deleteTask(String name) {
        return ticket().thenCompose(ticket -> deleteTask(name, ticket));
    }

    CompletableFuture<Void> deleteStream(String name, Ticket ticket);

    default CompletableFuture<Void> deleteStream(String name) {
        return ticket().thenCompose(ticket -> deleteStream(name, ticket));
    }

    /** Declares that a table lacks none of its changes any more, which ends the gaps of its joins. */
    CompletableFuture<Void> confirmTable(String name, Ticket ticket);

    /** Starts, advances or seals a manual clock. Completes once every partition would judge by it. */
    CompletableFuture<ClockState> moveClock(String stream, ClockMove move, Ticket ticket);

    default CompletableFuture<Void> advanceClock(String stream, long nowMs, Ticket ticket) {
        return moveClock(stream, ClockMove.to(nowMs), ticket).thenAccept(_ -> {});
    }

    default CompletableFuture<Void> advanceClock(String stream, long nowMs) {
        return ticket().thenCompose(ticket -> advanceClock(stream, nowMs, ticket));
    }

    /** 0 until this node belongs to a cluster. It never changes after that. */
    long clusterId();

    /** Costs next to nothing, and is always answered. */
    StreamsView streams();

    /** Completes once {@link #streams} has every change that was answered before this call. */
    CompletableFuture<Void> updateStreams();

    KeptBatches kept();

    /** One step of `surety backup` or `surety restore`, in the bytes that those commands and the node share. */
    CompletableFuture<byte[]> backupStep(String step, byte[] request);

    MqttSessions sessions();

    Webhooks webhooks();

    Tokens tokens();

    CompletableFuture<StreamRoute> route(String stream);

    /** Saves one partition's encoded {@link ReadingBatch}, finding its leader and riding out a short failover. */
    CompletableFuture<Verdicts> ingest(long streamId, int partition, byte[] batch, @Nullable Waited waited);

    /**
     * Like {@link #ingest}, and tells the ids of the batch's keys where it can. Only this takes a {@link NumberedFormat}, so a
     * sender that may not name every key is served by the other, which answers one with {@code stale_ids}.
     */
    default CompletableFuture<Taught> ingestAndTeach(
            long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        return ingest(streamId, partition, batch, waited).thenApply(verdicts -> new Taught(verdicts, Taught.NO_IDS));
    }

    /** For a batch that has just come in, or that had no row in the future when it did. */
    default CompletableFuture<Verdicts> ingest(long streamId, int partition, byte[] batch) {
        return ingest(streamId, partition, batch, null);
    }

    /** Notes that a sender is held up with a partition's readings of these slides. Under {@code outage} they stay open for a while. */
    CompletableFuture<Void> senderWaits(long streamId, int partition, List<Long> slides, HoldUp holdUp);

    /** Notes that a sender was turned away with readings that nobody has read. Under {@code outage} no slide closes for a while. */
    CompletableFuture<Void> senderTurnedAway(String stream);

    /** Notes that so many new connections began with an old slide. Under {@code outage} it waits for the rest of a crowd. */
    CompletableFuture<Void> devicesCameBack(long streamId, long slide, int devices);

    /**
     * Enrols a sender, and notes that all its readings before an epoch second have verdicts. Under {@code outage}, later slides
     * stay open for it.
     *
     * @param stamp that of an earlier answer, or 0 to get one. Only the present one enrols. Null enrols in any case.
     */
    CompletableFuture<Declaration> declareProgress(String stream, String sender, long through, @Nullable Long stamp);

    /** The same with no stamp. Completes with the most that the sender is known to have declared. */
    default CompletableFuture<Long> declareProgress(String stream, String sender, long through) {
        return declareProgress(stream, sender, through, null)
                .thenApply(declared -> Objects.requireNonNull(declared.through()));
    }

    /** Ends a sender's enrolment, if it has one, and with that every wait for it. */
    CompletableFuture<Void> dismissSender(String stream, String sender);

    CompletableFuture<Subscription> subscribe(String task, ResultQuery query);

    /** Reads a stream or table back. Only closed seconds are read, so the same query always gives the same lines. */
    CompletableFuture<PastLines> read(String stream, PastQuery query);

    /**
     * The results that a task would have given from one window_end through another. The query runs until they are read or closed.
     *
     * @param ticket as for {@link #apply}
     */
    CompletableFuture<Subscription> query(TaskDefinition task, long from, long until, Ticket ticket);

    /** The budget to which requests and replies are charged. */
    HeapBudget heap();

    /** Where servers count what they refuse to save. */
    Refusals refusals();

    /** The record of the whole periods in which these two times fall, in epoch milliseconds, and of those between. */
    CompletableFuture<RecordReport> record(long firstMs, long lastMs);

    /** Never fails. */
    CompletableFuture<ClusterStatus> status();
}
