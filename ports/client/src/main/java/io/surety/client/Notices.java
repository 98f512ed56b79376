package io.surety.client;

import io.surety.protocol.HoldUp;
import io.surety.protocol.wire.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster which seconds a writer is held up with, and when it has passed them. On an uneven fleet every batch has
 * a straggler of every open second, so without the latter a short hold-up would delay results for seconds. Owned by the
 * client's loop.
 */
final class Notices {
    /** Readings are held up once they have waited so long. */
    static final long HELD_UP_NS = Duration.ofMillis(500).toNanos();

    static final long INTERVAL_NS = Duration.ofMillis(250).toNanos();

    /** For a program that sends history, and so passes seconds as fast as it can. */
    private static final long LEAST_GAP_NS = Duration.ofMillis(50).toNanos();

    /** No node keeps a notice longer. */
    private static final long LAPSES_NS = Duration.ofSeconds(13).toNanos();

    private final long streamId;
    private final Outbox outbox;
    private final Horizon horizon;
    private final Nodes nodes;
    private final Host host;

    /** Those that may be waiting for this writer. */
    private final Set<Integer> partitions = new HashSet<>();

    private long id;
    private long latenessMs;
    private long heldUpAtNs;
    private long toldAtNs;
    private long toldSecond = Long.MIN_VALUE;

    Notices(long streamId, Outbox outbox, Horizon horizon, Nodes nodes) {
        this.streamId = streamId;
        this.outbox = outbox;
        this.horizon = horizon;
        this.nodes = nodes;
        host = nodes.host();
        id = drawId();
    }

    /** Batches carry it, since a node gives notice of those that it keeps waiting or turns away. */
    long id() {
        return id;
    }

    void followLateness(long newLatenessMs) {
        latenessMs = newLatenessMs;
    }

    void heldUp(@Nullable NodeLink first, int partition, List<Long> slides) {
        mayBeAwaitedAt(partition);
        nodes.tell(
                first, turnOf(partition), new Message.Waiting(streamId, partition, slides, new HoldUp(id, passedMs())));
    }

    void mayBeAwaitedAt(int partition) {
        heldUpAtNs = host.nowNs();
        if (partitions.add(partition)) {
            toldSecond = Long.MIN_VALUE;
        }
    }

    /** Call it often. */
    void tellProgress() {
        long nowNs = host.nowNs();
        if (partitions.isEmpty() || nowNs - toldAtNs < LEAST_GAP_NS) {
            return;
        }
        long passedMs = passedMs();
        long second = Math.floorDiv(Math.max(0, passedMs) - latenessMs, 1000);
        boolean caughtUp = passedMs > horizon.clockMsAt(nowNs) && nowNs - heldUpAtNs >= HELD_UP_NS;
        if (caughtUp || nowNs - heldUpAtNs >= LAPSES_NS) {
            tellAll(HoldUp.ended(id));
            partitions.clear();
            id = drawId();
            outbox.spellEnded();
        } else if (second > toldSecond && passedMs != Long.MIN_VALUE) {
            toldSecond = second;
            tellAll(new HoldUp(id, passedMs));
        }
    }

    private void tellAll(HoldUp holdUp) {
        toldAtNs = host.nowNs();
        int every = Message.Waiting.EVERY_PARTITION;
        for (int partition : partitions.contains(every) ? Set.of(every) : partitions) {
            nodes.tell(
                    nodes.best(List.of()),
                    turnOf(partition),
                    new Message.Waiting(streamId, partition, List.of(), holdUp));
        }
    }

    /** What is offered just before its second is due gets no wait, as it would get no notice in time if it were alone. */
    private long passedMs() {
        Position oldest = outbox.oldestUnanswered(latenessMs);
        long reachedMs = Math.min(horizon.clockMsAt(oldest.offeredNs()), oldest.newestMs());
        return outbox.claim(
                reachedMs == Long.MIN_VALUE
                        ? Long.MIN_VALUE
                        : reachedMs + Math.min(HELD_UP_NS / 1_000_000, latenessMs / 10));
    }

    /** Each partition's notices go round all the nodes, however many partitions there are. */
    private long turnOf(int partition) {
        return host.nowNs() / INTERVAL_NS + partition;
    }

    private long drawId() {
        return host.random().nextLong(1, Long.MAX_VALUE);
    }
}
