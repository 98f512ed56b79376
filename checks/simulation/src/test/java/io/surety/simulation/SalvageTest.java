package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.KeptBatches;
import io.surety.backup.Salvage;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.WebhookDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Restores from data directories that were copied at different moments, while their nodes ran. */
class SalvageTest {
    private final List<Salvage.Copy> copies = new ArrayList<>();
    private final BackedUpFleet fleet = new BackedUpFleet(1, 6);
    private BackupMachine operator;

    /** The first three nodes hold the control group and a partition, and the others the second partition. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theGapBeginsWhereTheOldestPartitionEnds(boolean controlFirst) {
        fleet.start(", partitions: 2");
        fleet.promise();
        long oldest = fleet.now();
        IntStream.range(0, 3).forEach(node -> copy(controlFirst ? node : node + 3));
        fleet.run(20);
        long newest = fleet.now();
        IntStream.range(0, 3).forEach(node -> copy(controlFirst ? node + 3 : node));
        restore();

        JsonNode partial = fleet.results("each", newest - 1, newest - 1).getFirst();
        assertThat(partial.get("rows").size()).isBetween(1, BackedUpFleet.HOMES - 1);
        assertThat(partial.at("/quality/gap/0").asLong()).isBetween(oldest - 4, oldest - 3);
        goOnAndCheck();
    }

    /** The older copy ends before the history that the newer one still has. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copiesMayBeFurtherApartThanTheirHistory(boolean controlFirst) {
        fleet.start(", partitions: 2");
        copy(controlFirst ? 0 : 3);
        fleet.run(120);
        copy(controlFirst ? 3 : 0);
        restore();

        goOnAndCheck();
    }

    @Test
    void aWebhookBeginsAfreshWithItsTask() {
        fleet.start(", partitions: 1");
        WebhookDefinition webhook = new WebhookDefinition("h", "sums", "pager");
        fleet.simulation.await(
                fleet.cluster.gateway(0).apply(new Manifest(List.of(), List.of(), List.of(webhook)), false));
        fleet.run(1);
        copy(0);
        restore();

        assertThat(fleet.simulation.await(fleet.cluster.gateway(0).manifest()).webhooks())
                .containsExactly(webhook);
    }

    @Test
    void blocksThatWereCopiedBeforeTheirLogLeaveAGap() {
        fleet.start(", partitions: 1");
        SimulatedDisk disk = fleet.cluster.machine(0).disk();
        SimulatedDisk.Copy early = disk.copy();
        long copied = fleet.now();
        awaitSnapshot(disk);
        fleet.promise();
        add(disk.copy().with("feeds", early));
        restore();

        assertThat(fleet.results("sums", firstResult(), firstResult())
                        .getFirst()
                        .get("quality")
                        .has("gap"))
                .isTrue();
        assertThat(firstResult()).isGreaterThan(copied);
        goOnAndCheck();
    }

    @Test
    void aDamagedBlockIsTakenFromAnotherCopy() {
        SimulatedDisk.Copy whole = damageABlock();
        copy(0);
        add(whole);

        restore();

        assertThat(operator.notices).noneMatch(notice -> notice.startsWith("It lacks those from "));
        goOnAndCheck();
    }

    @Test
    void butNotFromACopyThatMayBeOfAnotherHistory() {
        SimulatedDisk.Copy whole = damageABlock();
        copy(0);
        add(whole);
        copies.getLast().disk().delete("map");
        restore();

        assertThat(operator.notices).anyMatch(notice -> notice.startsWith("It lacks those from "));
    }

    @Test
    void aDamagedBlockLeavesAGap() {
        var _ = damageABlock();
        copy(0);
        long copied = fleet.now();
        restore();

        assertThat(operator.notices).anyMatch(notice -> notice.startsWith("It lacks those from "));
        assertThat(fleet.results("sums", copied, copied)
                        .getFirst()
                        .at("/quality/gap/0")
                        .asLong())
                .isBetween(fleet.first(), copied - 5);
    }

    @Test
    void aReplaySaysWhatSomePartitionsLack() {
        fleet.startReplay(", partitions: 2");
        fleet.run(1);
        copy(0);
        fleet.run(1);
        copy(3);
        restore();
        long clock = fleet.cluster.status(0).streams().getFirst().now().longValueExact();
        fleet.replayFrom(clock + 1);
        fleet.run(2);

        assertThat(fleet.results("each", fleet.first(), clock + 10))
                .anyMatch(result -> result.get("rows").size() < BackedUpFleet.HOMES)
                .allMatch(result -> result.get("rows").size() == BackedUpFleet.HOMES
                        || result.get("quality").has("gap"));
        fleet.check(fleet.first(), clock + 10);
    }

    @Test
    void aSplitBeforeAllCopiesIsKeptAndOneBetweenThemIsRefused() {
        fleet.start(", partitions: 2");
        copy(3);
        fleet.simulation.await(fleet.startApplying(", partitions: 4"));
        fleet.run(25);
        copy(0);
        assertThatThrownBy(() -> new BackupMachine(fleet.simulation).salvage(copies))
                .hasMessageContaining("was split or changed");

        fleet.promise();
        IntStream.range(1, 6).forEach(this::copy);
        restore();
        goOnAndCheck();
    }

    @Test
    void soIsASplitWhoseParentStillHasOpenSeconds() {
        fleet.start(", partitions: 1");
        fleet.simulation.await(fleet.startApplying(", partitions: 2"));
        while (fleet.cluster.status(0).streams().getFirst().partitions().stream()
                .noneMatch(part -> part.state().equals("retired"))) {
            fleet.run(1);
        }
        fleet.run(1);
        fleet.promise();
        IntStream.range(0, 6).forEach(this::copy);

        restore();
        goOnAndCheck();
    }

    @Test
    void keptMessagesAreRestored() {
        KeptBatches kept = fleet.cluster.gateway(0).kept();
        for (int batch = 0; batch < 4; batch++) {
            fleet.simulation.await(
                    kept.keep(new KeptBatches.Space(KeptBatches.Shelf.READINGS, 1 << 24), new byte[100_000]));
            fleet.simulation.runFor(100);
        }
        List<KeptBatches.Batch> before = fleet.kept();
        IntStream.range(0, 6).forEach(this::copy);
        restore();

        assertThat(fleet.kept()).hasSize(4).usingRecursiveComparison().isEqualTo(before);
    }

    @Test
    void tooFewCopiesAndThoseOfAnotherClusterAreRefused() {
        fleet.start(", partitions: 2");
        operator = new BackupMachine(fleet.simulation);
        copy(0);
        assertThatThrownBy(() -> operator.salvage(copies))
                .hasMessageContaining("no directory has the log of partition 1 of readings");
        SimulatedCluster other = operator.emptyNodes(3);
        other.form();
        add(other.machine(0).disk().copy());
        assertThatThrownBy(() -> operator.salvage(copies)).hasMessageContaining("is of another cluster");
    }

    @Test
    void aSecondRunSaysHowToGoOnAndKeepsWhatTheFirstMade() {
        fleet.start(", partitions: 1");
        operator = new BackupMachine(fleet.simulation);
        copy(0);
        fleet.stop();
        operator.salvage(copies);

        assertThatThrownBy(() -> operator.salvage(copies)).hasMessageContaining("leave out --from-directories");
        fleet.moveTo(operator.restore(3));
        goOnAndCheck();
    }

    /** Returns the first node's disk as it was before. */
    private SimulatedDisk.Copy damageABlock() {
        fleet.start(", partitions: 1");
        SimulatedDisk disk = fleet.cluster.machine(0).disk();
        awaitSnapshot(disk);
        SimulatedDisk.Copy whole = disk.copy();
        disk.flipByte(
                disk.paths().stream()
                        .filter(name -> name.contains("blocks-1-0/log/"))
                        .toList()
                        .get(3),
                100);
        return whole;
    }

    /** Until then, the log would make every block again. */
    private void awaitSnapshot(SimulatedDisk disk) {
        assertThat(fleet.simulation.runUntil(
                        () -> disk.paths().contains("raft/snapshots/partition-1-0.snapshot"), 200_000))
                .isTrue();
    }

    private void copy(int node) {
        add(fleet.cluster.machine(node).disk().copy());
    }

    private void add(SimulatedDisk.Copy copy) {
        SimulatedMachine shelf = fleet.simulation.machine("copy" + copies.size() + ":1");
        shelf.disk().restore(copy);
        copies.add(new Salvage.Copy("copy" + copies.size(), shelf.boot().disk()));
    }

    private void restore() {
        fleet.stop();
        operator = new BackupMachine(fleet.simulation);
        operator.salvage(copies);
        fleet.moveTo(operator.restore(3));
    }

    private long firstResult() {
        return fleet.cluster.status(0).tasks().stream()
                .mapToLong(ClusterStatus.TaskStatus::first)
                .max()
                .orElseThrow();
    }

    /** No result may lack a home without saying so, but for those from after the restore. */
    private void goOnAndCheck() {
        long stopped = fleet.stoppedAt();
        fleet.sending = true;
        fleet.run(30);
        fleet.check(firstResult(), fleet.now() - 4);
        assertThat(fleet.results("each", firstResult(), fleet.now() - 4))
                .allMatch(result -> result.get("rows").size() == BackedUpFleet.HOMES
                        || result.get("quality").has("gap")
                        || result.get("window_end").asLong() > stopped);
    }
}
