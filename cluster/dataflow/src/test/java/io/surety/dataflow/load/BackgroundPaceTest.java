package io.surety.dataflow.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.surety.platform.Clock;
import io.surety.platform.sim.Simulation;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundPaceTest {
    private static final int STEP_MS = 10;
    private static final int SURVEY_MS = 2_000;

    private final Simulation simulation = new Simulation(1);
    private final Clock clock = simulation.machine("n1").boot().clock();
    private final BackgroundPace pace = new BackgroundPace(clock, 2);
    private double neighboursCores;

    @ParameterizedTest
    @CsvSource({"0.4, 1, 0.8", "0.4, 8, 0.8", "1.0, 8, 0.2", "1.9, 8, 0.1"})
    void jobsTogetherTakeWhatLiveWorkLeaves(double liveCores, int jobs, double expectedCores) {
        coresTaken(liveCores, jobs, 4);
        assertThat(coresTaken(liveCores, jobs, 20)).isCloseTo(expectedCores, within(0.05));
    }

    @Test
    void readsOfThePastLeaveNoLongBacklogAndOnlyBriefOnesGoWithoutRest() {
        assertThat(pace.restAfterReading(900, true)).isZero();
        assertThat(pace.backlogMs()).isZero();
        int steps = 0;
        for (; pace.restBeforeReading(true) == 0; steps++) {
            assertThat(steps).isLessThan(100);
            var _ = pace.restAfterReading(3, true);
        }
        assertThat(pace.backlogMs()).isBetween(50L, 100L);
        simulation.runFor(1_000);
        assertThat(pace.restAfterReading(3, true)).isZero();
        assertThat(pace.restAfterReading(3, false)).isPositive();
    }

    @Test
    void aNearCeilingStopsThemUnlessThatDoesNotHelp() {
        coresTaken(0.4, 4, 4);
        pace.setCeilingNear(true);
        assertThat(coresTaken(0.4, 4, 30)).isLessThan(0.11);
        assertThat(coresTaken(0.4, 4, 30)).isGreaterThan(0.7);
    }

    @Test
    void whatOthersUseOfTheMachineIsNotSpare() {
        neighboursCores = 0.6;
        coresTaken(0.4, 4, 4);
        assertThat(coresTaken(0.4, 4, 20)).isCloseTo(0.2, within(0.05));
    }

    @ParameterizedTest
    @CsvSource({"0.7, false, 0.3", "0.7, true, 0.1", "1.3, false, 0.1"})
    void restoringGetsMoreOfABusyMachineUnlessResultsWouldSuffer(double others, boolean ceilingNear, double expected) {
        neighboursCores = others;
        pace.setCeilingNear(ceilingNear);
        pace.setRestoring(true);
        coresTaken(0.5, 4, 4);
        assertThat(coresTaken(0.5, 4, 10)).isCloseTo(expected, within(0.02));

        pace.setRestoring(false);
        assertThat(coresTaken(0.5, 4, 10)).isCloseTo(0.1, within(0.02));
    }

    @Test
    void everySecondHasALullFarFromItsClose() {
        assertThat(pace.isLull()).isTrue();
        pace.expectClose(0);
        for (int atMs = 0; atMs < 3_000; atMs += 50) {
            assertThat(pace.isLull()).isEqualTo(atMs % 1000 >= 300 && atMs % 1000 < 550);
            simulation.runFor(50);
        }
    }

    @Test
    void noStepBeginsWhileAResultIsBeingMade() {
        pace.expectClose(500);
        long closeAtMs = clock.monotonicMs() + 500;
        for (int step = 0; step < 500; step++) {
            simulation.runFor(pace.restAfterComputing(STEP_MS));
            assertThat(Math.floorMod(clock.monotonicMs() - closeAtMs, 1000)).isBetween(300, 920);
            simulation.runFor(STEP_MS);
        }
    }

    @Test
    void aRestThatAFullNodeOwedShrinksOnceItIsIdle() {
        pace.measured(2 * SURVEY_MS, SURVEY_MS, 0);
        assertThat(pace.restAfterComputing(6_000)).isGreaterThan(50_000);
        pace.measured(0, SURVEY_MS, 1);
        assertThat(pace.backlogMs()).isBetween(4_000L, 5_000L);
    }

    @Test
    void copiesAndComputingShareTheAllowance() {
        long computingMs = pace.restAfterComputing(60);
        assertThat(computingMs).isPositive();
        assertThat(pace.restAfterCopying(5 << 20, 20_000_000)).isGreaterThan(2 * computingMs);
    }

    private double coresTaken(double liveCores, int jobs, int seconds) {
        long[] stepEndsAtMs = new long[jobs];
        Arrays.fill(stepEndsAtMs, clock.monotonicMs() + STEP_MS);
        long allMs = 0;
        for (int survey = 0; survey < seconds * 1000 / SURVEY_MS; survey++) {
            long workedMs = 0;
            for (int ms = 0; ms < SURVEY_MS; ms++) {
                simulation.runFor(1);
                for (int job = 0; job < jobs; job++) {
                    if (stepEndsAtMs[job] <= clock.monotonicMs()) {
                        workedMs += STEP_MS;
                        stepEndsAtMs[job] = clock.monotonicMs() + pace.restAfterComputing(STEP_MS) + STEP_MS;
                    }
                }
            }
            double processMs = liveCores * SURVEY_MS + (double) workedMs;
            pace.measured(processMs, SURVEY_MS, 1 - (processMs / SURVEY_MS + neighboursCores) / 2);
            allMs += workedMs;
        }
        return allMs / 1000.0 / seconds;
    }
}
