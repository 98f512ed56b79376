package io.surety.operators.stage;

import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.query.plan.Stage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a chain of stages incrementally. Its output and failure depend only on its input's rows and the scalars. */
public final class Pipeline {
    private final Failures failures = new Failures();
    private final List<Step> steps = new ArrayList<>();

    /** Starts with no input rows. */
    public Pipeline(List<Stage> stages) {
        for (Stage stage : stages) {
            steps.add(
                    switch (stage) {
                        case Stage.Select select -> new SelectStep(select, failures);
                        case Stage.Regroup regroup -> new RegroupStep(regroup, failures);
                        case Stage.Top top -> new TopStep(top);
                    });
        }
    }

    /** Returns how the output changes. The cost follows the changes, unless a scalar that matters has changed. */
    public Changes apply(Changes input, Scalars scalars) {
        Changes changes = input;
        for (Step step : steps) {
            changes = step.apply(changes, scalars);
        }
        return changes;
    }

    /** Why some row is missing from the output, if one is. */
    public @Nullable Failure failure() {
        return failures.first();
    }
}
