package io.surety.dataflow.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.LoadMeter;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Urgency;
import io.surety.dataflow.load.Work;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest implements Pacer.Producer {
    private final Simulation simulation = new Simulation(1);
    private final Platform platform = simulation.machine("n1").boot();
    private final PartLoop loop = new LoadMeter(platform, new BackgroundPace(platform.clock(), 1))
            .loopOf("part", new Work.Ingest(1), List.of());
    private final Pacer pacer = new Pacer(loop, 1, this);
    private final List<String> ran = new ArrayList<>();
    private boolean ahead = true;
    private boolean caughtUp = true;

    @Test
    void gettingReadyWaitsForEveryOtherPartitionsSlide() {
        pacer.queue(() -> ran.add("own"));
        pacer.review();
        addStandby();
        simulation.runFor(100);

        assertThat(ran).containsExactly("standby", "own");
    }

    @Test
    void aSliceMovesUpOnceWhenItsSlideCloses() {
        pacer.queue(() -> ran.add("own"));
        addStandby();
        ahead = false;
        pacer.review();
        pacer.review();
        simulation.runFor(100);

        assertThat(ran).containsExactly("own", "standby");
    }

    @Test
    void theWindowThatReadersWillAskForIsLoadedFirstButAfterLiveWork() {
        caughtUp = false;
        loop.executeSlice(1, new Work.Task(1), Urgency.LOADING, () -> ran.add("another"));
        pacer.queue(() -> ran.add("own"));
        addStandby();
        simulation.runFor(100);

        assertThat(ran).containsExactly("standby", "own", "another");
    }

    private void addStandby() {
        loop.executeSlice(1, new Work.Task(1), Urgency.STANDBY, () -> ran.add("standby"));
    }

    @Override
    public boolean isSpare() {
        return false;
    }

    @Override
    public boolean isLoading() {
        return false;
    }

    @Override
    public boolean caughtUp() {
        return caughtUp;
    }

    @Override
    public boolean isAskedFirst() {
        return true;
    }

    @Override
    public boolean standsBy() {
        return false;
    }

    @Override
    public boolean isAhead() {
        return ahead;
    }
}
