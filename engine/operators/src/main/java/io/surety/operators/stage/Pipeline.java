package io.surety.operators.stage;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.query.plan.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a chain of stages incrementally. Its output and failure depend only on its input's rows and the scalars. A column
 * that has failed goes on with its row, and fails the pipeline only where the row is filtered, grouped or sorted by it.
 */
public final class Pipeline {
    private static final int REBOUND_ROWS = 1024;
    private static final int WORK_PER_ROW = 50;
    private static final int WORK_PER_CHANGE = 10;
    private static final long ALL_COLUMNS = -1;

    private final Failures failures = new Failures();
    private final List<Step> steps = new ArrayList<>();
    /** For each step's input, and then for the output: the bits of the columns that must not have failed. */
    private final long[] needed;

    /** What becomes of a column that has failed. */
    public enum FailedColumns {
        /** The output is a result, so none may be in it. */
        END_HERE,
        GO_ON,
        /** Also in the keys of a last regrouping, which may be values on their way to a merge. */
        GO_ON_TO_A_MERGE,
        /** Any of them fails the pipeline, used or not. */
        FAIL_AT_ONCE
    }

    public Pipeline(List<Stage> stages) {
        this(stages, FailedColumns.END_HERE);
    }

    /** Starts with no input rows. */
    public Pipeline(List<Stage> stages, FailedColumns failed) {
        needed = new long[stages.size() + 1];
        for (Stage stage : stages) {
            boolean last = steps.size() == stages.size() - 1;
            boolean partial = last && stage instanceof Stage.Regroup && failed == FailedColumns.GO_ON_TO_A_MERGE;
            needed[steps.size()] = partial ? 0 : neededBy(stage);
            steps.add(
                    switch (stage) {
                        case Stage.Select select -> new SelectStep(select, failures);
                        case Stage.Regroup regroup -> new RegroupStep(regroup);
                        case Stage.Top top -> new TopStep(top);
                    });
        }
        needed[steps.size()] = failed == FailedColumns.END_HERE ? ALL_COLUMNS : 0;
        if (failed == FailedColumns.FAIL_AT_ONCE) {
            Arrays.fill(needed, ALL_COLUMNS);
        }
    }

    private static long neededBy(Stage stage) {
        IntStream columns = switch (stage) {
            case Stage.Select _ -> IntStream.empty();
            case Stage.Regroup regroup -> IntStream.range(0, regroup.keyCount());
            case Stage.Top top -> top.order().stream().mapToInt(Stage.Order::column);
        };
        return columns.mapToLong(column -> 1L << column).reduce(0, (some, one) -> some | one);
    }

    /**
     * Returns how the output changes, less what is held back until {@link #flush}. The cost follows the changes, unless a
     * scalar that matters has changed.
     */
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
                int next = index + 1;
                rows = steps.get(index)
                        .rebind(scalars, REBOUND_ROWS, changes -> pass(next, changes, scalars, slice, sink));
                slice.spend((long) WORK_PER_ROW * rows);
                if (rows >= REBOUND_ROWS && slice.isOver()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Hands on, in slices, the changes that were held back, and says whether that is done. Only then is its failure known. */
    public boolean flush(Scalars scalars, Slice slice, Consumer<Changes> sink) {
        for (int index = 0; index < steps.size(); index++) {
            for (Changes changes; (changes = steps.get(index).release()) != null; ) {
                pass(index + 1, changes, scalars, slice, sink);
                if (slice.isOver()) {
                    return false;
                }
            }
        }
        return true;
    }

    private void pass(int first, Changes changes, Scalars scalars, Slice slice, Consumer<Changes> sink) {
        if (changes.size() > 0) {
            sink.accept(applyFrom(first, changes, scalars));
            slice.spend((long) WORK_PER_CHANGE * changes.size());
        }
    }

    private Changes applyFrom(int first, Changes input, Scalars scalars) {
        Changes changes = input;
        for (int index = first; index < steps.size(); index++) {
            changes = steps.get(index).apply(withoutFailed(changes, needed[index]), scalars);
        }
        return withoutFailed(changes, needed[steps.size()]);
    }

    /** Counts and drops the rows that have failed in some columns. */
    private Changes withoutFailed(Changes changes, long columns) {
        Changes sound = changes;
        for (int column = 0; column < sound.rows().width(); column++) {
            Changes some = sound;
            Vector cells = some.rows().column(column);
            if ((columns >>> column & 1) != 0 && cells.hasFailure()) {
                sound = some.where(index -> {
                    Failure failure = cells.failure(index);
                    if (failure != null) {
                        failures.add(failure, some.sign(index));
                    }
                    return failure == null;
                });
            }
        }
        return sound;
    }

    /** Whether some stage keeps each row of its input as a {@link Row}. */
    public boolean keepsRows() {
        return steps.stream().anyMatch(Step::keepsRows);
    }

    public long heapBytes() {
        return steps.stream().mapToLong(Step::heapBytes).sum();
    }

    /** Why some row is missing from the output, if one is. */
    public @Nullable Failure failure() {
        return failures.first();
    }
}
