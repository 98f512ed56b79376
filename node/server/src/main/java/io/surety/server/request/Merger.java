package io.surety.server.request;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Ticks;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.merge.Send;
import io.surety.protocol.wire.Frame;
import io.surety.server.text.Chunk;
import io.surety.server.watch.MeteredGateway;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Merges small requests from every connection into few batches, since a call to a partition costs far more than a row.
 * All partitions' batches leave together, just before each of the nodes' ticks, so that they share the waking of every thread on their way. What
 * waits here, and what is unanswered, is bounded by its senders' leases. Thread-safe.
 */
public final class Merger {
    /** How long before the nodes' tick the batches leave, to be encoded and to reach their leaders. */
    private static final long LEAD_MS = 6;

    /** A partition with so many batches unanswered gets a larger one later, and not more of them. */
    private static final int MAX_UNANSWERED = 2;

    /** A batch that takes this long may be stuck, and holds up no other. */
    public static final Duration OVERDUE = Duration.ofMillis(200);

    private static final int ROW_OVERHEAD_BYTES = 32;

    /** A stream's route, with its lookup table built. */
    public record Target(StreamRoute route, Routing routing, int maxRows) {
        public Target(StreamRoute route) {
            this(route, route.routing(), Frame.maxRows(route.schema()));
        }
    }

    private record Partition(long streamId, int number) {}

    /** A partition's unsent batches. It exists while it has any, or any that are unanswered. */
    private static final class Lane {
        final ArrayDeque<MergedBatch> unsent = new ArrayDeque<>();
        int unanswered;
        long sentNs;
        int lastSentRows;

        boolean maySend(long nowNs) {
            MergedBatch next = unsent.peek();
            return next != null
                    && (next.continuation
                            ? unanswered == 0
                            : unanswered < MAX_UNANSWERED || nowNs - sentNs >= OVERDUE.toNanos());
        }

        /** The batch for a send's rows from this one on, which is a new one if the send has filled the last. */
        MergedBatch batchFor(ReadingBatch readings, int row, int maxRows, boolean continuation) {
            MergedBatch last = unsent.peekLast();
            // A send that straddles two batches would keep the second waiting for the first.
            if (last == null || last.size() + readings.size() - row > maxRows) {
                last = new MergedBatch(
                        readings.schema(), Math.clamp(lastSentRows + lastSentRows / 4, 64, maxRows), continuation);
                unsent.add(last);
            }
            return last;
        }
    }

    private record Departure(Partition partition, Lane lane, MergedBatch batch) {}

    private final MeteredGateway gateway;
    private final ScheduledExecutorService loop;
    private final Map<Partition, Lane> lanes = new HashMap<>();
    private boolean tickDue;

    /** The loop must be one thread. Futures complete on it. */
    public Merger(MeteredGateway gateway, ScheduledExecutorService loop) {
        this.gateway = gateway;
        this.loop = loop;
    }

    /** About how much memory a chunk holds until it has its verdicts, with its copy in a batch. */
    public static long bytesHeldBy(Chunk chunk) {
        long rowBytes = ROW_OVERHEAD_BYTES;
        for (Column column : chunk.readings().schema().columns()) {
            rowBytes += column.type().kind() == ColumnType.Kind.VARCHAR ? ReadingBatch.MAX_TEXT_BYTES : 3 * Long.BYTES;
        }
        long bytes = rowBytes * chunk.rows();
        for (Verdicts.Run run : chunk.invalid()) {
            bytes += run.detail().length();
        }
        return bytes;
    }

    /**
     * Gives the verdicts of all a chunk's rows. It fails if any batch that holds one of them does. The chunk's arrays may
     * be used again once this returns.
     *
     * @param prompt whether its sender waits for each reply in turn, so that idle partitions should not wait for the tick
     */
    public CompletableFuture<Verdicts> save(Target target, Chunk chunk, boolean prompt) {
        int readings = chunk.readings().size();
        Send send = new Send(readings);
        if (readings == 0) {
            send.answered(0);
        }
        enqueue(target, chunk.readings(), send, prompt);
        List<Verdicts.Run> invalid = chunk.invalid();
        if (invalid.isEmpty()) {
            return send.future;
        }
        int[] rowOfReading = Arrays.copyOf(chunk.rowOfReading(), readings);
        return send.future.thenApply(judged -> {
            Verdicts.Builder verdicts = new Verdicts.Builder().scatter(judged, rowOfReading);
            gateway.countRefused(target.route().id(), invalid);
            invalid.forEach(run -> verdicts.add(run.first(), run.verdict(), run.detail()));
            return verdicts.build(readings + invalid.size());
        });
    }

    private synchronized void enqueue(Target target, ReadingBatch readings, Send send, boolean prompt) {
        int maxRows = target.maxRows();
        @Nullable
        MergedBatch[] filling = new MergedBatch[target.route().partitions().size()];
        boolean idle = prompt;
        for (int row = 0; row < readings.size(); row++) {
            int range = target.routing().rangeOf(readings.hashOf(row));
            MergedBatch batch = filling[range];
            if (batch == null || batch.size() == maxRows) {
                Lane lane = lanes.computeIfAbsent(
                        new Partition(
                                target.route().id(),
                                target.route().partitions().get(range).number()),
                        _ -> new Lane());
                idle &= lane.unanswered == 0 && lane.unsent.isEmpty();
                batch = lane.batchFor(readings, row, maxRows, batch != null);
                filling[range] = batch;
            }
            batch.add(send, readings, row);
        }
        if (idle) {
            loop.execute(this::sendAll);
        } else {
            awaitTick();
        }
    }

    private synchronized void awaitTick() {
        if (!tickDue) {
            tickDue = true;
            var _ = loop.schedule(
                    this::tick, Ticks.untilNextMs(System.currentTimeMillis() + LEAD_MS), TimeUnit.MILLISECONDS);
        }
    }

    private void tick() {
        synchronized (this) {
            tickDue = false;
        }
        sendAll();
    }

    private void sendAll() {
        List<Departure> departures = takeDepartures();
        // Encoded first, so that the calls reach the node together.
        List<byte[]> encoded =
                departures.stream().map(each -> each.batch.readings.encode()).toList();
        for (int index = 0; index < departures.size(); index++) {
            send(departures.get(index), encoded.get(index));
        }
    }

    private synchronized List<Departure> takeDepartures() {
        long nowNs = System.nanoTime();
        List<Departure> departures = new ArrayList<>();
        lanes.forEach((partition, lane) -> {
            while (lane.maySend(nowNs)) {
                lane.unanswered++;
                lane.sentNs = nowNs;
                lane.lastSentRows = lane.unsent.element().size();
                departures.add(new Departure(partition, lane, lane.unsent.remove()));
            }
            if (!lane.unsent.isEmpty()) {
                awaitTick();
            }
        });
        return departures;
    }

    private void send(Departure departure, byte[] encoded) {
        Partition partition = departure.partition;
        var _ = Failures.attempt(() -> gateway.ingest(partition.streamId(), partition.number(), encoded))
                .whenCompleteAsync(
                        (verdicts, thrown) -> {
                            answered(departure);
                            if (thrown == null) {
                                departure.batch.complete(verdicts);
                            } else {
                                departure.batch.fail(Failures.explainIngest(thrown));
                            }
                        },
                        loop);
    }

    private synchronized void answered(Departure departure) {
        if (--departure.lane.unanswered == 0 && departure.lane.unsent.isEmpty()) {
            lanes.remove(departure.partition);
        }
    }
}
