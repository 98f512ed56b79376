package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeersTest {
    private static final int NODES = Integer.getInteger("mesh.nodes", 151);
    private static final IntPredicate MINORITY = node -> node < (NODES - 1) / 2;

    private final Mesh mesh = new Mesh(1, NODES);

    @AfterEach
    void nobodyHalted() {
        mesh.simulation.requireNoHalt();
    }

    @Test
    void aLostZoneCostsNobodyElseItsLeaseAndAllLearnWhoIsLeft() {
        IntPredicate lost = node -> node % 3 == 0;
        mesh.those(lost).forEach(node -> mesh.machine(node).kill());
        keepTheirLeases(lost.negate(), 2_000);
        for (int node : mesh.those(lost.negate())) {
            assertThat(mesh.those(other -> mesh.node(node).peers().reachable(Mesh.id(other))))
                    .isEqualTo(mesh.those(lost.negate()));
        }
    }

    @Test
    void theLargestMinorityIsCutOffWithinTwoSecondsAndComesBack() {
        mesh.cut(MINORITY, MINORITY.negate());
        mesh.cut(MINORITY.negate(), MINORITY);
        onlyTheMinorityIsCutOff();
        mesh.simulation.network().healAll();
        mesh.simulation.runFor(500);
        keepTheirLeases(_ -> true, 100);
    }

    /** A lease admits subscribers, and only a new cut-off ends them. So even one that lapses before the next ping must end the last. */
    @Test
    void aRenewedLeaseEndsTheCutOffAtOnce() {
        Mesh pair = new Mesh(4, 2);
        Peers peers = pair.node(0).peers();
        pair.cut(node -> node == 0, node -> node == 1);
        assertThat(pair.simulation.runUntil(peers::cutOff, 2_000)).isTrue();

        pair.simulation.network().healAll();
        assertThat(pair.simulation.runUntil(peers::hasMajority, 2_000)).isTrue();
        assertThat(peers.cutOff()).isFalse();
    }

    @Test
    void aNodeThatIsCutOffDoesNotSetAllTheOthersPingingIt() {
        mesh.cut(node -> node != 0, node -> node == 0);
        mesh.simulation.runFor(3_000);
        double before = messagesASecondTo(0);

        for (int other = 1; other < NODES; other++) {
            var _ = mesh.node(0).peers().approach(Mesh.id(other), () -> CompletableFuture.completedFuture(true));
        }
        mesh.simulation.runFor(1_000);

        // Each node that it probes answers twice a second, and probes it as often.
        assertThat(messagesASecondTo(0) - before).isLessThan(NODES);
    }

    @Test
    void aMinorityThatOnlyHearsIsCutOff() {
        mesh.cut(MINORITY, MINORITY.negate());
        onlyTheMinorityIsCutOff();
    }

    @Test
    void aMinorityThatIsOnlyHeardIsCutOff() {
        mesh.cut(MINORITY.negate(), MINORITY);
        onlyTheMinorityIsCutOff();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 10})
    void aNodeThatKeepsFewLinksIsCutOffThoughItHearsOfAll(int oneIn) {
        IntPredicate lost = node -> node % oneIn != 0;
        mesh.cut(node -> node == 0, lost);
        mesh.simulation.runFor(2_000);
        for (int look = 0; look < 60; look++) {
            assertThat(mesh.those(node -> mesh.node(node).peers().cutOff()))
                    .as("look %d", look)
                    .containsExactly(0);
            mesh.simulation.runFor(50);
        }
        mesh.simulation.network().healAll();
        mesh.simulation.runFor(500);
        keepTheirLeases(_ -> true, 100);
    }

    @Test
    void aWakingNodesAnswersToOldPingsRenewNoLease() {
        Mesh pair = new Mesh(2, 2);
        pair.machine(1).pause(2_500);
        pair.simulation.runFor(2_000);
        pair.cut(node -> node == 0, node -> node == 1);
        assertThat(pair.simulation.runUntil(pair.node(0).peers()::hasMajority, 2_000))
                .isFalse();
    }

    @Test
    void aNodeThatTurnsToItsSparesFindsTheirLinksOpen() {
        Mesh slow = new Mesh(3, 30);
        slow.simulation.network().openLinksSlowly(1);
        slow.simulation.runFor(31_000);
        slow.simulation.network().openLinksSlowly(5_000);

        slow.machine(0).pause(1_000);
        slow.simulation.runFor(1_200);
        assertThat(slow.simulation.runUntil(() -> !slow.node(0).peers().hasMajority(), 2_000))
                .isFalse();
    }

    @Test
    void nodesThatKnowDifferentMembersStillVouchForEachOther() {
        for (int node = 0; node < NODES; node++) {
            int unknown = (node + 1) % NODES;
            mesh.node(node)
                    .peers()
                    .setMembers(mesh.those(other -> other != unknown).stream()
                            .map(mesh.addresses::get)
                            .toList());
        }
        keepTheirLeases(_ -> true, 2_000);
    }

    @Test
    void oneWrongClockMovesNobodysTime() {
        mesh.machine(5).skewClock(3_600_000);
        mesh.simulation.runFor(1_000);
        assertThat(mesh.those(node -> Math.abs(mesh.node(node).clock().nowMs() - mesh.simulation.nowMs()) > 5))
                .isEmpty();
    }

    @Test
    void aSecondProcessWithANodesIdIsHeardOnlyOnceTheFirstIsGone() {
        Mesh.Node second = mesh.startElsewhere(7);
        assertThat(mesh.simulation.runUntil(second.peers()::hasMajority, 2_000)).isFalse();

        mesh.machine(7).kill();
        assertThat(mesh.simulation.runUntil(second.peers()::hasMajority, 1_000)).isTrue();
        // Most have only hearsay of it, and its old address.
        for (int attempt = 0; attempt < 3; attempt++) {
            mesh.those(node -> node != 7).forEach(node -> {
                var _ = second.rpc().call(Mesh.id(node), Mesh.NAME, true);
            });
            mesh.simulation.runFor(500);
        }
        for (int node : mesh.those(node -> node != 7)) {
            assertThat(mesh.simulation.await(second.rpc().call(Mesh.id(node), Mesh.NAME, true)))
                    .isEqualTo(Mesh.id(node));
        }
    }

    private double messagesASecondTo(int node) {
        List<String> addresses = new ArrayList<>();
        mesh.simulation.network().eavesdrop((address, _) -> addresses.add(address));
        mesh.simulation.runFor(2_000);
        return Collections.frequency(addresses, mesh.machine(node).address()) / 2.0;
    }

    private void onlyTheMinorityIsCutOff() {
        mesh.simulation.runFor(2_000);
        assertThat(mesh.those(node -> mesh.node(node).peers().cutOff())).isEqualTo(mesh.those(MINORITY));
        keepTheirLeases(MINORITY.negate(), 500);
    }

    private void keepTheirLeases(IntPredicate nodes, int forMs) {
        for (int ms = 0; ms < forMs; ms += 10) {
            mesh.simulation.runFor(10);
            List<Integer> without =
                    mesh.those(nodes.and(node -> !mesh.node(node).peers().hasMajority()));
            assertThat(without).as("after %d ms", ms).isEmpty();
        }
    }
}
