package io.surety.dataflow.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerTest {
    private static final Work LOW = new Work.Task(1);
    private static final Work MIDDLE = new Work.Counts(2);
    private static final Work HIGH = new Work.Task(3);

    private final Simulation simulation = new Simulation(1);
    private final Platform platform = simulation.machine("n1").boot();
    private Priorities priorities = new Priorities(Map.of(LOW, -1L, MIDDLE, 0L, HIGH, 1L), 0);
    private final Worker worker = new Worker(platform.workerLoop(0), platform.clock(), () -> priorities);
    private final List<String> ran = new ArrayList<>();

    @Test
    void takesAwaitedSlicesFirstButOnlyWithinTheirPriority() {
        worker.submit(MIDDLE, Urgency.STANDBY, step("standby"));
        worker.submit(LOW, Urgency.AWAITED, step("lower"));
        worker.submit(LOW, Urgency.PROMPT, step("lower request"));
        worker.submit(MIDDLE, Urgency.AWAITED, step("awaited"));
        worker.submit(HIGH, Urgency.STANDBY, step("higher standby"));
        simulation.runFor(100);
        assertThat(ran).containsExactly("higher standby", "awaited", "standby", "lower request", "lower");
    }

    @Test
    void aWaitingStepFollowsItsNewPriority() {
        worker.submit(LOW, Urgency.PROMPT, step("raised"));
        worker.submit(MIDDLE, Urgency.PROMPT, step("middle"));
        worker.submit(HIGH, Urgency.PROMPT, () -> {
            priorities = new Priorities(Map.of(LOW, 5L, MIDDLE, 0L), 0);
            return 1;
        });
        simulation.runFor(100);
        assertThat(ran).containsExactly("raised", "middle");
    }

    @Test
    void aQuietReplicaWaitsForNoBacklog() {
        Lanes.Lane busy = new Lanes.Lane(HIGH);
        Collections.nCopies(100, step("busy")).forEach(step -> worker.submit(busy, step));
        worker.submit(new Lanes.Lane(HIGH), step("quiet"));
        simulation.runFor(100);
        assertThat(ran.indexOf("quiet")).isEqualTo(1);
    }

    @Test
    void ingestGetsMostOfTheTimeAndNothingGetsNone() {
        Lanes.Lane lane = new Lanes.Lane(HIGH);
        for (int each = 0; each < 200; each++) {
            worker.submit(lane, step("ingest"));
            worker.submit(HIGH, Urgency.PROMPT, step("task"));
            worker.submitUpkeep(step("upkeep"));
        }
        simulation.runFor(100);
        assertThat(List.of("ingest", "task", "upkeep"))
                .map(kind -> Collections.frequency(ran.subList(0, 150), kind))
                .containsExactly(120, 20, 10);
    }

    @Test
    void promptStepsGoBeforeIngestForAsLongAsTheWorkerHasRested() {
        simulation.runFor(10);
        Lanes.Lane lane = new Lanes.Lane(HIGH);
        for (int each = 0; each < 20; each++) {
            worker.submit(lane, step("ingest"));
            worker.submit(HIGH, Urgency.PROMPT, () -> {
                ran.add("request");
                return 2_000_000;
            });
        }
        simulation.runFor(100);
        assertThat(ran.indexOf("ingest")).isEqualTo(5);
        assertThat(ran.lastIndexOf("ingest")).isEqualTo(25);
    }

    @Test
    void slicesGetNoMoreThanTheirShareHoweverLongItHasRested() {
        simulation.runFor(1_000);
        Lanes.Lane lane = new Lanes.Lane(HIGH);
        for (int each = 0; each < 100; each++) {
            worker.submit(lane, step("ingest"));
            worker.submit(HIGH, Urgency.AWAITED, step("slice"));
        }
        simulation.runFor(100);
        assertThat(Collections.frequency(ran.subList(0, 70), "slice")).isEqualTo(10);
    }

    @Test
    void aHighPriorityDoesNotPayForTheTimeOfALowOne() {
        Lanes.Lane lane = new Lanes.Lane(HIGH);
        Collections.nCopies(100, step("ingest")).forEach(step -> worker.submit(lane, step));
        worker.submit(LOW, Urgency.AWAITED, () -> {
            worker.submit(HIGH, Urgency.AWAITED, step("high"));
            return 1_000_000;
        });
        simulation.runFor(100);
        assertThat(ran.indexOf("high")).isEqualTo(1);
    }

    @Test
    void outrankedStreamsShareATenthOfTheTime() {
        Lanes.Lane low = new Lanes.Lane(LOW);
        Lanes.Lane middle = new Lanes.Lane(MIDDLE);
        for (int each = 0; each < 200; each++) {
            worker.submit(low, step("low"));
            worker.submit(middle, step("middle"));
            worker.submit(HIGH, Urgency.AWAITED, step("task"));
        }
        simulation.runFor(100);
        assertThat(List.of("low", "middle", "task"))
                .map(kind -> Collections.frequency(ran.subList(0, 200), kind))
                .containsExactly(10, 10, 180);
    }

    @Test
    void readersOfHistoryHoldUpNoUpkeep() {
        Collections.nCopies(100, step("history")).forEach(worker::submitHistory);
        worker.submitUpkeep(step("upkeep"));
        simulation.runFor(100);
        assertThat(ran.indexOf("upkeep")).isEqualTo(1);
    }

    @Test
    void nothingOvertakesABarrier() {
        Lanes.Lane lane = new Lanes.Lane(HIGH);
        worker.submit(lane, step("deletion"));
        worker.submitBarrier(lane, step("start"));
        worker.submit(HIGH, Urgency.PROMPT, step("request"));
        worker.submitUpkeep(step("upkeep"));
        simulation.runFor(100);
        assertThat(ran).containsExactly("deletion", "start", "request", "upkeep");
    }

    @Test
    void requestsDoNotPileUpBehindAHigherPriority() {
        keepBusy();
        worker.submit(LOW, Urgency.PROMPT, step("request"));
        worker.submit(LOW, Urgency.AWAITED, step("slice"));
        simulation.runFor(4_000);
        assertThat(ran).isEmpty();
        simulation.runFor(2_000);
        assertThat(ran).containsExactly("request");
    }

    @Test
    void anOverdueRequestIsNotOvertakenByTheNext() {
        IntStream.range(0, 100).forEach(each -> worker.submit(LOW, Urgency.PROMPT, step("request " + each)));
        platform.workerLoop(0).execute(() -> simulation.machine("n1").pause(6_000));
        simulation.runFor(7_000);
        assertThat(ran)
                .isEqualTo(IntStream.range(0, 100)
                        .mapToObj(each -> "request " + each)
                        .toList());
    }

    @Test
    void aLoopKeepsItsOrderWhenItsStepsChangeKind() {
        AtomicBoolean live = new AtomicBoolean();
        Loop loop = new WorkerLoop(worker, platform, HIGH).forWorkWhile(HIGH, live::get);
        loop.execute(() -> ran.add("first"));
        live.set(true);
        loop.execute(() -> ran.add("second"));
        simulation.runFor(100);
        assertThat(ran).containsExactly("first", "second");
    }

    private void keepBusy() {
        worker.submit(HIGH, Urgency.AWAITED, () -> {
            keepBusy();
            return 1_000;
        });
    }

    private Step step(String name) {
        return () -> {
            ran.add(name);
            return 1_000;
        };
    }
}
