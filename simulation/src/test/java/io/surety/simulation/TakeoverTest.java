package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that falls silent at a close is replaced before an election's usual timeout. Times are simulated. */
class TakeoverTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPauseAtTheCloseDelaysNoResultByAnElectionTimeout(int contact) {
        LiveCluster live = warmCluster(contact);
        List<Long> delaysMs = live.delaysMs("strict", () -> {
            for (int fromCloseMs = -100; fromCloseMs <= 30; fromCloseMs += 10) {
                live.simulation.runFor(Math.floorMod(fromCloseMs - live.simulation.nowMs(), 1000));
                String controller = live.status().controller();
                int other = (contact + 1) % 3;
                live.cluster
                        .machine(live.cluster.id(other).equals(controller) ? other : (contact + 2) % 3)
                        .pause(1_000);
                live.run(6);
            }
        });

        assertThat(delaysMs).hasSizeGreaterThan(80).allMatch(delayMs -> delayMs < 100);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    @Test
    void aLeaderThatOftenStallsBrieflyKeepsItsOffice() {
        LiveCluster live = warmCluster(0);
        Runnable stallAll = () -> {
            for (int node = 0; node < 3; node++) {
                live.simulation.runFor(live.simulation.random().nextInt(200));
                live.cluster.machine(node).pause(45);
            }
        };
        for (int round = 0; round < 30; round++) {
            stallAll.run();
        }
        String controller = live.status().controller();
        for (int round = 0; round < 200; round++) {
            stallAll.run();
            assertThat(live.status().controller()).isEqualTo(controller);
        }
    }

    private static LiveCluster warmCluster(int contact) {
        LiveCluster live = new LiveCluster(1, 3);
        live.contact = contact;
        live.start("strict priority: 0");
        live.run(30);
        return live;
    }
}
