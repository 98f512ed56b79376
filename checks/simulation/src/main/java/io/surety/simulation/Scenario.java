package io.surety.simulation;

import io.surety.platform.sim.Simulation;
import io.surety.simulation.checks.Evidence;
import io.surety.simulation.checks.ReplicasAgree;
import io.surety.simulation.clients.Calls;
import io.surety.simulation.clients.Clients;
import io.surety.simulation.faults.Fault;
import io.surety.simulation.faults.Faults;
import io.surety.simulation.faults.Health;
import io.surety.simulation.faults.Machines;
import io.surety.simulation.faults.Pairs;
import io.surety.simulation.faults.Schedule;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Sighting;
import io.surety.simulation.history.Violation;
import io.surety.simulation.setup.Dice;
import io.surety.simulation.setup.Mode;
import io.surety.simulation.setup.Setup;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster that serves its clients through faults, recovers, and has their record checked. */
public final class Scenario {
    /** How long each step of recovery may take once nothing is wrong any more. */
    private static final long PATIENCE_MS = 40_000;

    /** Two surveys, and the second for which nodes share a status. */
    private static final long COUNTING_MS = 5_000;

    private static final long LONGEST_FAULTS_MS = 300_000;

    /**
     * What a seed showed.
     *
     * @param failure null if it passed
     */
    public record Outcome(
            Mode mode,
            long seed,
            @Nullable Violation failure,
            long traceHash,
            long simulatedMs,
            Map<Fault, Long> faults,
            Map<Sighting, Long> sightings) {
        /** Says what failed, and how to see it again. */
        public String describe() {
            return "seed " + seed
                    + (failure == null
                            ? " passed"
                            : " failed " + failure.getMessage() + "\n  replay: " + mode.command(seed));
        }
    }

    private final Simulation simulation;
    private final Calls calls;
    private final History history;
    private final Machines machines;
    private final Mode mode;
    private final Schedule faults;
    private final Clients clients;
    private final ReplicasAgree replicas = new ReplicasAgree(8);
    private List<String> healthProblems = List.of("no status yet");

    private Scenario(Mode mode, long seed) {
        this.mode = mode;
        SplittableRandom random = new SplittableRandom(~seed);
        Setup setup = Setup.choose(new Dice(random.split()), mode);
        simulation = new Simulation(seed);
        simulation.watchStates(replicas);
        // Row feeds have a base every 300 s, and a run is too short to reach one unless it starts late.
        simulation.runFor(seed % 3 == 0 ? 285_000 : 0);
        SimulatedCluster cluster = new SimulatedCluster(
                simulation,
                Collections.nCopies(setup.nodes(), ""),
                setup.fileSizes(),
                setup.fanOut(),
                setup.fanIn(),
                setup.redundancy());
        calls = new Calls(cluster);
        calls.tell(setup.toString());
        history = new History(setup);
        machines = new Machines(calls, history);
        faults = mode == Mode.PAIRS ? new Pairs(calls, machines, history, random) : new Faults(calls, machines, random);
        clients = new Clients(calls, history);
        faults.onStrike(() -> history.faultsAtMs.add(calls.nowMs()));
        machines.onCut(clients::linksWereCut);
    }

    public static Outcome run(long seed) {
        return run(Mode.ANY_FAULTS, seed);
    }

    public static Outcome run(Mode mode, long seed) {
        Scenario scenario;
        try {
            scenario = new Scenario(mode, seed);
        } catch (RuntimeException | AssertionError error) {
            return new Outcome(mode, seed, Calls.unexpected(error), 0, 0, Map.of(), Map.of());
        }
        try {
            scenario.play();
            scenario.replicas.check();
            Map<Sighting, Long> sightings = Evidence.check(scenario.history);
            scenario.countMoves(sightings);
            return scenario.outcome(null, sightings);
        } catch (Violation violation) {
            return scenario.outcome(violation, Map.of());
        } catch (RuntimeException | AssertionError error) {
            return scenario.outcome(Calls.unexpected(error), Map.of());
        }
    }

    private void play() {
        clients.start();
        clients.changeManifestWithin(faults.start(history.setup.fileSizes().snapshotAfterBytes() < 3_000));
        await(LONGEST_FAULTS_MS, () -> faults.over() ? List.of() : List.of(faults.obstacle()));
        calls.tell("the faults are over");
        simulation.runFor(1_000);
        clients.stopSending();
        await(PATIENCE_MS, clients::unanswered);
        clients.readToTheEnd();
        await(PATIENCE_MS, clients::unread);
        watchHealth();
        await(PATIENCE_MS, () -> healthProblems);
        simulation.runFor(COUNTING_MS);
        history.lastTaskStatuses =
                calls.cluster().status(machines.nodes().getFirst()).tasks();
    }

    private void await(long patienceMs, Supplier<List<String>> problems) {
        long deadlineMs = simulation.elapsedMs() + patienceMs;
        while (!problems.get().isEmpty()) {
            if (simulation.elapsedMs() > deadlineMs) {
                String stuck = problems.get().stream().limit(3).toList().toString();
                watchHealth();
                simulation.runFor(4_000);
                throw new Violation("EverythingRecovers", stuck + "; the nodes say " + healthProblems);
            }
            simulation.runFor(100);
        }
    }

    private void countMoves(Map<Sighting, Long> sightings) {
        calls.cluster().status(machines.nodes().getFirst()).decisions().stream()
                .filter(decision -> decision.action().contains("value-range boundaries"))
                .forEach(_ -> Sighting.BOUNDARIES_MOVED.countIn(sightings));
    }

    private void watchHealth() {
        Health.poll(calls, machines, 200, problems -> {
            healthProblems = problems;
            watchHealth();
        });
    }

    private Outcome outcome(@Nullable Violation failure, Map<Sighting, Long> sightings) {
        return new Outcome(
                mode,
                simulation.seed(),
                failure,
                simulation.traceHash(),
                simulation.elapsedMs(),
                faults.struck(),
                sightings);
    }
}
