package io.surety.simulation;

import static io.surety.simulation.TightCluster.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.simulation.checks.ReplicasAgree;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares replicas where the seeded scenarios do not reach: thousands of keys, in open seconds that spill. */
class RandomBacklogsTest {
    private static final int PLUGS = 24_000;
    private static final int PLUGS_AHEAD = 300;
    private static final int SECONDS = 40;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void replicasAgreeThroughRestarts(long seed) {
        Homes homes =
                new Homes(new SimulatedCluster(seed, 3, new FileSizes(100_000, 3_000, FileSizes.DEFAULT.feeds())));
        ReplicasAgree replicas = new ReplicasAgree(8);
        homes.simulation.watchStates(replicas);
        RandomGenerator random = homes.simulation.random();
        for (int node = 0; node < 3; node++) {
            restart(homes, node);
        }
        homes.apply(
                ", partitions: 1, clock: manual, ahead: 1h",
                Homes.task("all", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""));
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", START * 1000));
        homes.run(2);
        send(homes, 0, LongStream.range(0, PLUGS));
        send(homes, 3_000_000, LongStream.range(0, PLUGS_AHEAD));

        for (int round = 0; round < 6; round++) {
            for (int pass = 0; pass < 3; pass++) {
                for (int second = 1; second <= SECONDS; second++) {
                    send(homes, (round * SECONDS + second) * 1000L + pass, somePlugs(random, pass));
                }
                restart(homes, random.nextInt(3));
            }
        }
        assertThat(homes.cluster.machine(0).disk().paths()).anyMatch(path -> path.contains("/spills/"));
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", (START + 300) * 1000));
        homes.run(20);

        replicas.check();
        assertThat(homes.status("all").newest()).isGreaterThan(START + 6 * SECONDS);
    }

    /** A second begins sparse. Its last batch has a plug that has sent a later second, among enough others to make some seconds dense. */
    private static LongStream somePlugs(RandomGenerator random, int pass) {
        long first = pass == 1 ? PLUGS_AHEAD : random.nextLong(1_024, PLUGS - 600);
        LongStream run = LongStream.rangeClosed(first, first + random.nextLong(pass == 0 ? 150 : 600));
        return pass < 2 ? run : LongStream.concat(LongStream.of(1_000, random.nextLong(PLUGS_AHEAD)), run);
    }

    private static void send(Homes homes, long afterStartMs, LongStream plugs) {
        homes.sendPlugs(START * 1000 + afterStartMs, plugs);
        homes.simulation.runFor(40);
    }

    private static void restart(Homes homes, int node) {
        homes.cluster.machine(node).kill();
        homes.cluster.machine(node).setHeapBytes(32 << 20);
        homes.cluster.restart(node);
        homes.cluster.awaitServing();
    }
}
