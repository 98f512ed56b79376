package io.surety.cluster.range;

import io.surety.cluster.combine.ClosedInputs;
import io.surety.cluster.combine.CountsScope;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.RangeCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.host.Inlet;
import io.surety.dataflow.host.Job;
import io.surety.dataflow.host.Milestone;
import io.surety.dataflow.host.OperatorHost;
import io.surety.dataflow.host.Site;
import io.surety.mesh.ClusterClock;
import io.surety.operators.counts.ValueRange;
import io.surety.operators.graph.CountsMerge;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Start;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where a range's counts are merged: the edge that routes them here by value, and the ring that they go into. */
final class RingPart implements Site<CountsMerge> {
    private static final String WORK = "the counts of a value range";

    private final NodeServices services;
    private final Loop loop;
    private final CatchUpTurns turns;
    private final CountsScope scope;
    private final Feed ring;
    private final Runnable onGrowth;
    private final OperatorHost<CountsMerge> host;
    private final EarlierCounts earlier;
    private final RecentSlides recent = new RecentSlides();
    private CountsEntry counts;
    private String state = WORK;
    private CatchUpTurns.@Nullable Place place;
    private long askedTurnAfter = Long.MIN_VALUE;
    private long hadTurnAfter = Long.MIN_VALUE;
    private long lastSafe = Long.MIN_VALUE;
    private long settled = Long.MIN_VALUE;
    private RangeCalls.Collected lastCollected = new RangeCalls.Collected(Long.MIN_VALUE, Long.MIN_VALUE);

    RingPart(
            NodeServices services,
            Loop loop,
            CatchUpTurns turns,
            StreamEntry stream,
            CountsEntry counts,
            Feed ring,
            Runnable onGrowth) {
        this.services = services;
        this.loop = loop;
        this.turns = turns;
        this.scope = new CountsScope(stream.id(), counts.id(), HashRange.ALL);
        this.counts = counts;
        this.ring = ring;
        this.onGrowth = onGrowth;
        this.earlier = new EarlierCounts(services, loop, stream.id(), ring, () -> {
            skipTo(lastSafe);
            onGrowth.run();
        });
        Job job = new Job(counts.id(), WORK, HashRange.ALL, counts.start());
        this.host = new OperatorHost<>(
                services.hosting(), loop, loop, job, ring.id().family(), this);
    }

    long position() {
        return host.position();
    }

    /** Takes the tasks that a shortage of heap would hold up. */
    void readBy(List<TaskEntry> tasks) {
        boolean onlyQueries = tasks.stream().allMatch(TaskEntry::oneOff);
        state = tasks.stream()
                .filter(task -> onlyQueries || !task.oneOff())
                .map(TaskEntry::name)
                .collect(Collectors.joining(", ", "the counts of ", ""));
    }

    @Nullable
    String shortage() {
        return host.shortage();
    }

    RangeCalls.Collected lastCollected() {
        return lastCollected;
    }

    List<RangeCalls.BucketCost> recentCosts(int slides) {
        return recent.costs(position(), slides);
    }

    /** Takes the boundaries, and the slide up to which they are final, from one control state. */
    void follow(CountsEntry current, long settledThrough) {
        if (current.movedAfter() != counts.movedAfter() && current.movedAfter() < lastCollected.slide()) {
            throw new IllegalStateException(
                    "the boundaries of " + ring.id() + " moved under slide " + lastCollected.slide());
        }
        counts = current;
        settled = settledThrough;
    }

    /** Leaves the slides that two peers hold to be copied from them, which costs less, and whose blocks may be gone. */
    void skipTo(long safe) {
        // A mark goes back only where no disk has those slides.
        long held = ring.log().heldThrough(safe < lastSafe ? safe : Math.max(position(), safe));
        lastSafe = safe;
        if (held != position()) {
            host.restartAt(held);
            ring.repair();
        }
        host.update(state, counts.standing() == Standing.BACKFILL ? Integer.MIN_VALUE : Integer.MAX_VALUE);
        host.wake();
    }

    void stop() {
        earlier.stop();
        leaveLine();
        host.delete();
    }

    @Override
    public CountsMerge start(Start start) {
        return new CountsMerge(recent::add, start);
    }

    @Override
    public Inlet open(int edge, Start start, Runnable onInput) {
        return new ByValueRange(new ClosedInputs(services, loop, scope, onInput));
    }

    @Override
    public void emit(Span slides) {
        leaveLine();
        ring.append(slides);
        Milestone.COLLECTED.passed(services.links(), ring.id(), slides.through());
        lastCollected = new RangeCalls.Collected(
                slides.through(),
                counts.layoutAt(slides.through()).orElseThrow().after());
        onGrowth.run();
    }

    /** A ring that no settled task reads waits for its turn, unless it keeps up. */
    private boolean mayPullPast(long slide) {
        if (counts.standing() == Standing.SETTLED || hadTurnAfter == slide) {
            return true;
        }
        if (askedTurnAfter != slide) {
            if (!isBehindAt(slide)) {
                hadTurnAfter = slide;
                return true;
            }
            leaveLine();
            askedTurnAfter = slide;
            place = new CatchUpTurns.Place(
                    counts.standing() == Standing.BACKFILL,
                    counts.id(),
                    ring.id().part());
            turns.ask(
                    place,
                    () -> loop.execute(() -> {
                        hadTurnAfter = slide;
                        host.wake();
                    }));
        }
        return false;
    }

    private boolean isBehindAt(long slide) {
        ControlState state = services.control().state();
        long nowMs = services.links().clock().nowMs();
        return nowMs != ClusterClock.UNKNOWN
                && state.map().stream(scope.streamId())
                        .filter(stream -> slide + 1 < state.dueThrough(stream, state.clockMs(stream, nowMs)))
                        .isPresent();
    }

    private void leaveLine() {
        if (place != null) {
            turns.leave(place);
            place = null;
            askedTurnAfter = Long.MIN_VALUE;
        }
    }

    /** It goes no further than the boundaries are settled, and uses an answer only for the slides whose range it asked for. */
    private final class ByValueRange implements Inlet {
        private final ClosedInputs inputs;

        ByValueRange(ClosedInputs inputs) {
            this.inputs = inputs;
        }

        @Override
        public @Nullable Delivery past(long slide) {
            // Even at the end it follows, which lets go of the last answers.
            if (!inputs.follow(slide) || slide >= counts.end() || !earlier.mayCountPast(slide)) {
                return null;
            }
            CountsEntry.Layout layout = counts.layoutAt(slide + 1).orElseThrow();
            ValueRange range = layout.values().get(ring.id().part());
            long through = Math.min(Math.min(settled, layout.through()), inputs.through(range));
            if (through <= slide) {
                if (mayPullPast(slide)) {
                    inputs.pull(range);
                }
                return null;
            }
            List<Delivery.Piece> pieces = new ArrayList<>();
            inputs.contributions(through)
                    .forEach((at, branches) -> IntStream.range(0, branches.size())
                            .forEach(branch -> pieces.add(new Delivery.Piece(at, branch, branches.get(branch)))));
            return new Delivery(slide, through, pieces);
        }

        @Override
        public long heapBytes() {
            return inputs.heapBytes();
        }

        @Override
        public void close() {
            inputs.stop();
        }
    }
}
