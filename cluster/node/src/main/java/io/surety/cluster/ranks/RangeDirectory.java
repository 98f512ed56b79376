package io.surety.cluster.ranks;

import io.surety.cluster.services.RangeCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Standing;
import io.surety.control.controller.ControlReplica;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.Work;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.stream.IntStream;

/** A measure's ranges and their boundaries, as the control group has decided them so far. */
public final class RangeDirectory {
    private final ControlReplica control;
    private final Loop loop;
    private final long streamId;
    private final Work.Window window;
    private CountsEntry counts;
    private long settledThrough = Long.MIN_VALUE;

    public RangeDirectory(ControlReplica control, Loop loop, long streamId, CountsEntry counts, Work.Window window) {
        this.loop = loop;
        this.window = window;
        this.control = control;
        this.streamId = streamId;
        this.counts = counts;
    }

    long streamId() {
        return streamId;
    }

    /** As of its last look. */
    boolean isSettled() {
        return counts.standing() == Standing.SETTLED;
    }

    Loop loop() {
        return loop;
    }

    List<RangeCalls.Window> windows(long seconds) {
        refresh();
        return IntStream.range(0, counts.ranges().size())
                .mapToObj(range -> new RangeCalls.Window(
                        FeedId.counts(counts.id(), range), seconds, window.ranks(), window.apartFor()))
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

    /** The slide up to which the owners are known to have the counts. It is a survey behind. */
    long safeThrough() {
        Mark mark = control.state().markOfPart(FeedId.counts(counts.id(), 0));
        return mark == null ? Long.MIN_VALUE : mark.safe();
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
