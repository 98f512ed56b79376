package io.surety.cluster.range;

import io.surety.cluster.services.RangeCalls;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.host.CheckpointFile;
import io.surety.dataflow.host.Hosting;
import io.surety.dataflow.host.Job;
import io.surety.dataflow.host.OperatorHost;
import io.surety.dataflow.host.Site;
import io.surety.operators.graph.Start;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.HashRange;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where one window runs: at an owner of a range, over its ring. */
final class WindowPart implements Site<WindowOperator> {
    /** So that a restart replays minutes of the ring, and not a day. */
    private static final long SLIDES_BETWEEN_CHECKPOINTS = 300;

    private final Platform platform;
    private final Loop windowLoop;
    private final RangeCalls.Window id;
    private final Ring ring;
    private final CheckpointFile checkpoints;
    private final OperatorHost<WindowOperator> host;
    private long floor;
    private long decided;
    private boolean oneOff;

    WindowPart(Hosting node, Loop loop, Loop windowLoop, RangeCalls.Window id, Feed feed, Ring ring) {
        this.platform = node.links().platform();
        this.windowLoop = windowLoop;
        this.id = id;
        this.ring = ring;
        long countsId = ring.id().owner();
        String name =
                (id.ranks() ? "tree-" : "total-") + id.seconds() + (id.apartFor() == 0 ? "" : "-" + id.apartFor());
        Job job = new Job(countsId, "the tree of a global window", HashRange.ALL, ring.start());
        this.host = new OperatorHost<>(node, loop, windowLoop, job, countsId + "/" + name, this);
        this.checkpoints =
                CheckpointFile.beside(feed, name, platform, loop, SLIDES_BETWEEN_CHECKPOINTS, WindowOperator::slideOf);
    }

    OperatorHost<WindowOperator> host() {
        return host;
    }

    void update(List<TaskEntry> tasks, long ringFloor, long decidedThrough) {
        floor = ringFloor;
        decided = decidedThrough;
        oneOff = tasks.stream().allMatch(TaskEntry::oneOff);
        if (!oneOff) {
            host.keepCheckpointsIn(checkpoints);
        }
        host.update(
                "the distinct values of " + tasks.stream().map(TaskEntry::name).collect(Collectors.joining(", ")),
                tasks.stream().mapToInt(TaskEntry::priority).max().orElseThrow());
        if (mayRun()) {
            host.tell(operator -> operator.keepUpWith(decided));
        }
    }

    long ringNeededAfter() {
        return host.running()
                .map(operator -> operator.ringNeededAfter(checkpoints.slide()))
                .orElse(Long.MAX_VALUE);
    }

    @Nullable
    String waitingFor() {
        return host.running().map(WindowOperator::waitingFor).orElse(null);
    }

    /** A query's tree is loaded only where it is asked for. */
    @Override
    public boolean mayRun() {
        return !oneOff || host.running().isPresent();
    }

    @Override
    public WindowOperator start(Start start) {
        WindowOperator operator =
                new WindowOperator(platform, host.guarded(windowLoop), ring, id, floor, start, host::wake);
        operator.keepUpWith(decided);
        return operator;
    }

    /** Only a running window keeps the ring's slides that its checkpoint would have to expire. */
    @Override
    public void stopped() {
        checkpoints.clear();
    }
}
