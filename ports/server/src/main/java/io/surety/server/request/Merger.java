package io.surety.server.request;

import io.surety.api.Waited;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.SentBackException;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.merge.Send;
import io.surety.protocol.merge.Sender;
import io.surety.protocol.wire.Frame;
import io.surety.server.watch.MeteredGateway;
import io.surety.text.Chunk;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges small requests from every connection into few batches, since a log entry costs far more than a row. A
 * partition's next batch leaves when its last is answered or overdue. What waits here, and what is unanswered, is bounded
 * by its senders' leases. Thread-safe.
 */
public final class Merger {
    /** The least time between two batches for a partition at {@link Pace#GATHERED}. */
    private static final long INTERVAL_NS = Duration.ofMillis(30).toNanos();

    /** A batch that takes this long may be stuck, and holds up no other. */
    public static final Duration OVERDUE = Duration.ofMillis(200);

    /** Batches at {@link Pace#UNHURRIED} leave once in so long. See journal/decisions/unhurried-devices.md. */
    public static final long UNHURRIED_MS = 100;

    /** So far into each such period: just after the MQTT loops have looked, and well after a close. */
    private static final long UNHURRIED_PHASE_MS = 60;

    private static final int ROW_OVERHEAD_BYTES = 64;

    /** A stream's route, with its lookup table built. */
    public record Target(StreamRoute route, Routing routing) {
        public Target(StreamRoute route) {
            this(route, route.routing());
        }
    }

    /** How soon a partition's next batch may follow one that holds a send. */
    public enum Pace {
        /** At the next of ten moments in a second, or sooner with a send that is in more of a hurry. */
        UNHURRIED,
        /** Once that is answered, and the interval is over. */
        GATHERED,
        /** Once that is answered, for a sender that waits on each reply in turn. */
        PROMPT,
        /** At once, for a sender that has gathered its rows for an interval of its own. */
        OWN
    }

    private record Partition(long streamId, int number) {}

    /** A partition's unsent batches. It exists exactly while a call of {@link #sendOrLinger} or {@link #sendNext} is due for it. */
    private static final class Lane {
        final ArrayDeque<MergedBatch> unsent = new ArrayDeque<>();
        Pace pace = Pace.UNHURRIED;
        int expectedRows;

        /** The call that is due, while it is put off for want of any hurry. */
        @Nullable
        Future<?> lingering;

        /** A batch that is full gains nothing by waiting. */
        boolean mayLinger() {
            return pace == Pace.UNHURRIED && unsent.size() == 1;
        }

        /** The batch for a send's rows from this one on, which is a new one if the send has filled the last. */
        MergedBatch batchFor(ReadingBatch readings, int row, int maxRows, boolean continuation) {
            MergedBatch last = unsent.peekLast();
            // A send that straddles two batches would keep the second waiting for the first.
            if (last == null
                    || last.readings.schema().columns().size()
                            != readings.schema().columns().size()
                    || last.size() + readings.size() - row > maxRows) {
                last = new MergedBatch(
                        readings.schema(), Math.clamp(expectedRows + expectedRows / 4, 64, maxRows), continuation);
                unsent.add(last);
            }
            return last;
        }
    }

    private final MeteredGateway gateway;
    private final ScheduledExecutorService loop;
    private final Map<Partition, Lane> lanes = new HashMap<>();

    /** For an unsent batch, the first arrival of a send that had a row in the future. */
    private final IdentityHashMap<MergedBatch, Arrival> aheadSince = new IdentityHashMap<>();

    /** For an unsent batch, the rows that came from {@link #attempt}. */
    private final IdentityHashMap<MergedBatch, BitSet> tentativeRows = new IdentityHashMap<>();

    /** The loop must be one thread. Futures complete on it. */
    public Merger(MeteredGateway gateway, ScheduledExecutorService loop) {
        this.gateway = gateway;
        this.loop = loop;
    }

    public ScheduledExecutorService loop() {
        return loop;
    }

    /** About how much memory a chunk holds until it has its verdicts, with its copy in a batch. */
    public static long bytesHeldBy(Chunk chunk) {
        long rowBytes = ROW_OVERHEAD_BYTES;
        for (Column column : chunk.readings().schema().columns()) {
            rowBytes += column.type().equals(ColumnType.VARCHAR) ? ReadingBatch.MAX_TEXT_BYTES : 3 * Long.BYTES;
        }
        return rowBytes * chunk.rows()
                + chunk.invalid().stream()
                        .mapToLong(run -> run.detail().length())
                        .sum();
    }

    /**
     * Gives the verdicts of all a chunk's rows. It fails if any batch that holds one of them does.
     *
     * @param prompt whether to send as soon as the partition's last batch is answered, and to fail as soon as one batch has
     */
    public CompletableFuture<Verdicts> save(Target target, Chunk chunk, boolean prompt, Arrival arrival) {
        return judge(target, chunk, prompt, arrival, false)
                .thenCompose(all -> gateway.countRefused(target.route().id(), chunk.invalid())
                        .thenApply(_ -> all));
    }

    /** The same for rows that may be saved under another time if they are refused. {@link #countRefused} must follow the last. */
    public CompletableFuture<Verdicts> attempt(Target target, Chunk chunk, boolean prompt, Arrival arrival) {
        return judge(target, chunk, prompt, arrival, true);
    }

    /** Their sender is answered after the future. */
    public CompletableFuture<?> countRefused(long streamId, Verdicts last) {
        return gateway.countRefused(
                streamId,
                last.runs().stream().filter(run -> run.verdict().refused()).toList());
    }

    private CompletableFuture<Verdicts> judge(
            Target target, Chunk chunk, boolean prompt, Arrival arrival, boolean tentative) {
        // A node tries a message again after other failures, so it must hear if any of its batches was sent back.
        Send send = new Send(chunk.readings().size(), prompt);
        if (chunk.readings().size() == 0) {
            send.answered(0);
        }
        enqueue(target, chunk.readings(), send, _ -> prompt ? Pace.PROMPT : Pace.GATHERED, arrival, tentative);
        return send.future.thenApply(judged -> {
            Verdicts.Builder verdicts = new Verdicts.Builder().scatter(judged, chunk.rowOfReading());
            chunk.invalid().forEach(run -> verdicts.add(run.first(), run.verdict(), run.detail()));
            return verdicts.build(chunk.rows());
        });
    }

    /** For rows that are answered a batch at a time, on the loop. They must not change until all are. It returns at once. */
    public void save(
            Target target, ReadingBatch readings, Sender sender, IntFunction<Pace> paceOfRow, Arrival arrival) {
        loop.execute(() -> enqueue(target, readings, sender, paceOfRow, arrival, false));
    }

    private synchronized void enqueue(
            Target target,
            ReadingBatch readings,
            Sender send,
            IntFunction<Pace> paceOfRow,
            Arrival arrival,
            boolean tentative) {
        Arrival aheadAt = arrival.anyRowWasAhead(target.route().id(), readings) ? arrival : null;
        int maxRows = Frame.maxRows(readings.schema());
        @Nullable
        MergedBatch[] filling = new MergedBatch[target.route().partitions().size()];
        @Nullable Pace[] paces = new Pace[filling.length];
        for (int row = 0; row < readings.size(); row++) {
            int range = target.routing().rangeOf(readings.hashOf(row));
            MergedBatch batch = filling[range];
            Pace pace = paceOfRow.apply(row);
            Pace noted = paces[range];
            if (batch == null || noted == null || batch.size() == maxRows || pace.compareTo(noted) > 0) {
                Partition partition = new Partition(
                        target.route().id(),
                        target.route().partitions().get(range).number());
                Lane lane = lanes.computeIfAbsent(partition, this::open);
                lane.pace = pace.compareTo(lane.pace) > 0 ? pace : lane.pace;
                lane.expectedRows = Math.max(lane.expectedRows, readings.size() / filling.length);
                if (batch == null || batch.size() == maxRows) {
                    batch = lane.batchFor(readings, row, maxRows, batch != null);
                }
                filling[range] = batch;
                paces[range] = lane.pace;
                hurryIfNeeded(partition, lane);
                if (aheadAt != null) {
                    aheadSince.merge(batch, aheadAt, (one, other) -> one.atNs() - other.atNs() < 0 ? one : other);
                }
            }
            if (tentative) {
                tentativeRows.computeIfAbsent(batch, _ -> new BitSet()).set(batch.size());
            }
            batch.add(send, readings, row);
        }
    }

    private Lane open(Partition partition) {
        loop.execute(() -> sendOrLinger(partition));
        return new Lane();
    }

    private void sendOrLinger(Partition partition) {
        synchronized (this) {
            Lane lane = Objects.requireNonNull(lanes.get(partition));
            if (lane.mayLinger()) {
                long waitMs =
                        UNHURRIED_MS - Math.floorMod(System.currentTimeMillis() - UNHURRIED_PHASE_MS, UNHURRIED_MS);
                lane.lingering = loop.schedule(() -> sendNext(partition), waitMs, TimeUnit.MILLISECONDS);
                return;
            }
        }
        sendNext(partition);
    }

    private void hurryIfNeeded(Partition partition, Lane lane) {
        Future<?> lingering = lane.lingering;
        if (lingering != null && !lane.mayLinger()) {
            lane.lingering = null;
            // On the loop, where the call cannot be under way as it is cancelled.
            loop.execute(() -> {
                if (lingering.cancel(false)) {
                    sendNext(partition);
                }
            });
        }
    }

    private void sendNext(Partition partition) {
        MergedBatch batch;
        Waited waited;
        BitSet tentative;
        long nextNs;
        boolean mayBeOvertaken;
        boolean laneEnds;
        synchronized (this) {
            Lane lane = Objects.requireNonNull(lanes.get(partition));
            if (lane.unsent.isEmpty()) {
                lanes.remove(partition);
                return;
            }
            lane.lingering = null;
            batch = lane.unsent.remove();
            Arrival aheadAt = aheadSince.remove(batch);
            waited = aheadAt == null ? null : new Waited.InNode(aheadAt.streams(), false);
            tentative = Objects.requireNonNullElseGet(tentativeRows.remove(batch), BitSet::new);
            lane.expectedRows = batch.size();
            Pace pace = lane.pace;
            nextNs = System.nanoTime() + (pace != Pace.GATHERED || !lane.unsent.isEmpty() ? 0 : INTERVAL_NS);
            lane.pace = lane.unsent.isEmpty() ? Pace.UNHURRIED : Pace.GATHERED;
            mayBeOvertaken = lane.unsent.isEmpty() || !lane.unsent.element().continuation;
            laneEnds = (pace == Pace.OWN || pace == Pace.UNHURRIED) && lane.unsent.isEmpty();
            if (laneEnds) {
                lanes.remove(partition);
            }
        }
        CompletableFuture<Boolean> turnOver =
                laneEnds ? new CompletableFuture<>() : nextTurn(partition, nextNs, mayBeOvertaken);
        var _ = Failures.attempt(() -> gateway.ingest(
                        partition.streamId(), partition.number(), batch.readings.encode(), waited, tentative))
                .whenCompleteAsync(
                        (verdicts, thrown) -> {
                            turnOver.complete(true);
                            if (thrown == null) {
                                batch.complete(verdicts);
                            } else {
                                fail(batch, Failures.explainIngest(thrown));
                            }
                        },
                        loop);
    }

    /** Completing the future ends the turn of the batch that has just left. */
    private CompletableFuture<Boolean> nextTurn(Partition partition, long nextNs, boolean mayBeOvertaken) {
        CompletableFuture<Boolean> turnOver = new CompletableFuture<>();
        var _ = turnOver.thenRun(() -> {
            var _ = loop.schedule(() -> sendOrLinger(partition), nextNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        });
        if (mayBeOvertaken) {
            var _ = loop.schedule(() -> turnOver.complete(true), OVERDUE.toNanos(), TimeUnit.NANOSECONDS);
        }
        return turnOver;
    }

    private static void fail(MergedBatch batch, SuretyException failure) {
        if (failure instanceof SentBackException partly) {
            batch.sendBack(partly);
        } else {
            batch.fail(failure);
        }
    }
}
