package io.surety.simulation.history;

import io.surety.api.ResultQuery;
import io.surety.simulation.setup.Task;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One subscription, from its request to its end. Times are true wall times. */
public final class Session {
    /** A JSON line, and when it came. */
    public record Line(long atMs, String json) {}

    /** A time during which the subscriber waited for a line, with its connection open. */
    public record Wait(long fromMs, long toMs) {}

    public final Task task;
    public final int node;
    public final ResultQuery query;
    public final List<Line> lines = new ArrayList<>();
    public final List<Wait> waits = new ArrayList<>();
    /** Whether the node said that there are no more results up to the query's end. */
    public boolean completed;
    /** The oldest retained result, if the node said that those wanted are gone. */
    public @Nullable Long oldest;
    /** The most that the stream's clock can have shown when it said so. */
    public long clockWhenGoneMs;

    public long goneAtMs;

    public Session(Task task, int node, ResultQuery query) {
        this.task = task;
        this.node = node;
        this.query = query;
    }

    @Override
    public String toString() {
        return task.name() + " at n" + (node + 1) + " " + query;
    }
}
