package io.surety.cluster.partition;

import io.surety.control.SenderCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.view.ControlView;
import io.surety.ingest.SenderProgress;
import io.surety.ingest.SenderProgress.Dropped;
import io.surety.ingest.SenderProgress.Slowest;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.protocol.Outage;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps a partition's leader told of how far its stream's enrolled senders have got. Used on the partition's loop. */
final class SenderWatch {
    private static final long PATIENCE_MS = 1_000;
    private static final long STALE = -1;

    private final Loop loop;
    private final ControlView control;
    private final long streamId;
    private SenderCalls.Standing told = SenderCalls.Standing.UNKNOWN;

    /** The senders of that standing have all passed this, though a new controller may not know it. */
    private long passed = Long.MIN_VALUE;

    private boolean asking;
    private long mapVersion = STALE;
    private SenderProgress progress = SenderProgress.NONE;

    SenderWatch(Loop loop, ControlView control, long streamId) {
        this.loop = loop;
        this.control = control;
        this.streamId = streamId;
    }

    Loop loop() {
        return loop;
    }

    /** Goes by the node's own map, since an enrolment is answered as soon as that has it. */
    SenderProgress progress() {
        ClusterMap map = control.map();
        if (mapVersion != map.version()) {
            mapVersion = map.version();
            progress = map.stream(streamId).map(this::progressOf).orElse(SenderProgress.NONE);
        }
        return progress;
    }

    void follow(Runnable onChange) {
        if (asking || progress().slowest() == null) {
            return;
        }
        asking = true;
        Async.when(
                loop,
                Async.then(
                        loop,
                        control.ask(SenderCalls.WATCH, new SenderCalls.Watch(streamId, told), PATIENCE_MS),
                        // A standing leaves out a sender that was dropped, so the map must show that first.
                        standing -> control.reached(standing.version()).thenApply(_ -> standing)),
                standing -> {
                    asking = false;
                    take(standing);
                    onChange.run();
                },
                _ -> asking = false);
    }

    private void take(SenderCalls.Standing standing) {
        Slowest slowest = standing.slowest();
        long through = slowest == null ? Long.MIN_VALUE : slowest.through();
        passed = standing.enrolments() == told.enrolments() ? Math.max(passed, through) : through;
        told = standing;
        mapVersion = STALE;
    }

    private SenderProgress progressOf(StreamEntry stream) {
        Roster roster = stream.roster();
        Stream<Slowest> newer = roster.enrolled()
                .filter(sender -> sender.number() > told.enrolments())
                .map(sender -> new Slowest(sender.id(), sender.through(), false));
        Stream<Slowest> older = Stream.ofNullable(told.slowest())
                .filter(_ -> roster.enrolled().anyMatch(sender -> sender.number() <= told.enrolments()))
                .map(slowest -> new Slowest(slowest.sender(), passed, slowest.heard() && slowest.through() == passed));
        Slowest slowest = Stream.concat(older, newer)
                .min(Comparator.comparingLong(Slowest::through))
                .orElse(null);
        Dropped dropped = roster.senders().stream()
                .filter(Roster.Sender::dropped)
                .map(sender -> new Dropped(sender.id(), Objects.requireNonNull(sender.heldThrough())))
                .max(Comparator.comparingLong(Dropped::heldThrough))
                .orElse(null);
        Outage outage = stream.definition().outage();
        boolean declared = outage != null && outage.senders() == Outage.Senders.DECLARED;
        return new SenderProgress(declared && slowest != null, slowest, dropped);
    }
}
