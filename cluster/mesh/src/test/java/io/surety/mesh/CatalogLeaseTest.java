package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogLeaseTest {
    @ParameterizedTest
    @ValueSource(ints = {5, 41})
    void nodesThatHaveYetToJoinVouchForNothing(int size) {
        Mesh mesh = new Mesh(1, size);
        IntPredicate minority = node -> node < size / 2;
        join(mesh, minority);
        assertThat(mesh.those(node -> mesh.node(node).peers().hasMajority())).hasSize(size);
        assertThat(mesh.those(node -> lease(mesh, node).covers(0))).isEmpty();

        IntPredicate majority = node -> node <= size / 2;
        join(mesh, majority);
        assertThat(mesh.those(node -> lease(mesh, node).covers(0))).isEqualTo(mesh.those(majority));
    }

    @Test
    void newsOfAChangePassesThroughNodesThatDoNotHaveIt() {
        Mesh mesh = new Mesh(2, 41);
        join(mesh, _ -> true);

        lease(mesh, 0).hold(7, 7, true);
        mesh.simulation.runFor(600);

        assertThat(mesh.those(node -> lease(mesh, node).covers(6))).isEmpty();
        assertThat(mesh.those(node -> lease(mesh, node).covers(7))).hasSize(41);
    }

    @Test
    void aChangeMustAlsoReachTheMajoritiesOfNodesThatMissedAJoin() {
        List<String> members = List.of("a", "b", "c", "d", "e");
        Set<String> mostlyNewcomers = Set.of("c", "d", "e");

        assertThat(CatalogLease.inEveryMajority(mostlyNewcomers::contains, members, 5))
                .isTrue();
        assertThat(CatalogLease.inEveryMajority(mostlyNewcomers::contains, members, 3))
                .isFalse();
        assertThat(CatalogLease.inEveryMajority(Set.of("b", "c", "e")::contains, members, 3))
                .isTrue();
        assertThat(CatalogLease.inEveryMajority(Set.of("a", "b")::contains, members, 5))
                .isFalse();
    }

    private static void join(Mesh mesh, IntPredicate nodes) {
        mesh.those(nodes).forEach(node -> lease(mesh, node).hold(1, 0, true));
        mesh.simulation.runFor(1_000);
    }

    private static CatalogLease lease(Mesh mesh, int node) {
        return mesh.node(node).peers().catalogLease();
    }
}
