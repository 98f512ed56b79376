package io.surety.client;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.ScopedId;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.numbered.NumberedWriter.Written;
import io.surety.protocol.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's batches in flight. A batch is sent again for three reasons only: its node said so or asked for
 * its keys, its node stopped answering pings, or the partition has a new leader. Owned by the client's loop.
 */
final class Lane {
    private static final long SLOW_NS = Duration.ofMillis(150).toNanos();
    private static final long FIRST_BACKOFF_NS = Duration.ofMillis(5).toNanos();
    private static final long UNAVAILABLE_BACKOFF_NS = Duration.ofMillis(100).toNanos();
    private static final long OVERLOADED_BACKOFF_NS = Duration.ofMillis(500).toNanos();
    private static final long AVOID_NS = Duration.ofSeconds(1).toNanos();

    // Carrying large batches again and again would keep a struggling cluster from ever answering one.
    private static final long BACKOFF_NS_A_ROW = 2000;
    private static final int LEAST_WINDOW_ROWS = 1 << 15;

    /** Large batches are cheap to save but dear to turn away, so they are earned by a long run of verdicts. */
    private static final int BATCHES_A_WINDOW = 16;

    /** A batch with no verdicts yet. The first sure answer counts, whichever attempt it belongs to. */
    private static final class Flight {
        final Outgoing batch;
        final long latestMs;
        final long startedNs;
        Written written;

        @Nullable
        NodeLink node;

        int attempt;

        /** The first request for a sighting that is made after its rows were taken, or after its last failure. */
        long sightingRequest;

        /** Attempts that could still be judged: all but those that were turned away unread. */
        int atLarge;

        /** The latest row that was not in the future by some attempt's sighting. None saves a later one that was refused. */
        long lastTimeMs = Long.MIN_VALUE;

        /** The stream's clock from before any attempt. */
        long firstClockMs = Long.MAX_VALUE;

        /** An answer with forgotten rows, which waits for a later sighting of the clock. */
        @Nullable
        Verdicts unconfirmed;

        Flight(Outgoing batch, Written written, long startedNs, long sightingRequest) {
            this.batch = batch;
            this.written = written;
            this.latestMs = batch.readings.latestMs();
            this.sightingRequest = sightingRequest;
            this.startedNs = startedNs;
        }

        /**
         * The refusals that another attempt could make untrue.
         *
         * @param remembered whether the stream still knew every row that any attempt had saved
         */
        List<Verdicts.Run> doubtful(Verdicts verdicts, boolean remembered) {
            long[] timesMs = batch.readings.longs(batch.readings.schema().timeColumn());
            return verdicts.runs().stream()
                    .filter(run -> atLarge > 1 && run.doubtfulAfterResend())
                    .filter(run -> run.forgotten()
                            ? !remembered
                            : Arrays.stream(timesMs, run.first(), run.last() + 1)
                                    .anyMatch(timeMs -> timeMs <= lastTimeMs))
                    .toList();
        }

        /** Whether a node has it, and may be expected to answer. */
        boolean isOut() {
            return node != null && node.alive();
        }
    }

    private final long streamId;
    private final int partition;
    private final HashRange keys;
    private final Outbox outbox;
    private final LearnedIds ids;
    private final Horizon horizon;
    private final Nodes nodes;
    private final Host host;
    private final Notices notices;
    private final ClientOptions options;
    private final List<Flight> flights = new ArrayList<>();
    /** Those whose keys it has taken over, and whose readings must be judged before any of its own. */
    private final List<Lane> predecessors = new ArrayList<>();

    /** The nodes that have failed its batches in the present trouble, the latest last. Any number may be cut off together. */
    private final SequencedSet<NodeLink> avoided = new LinkedHashSet<>();

    private String leader;
    private long avoidedUntilNs;
    /** No batch leaves while this many rows are out. It grows with every verdict, and starts afresh at a resend. */
    private long windowRows = LEAST_WINDOW_ROWS;

    private long caughtUpNs;
    private long landedNs;
    private boolean stalled;

    // In real time, since seconds close in it.
    private long nextNoticeNs;
    private long nextBatchNs;

    private int ticksABatch = 1;
    private boolean foundNothing;
    private long backoffNs;
    private long backoffUntilNs;
    private String lastFailure = "no node answered";

    Lane(
            long streamId,
            StreamRoute.Target target,
            Outbox outbox,
            LearnedIds ids,
            Horizon horizon,
            Nodes nodes,
            Notices notices,
            ClientOptions options) {
        this.streamId = streamId;
        this.partition = target.number();
        this.keys = target.keys();
        this.outbox = outbox;
        this.ids = ids;
        this.horizon = horizon;
        this.nodes = nodes;
        this.host = nodes.host();
        this.notices = notices;
        this.options = options;
        this.leader = target.leader();
        this.caughtUpNs = nodes.nowNs();
        this.landedNs = caughtUpNs;
    }

    void dispatch() {
        long nowNs = nodes.nowNs();
        if (onlyAwaitsTick()) {
            caughtUpNs = nowNs;
            return;
        }
        foundNothing = false;
        if (nodes.lostClusterOf(streamId)) {
            failAll(new SuretyException(
                    ErrorCode.NOT_FOUND, "the stream's cluster is gone: all its addresses now belong to another"));
        }
        if (waitedNs() >= Waits.toNanos(options.giveUpAfter())) {
            failAll(SuretyException.unavailable("no verdict from partition " + partition + " in "
                    + options.giveUpAfter().toSeconds() + " s, so its readings may or may not be saved: "
                    + lastFailure));
        }
        if (isHeldUp() && host.nowNs() >= nextNoticeNs) {
            nextNoticeNs = host.nowNs() + Notices.INTERVAL_NS;
            sayWhatWaits();
            if (Math.min(waitedNs(), nowNs - landedNs) >= Notices.HELD_UP_NS) {
                stalled = true;
                outbox.noteStalled(
                        partition, flights.stream().map(flight -> flight.batch).toList());
            }
        }
        if (nowNs < backoffUntilNs) {
            return;
        }
        flights.stream().filter(flight -> flight.unconfirmed != null).toList().forEach(this::confirm);
        for (Flight flight : flights) {
            if (!flight.isOut() && flight.unconfirmed == null) {
                if (flight.attempt > 0) {
                    setWindow(LEAST_WINDOW_ROWS);
                }
                if (rowsOut() < windowRows) {
                    send(flight);
                }
            }
        }
        predecessors.removeIf(Lane::drained);
        while (predecessors.isEmpty() && flights.size() < options.batchesInFlight() && rowsOut() < windowRows) {
            Outgoing batch = outbox.take(partition, host.nowNs() >= nextBatchNs, flights.isEmpty());
            if (batch == null) {
                foundNothing = true;
                caughtUpNs = nowNs;
                break;
            }
            flights.add(new Flight(batch, charged(batch, ids.encode(batch, partition)), nowNs, horizon.nextRequest()));
            nextBatchNs = nextTickNs(host.nowNs());
            send(flights.getLast());
        }
    }

    /** Whether it has nothing to do until its next tick, unless it is {@link #stir stirred}. */
    boolean onlyAwaitsTick() {
        return foundNothing && flights.isEmpty() && host.nowNs() < nextBatchNs;
    }

    void stir() {
        foundNothing = false;
    }

    private boolean isHeldUp() {
        if (!flights.isEmpty() && Math.max(waitedNs(), nodes.nowNs() - caughtUpNs) >= Notices.HELD_UP_NS) {
            return true;
        }
        return isOverdue(flights.isEmpty() ? outbox.nextUnsent(partition) : flights.getFirst().batch);
    }

    /**
     * By real time, since the loop's clock nearly stands still in a process that is short of CPU. Such a process must also speak
     * early: a later notice would take it one turn to give, and its socket's thread another to send.
     */
    private boolean isOverdue(@Nullable Outgoing batch) {
        return batch != null
                && host.nowNs() - batch.openedNs + 2 * nodes.likelyGapNs() - Notices.HELD_UP_NS >= intervalNs();
    }

    /** A queued batch may have older readings than those in flight. */
    private void sayWhatWaits() {
        List<Long> slides = Stream.concat(
                        flights.stream().flatMap(flight -> flight.batch.readings.slides().stream()),
                        outbox.unsentSlides(partition).stream())
                .distinct()
                .toList();
        notices.heldUp(chooseNode(), partition, slides);
    }

    /** All lanes tick together, so that their batches share the nodes' wake-ups, messages and forced writes. */
    private long nextTickNs(long nowNs) {
        long intervalNs = intervalNs();
        return intervalNs == 0 ? nowNs : nowNs - nowNs % intervalNs + intervalNs;
    }

    private long intervalNs() {
        return Waits.toNanos(options.batchInterval()) * ticksABatch;
    }

    void setTicksABatch(int ticks) {
        ticksABatch = ticks;
    }

    private void setWindow(long rows) {
        windowRows = rows;
        outbox.mergeUpTo(partition, rows / BATCHES_A_WINDOW);
    }

    private long rowsOut() {
        long rows = 0;
        for (Flight flight : flights) {
            rows += flight.isOut() ? flight.batch.size() : 0;
        }
        return rows;
    }

    /** Keeps the order of sends across a split, where that is promised. */
    void succeed(Collection<Lane> earlier) {
        if (options.batchesInFlight() == 1) {
            earlier.stream().filter(lane -> lane.keys.overlaps(keys)).forEach(predecessors::add);
        }
    }

    HashRange keys() {
        return keys;
    }

    /** Whether it has nothing in flight and nothing queued. */
    boolean drained() {
        return flights.isEmpty() && !outbox.hasUnsent(partition);
    }

    /** The node that holds the oldest batch, if that has waited longer than a healthy cluster takes. */
    @Nullable
    NodeLink slowNode() {
        return waitedNs() >= SLOW_NS ? flights.getFirst().node : null;
    }

    void follow(String newLeader) {
        if (newLeader.equals(leader)) {
            return;
        }
        leader = newLeader;
        NodeLink node = nodes.alive(newLeader);
        if (node != null) {
            avoided.remove(node);
            backoffUntilNs = 0;
            flights.stream().filter(flight -> flight.node != node).forEach(flight -> flight.node = null);
            dispatch();
        }
    }

    void failAll(SuretyException failure) {
        // First, so that a caller who hears of a flight's failure and sends again does not have that fail too.
        outbox.failUnsent(partition, failure);
        for (Flight flight : List.copyOf(flights)) {
            outbox.fail(land(flight), failure);
        }
    }

    private MergedBatch land(Flight flight) {
        flights.remove(flight);
        landedNs = nodes.nowNs();
        if (stalled) {
            stalled = false;
            outbox.noteStalled(partition, List.of());
        }
        return flight.batch;
    }

    private long waitedNs() {
        return flights.isEmpty() ? 0 : nodes.nowNs() - flights.getFirst().startedNs;
    }

    private @Nullable NodeLink chooseNode() {
        Collection<NodeLink> avoid = nodes.nowNs() < avoidedUntilNs ? avoided : List.of();
        NodeLink node = nodes.alive(leader);
        if (node == null || avoid.contains(node)) {
            node = nodes.best(avoid);
        }
        return node == null ? nodes.firstAlive(avoid) : node;
    }

    private Written charged(Outgoing batch, Written written) {
        outbox.charge(
                batch, written.bytes().length + (written.numbered() > 0 ? (long) Integer.BYTES * batch.size() : 0));
        return written;
    }

    private void send(Flight flight) {
        NodeLink node = chooseNode();
        Horizon.Seen seen = horizon.covering(flight.latestMs, flight.sightingRequest);
        if (node != null && seen != null) {
            flight.node = node;
            int attempt = ++flight.attempt;
            flight.atLarge++;
            flight.firstClockMs = Math.min(flight.firstClockMs, seen.sighting().clockMs());
            flight.lastTimeMs = Math.max(flight.lastTimeMs, seen.lastTimeMs());
            Written written = flight.written;
            node.request(
                    new Message.Ingest(
                            streamId,
                            partition,
                            written.bytes(),
                            seen.sighting(),
                            seen.asked() >= flight.sightingRequest,
                            written.numbered() > 0 || ids.areWantedFor(flight.batch),
                            notices.id()),
                    reply -> receive(flight, attempt, written, node, reply));
        }
    }

    private void receive(Flight flight, int attempt, Written written, NodeLink node, Message reply) {
        ErrorCode refusal = reply instanceof Message.Failure failure ? failure.code() : null;
        if (refusal == ErrorCode.OVERLOADED) {
            notices.mayBeAwaitedAt(partition);
        }
        if (!flights.contains(flight) || flight.unconfirmed != null) {
            return;
        }
        if (refusal == ErrorCode.MISDIRECTED) {
            node.noteForeignTo(ScopedId.mark(streamId));
        }
        if (reply instanceof Message.Failure failure && savesNothing(failure)) {
            flight.atLarge--;
        }
        if (reply instanceof Message.Judged judged && judged.verdicts().rows() == flight.batch.size()) {
            ids.learn(flight.batch, partition, written, judged.ids());
            Verdicts verdicts = written.inSourceOrder(judged.verdicts());
            List<Verdicts.Run> doubtful = flight.doubtful(verdicts, false);
            if (attempt < flight.attempt && doubtful.stream().anyMatch(run -> !run.forgotten())) {
                // A later attempt goes by a later clock, and its answer will be sure.
                return;
            }
            if (nodes.nowNs() >= avoidedUntilNs) {
                avoided.clear();
            }
            backoffNs = 0;
            setWindow(windowRows + flight.batch.size());
            if (doubtful.stream().anyMatch(Verdicts.Run::forgotten)) {
                flight.unconfirmed = verdicts;
                flight.sightingRequest = horizon.nextRequest();
            } else {
                outbox.complete(land(flight), verdicts, doubtful);
            }
            dispatch();
        } else if (attempt == flight.attempt && refusal == ErrorCode.STALE_IDS && written.numbered() > 0) {
            flight.written = charged(flight.batch, ids.forgetAndEncode(flight.batch, partition));
            flight.sightingRequest = horizon.nextRequest();
            flight.node = null;
            dispatch();
        } else if (attempt == flight.attempt) {
            failed(
                    flight,
                    node,
                    reply instanceof Message.Failure failure
                            ? failure.toException()
                            : new SuretyException(ErrorCode.INTERNAL, "a node's reply does not match the batch"));
        }
    }

    private static boolean savesNothing(Message.Failure failure) {
        return (failure.code() == ErrorCode.OVERLOADED && !failure.detail().endsWith(Verdicts.PARTLY_SAVED))
                || failure.code() == ErrorCode.MISDIRECTED
                || (failure.code() == ErrorCode.STALE_IDS && !failure.detail().endsWith(Verdicts.MAY_HAVE_COUNTED));
    }

    /** A row is remembered from when it was saved. So if less time than that has passed, no attempt saved a forgotten one. */
    private void confirm(Flight flight) {
        Horizon.Seen seen = horizon.after(flight.sightingRequest);
        if (seen != null && seen.asked() < flight.sightingRequest) {
            flight.sightingRequest = horizon.nextRequest();
            backoffUntilNs = nodes.nowNs() + UNAVAILABLE_BACKOFF_NS;
        } else if (seen != null && flights.contains(flight)) {
            Verdicts verdicts = Objects.requireNonNull(flight.unconfirmed);
            boolean remembered =
                    horizon.remembers(flight.firstClockMs, seen.sighting().clockMs());
            outbox.complete(land(flight), verdicts, flight.doubtful(verdicts, remembered));
        }
    }

    private void failed(Flight flight, NodeLink node, SuretyException failure) {
        if (!failure.code().retryable() && failure.code() != ErrorCode.MISDIRECTED) {
            outbox.fail(land(flight), failure);
            return;
        }
        long nowNs = nodes.nowNs();
        boolean overloaded = failure.code() == ErrorCode.OVERLOADED;
        if (!overloaded) {
            avoided.addLast(node);
            avoidedUntilNs = nowNs + AVOID_NS;
        }
        // Batches that fail together are one signal, not several.
        if (nowNs >= backoffUntilNs) {
            backoffNs = Math.clamp(
                    2 * backoffNs, FIRST_BACKOFF_NS, overloaded ? OVERLOADED_BACKOFF_NS : UNAVAILABLE_BACKOFF_NS);
            backoffUntilNs =
                    nowNs + host.random().nextLong(backoffNs / 2, backoffNs) + BACKOFF_NS_A_ROW * flight.batch.size();
        }
        lastFailure = failure.detail();
        flight.sightingRequest = horizon.nextRequest();
        flight.node = null;
    }
}
