package io.surety.cluster.range;

import io.surety.cluster.services.Guards;
import io.surety.cluster.services.OperatorHeap;
import io.surety.control.catalog.TaskEntry;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One window at one owner of a range. Its operator runs for as long as the heap has room for it, and it does not throw. */
final class WindowReplica {
    private final BiFunction<Guards.Guard, LongPredicate, WindowOperator> start;
    private final Supplier<Guards.Guard> newGuard;
    private Guards.Guard guard;
    private final OperatorHeap.Part heap;
    private @Nullable WindowOperator operator;
    private long decided = Long.MIN_VALUE;
    private boolean stopped;

    WindowReplica(
            BiFunction<Guards.Guard, LongPredicate, WindowOperator> start,
            Function<Runnable, OperatorHeap.Part> joinHeap,
            Supplier<Guards.Guard> newGuard) {
        this.newGuard = newGuard;
        this.guard = newGuard.get();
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

    <T> T ask(Function<WindowOperator, T> question) {
        return guard.answer(() -> {
            if (operator == null) {
                throw SuretyException.unavailable(heap.shortage());
            }
            return question.apply(operator);
        });
    }

    Stream<WindowOperator> running() {
        return Stream.ofNullable(operator);
    }

    @Nullable
    String waitingFor() {
        return operator == null || guard.isStopped() ? null : operator.waitingFor();
    }

    @Nullable
    String shortage() {
        return operator == null && !guard.isStopped() ? heap.shortage() : null;
    }

    long wantedBytes() {
        return heap.wantedBytes();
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
        if (guard.mayRetry()) {
            drop();
            guard = newGuard.get();
        }
        if (heap.isStopped() || guard.isStopped()) {
            drop();
            heap.hold(0);
        } else {
            guard.run(() -> {
                operator = operator == null ? start.apply(guard, heap::hold) : operator;
                operator.keepUpWith(decided);
            });
        }
    }

    private void drop() {
        running().forEach(WindowOperator::stop);
        operator = null;
    }
}
