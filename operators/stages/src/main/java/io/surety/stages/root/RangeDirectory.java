package io.surety.stages.root;

import io.surety.control.ControlReplica;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Patience;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import io.surety.stages.shared.RangeCalls;
import java.util.List;
import java.util.stream.IntStream;

/** A measure's ranges and their boundaries, as the control group has decided them so far. */
final class RangeDirectory {
    /** How long after its close a slide's totals normally take. */
    private static final long TOTALS_DUE_MS = 25;

    private static final Patience IN_BACKLOG = new Patience(300, 300);

    private final ControlReplica control;
    private final long streamId;
    private final boolean ranks;
    private CountsEntry counts;
    private long settledThrough = Long.MIN_VALUE;

    /** @param ranks whether its windows are those with trees */
    RangeDirectory(ControlReplica control, long streamId, CountsEntry counts, boolean ranks) {
        this.ranks = ranks;
        this.control = control;
        this.streamId = streamId;
        this.counts = counts;
    }

    Loop loop() {
        return control.loop();
    }

    List<RangeCalls.Window> windows(long seconds) {
        refresh();
        return IntStream.range(0, counts.ranges().size())
                .mapToObj(range -> new RangeCalls.Window(FeedId.counts(counts.id(), range), seconds, ranks))
                .toList();
    }

    /** The entry as it is now, which must have no range that was not asked. */
    CountsEntry coveredBy(List<RangeCalls.Window> asked) {
        refresh();
        if (counts.ranges().size() != asked.size()) {
            throw SuretyException.unavailable("value ranges were added");
        }
        return counts;
    }

    /** As of the entry that {@link #coveredBy} last gave. */
    long settledThrough() {
        return settledThrough;
    }

    /** How long one owner is given for a slide's totals before the next is asked. In a backlog, that would add to it. */
    Patience patience(long slide, long nowMs) {
        return control.state().map().stream(streamId)
                .filter(stream -> stream.definition().wallClock() && nowMs != ClusterClock.UNKNOWN)
                .map(stream -> stream.timetable().dueAtMs(slide) - nowMs)
                .filter(untilDueMs -> untilDueMs > -Timings.LONG_POLL_MS)
                .map(untilDueMs -> new Patience(
                        Math.clamp(untilDueMs, 0, Timings.PATIENCE_FOR_NEW_MS) + TOTALS_DUE_MS, TOTALS_DUE_MS))
                .orElse(IN_BACKLOG);
    }

    /** Counts that have been deleted stay as they last were, until their readers stop. */
    private void refresh() {
        ControlState state = control.state();
        state.map().counts(counts.id()).ifPresent(current -> {
            counts = current;
            settledThrough = state.settledThrough(streamId);
        });
    }
}
