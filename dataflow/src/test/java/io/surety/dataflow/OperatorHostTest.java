package io.surety.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Precedence;
import io.surety.dataflow.load.Scheduler;
import io.surety.dataflow.load.Urgency;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class OperatorHostTest {
    private static final long TASK = 7;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.machine("n1");
    private final Platform platform = machine.boot(1);
    private final Hosting hosting =
            new Hosting(platform, new Scheduler(platform, new BackgroundPace(platform.clock(), 1)));
    private final PartLoop loop = hosting.scheduler().loopOf("part", List.of());
    private final List<Counter> started = new ArrayList<>();
    private final List<Long> asked = new ArrayList<>();
    private final Map<Long, CompletableFuture<Input.Delivery>> unanswered = new HashMap<>();
    private long available;
    private long failsAt = Long.MAX_VALUE;
    private Urgency urgency = Urgency.AWAITED;

    /** Takes one slide a slice. */
    private final class Counter implements Operator {
        final Input input;
        final long from;
        long position;
        long bytes;

        Counter(Context context) {
            byte[] saved = context.checkpoint();
            if (saved != null) {
                position = saved[0];
                context.restoredAt(position);
            }
            from = position;
            input = context.input(OperatorHostTest.this::read);
            started.add(this);
        }

        @Override
        public boolean advance() {
            if (position == failsAt) {
                throw new IllegalStateException("a defect");
            }
            boolean hasInput = input.past(position).through() > position;
            position += hasInput ? 1 : 0;
            return hasInput;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public Urgency urgency() {
            return urgency;
        }

        @Override
        public long heapBytes() {
            return bytes;
        }

        @Override
        public long needsAfter(long checkpoint) {
            return Math.min(checkpoint, position);
        }

        @Override
        public Supplier<byte[]> checkpoint() {
            return () -> new byte[] {(byte) position};
        }
    }

    @Test
    void pullsEachSlideOnceAndAnswersWhenItIsThere() {
        OperatorHost<Counter> host = start(TASK, 0);
        var answer = host.ask("slide 5", counter -> counter.position == 5 ? "there" : null);
        offer(3);
        assertThat(answer).isNotDone();
        offer(5);

        assertThat(answer).isCompletedWithValue("there");
        assertThat(asked).containsExactly(0L, 3L, 5L);
    }

    @Test
    void asksAgainAfterARefusalButNotOnceTheOperatorIsGone() {
        OperatorHost<Counter> host = start(TASK, 0);
        refuse(0);
        assertThat(asked).containsExactly(0L, 0L);
        var reply = host.call(_ -> new CompletableFuture<>());
        host.suspend();
        refuse(0);

        assertThat(asked).containsExactly(0L, 0L);
        assertThat(reply).isCompletedExceptionally();
        assertThat(host.ask("anything", _ -> true)).isCompletedExceptionally();
    }

    @Test
    void startsAgainFromItsCheckpointAndKeepsTheInputSinceThen() {
        OperatorHost<Counter> host = start(TASK, 0);
        offer(4);
        simulation.runFor(20_000);
        host.wake();
        simulation.runFor(100);
        offer(9);
        assertThat(host.keepAfter()).isEqualTo(4);
        host.restart(true);
        simulation.runFor(100);
        host.restart(false);
        simulation.runFor(100);

        assertThat(started).extracting(counter -> counter.from).containsExactly(0L, 4L, 0L);
        assertThat(host.require().position).isEqualTo(9);
    }

    @Test
    void theWeakerTaskGivesUpItsHeapAndStartsAgainWhenThereIsRoom() {
        OperatorHost<Counter> weak = start(TASK, 0);
        OperatorHost<Counter> strong = start(TASK + 1, 1);
        weak.require().bytes = platform.heap().limitBytes() * 6 / 10;
        strong.require().bytes = weak.require().bytes;
        offer(1);
        assertThat(weak.operator()).isNull();
        assertThat(weak.waitingFor()).contains("need more heap");
        assertThat(strong.require().position).isEqualTo(1);

        strong.delete();
        simulation.runFor(6_000);
        assertThat(weak.require().position).isEqualTo(1);
    }

    @Test
    void aDefectStopsItsOwnTaskAloneUntilItIsPast() {
        machine.outliveDefects();
        failsAt = 2;
        OperatorHost<Counter> host = start(TASK, 0);
        offer(5);
        simulation.runFor(10_000);
        assertThat(machine.isUp()).isTrue();
        assertThat(hosting.failures())
                .containsOnlyKeys(TASK)
                .hasEntrySatisfying(TASK, cause -> assertThat(cause).contains("a defect"));
        assertThat(host.waitingFor()).isNull();
        assertThat(started).hasSize(4);

        failsAt = Long.MAX_VALUE;
        simulation.runFor(10_000);
        assertThat(host.require().position).isEqualTo(5);
        assertThat(hosting.failures()).isEmpty();
    }

    @Test
    void aDefectInWhatTasksShareHaltsTheNode() {
        machine.outliveDefects();
        failsAt = 0;
        var _ = start(OperatorHost.SHARED, 0);

        assertThat(machine.haltCause()).hasMessage("a defect");
    }

    @Test
    void backgroundWorkRestsUntilItIsNeeded() {
        machine.setTaskCostUs(30_000);
        urgency = Urgency.BACKGROUND;
        available = 100;
        OperatorHost<Counter> host = start(TASK, 0);
        simulation.runFor(3_000);
        assertThat(host.require().position).isBetween(20L, 40L);
        assertThat(host.waitingFor()).startsWith("loading");

        urgency = Urgency.AWAITED;
        host.wake();
        simulation.runFor(3_000);
        assertThat(host.require().position).isEqualTo(100);
    }

    private OperatorHost<Counter> start(long task, int priority) {
        var spec = new OperatorHost.Spec(
                "the count", "task " + task, task, new OperatorHost.Checkpoints("saved-" + task, 100));
        OperatorHost<Counter> host = new OperatorHost<>(hosting, loop, spec, Counter::new);
        host.assign(new Demand("task " + task, new Precedence(priority, Urgency.AWAITED, 0)));
        simulation.runFor(10);
        return host;
    }

    private CompletableFuture<Input.Delivery> read(long after) {
        asked.add(after);
        return after < available
                ? CompletableFuture.completedFuture(Input.Delivery.exact(Span.empty(after, available)))
                : unanswered.computeIfAbsent(after, _ -> new CompletableFuture<>());
    }

    private void offer(long through) {
        available = through;
        unanswered.forEach((after, answer) -> answer.complete(Input.Delivery.exact(Span.empty(after, through))));
        unanswered.clear();
        simulation.runFor(100);
    }

    private void refuse(long after) {
        Objects.requireNonNull(unanswered.remove(after)).completeExceptionally(SuretyException.unavailable("not yet"));
        simulation.runFor(100);
    }
}
