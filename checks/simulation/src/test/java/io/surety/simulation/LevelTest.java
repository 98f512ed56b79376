package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Release;
import io.surety.api.UpgradeStatus;
import io.surety.api.WrongStartException;
import io.surety.mesh.Codec;
import io.surety.platform.Disk;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.plan.QueryPlan;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** The releases here differ only in their levels. The audit's rolling upgrade has one with other formats. */
class LevelTest {
    private static final int FIRST = Release.LEVEL;
    private static final Release OLD = Release.UNNAMED;
    private static final Release NEW = new Release("new", FIRST, FIRST + 1);
    private static final Release NEWER = new Release("newer", FIRST + 1, FIRST + 2);

    private final LiveCluster live = new LiveCluster(1, 3);
    private final SimulatedCluster cluster = live.cluster;
    private final Simulation simulation = cluster.simulation();

    @Test
    void nodesGoForwardAndBackUnderLoadUntilTheUpgradeIsFinalized() {
        live.start("outliers priority: 0");
        assertThat(finalizeUpgrade().level()).isEqualTo(FIRST);

        List.of(1, 2).forEach(node -> restart(node, NEW));
        assertThat(status().nodes()).extracting(UpgradeStatus.Member::release).containsExactly(OLD, NEW, NEW);
        assertRefused("release new (levels %d to %d) is not running on n1".formatted(FIRST, FIRST + 1));
        restart(2, OLD);
        restart(2, NEW);
        restart(0, NEW);
        assertThat(status().level()).isEqualTo(FIRST);

        assertThat(finalizeUpgrade().level()).isEqualTo(FIRST + 1);
        assertThat(finalizeUpgrade().level()).isEqualTo(FIRST + 1);
        restart(1, NEWER);
        live.run(10);

        assertThat(live.actions("finalized")).containsExactly("finalized the upgrade to level " + (FIRST + 1));
        assertThat(live.checkedLabels("outliers")).allMatch(label -> label.startsWith("exact"));
    }

    @Test
    void aMemberThatIsDownKeepsItFromBeingFinalized() {
        List.of(0, 1, 2).forEach(node -> restart(node, NEW));
        cluster.machine(2).kill();
        simulation.runFor(3_000);

        assertThat(status().nodes().get(2).release()).isNull();
        assertRefused("n3 did not answer");
        restart(2, OLD);
    }

    /** Either it goes back in time and the level stays, or it finds itself left behind. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6, 9, 15, 40})
    void aNodeThatGoesBackAsTheUpgradeIsFinalizedNeverServesAtTheNewLevel(int afterMs) {
        List.of(0, 1, 2).forEach(node -> restart(node, NEW));

        var _ = cluster.gateway(0).finalizeUpgrade();
        simulation.runFor(afterMs);
        cluster.machine(2).kill();
        cluster.install(2, OLD);
        cluster.restart(2);
        simulation.runFor(15_000);

        if (status().level() == FIRST) {
            cluster.awaitServing();
        } else {
            assertThat(cluster.machine(2).haltCause()).hasMessageContaining("start this node on the later release");
            restart(2, NEW);
        }
    }

    @Test
    void aReleaseOutsideItsDirectorysLevelLeavesItUnchanged() {
        assertKeptOff(2, NEWER, "its directory is at level " + FIRST, "one release at a time");
        upgrade();

        assertKeptOff(2, OLD, "its directory is at level " + (FIRST + 1), "start this node on the later release");
    }

    @Test
    void soDoesAnEmptyNodeOutsideItsClustersLevel() {
        cluster.machine(2).kill();
        cluster.machine(2).disk().wipe();
        assertKeptOff(2, NEWER, "its cluster is at level " + FIRST, "one release at a time");
        upgrade();
        cluster.machine(2).kill();
        cluster.machine(2).disk().wipe();

        assertKeptOff(2, OLD, "its cluster is at level " + (FIRST + 1), "start this node on the later release");
    }

    @Test
    void aDirectoryThatMissedTheUpgradeJoinsOnlyOnTheLaterRelease() {
        SimulatedDisk.Copy before = cluster.machine(2).disk().copy();
        upgrade();
        cluster.machine(2).kill();
        cluster.machine(2).disk().restore(before);
        cluster.install(2, OLD);
        cluster.restart(2);
        simulation.runFor(3_000);

        assertThat(cluster.machine(2).haltCause()).hasMessageContaining("its cluster is at level " + (FIRST + 1));
        restart(2, NEW);
    }

    @Test
    void aClusterIsFormedOnOneReleaseAndAtItsLevel() {
        SimulatedCluster fresh = SimulatedCluster.unformed(simulation, 3);
        start(fresh, 1, NEW);
        assertThatThrownBy(fresh::form).hasMessageContaining("node n2 runs another release than node n1");

        List.of(0, 2).forEach(node -> start(fresh, node, NEW));
        fresh.form();

        assertThat(simulation.await(fresh.gateway(2).upgradeStatus()).level()).isEqualTo(FIRST + 1);
    }

    @Test
    void theEarlierReleaseTakesBackupsUntilTheUpgradeIsFinalized() {
        BackupMachine operator = new BackupMachine(simulation);
        List.of(0, 1, 2).forEach(node -> restart(node, NEW));
        operator.backUp(cluster);
        upgrade();

        assertThatThrownBy(() -> new BackupMachine(simulation).backUp(cluster))
                .hasMessageContaining("at level " + (FIRST + 1) + ", so this needs a later release");
    }

    @Test
    void aPlanOfALaterVersionIsNotRead() {
        QueryPlan plan = LiveCluster.manifest("", "outliers priority: 0")
                .tasks()
                .getFirst()
                .plan();
        String later = Json.MAPPER
                .<ObjectNode>valueToTree(plan)
                .put("version", QueryPlan.VERSION + 1)
                .toString();

        assertThatThrownBy(() -> Codec.json(QueryPlan.class).decode(Codec.STRING.encode(later)))
                .hasMessageContaining("only a later release can run");
    }

    private void upgrade() {
        List.of(2, 1, 0).forEach(node -> restart(node, NEW));
        assertThat(finalizeUpgrade().level()).isEqualTo(FIRST + 1);
        simulation.runFor(100);
    }

    private void assertKeptOff(int node, Release release, String... message) {
        cluster.machine(node).kill();
        Map<String, String> before = filesOf(node);
        start(cluster, node, release);
        simulation.runFor(3_000);

        assertThat(cluster.machine(node).haltCause())
                .isInstanceOf(WrongStartException.class)
                .hasMessageContainingAll(message);
        assertThat(filesOf(node)).isEqualTo(before);
    }

    private Map<String, String> filesOf(int node) {
        Disk disk = cluster.machine(node).boot().disk();
        Map<String, String> files = cluster.machine(node).disk().paths().stream()
                .collect(Collectors.toMap(path -> path, path -> HexFormat.of().formatHex(disk.read(path))));
        cluster.machine(node).kill();
        return files;
    }

    private void assertRefused(String reason) {
        assertThat(status().obstacle()).contains(reason);
        assertThatThrownBy(this::finalizeUpgrade)
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContaining(reason);
    }

    private void restart(int node, Release release) {
        start(cluster, node, release);
        cluster.awaitServing();
    }

    private static void start(SimulatedCluster nodes, int node, Release release) {
        nodes.machine(node).kill();
        nodes.install(node, release);
        nodes.restart(node);
    }

    private UpgradeStatus status() {
        return simulation.await(cluster.gateway(0).upgradeStatus());
    }

    private UpgradeStatus finalizeUpgrade() {
        return simulation.await(cluster.gateway(0).finalizeUpgrade());
    }
}
