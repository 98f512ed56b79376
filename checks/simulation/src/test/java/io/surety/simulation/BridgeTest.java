package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two pairs of nodes lose each other, and a fifth reaches both. Every node has a majority, so results must go on. */
class BridgeTest {
    private static final int CUT_SECONDS = 15;
    private static final long MEDIAN_LOAD = 500_000;

    @ParameterizedTest
    @CsvSource({"0,3,1,2", "1,2,0,3", "0,1,2,4", "2,4,0,1", "0,3,1,4", "4,0,2,3", "3,4,1,2", "1,0,2,3"})
    void resultsReachASubscriberAtOneEnd(int contact, int partner, int far, int farPartner) {
        LiveCluster live = new LiveCluster(1, 5);
        live.contact = contact;
        live.start("t priority: 0");

        List<Long> delaysMs = live.delaysMs("t", () -> cut(live, List.of(contact, partner), List.of(far, farPartner)));

        assertThat(delaysMs).hasSizeGreaterThanOrEqualTo(CUT_SECONDS).allMatch(delayMs -> delayMs < 2_000);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
    }

    /** The root has to search for a rank at the owner that answered, which it may reach only through the bridge. */
    @Test
    void estimatesStillComeBeforeTheCloseWhenTheRootIsCutFromAllOwnersOfTheMedian() {
        LiveCluster live = new LiveCluster(1, 9);
        live.streamField = "max_rate: 120";
        live.start("t priority: 0");
        Gateway gateway = live.cluster.gateway(0);
        String early = """
                tasks:
                  early:
                    sql: SELECT MEDIAN(load) FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) GROUP BY window_end
                    contract: {quality: {rank_error: 0.1}, ceiling: 2s}
                """;
        live.simulation.await(
                gateway.apply(ManifestCompiler.compile(early, live.simulation.await(gateway.manifest())), false));
        live.run(10);

        ClusterStatus status = live.status();
        List<Integer> owners = status.streams().getFirst().valueRanges().stream()
                .filter(range -> range.low() <= MEDIAN_LOAD && MEDIAN_LOAD <= range.high())
                .map(range ->
                        range.replicas().stream().map(live.cluster::indexOf).toList())
                .findFirst()
                .orElseThrow();
        live.contact = live.cluster.indexOf(Objects.requireNonNull(status.controller()));

        List<Long> delaysMs = live.delaysMs("early", () -> cut(live, List.of(live.contact), owners));

        assertThat(delaysMs).hasSizeGreaterThanOrEqualTo(CUT_SECONDS);
        assertThat(delaysMs.subList(5, CUT_SECONDS)).allMatch(delayMs -> delayMs < 0);
    }

    private static void cut(LiveCluster live, List<Integer> near, List<Integer> far) {
        for (int here : near) {
            for (int there : far) {
                live.simulation.network().cut(address(live, here), address(live, there));
                live.simulation.network().cut(address(live, there), address(live, here));
            }
        }
        live.simulation.runFor(CUT_SECONDS * 1000);
    }

    private static String address(LiveCluster live, int node) {
        return live.cluster.machine(node).address();
    }
}
