package io.surety.cluster.range;

import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.dataflow.OperatorHeap;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One window at one owner of a range. Its operator runs for as long as the heap has room for it. */
final class WindowReplica {
    private final Function<LongPredicate, WindowOperator> start;
    private final OperatorHeap.Part heap;
    private @Nullable WindowOperator operator;
    private long decided = Long.MIN_VALUE;
    private boolean stopped;

    WindowReplica(Function<LongPredicate, WindowOperator> start, Function<Runnable, OperatorHeap.Part> joinHeap) {
        this.start = start;
        this.heap = joinHeap.apply(this::followHeap);
    }

    void update(List<TaskEntry> tasks, long decidedThrough) {
        decided = decidedThrough;
        heap.describe(
                "the distinct values of " + tasks.stream().map(TaskEntry::name).collect(Collectors.joining(", ")),
                tasks.stream()
                        .mapToInt(task -> task.definition().contract().priority())
                        .max()
                        .orElseThrow());
        followHeap();
    }

    WindowOperator operator() {
        if (operator == null) {
            throw SuretyException.unavailable(heap.shortage());
        }
        return operator;
    }

    Stream<WindowOperator> running() {
        return Stream.ofNullable(operator);
    }

    @Nullable
    String waitingFor() {
        return operator == null ? heap.shortage() : operator.waitingFor();
    }

    void stop() {
        stopped = true;
        drop();
        heap.leave();
    }

    private void followHeap() {
        if (stopped) {
            return;
        }
        if (heap.isStopped()) {
            drop();
            heap.hold(0);
        } else {
            operator = operator == null ? start.apply(heap::hold) : operator;
            operator.keepUpWith(decided);
        }
    }

    private void drop() {
        running().forEach(WindowOperator::stop);
        operator = null;
    }
}
