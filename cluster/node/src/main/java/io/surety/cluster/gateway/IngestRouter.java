package io.surety.cluster.gateway;

import io.surety.api.StreamsView;
import io.surety.api.Waited;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.services.RefusalCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.view.ControlView;
import io.surety.ingest.Receipt;
import io.surety.ingest.Stamp;
import io.surety.ingest.log.SentBatch;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.SentBackException;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.Taught;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each reading of a batch to the partition that owns its key and slide. Nearly always that is the one addressed,
 * and the batch passes through unread. Around a split it is decoded and shared out. Called on the main loop.
 */
final class IngestRouter {
    private static final long PATIENCE_MS = 2_000;
    private static final long RETRY_DELAY_MS = 15;

    /** Other senders' verdicts wait meanwhile. */
    private static final long FORGET_PATIENCE_MS = 500;

    /** For a second's rounding, and clocks that differ. */
    private static final long CLOCK_SLACK_MS = 2_000;

    /** An older sighting of a wall clock is no ground for a refusal: it may be from a node that was behind, or from before an outage. */
    private static final long FRESH_SIGHTING_MS = 5_000;

    private static final Waited.OnTheWay NOT_SAID = new Waited.OnTheWay(Sighting.NONE, false);

    /** Large batches are retried less often, or carrying them would starve the election that they wait for. */
    private static final int RETRY_BYTES_A_MS = 4000;

    private final Links links;
    private final ControlView control;
    private final Stalls stalls;

    IngestRouter(Links links, ControlView control) {
        this.links = links;
        this.control = control;
        this.stalls = new Stalls(links, control);
    }

    CompletableFuture<Taught> ingest(
            StreamEntry stream, int number, byte[] batch, @Nullable Waited waited, boolean teaches) {
        Stalls.Moment beforeStall = stalls.beforeRecent();
        Stalls.Moment earliest = stalls.earliestArrival();
        Stalls.Moment latest = stalls.now();
        if (waited instanceof Waited.InNode(KnownStreams view, boolean whole)) {
            // A dense file has rows between any two looks at the clock, and would be handed back at every try.
            boolean hitch = view.now().monotonicMs() - view.earliestArrival().monotonicMs() >= Stalls.LEAST_HITCH_MS;
            Stalls.Moment arrived = hitch || !whole ? view.earliestArrival() : view.now();
            earliest = arrived.monotonicMs() < earliest.monotonicMs() ? arrived : earliest;
            latest = whole ? view.now() : latest;
        }
        Delivery delivery = new Delivery(
                stream, links.platform().workerLoop(number), earliest, latest, waited, beforeStall != null);
        Stamp stamp = delivery.stamp(beforeStall == null ? stalls.now() : beforeStall);
        PartitionEntry addressed = stream.partition(number)
                .filter(partition ->
                        ownsAllOpenSlides(stream, partition, stamp.sent().clockMs()))
                .orElse(null);
        if (NumberedFormat.isNumbered(batch) && (addressed == null || !teaches)) {
            return CompletableFuture.failedFuture(SentBatch.staleIds());
        }
        CompletableFuture<Receipt> receipt = addressed != null
                ? delivery.send(addressed, batch, stamp, teaches)
                : Async.call(delivery.loop, () -> delivery.shareOut(delivery.decode(batch), stamp));
        return receipt.thenCompose(first -> {
            Supplier<ReadingBatch> rows = () -> delivery.read(batch, first);
            return delivery.withoutMisrouted(first, addressed, rows)
                    .thenCompose(routed -> delivery.settle(routed, rows))
                    .thenCompose(settled -> delivery.confirmFuture(settled.verdicts(), rows)
                            // Checked last, since a slow disk or worker can hold a batch for longer than a lease.
                            .thenCompose(_ -> control.current())
                            .thenCompose(state -> delivery.answer(find(state, stream.id()), settled, rows)))
                    .thenApply(verdicts -> new Taught(verdicts, first.lesson().ids()));
        });
    }

    /** Safe on any loop. */
    StreamsView streams() {
        return stalls.streams();
    }

    private static StreamEntry find(ControlState state, long streamId) {
        return state.map().stream(streamId)
                .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "the stream was deleted"));
    }

    /** A partition hands back any row that is not its own, so this only saves work, but for {@link ParentsTombstones}. */
    private static boolean ownsAllOpenSlides(StreamEntry stream, PartitionEntry partition, long clockMs) {
        long closed = stream.schema().ofTable()
                ? ParentsTombstones.surelyDueThrough(stream, clockMs)
                : stream.schema().closedThrough(clockMs);
        return partition.current() && partition.after() <= closed;
    }

    /** Its clock is {@link ClusterClock#UNKNOWN}, which is before any other, if the node did not know it. */
    private static Stamp.Known knownAt(StreamEntry stream, Stalls.Moment moment) {
        ControlState state = moment.state();
        StreamEntry entry = state.map().stream(stream.id()).orElse(stream);
        return new Stamp.Known(state.clockMs(entry, moment.clusterTimeMs()), entry.adopted());
    }

    private static Stamp.Known requireTimeAt(StreamEntry stream, Stalls.Moment moment) {
        Stamp.Known known = knownAt(stream, moment);
        if (known.clockMs() == ClusterClock.UNKNOWN) {
            throw SuretyException.unavailable("this node does not know the time of " + stream.name() + " yet");
        }
        return known;
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }

    /**
     * One client's batch on its way, in rounds. A round begins only when every attempt of the last is answered. Its
     * {@link Stamp} says which rows it may save.
     */
    private final class Delivery {
        private final StreamEntry stream;
        private final Loop loop;
        private final Stalls.Moment earliestArrival;
        private final Stalls.Moment latestArrival;
        private final Waited.OnTheWay said;
        private final boolean byTicket;
        private final long deadlineMs = nowMs() + PATIENCE_MS;

        /** Its sender may have given up, so it gets no second round, which would judge by a later clock. */
        private final boolean heldUp;

        Delivery(
                StreamEntry stream,
                Loop loop,
                Stalls.Moment earliestArrival,
                Stalls.Moment latestArrival,
                @Nullable Waited waited,
                boolean heldUp) {
            this.said = switch (waited) {
                case Waited.OnTheWay own -> own;
                case Waited.SinceTicket(Sighting taken) -> new Waited.OnTheWay(taken, true);
                case null, default -> NOT_SAID;
            };
            this.byTicket = waited instanceof Waited.SinceTicket;
            this.earliestArrival = earliestArrival;
            this.latestArrival = latestArrival;
            this.stream = stream;
            this.loop = loop;
            this.heldUp = heldUp;
        }

        Stamp stamp(Stalls.Moment sentAt) {
            Stamp.Known sent = requireTimeAt(stream, sentAt);
            // A node often hears of a new time just after the batch that was sent for it.
            boolean prompt = nowMs() - earliestArrival.monotonicMs() < Stalls.LEAST_HITCH_MS;
            Stamp.Known arrived = prompt ? sent : knownAt(stream, earliestArrival);
            return new Stamp(
                    sent,
                    new Stamp.Known(
                            Math.min(arrived.clockMs(), said.since().clockMs()),
                            Math.min(arrived.adopted(), said.since().adopted())),
                    // A view of a manual clock may have been old, so it proves nothing about what was in the future.
                    sightedWhole() || (stream.definition().wallClock() && !prompt) ? begunByMs() : Long.MAX_VALUE,
                    !said.since().equals(Sighting.NONE));
        }

        /** Whether the sighting shows the true clock at a time when the sender had every row. */
        private boolean sightedWhole() {
            long sightedMs = said.since().clockMs();
            return said.whole()
                    && !said.since().equals(Sighting.NONE)
                    && (stream.definition().wallClock()
                            ? sightedMs >= arrivalMs() - FRESH_SIGHTING_MS
                            : sightedMs != ClusterClock.UNKNOWN);
        }

        /** A time by which every row was on its way. Under a manual clock, only a sighting gives one. */
        private long begunByMs() {
            long sightedMs = sightedWhole() ? said.since().clockMs() : Long.MAX_VALUE;
            return stream.definition().wallClock() ? Math.min(sightedMs, arrivalMs()) : sightedMs;
        }

        private long arrivalMs() {
            return requireTimeAt(stream, latestArrival).clockMs();
        }

        /** A partition calls the rows of others invalid, so only then need the batch be read. */
        CompletableFuture<Receipt> withoutMisrouted(
                Receipt receipt, @Nullable PartitionEntry addressed, Supplier<ReadingBatch> batch) {
            return addressed == null || receipt.verdicts().count(Verdict.INVALID) == 0
                    ? CompletableFuture.completedFuture(receipt)
                    : Async.call(
                            loop,
                            () -> CompletableFuture.completedFuture(
                                    Misrouted.handBack(receipt, addressed.keys(), batch.get())));
        }

        CompletableFuture<Receipt> send(PartitionEntry partition, byte[] batch, Stamp stamp) {
            return send(partition, batch, stamp, false);
        }

        CompletableFuture<Receipt> send(PartitionEntry partition, byte[] batch, Stamp stamp, boolean teaches) {
            return links.leaders()
                    .call(
                            stream.groupOf(partition.number()),
                            partition.placement().replicas(),
                            deadlineMs - nowMs(),
                            batch.length / RETRY_BYTES_A_MS,
                            PartitionCalls.INGEST,
                            new PartitionCalls.Send(stamp, batch, teaches))
                    .thenApply(reply -> {
                        Receipt receipt = reply.value();
                        Verdicts verdicts = receipt.verdicts();
                        // The sender knows of one attempt only. A lost one may have saved the duplicates, and might
                        // yet save what is in the future or was handed back.
                        if (reply.resent()
                                && (verdicts.count(Verdict.DUPLICATE) + verdicts.count(Verdict.FUTURE) > 0
                                        || !receipt.elsewhere().isEmpty()
                                        || mayHaveForgotten(
                                                verdicts, stamp.sent().clockMs()))) {
                            throw SuretyException.unavailable("the partition changed leader");
                        }
                        return receipt;
                    });
        }

        /** Whether a row that was saved in this round could be past the stream's memory already. */
        private boolean mayHaveForgotten(Verdicts verdicts, long roundBeganMs) {
            return verdicts.runs().stream().anyMatch(Verdicts.Run::forgotten)
                    && requireTimeAt(stream, stalls.now()).clockMs() - roundBeganMs + CLOCK_SLACK_MS
                            >= stream.schema().rememberMs();
        }

        CompletableFuture<Receipt> shareOut(ReadingBatch batch, Stamp stamp) {
            StreamEntry latest = find(control.state(), stream.id());
            List<CompletableFuture<Receipt>> shown =
                    ParentsTombstones.of(latest, batch, stamp.sent().clockMs()).stream()
                            .map(part -> send(
                                    latest.partition(part.partition()).orElseThrow(),
                                    part.readings().encode(),
                                    stamp))
                            .toList();
            return shown.isEmpty()
                    ? shareOut(latest, batch, stamp)
                    : Async.then(loop, Async.all(loop, shown), _ -> shareOut(latest, batch, stamp));
        }

        private CompletableFuture<Receipt> shareOut(StreamEntry latest, ReadingBatch batch, Stamp stamp) {
            List<ReadingBatch.Part> parts = split(latest, batch);
            List<CompletableFuture<Receipt>> answers = parts.stream()
                    .map(part -> send(
                            latest.partition(part.partition()).orElseThrow(),
                            part.readings().encode(),
                            stamp))
                    .toList();
            // Other parts may still be running, which a reply of overload would deny.
            return Async.recover(loop, Async.all(loop, answers), refusal -> Async.unavailable(refusal.detail()))
                    .thenApply(all -> {
                        Receipt.Builder whole = new Receipt.Builder(batch.size());
                        IntStream.range(0, parts.size())
                                .forEach(index -> whole.scatter(
                                        all.get(index), parts.get(index).sourceRows()));
                        return whole.build();
                    });
        }

        /** Gets verdicts for the rows that were handed back. */
        CompletableFuture<Receipt> settle(Receipt receipt, Supplier<ReadingBatch> batch) {
            if (receipt.elsewhere().isEmpty()) {
                return CompletableFuture.completedFuture(receipt);
            }
            int[] rows =
                    receipt.elsewhere().stream().mapToInt(Integer::intValue).toArray();
            // Either this node or the partition has yet to hear of a fence, or this node of the time.
            return Async.then(
                            loop,
                            Async.delay(loop, RETRY_DELAY_MS),
                            _ -> nextRound(batch.get().select(rows)))
                    .thenApply(receipt::followedBy);
        }

        /** No more rounds follow, so rows that were sent back can now be left to their sender's next try. */
        CompletableFuture<Verdicts> answer(StreamEntry latest, Receipt receipt, Supplier<ReadingBatch> batch) {
            if (receipt.sentBack().isEmpty()) {
                return CompletableFuture.completedFuture(receipt.verdicts());
            }
            int[] rows = receipt.sentBack().stream().mapToInt(Integer::intValue).toArray();
            return Async.call(
                            loop,
                            () -> Async.all(
                                    loop,
                                    split(latest, batch.get().select(rows)).stream()
                                            .map(part -> forget(
                                                    latest.partition(part.partition())
                                                            .orElseThrow(),
                                                    part.readings()))
                                            .toList()))
                    // If that has failed, the next try is sent back too.
                    .handle((_, _) -> {
                        throw new SentBackException(receipt.verdicts(), receipt.sentBack());
                    });
        }

        private CompletableFuture<Boolean> forget(PartitionEntry partition, ReadingBatch rows) {
            return links.leaders()
                    .call(
                            stream.groupOf(partition.number()),
                            partition.placement().replicas(),
                            FORGET_PATIENCE_MS,
                            RefusalCalls.FORGET,
                            rows.encode())
                    .thenApply(reply -> reply.value());
        }

        private CompletableFuture<Receipt> nextRound(ReadingBatch batch) {
            if (byTicket
                    && nowMs() > deadlineMs
                    && batch.latestMs() > said.since().clockMs()) {
                throw new SuretyException(
                        ErrorCode.STALE_TICKET,
                        "some readings may have been refused as future since the ticket was taken; send the request again"
                                + " with one from POST /v1/tickets?stream=" + stream.name());
            }
            return heldUp || nowMs() > deadlineMs
                    ? Async.unavailable(
                            "a partition of " + stream.name() + " is being split or changed, or the batch was held up")
                    : shareOut(batch, stamp(stalls.now())).thenCompose(receipt -> settle(receipt, () -> batch));
        }

        /**
         * A partition's clock may be behind that of a node which has taken in an earlier attempt, and will let it save the
         * row. A manual clock may be far behind, so only the controller knows how far any node can have come.
         */
        CompletableFuture<Verdicts> confirmFuture(Verdicts verdicts, Supplier<ReadingBatch> batch) {
            if (verdicts.count(Verdict.FUTURE) == 0) {
                return CompletableFuture.completedFuture(verdicts);
            }
            CompletableFuture<Long> newestMs = stream.definition().wallClock() || sightedWhole()
                    ? CompletableFuture.completedFuture(begunByMs())
                    : Async.call(links.platform().mainLoop(), control::refresh)
                            .thenApply(_ -> requireTimeAt(stream, stalls.now()).clockMs());
            return Async.map(loop, newestMs, clockMs -> {
                long lastMs = clockMs + stream.schema().aheadMs();
                long[] timesMs = batch.get().longs(stream.schema().timeColumn());
                if (verdicts.runs().stream()
                        .filter(run -> run.verdict() == Verdict.FUTURE)
                        .flatMapToInt(run -> IntStream.rangeClosed(run.first(), run.last()))
                        .anyMatch(row -> timesMs[row] <= lastMs)) {
                    throw SuretyException.unavailable(
                            "the clock of " + stream.name() + " has just reached some readings");
                }
                return verdicts;
            });
        }

        /** Only the leader knows a numbered batch's keys, so then only {@link Receipt#rowsToRead} are right. */
        ReadingBatch read(byte[] batch, Receipt first) {
            if (!NumberedFormat.isNumbered(batch)) {
                return decode(batch);
            }
            int[] rows = first.rowsToRead();
            int[] places = new int[first.verdicts().rows()];
            for (int place = 0; place < rows.length; place++) {
                places[rows[place]] = place;
            }
            return decode(first.lesson().rowsToRead()).select(places);
        }

        ReadingBatch decode(byte[] batch) {
            try {
                return ReadingBatch.decode(stream.schema(), batch);
            } catch (MalformedBytesException malformed) {
                throw new SuretyException(ErrorCode.BAD_REQUEST, "the batch is malformed: " + malformed.getMessage());
            }
        }
    }

    /** A row goes to the current partition of its key, or to the ancestor that owns its slide, while that exists. */
    private static List<ReadingBatch.Part> split(StreamEntry stream, ReadingBatch batch) {
        List<PartitionEntry> all = stream.partitions();
        List<Integer> numbers = all.stream().map(PartitionEntry::number).toList();
        List<PartitionEntry> current = stream.currentPartitions();
        Routing routing = new Routing(current.stream().map(PartitionEntry::keys).toList());
        int[] indexOfRange = current.stream()
                .mapToInt(partition -> Collections.binarySearch(numbers, partition.number()))
                .toArray();
        int[] indexOfParent = all.stream()
                .mapToInt(partition -> partition.parent() == null
                        ? -1
                        : Collections.binarySearch(numbers, partition.parent().number()))
                .toArray();
        long[] timesMs = batch.longs(stream.schema().timeColumn());
        return batch.split(numbers, row -> {
            int index = indexOfRange[routing.rangeOf(batch.hashOf(row))];
            while (StreamSchema.slideOf(timesMs[row]) <= all.get(index).after() && indexOfParent[index] >= 0) {
                index = indexOfParent[index];
            }
            return index;
        });
    }
}
