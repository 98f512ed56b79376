package io.surety.stages.results;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.FailedSlides;
import io.surety.dataflow.Operator;
import io.surety.dataflow.Quality;
import io.surety.platform.Timings;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.stages.shared.NodeServices;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a gather that spans partitions before each of its results is decided. So the ceiling covers it, and the header can
 * say whether it failed.
 */
final class TaskGather implements Operator.Windowless {

    private final NodeServices services;
    private final Context context;
    private final TaskEntry task;
    private final TaskRows rows;
    private final List<FailedSlides> failures = new ArrayList<>();

    /** Failures are known in (decided, through]. */
    private long decided;

    private long through;

    /** Every partition has its rows up to here. */
    private long wanted;

    TaskGather(Context context, NodeServices services, TaskEntry task) {
        this.context = context;
        this.services = services;
        this.task = task;
        this.rows = new TaskRows(new TaskFeeds(services, context, task.id(), context::wake), task, HashRange.ALL);
        this.decided = task.start();
        this.through = decided;
        this.wanted = decided;
    }

    /** Every partition has its rows up to a slide. */
    void demand(long slide) {
        wanted = Math.max(wanted, slide);
        context.wake();
    }

    /** Null until a result past the slide has been made. */
    @Nullable
    Quality madePast(long after) {
        if (after < decided) {
            throw SuretyException.unavailable("this node has moved on");
        }
        return through <= after ? null : Quality.exact(through, failures).after(after);
    }

    @Override
    public long position() {
        return through;
    }

    @Override
    public long heapBytes() {
        return rows.heapBytes();
    }

    @Override
    public boolean advance() {
        ControlState state = services.control().state();
        ControlState.StartedTask started = state.startedTask(task.id()).orElse(null);
        if (started == null) {
            return false;
        }
        // A copy that is behind goes straight to the newest decided result, to be ready for the next.
        decided = Math.max(decided, started.results().safe());
        failures.removeIf(run -> run.through() <= decided);
        through = Math.max(through, task.resultThrough(decided) - 1);
        wanted = Math.max(wanted, decided);

        long windowEnd = task.resultAfter(through);
        List<PartitionEntry> owners =
                state.map().stream(task.streamId()).orElseThrow().ownersOf(windowEnd);
        try {
            if (windowEnd > wanted) {
                through = Math.max(through, wanted);
                rows.readAhead(windowEnd);
            } else if (!owners.isEmpty() && rows.read(windowEnd, owners, _ -> false)) {
                settle(rows, windowEnd);
                return true;
            }
        } catch (SuretyException outOfReach) {
            context.schedule(Timings.RETRY_MS, context::wake);
        }
        return false;
    }

    private void settle(TaskRows input, long windowEnd) {
        String failure = input.view().settle(windowEnd, input.globalsAt(windowEnd), null);

        // With no rows, nothing differs until some come. That makes idle years cheap.
        through = input.view().hasNoInput() ? Math.clamp(input.nextPossibleItem() - 1, windowEnd, wanted) : windowEnd;
        if (failure != null) {
            new FailedSlides(task.resultThrough(windowEnd - 1), through, failure).appendTo(failures);
        }
    }
}
