package io.surety.dataflow.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.machine("n1");
    private final Platform platform = machine.boot();
    private final PartLoop loop = new PartLoop(platform, new Worker(platform.workerLoop(0), platform));
    private final List<String> ran = new ArrayList<>();

    @Test
    void takesAwaitedWorkFirstButOnlyWithinItsPriority() {
        loop.execute(() -> {
            submit("standby", 0, Urgency.STANDBY, 0);
            submit("lower", -1, Urgency.AWAITED, 0);
            submit("awaited", 0, Urgency.AWAITED, 0);
            submit("higher standby", 1, Urgency.STANDBY, 0);
        });
        simulation.runFor(100);

        assertThat(ran).containsExactly("higher standby", "awaited", "standby", "lower");
    }

    @Test
    void amongEqualsTheNearestDeadlineGoesFirst() {
        loop.execute(() -> {
            submit("a minute", 0, Urgency.AWAITED, 60_000);
            submit("a second", 0, Urgency.AWAITED, 1_000);
            submit("at once, but weaker", -1, Urgency.AWAITED, 0);
        });
        simulation.runFor(100);

        assertThat(ran).containsExactly("a second", "a minute", "at once, but weaker");
    }

    @Test
    void aBacklogLosesItsDeadline() {
        machine.setLightTaskCostUs(5_000);
        keepBusy("backlog", loop.lane(new Precedence(0, Urgency.AWAITED, 0)));
        simulation.runFor(200);
        submit("patient", 0, Urgency.AWAITED, 60_000);
        simulation.runFor(11);

        assertThat(ran).contains("patient");
    }

    @Test
    void aPartsOwnTasksWaitForOneOfALanesAtMost() {
        machine.setLightTaskCostUs(5_000);
        IntStream.range(0, 100).forEach(_ -> submit("operator", 10, Urgency.AWAITED, 0));
        IntStream.range(0, 200).forEach(_ -> loop.execute(() -> ran.add("log")));
        simulation.runFor(1_000);

        assertThat(ran.lastIndexOf("log")).isEqualTo(200);
    }

    @Test
    void loadingGetsAQuarterOfTheTimeHoweverShortLiveTasksAre() {
        machine.setLightTaskCostUs(100);
        machine.setTaskCostUs(10_000);
        keepBusy("live", loop.lane(new Precedence(0, Urgency.AWAITED, 0)));
        Lane loading = loop.lane(Precedence.SPARE);
        IntStream.range(0, 100).forEach(_ -> loading.executeSlice(() -> ran.add("loading"), true, _ -> {}));
        simulation.runFor(1_000);

        assertThat(Collections.frequency(ran, "loading")).isBetween(20, 26);
    }

    @Test
    void aNewPrecedenceHoldsForTasksThatAreWaiting() {
        Lane raised = loop.lane(new Precedence(0, Urgency.AWAITED, 0));
        loop.execute(() -> {
            raised.execute(() -> ran.add("raised"));
            submit("middle", 1, Urgency.AWAITED, 0);
            loop.lane(new Precedence(2, Urgency.AWAITED, 0))
                    .execute(() -> raised.setPrecedence(new Precedence(2, Urgency.AWAITED, 0)));
        });
        simulation.runFor(100);

        assertThat(ran).containsExactly("raised", "middle");
    }

    @Test
    void aRequestThatHasWaitedTooLongIsRefusedAndNotWorkedOn() {
        machine.setLightTaskCostUs(100_000);
        Lane weak = loop.lane(new Precedence(0, Urgency.AWAITED, 0));
        IntStream.range(0, 3).forEach(_ -> submit("strong", 1, Urgency.AWAITED, 0));
        var answer = weak.answer(250, () -> CompletableFuture.completedFuture(ran.add("weak")));
        simulation.runFor(1_000);

        assertThat(answer).isCompletedExceptionally();
        assertThat(ran).doesNotContain("weak");
    }

    @Test
    void weakerWorkStandsStillWhileTheMainLoopIsBehind() {
        machine.setLightTaskCostUs(1_000);
        submit("strong", 1, Urgency.AWAITED, 0);
        keepBusy("weak", loop.lane(new Precedence(0, Urgency.AWAITED, 0)));
        platform.mainLoop()
                .execute(() ->
                        IntStream.range(0, 500).forEach(_ -> platform.cpu().timeNanos(() -> {}, false)));
        simulation.runFor(100);
        ran.clear();
        submit("strong", 1, Urgency.AWAITED, 0);
        simulation.runFor(300);
        assertThat(ran).containsExactly("strong");

        simulation.runFor(200);
        assertThat(ran).contains("weak");
    }

    private void submit(String name, int priority, Urgency urgency, long slackMs) {
        loop.lane(new Precedence(priority, urgency, slackMs)).execute(() -> ran.add(name));
    }

    private void keepBusy(String name, Lane lane) {
        lane.execute(() -> {
            ran.add(name);
            keepBusy(name, lane);
        });
    }
}
