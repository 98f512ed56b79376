package io.surety.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With two of five voters dead, a third is overloaded, and runs only now and then. */
class NeededVoterTest {
    @ParameterizedTest
    @CsvSource({"300,2", "300,10", "300,50", "600,5", "600,100", "1200,20"})
    void theLeaderWaitsForIt(int stallMs, int runMs) {
        TestCluster cluster = new TestCluster(1, List.of("a", "b", "c", "d", "e")).found();
        List<String> followers = cluster.followers();
        cluster.machine(followers.get(0)).kill();
        cluster.machine(followers.get(1)).kill();
        cluster.run(2000);
        long term = cluster.term();
        long before = cluster.acknowledged;
        for (int ms = 0; ms < 30_000; ms += stallMs + runMs) {
            cluster.machine(followers.get(2)).pause(stallMs);
            cluster.run(stallMs + runMs);
        }
        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.acknowledged - before).isGreaterThan(2_800);
        assertThat(cluster.term()).isEqualTo(term);
    }
}
