package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.reference.Reading;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Silent homes report again, and send their backlog, at about the moment when a fault ends. */
class BacklogThroughFaultsTest {
    enum Fault {
        PAUSE,
        CUT,
        KILL,
        POWER_LOSS_OF_ALL
    }

    @ParameterizedTest
    @CsvSource({"PAUSE, silent, 17", "PAUSE, silent, 28", "PAUSE, silent, 102"})
    void noBacklogIsRefused(Fault fault, String keys, long seed) {
        assertThat(refusedBacklog(fault, keys, seed)).isEmpty();
    }

    static List<Reading> refusedBacklog(Fault fault, String keys, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SilentFleet fleet = new SilentFleet(seed);
        fleet.keys = keys;
        fleet.offsetMs = () -> random.nextInt(1_000);
        fleet.sendsAtMs = 1_000 + random.nextInt(-60, 20);
        fleet.start();
        if (random.nextBoolean()) {
            fleet.apply(4, "");
            fleet.run(random.nextInt(8));
        }
        Set<Long> homes = random.longs(0, SilentFleet.HOMES)
                .distinct()
                .limit(random.nextBoolean() ? 5 : 25)
                .boxed()
                .collect(Collectors.toSet());
        long first = fleet.nextSlide();
        fleet.silent = homes::contains;
        fleet.run(9);
        inflict(fault, fleet, 1 + random.nextInt(2), random);
        long back = fleet.nextSlide();
        fleet.silent = _ -> false;
        fleet.drain(_ -> true);
        fleet.run(20);
        return fleet.refused.stream()
                .filter(reading -> homes.contains(reading.key().getFirst()))
                .filter(reading -> reading.timeMs() >= (first - 1) * 1_000 && reading.timeMs() < (back - 1) * 1_000)
                .toList();
    }

    private static void inflict(Fault fault, SilentFleet fleet, int node, SplittableRandom random) {
        SimulatedCluster cluster = fleet.cluster;
        int seconds = random.nextInt(1, 17);
        switch (fault) {
            case PAUSE -> {
                cluster.machine(node).pause(1_000L * seconds - random.nextInt(500));
                fleet.run(seconds);
            }
            case CUT -> {
                fleet.simulation.network().isolate(cluster.machine(node).address());
                fleet.run(seconds);
                fleet.simulation.schedule(random.nextInt(3_000), fleet.simulation.network()::healAll);
            }
            case KILL -> {
                cluster.machine(node).kill();
                fleet.run(seconds);
                cluster.restart(node);
            }
            case POWER_LOSS_OF_ALL -> {
                for (int each = 0; each < cluster.size(); each++) {
                    cluster.machine(each).powerLoss();
                }
                fleet.run(seconds);
                for (int each = 0; each < cluster.size(); each++) {
                    cluster.restart(each);
                }
                fleet.run(random.nextInt(6));
            }
        }
    }
}
