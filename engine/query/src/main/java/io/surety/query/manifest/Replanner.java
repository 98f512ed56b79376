package io.surety.query.manifest;

import io.surety.query.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/** Plans a stored task's query again, for comparing with the plan that it runs. Slow, and safe on any thread. */
public interface Replanner {
    /**
     * What this release makes of a query.
     *
     * @param plan null if it is refused
     * @param lacksColumn whether that is because it names a column which the stream does not have
     */
    record Replanned(@Nullable QueryPlan plan, boolean lacksColumn) {}

    Replanned replan(String sql, StreamDefinition stream);

    /** The task as this release would plan it now, with steps of its own. Null if it would refuse it. */
    @Nullable
    TaskDefinition planAgain(TaskDefinition stored, Manifest current);

    /**
     * What the release that planned a task got wrong, or null if nothing.
     *
     * @param readable the streams and tables that it is made from, and all tasks
     */
    @Nullable
    String faultOf(TaskDefinition stored, Manifest readable);
}
