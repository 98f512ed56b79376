package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Redundancy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost nodes' copies come back with no operator. */
class RebuildTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void twoLostNodesAreRebuiltAndThenTwoMoreMayGo(int apart) {
        LiveCluster live = start(apart, 9);
        live.cluster.machine(0).kill();
        live.cluster.machine(apart).kill();
        live.run(110);
        assertThat(live.status().canLose()).isZero();

        live.runUntilItCanLose(2, 60);

        assertThat(live.placements())
                .noneMatch(nodes -> nodes.contains("n1") || nodes.contains(live.cluster.id(apart)));
        live.cluster.machine(4).kill();
        live.cluster.machine(4 + apart).kill();
        live.run(15);
        assertThat(live.checkedLabels("t")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    @Test
    void theWaitIsASettingThatOutlastsOtherChanges() {
        LiveCluster live = start(1, 4);
        assertThat(live.status().rebuildAfterSeconds()).isEqualTo(120);
        live.simulation.await(live.cluster.gateway(3).survive(new Redundancy(1, 3, 200)));
        live.simulation.await(live.cluster.gateway(3).survive(new Redundancy(1, 2)));
        live.cluster.machine(0).kill();

        live.run(195);
        assertThat(live.status().rebuildAfterSeconds()).isEqualTo(200);
        assertThat(live.actions("began to move")).noneMatch(action -> action.contains("from n1"));
        live.run(15);
        assertThat(live.actions("began to move")).anyMatch(action -> action.contains("from n1"));
    }

    @Test
    void noResultWaitsForTheRebuildOfAFrozenNode() {
        LiveCluster live = start(1, 4);
        live.simulation.await(live.cluster.gateway(3).survive(new Redundancy(1, 3, 30)));
        live.cluster.machine(1).pause(100_000);
        live.run(20);

        List<Long> delaysMs = live.delaysMs("t", () -> live.run(30));

        assertThat(live.placements()).noneMatch(nodes -> nodes.contains("n2"));
        assertThat(delaysMs.stream().skip(3)).hasSizeGreaterThan(25).allMatch(delayMs -> delayMs < 100);
    }

    @Test
    void aRebuildBeginsOnTimeHoweverOftenTheControllerChanges() {
        LiveCluster live = start(1, 8);
        live.cluster.machine(6).kill();

        for (int change = 0; change < 13; change++) {
            String controller = live.status().controller();
            live.cluster.machine(live.cluster.indexOf(controller)).pause(3_000);
            live.run(10);
            assertThat(live.status().controller()).isNotEqualTo(controller);
        }

        assertThat(live.actions("began to move")).anyMatch(action -> action.contains("from n7"));
        live.runUntilItCanLose(2, 30);
        assertThat(live.checkedLabels("t")).containsOnly("exact");
    }

    @Test
    void theFirstNodeThatWasStoppedIsNotTakenForLostWhenAllStartAgain() {
        LiveCluster live = start(1, 7);
        live.silent = true;
        live.cluster.machine(5).kill();
        live.run(5);
        List<Integer> others = List.of(0, 1, 2, 3, 4, 6);
        others.forEach(node -> live.cluster.machine(node).kill());
        live.simulation.runFor(300_000);

        others.forEach(live.cluster::restart);
        live.run(20);

        assertThat(live.status().controller()).isNotNull();
        assertThat(live.actions("began to move")).isEmpty();
    }

    private static LiveCluster start(long seed, int nodes) {
        LiveCluster live = new LiveCluster(seed, nodes);
        live.contact = nodes - 1;
        live.start("t priority: 0");
        return live;
    }
}
