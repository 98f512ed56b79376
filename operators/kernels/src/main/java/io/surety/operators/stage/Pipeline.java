package io.surety.operators.stage;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.query.plan.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a chain of stages incrementally. Its output and failure depend only on its input's rows and the scalars. */
public final class Pipeline {
    private static final int REBOUND_ROWS = 1024;
    private static final int WORK_PER_ROW = 50;

    private final Failures failures = new Failures();
    private final List<Step> steps = new ArrayList<>();

    /** Starts with no input rows. */
    public Pipeline(List<Stage> stages) {
        for (Stage stage : stages) {
            steps.add(
                    switch (stage) {
                        case Stage.Select select -> new SelectStep(select, failures);
                        case Stage.Regroup regroup -> new RegroupStep(regroup, failures);
                        case Stage.Lookup lookup -> new LookupStep(lookup);
                        case Stage.Top top -> new TopStep(top);
                    });
        }
    }

    /** Returns how the output changes. The cost follows the changes, unless a scalar that matters has changed. */
    public Changes apply(Changes input, Scalars scalars) {
        return applyFrom(0, input, scalars);
    }

    /**
     * Does in slices what {@link #apply} would do at once for changed scalars, and says whether that is done. Until then it
     * must be given nothing else.
     */
    public boolean rebind(Scalars scalars, Slice slice, Consumer<Changes> sink) {
        // The last step goes first, so that none gets input while it is half done.
        for (int index = steps.size() - 1; index >= 0; index--) {
            for (int rows = REBOUND_ROWS; rows >= REBOUND_ROWS; ) {
                Changes changes = new Changes();
                rows = steps.get(index).rebind(scalars, REBOUND_ROWS, changes);
                if (changes.size() > 0) {
                    sink.accept(applyFrom(index + 1, changes, scalars));
                }
                slice.spend((long) WORK_PER_ROW * (rows + changes.size()));
                if (rows >= REBOUND_ROWS && slice.isOver()) {
                    return false;
                }
            }
        }
        return true;
    }

    private Changes applyFrom(int first, Changes input, Scalars scalars) {
        Changes changes = input;
        for (Step step : steps.subList(first, steps.size())) {
            changes = step.apply(changes, scalars);
        }
        return changes;
    }

    public long heapBytes() {
        return steps.stream().mapToLong(Step::heapBytes).sum();
    }

    /** Why some row is missing from the output, if one is. */
    public @Nullable Failure failure() {
        return failures.first();
    }
}
