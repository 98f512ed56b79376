package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.platform.sim.Simulation;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of the control nodes, n1 has missed the making of a stream, n2 has lost its disk, and n3 is down with its own whole.
 * An election without n3 gives up its log, so it must come with n3's removal, and with the other nodes' map.
 */
class RemovalBesideAStaleNodeTest extends Restoring {
    private static final String REMOVED = "removed";

    /** A node whose answers take this long never counts as reachable. */
    private static final int STARVED_MS = 700;

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "false, 3", "true, 0", "true, 1", "true, 3"})
    void theRemovalIsMadeAndAnsweredThoughItStopsNodes(boolean wasOnlyCutOff, int asked) {
        form(5);
        leaveTheStreamOnTheThirdAlone(wasOnlyCutOff);

        assertThat(remove(asked, 2)).isEqualTo(REMOVED);

        assertGoesOnWithoutTheThird();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefusalForWantOfOtherNodesLosesNothing(boolean allWereStopped) {
        form(9);
        leaveTheStreamOnTheThirdAlone(false);
        int[] away = allWereStopped ? new int[] {3, 4, 5} : sharersOfAPartition();
        if (allWereStopped) {
            stop(0, 1, 3, 4, 5, 6, 7, 8);
            restartStopped(0, 1, 6, 7, 8);
        }
        stop(away);
        cluster.simulation().runFor(10_000);

        assertThat(remove(0, 2)).contains("was not removed", "also without");

        assertNothingIsLost();
    }

    /** The two control nodes that are left have every commit between them, so their election gives up nothing. */
    @Test
    void aZoneThatIsLostInAStopOfAllNodesCanBeRemoved() {
        loseAZoneInAStopOfAllNodes();

        assertThat(IntStream.of(2, 5, 6).mapToObj(node -> remove(0, node))).containsOnly(REMOVED);

        cluster.simulation().runFor(30_000);
        assertThat(allReasons()).isEmpty();
        send(3, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    @Test
    void soItCanInOneCommand() {
        loseAZoneInAStopOfAllNodes();

        assertThat(cluster.simulation().await(cluster.gateway(3).removeNodes(List.of("n7", "n3", "n6"), false)))
                .as("no loss is certain, but nobody has yet seen that the other disks are the latest")
                .isNotEmpty()
                .allMatch(loss -> loss.matches(".* only n[367] still held, if .* is on an old .*"));

        cluster.awaitServing();
        send(3, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    @Test
    void nodesThatAreSlowToJoinAfterTheElectionAreNotTakenForDown() {
        loseAZoneInAStopOfAllNodes();
        CompletableFuture<String> reply = startRemoving(0, 2);
        // After a second without a controller, every node is asked and answers.
        cluster.simulation().runFor(1_100);
        IntStream.of(3, 4).forEach(node -> cluster.machine(node).pause(5_000));
        cluster.simulation().runFor(15_000);

        assertThat(reply.getNow("no reply")).isEqualTo(REMOVED);
        assertThat(remove(0, 2)).isEqualTo(REMOVED);
    }

    @Test
    void norAreNodesThatAreShortOfCpuFromTheStart() {
        form(9);
        int[] starved = sharersOfAPartition();
        stop(2);
        IntStream.of(starved).forEach(node -> delayAnswers(node, STARVED_MS));
        cluster.simulation().runFor(3_000);

        assertThat(remove(0, 2)).contains("did not answer in time").doesNotContain("also without");
        IntStream.of(starved).forEach(node -> delayAnswers(node, 0));
        assertThat(remove(0, 2)).isEqualTo(REMOVED);
    }

    @Test
    void andSuchANodeIsNotRemoved() {
        form(4);
        delayAnswers(3, STARVED_MS);
        cluster.simulation().runFor(3_000);

        assertThat(remove(0, 3)).contains("n4 still answers");
    }

    private void delayAnswers(int node, int ms) {
        cluster.simulation().network().delaySending(cluster.machine(node).address(), ms);
    }

    @Test
    void aDryRunSaysWhatIsGivenUpAndChangesNothing() {
        form(5);
        leaveTheStreamOnTheThirdAlone(false);

        assertThat(cluster.simulation().await(cluster.gateway(0).removeNodes(List.of("n3"), true)))
                .contains("the control group loses whatever only n2 and n3 held, and goes on from the copy on n1");

        cluster.simulation().runFor(10_000);
        assertNothingIsLost();
    }

    @Test
    void twoNodesThatShareAGroupAreNotRemovedTogether() {
        form(5);
        stop(1, 2);
        cluster.simulation().runFor(3_000);

        assertThatThrownBy(() -> cluster.simulation().await(cluster.gateway(0).removeNodes(List.of("n2", "n3"), false)))
                .hasMessageContainingAll("no node was removed", "could never be rebuilt");

        restartStopped(1, 2);
        cluster.awaitServing();
    }

    /** The inquiry ends after a second. These times then fall among the order, the ban, the election and the commit. */
    @ParameterizedTest
    @ValueSource(ints = {1_012, 1_015, 1_020, 1_100})
    void aRemovalThatIsCutShortIsFinishedByTheNext(int afterMs) {
        form(5);
        leaveTheStreamOnTheThirdAlone(false);
        var _ = startRemoving(3, 2);
        cluster.simulation().runFor(afterMs);
        IntStream.of(0, 1, 3, 4).forEach(node -> cluster.machine(node).powerLoss());
        supervise(5);

        assertThat(remove(0, 2)).isEqualTo(REMOVED);

        assertGoesOnWithoutTheThird();
    }

    private void loseAZoneInAStopOfAllNodes() {
        cluster = new SimulatedCluster(
                new Simulation(1),
                List.of("a", "b", "c", "a", "b", "c", "c"),
                FileSizes.DEFAULT,
                NodeSettings.FAN_OUT,
                NodeSettings.FAN_IN,
                Redundancy.ONE);
        declare(withPartitions(21));
        closeThrough(0);
        cluster.simulation().runFor(3_000);
        send(0, 3, 1);
        stop(0, 1, 2, 3, 4, 5, 6);
        restartStopped(0, 1, 3, 4);
        cluster.simulation().runFor(10_000);
    }

    @Test
    void aRefusalLosesNothingWhereANodeStillHearsTheThird() {
        form(5);
        leaveTheStreamOnTheThirdAlone(false);
        for (int node : new int[] {0, 1, 3}) {
            cluster.simulation()
                    .network()
                    .cut(cluster.machine(node).address(), cluster.machine(2).address());
        }
        cluster.restart(2);
        cluster.simulation().runFor(3_000);

        assertThat(remove(0, 2)).contains("n3 is running");

        cluster.simulation().network().healAll();
        assertNothingIsLost();
    }

    /** The nodes that have not joined cannot say whether the one removed earlier still votes in their groups. */
    @Test
    void afterAnEarlierRemovalTheNodesThatStopHaveHadTheirSay() {
        form(6);
        stop(5);
        cluster.simulation().runFor(3_000);
        assertThat(remove(0, 5)).isEqualTo(REMOVED);
        leaveTheStreamOnTheThirdAlone(false);

        assertThat(remove(0, 2)).isEqualTo(REMOVED);

        assertGoesOnWithoutTheThird();
    }

    /** No node has a map, and no log names its founders, so only a controller can find that a removed node still votes. */
    @Test
    void aRefusalAfterAStopOfAllNodesAndAnUnfinishedRemovalLosesNothing() {
        form(6);
        stop(3, 4);
        cluster.simulation().runFor(3_000);
        assertThat(remove(0, 4)).isEqualTo(REMOVED);
        leaveTheStreamOnTheThirdAlone(false);
        stop(0, 1, 5);
        restartStopped(0, 1, 3, 5);
        cluster.simulation().runFor(10_000);

        assertThat(remove(0, 2)).contains("could never be rebuilt");

        cluster.restart(2);
        cluster.awaitServing();
        assertThat(cluster.status(0).streams()).anyMatch(stream -> stream.name().equals("readings"));
    }

    private void form(int nodes) {
        cluster = new SimulatedCluster(1, nodes, Redundancy.ONE);
        declare(withoutTasks(withPartitions(2 * nodes)).replace("readings:", "other:"));
        cluster.simulation().runFor(10_000);
    }

    private void leaveTheStreamOnTheThirdAlone(boolean firstIsOnlyCutOff) {
        cluster.simulation().runFor(30_000);
        var empty = emptyDisks();
        if (firstIsOnlyCutOff) {
            cluster.simulation().network().isolate(cluster.machine(0).address());
        } else {
            stop(0);
        }
        cluster.simulation().runFor(3_000);
        cluster.simulation().await(cluster.gateway(1).apply(compile(withPartitions(3)), false));
        closeThrough(0);
        cluster.simulation().runFor(3_000);
        send(0, 3, 1);
        stop(2);
        restartOn(empty, 1);
        cluster.simulation().network().healAll();
        restartStopped(0);
        cluster.simulation().runFor(10_000);
    }

    /** The other two nodes of a partition that n3 shares with no control node. */
    private int[] sharersOfAPartition() {
        return cluster.status(8).streams().stream()
                .flatMap(stream -> stream.partitions().stream())
                .map(partition ->
                        partition.replicas().stream().map(cluster::indexOf).toList())
                .filter(nodes -> nodes.contains(2) && !nodes.contains(0) && !nodes.contains(1))
                .findFirst()
                .orElseThrow()
                .stream()
                .filter(node -> node != 2)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private CompletableFuture<String> startRemoving(int asked, int node) {
        return cluster.gateway(asked)
                .removeNode(cluster.id(node))
                .handle((_, failure) -> failure == null ? REMOVED : failure.getMessage());
    }

    private String remove(int asked, int node) {
        CompletableFuture<String> reply = startRemoving(asked, node);
        cluster.simulation().runFor(15_000);
        return reply.getNow("no reply");
    }

    private void assertNothingIsLost() {
        IntStream.range(0, cluster.size()).forEach(this::restartStopped);
        cluster.awaitServing();
        send(3, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    private void assertGoesOnWithoutTheThird() {
        supervise(30);
        assertThat(allReasons()).isEmpty();
        assertThat(cluster.status(4).nodes())
                .filteredOn(node -> node.id().equals("n3"))
                .map(ClusterStatus.NodeStatus::state)
                .containsExactly(REMOVED);
        send(3, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    private void supervise(int seconds) {
        for (int second = 0; second < seconds; second++) {
            restartStopped(0, 1, 3, 4);
            cluster.simulation().runFor(1_000);
        }
    }

    private void restartStopped(int... nodes) {
        IntStream.of(nodes).filter(node -> !cluster.machine(node).isUp()).forEach(cluster::restart);
    }

    private static Manifest compile(String text) {
        return ManifestCompiler.compile(text, new Manifest(List.of(), List.of()));
    }
}
