package io.surety.ingest.leaderless;

import io.surety.platform.sim.NetworkConditions;
import io.surety.platform.sim.Simulation;
import io.surety.workload.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Elected against leaderless closing, in simulated time. Arguments: "delay" or "safety", and a number of seeds. */
public final class ClosingBenchmark {
    private static final long FAULT_MS = 2_000;

    private enum Fault {
        PAUSE,
        KILL,
        CUT,
        POWER
    }

    private ClosingBenchmark() {}

    public static void main(String[] args) {
        int seeds = Integer.parseInt(args[1]);
        if (args[0].equals("safety")) {
            safety(seeds, true);
            safety(seeds, false);
            rivals(seeds);
            return;
        }
        List<Contest.Batch> full = Contest.batches(Profile.MOVING, 66_667, 70);
        List<Contest.Batch> light = Contest.batches(Profile.MOVING, 600, 13);
        for (LongFunction<Contest> side :
                List.<LongFunction<Contest>>of(Elected::new, seed -> new Leaderless(seed, false))) {
            System.out.println(side.apply(0).getClass().getSimpleName());
            healthy(side.apply(1), full, false);
            healthy(side.apply(1), full, true);
            for (Fault fault : List.of(Fault.PAUSE, Fault.KILL, Fault.CUT)) {
                faulty(side, light, fault, seeds, 20);
                faulty(side, light, fault, seeds, 1_000);
            }
        }
    }

    private static void healthy(Contest run, List<Contest.Batch> batches, boolean oneDown) {
        run.begin(batches);
        run.sim.runFor(8_000);
        if (oneDown) {
            run.machine(run.victim()).kill();
        }
        run.sim.runFor(2_500);
        run.verdictDelayMs.clear();
        long[] before = totals(run);
        run.sim.runFor(60_000);
        run.sim.requireNoHalt();
        long[] after = totals(run);
        System.out.printf(
                "  %s: close %s; verdict %s; a second: sender %d KB, replicas %d KB, %d messages, %d forces%n",
                oneDown ? "one down" : "healthy",
                spread(run.closeDelayMs.values().stream().skip(5).toList()),
                spread(run.verdictDelayMs),
                (after[0] - before[0]) / 60_000,
                (after[1] - before[1]) / 60_000,
                (after[2] - before[2]) / 60,
                (after[3] - before[3]) / 60);
    }

    private static long[] totals(Contest run) {
        long[] totals = {0, 0, 0, run.forces};
        for (int node = 0; node <= Contest.SENDER; node++) {
            totals[node == Contest.SENDER ? 0 : 1] += run.machine(node).sent().bytes();
            totals[2] += run.machine(node).sent().messages();
        }
        return totals;
    }

    /** The fault begins at most {@code leadMs} before a close. Each run gives its worst delays, the rejoin included. */
    private static void faulty(
            LongFunction<Contest> side, List<Contest.Batch> batches, Fault fault, int seeds, int leadMs) {
        List<Long> closes = new ArrayList<>();
        List<Long> verdicts = new ArrayList<>();
        int refused = 0;
        for (int seed = 0; seed < seeds; seed++) {
            Contest run = side.apply(seed);
            run.begin(batches);
            run.sim.runFor(8_000 - run.sim.random().nextInt(leadMs));
            run.verdictDelayMs.clear();
            strike(run, fault, run.victim(), FAULT_MS);
            run.sim.runFor(19_500 - run.sim.elapsedMs());
            run.sim.requireNoHalt();
            if (run.closeDelayMs.size() != 14 || (run instanceof Leaderless own && own.falseVerdicts() > 0)) {
                throw new AssertionError("seed " + seed + ": " + run.closeDelayMs);
            }
            closes.add(run.closeDelayMs.values().stream().max(Long::compare).orElseThrow());
            verdicts.add(run.verdictDelayMs.stream().max(Long::compare).orElseThrow());
            refused += run.refused;
        }
        System.out.printf(
                "  %s within %d ms: close %s; verdict %s; %d refused%n",
                fault, leadMs, spread(closes), spread(verdicts), refused);
    }

    private static void strike(Contest run, Fault fault, int replica, long forMs) {
        switch (fault) {
            case PAUSE -> run.machine(replica).pause(forMs);
            case CUT -> {
                run.sim.network().isolate(Contest.ADDRESSES.get(replica));
                run.sim.schedule(forMs, run.sim.network()::healAll);
            }
            case KILL -> run.machine(replica).kill();
            case POWER -> run.machine(replica).powerLoss();
        }
        run.sim.schedule(forMs, () -> {
            if (!run.machine(replica).isUp() && run.machine(replica).haltCause() == null) {
                run.start(replica, false);
            }
        });
    }

    /** Overlapping faults, half of them during a close, on a lossy network, with rivals and batches sent at the close. */
    private static void safety(int seeds, boolean trustTwo) {
        List<Contest.Batch> batches = Contest.batches(Profile.MOVING, 60, 10);
        long wrong = 0;
        int wrongSeeds = 0;
        long verdicts = 0;
        long refused = 0;
        for (int seed = 0; seed < seeds; seed++) {
            Leaderless run = new Leaderless(seed, trustTwo);
            Simulation sim = run.sim;
            RandomGenerator random = sim.random();
            sim.network().setConditions(NetworkConditions.FLAKY);
            run.begin(List.of());
            for (Contest.Batch batch : batches) {
                long atMs = random.nextInt(5) == 0
                        ? Contest.closeMs(batch.slide()) + random.nextInt(-40, 40)
                        : batch.dueMs();
                for (int rival = random.nextInt(10) == 0 ? 1 : 0; rival >= 0; rival--) {
                    int sender = rival;
                    sim.schedule(atMs - sim.nowMs() + random.nextInt(3), () -> run.send(batch, sender));
                }
            }
            for (int second = 1; second < 17; second++) {
                Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
                int replica = random.nextInt(3);
                long forMs = random.nextLong(1, 2_000);
                run.machine(replica).skewClock(random.nextInt(-30, 30));
                sim.schedule(
                        second * 1000L + random.nextInt(random.nextBoolean() ? 30 : 1000),
                        () -> strike(run, fault, replica, forMs));
            }
            sim.runFor(24_000);
            long count = run.falseVerdicts();
            wrong += count;
            wrongSeeds += count > 0 ? 1 : 0;
            verdicts += run.verdictDelayMs.size();
            refused += run.refused;
        }
        System.out.printf(
                "%s: %d verdicts, %d of them refusals; %d false, in %d of %d seeds%n",
                trustTwo ? "two votes" : "three votes or two confirmations",
                verdicts,
                refused,
                wrong,
                wrongSeeds,
                seeds);
    }

    /** Every batch has a rival that is sent at the same moment. */
    private static void rivals(int seed) {
        List<Contest.Batch> batches = Contest.batches(Profile.MOVING, 60, 20);
        for (boolean oneDown : List.of(false, true)) {
            Leaderless run = new Leaderless(seed, false);
            run.begin(batches);
            batches.forEach(batch -> run.sim.schedule(batch.dueMs() - run.sim.nowMs(), () -> run.send(batch, 1)));
            if (oneDown) {
                strike(run, Fault.KILL, 0, 28_000);
            }
            run.sim.runFor(30_000);
            System.out.printf(
                    "rivals, %s: verdict %s; %d of %d waited for the close; %d false%n",
                    oneDown ? "one down" : "healthy",
                    spread(run.verdictDelayMs),
                    run.verdictsAtClose,
                    run.verdictDelayMs.size(),
                    run.falseVerdicts());
        }
    }

    /** The median, the 99th percentile and the worst. */
    private static String spread(List<Long> values) {
        List<Long> sorted = values.stream().sorted().toList();
        return sorted.get(sorted.size() / 2) + "/" + sorted.get(sorted.size() * 99 / 100) + "/" + sorted.getLast();
    }
}
