package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.KeptBatches;
import io.surety.api.ResultsGoneException;
import io.surety.api.Webhooks;
import io.surety.backup.BackupSteps;
import io.surety.platform.Crc32c;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.WebhookDefinition;
import io.surety.storage.CheckedFile;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a cluster that is formed by the restore command has of the one that the backup command copied. */
class BackupTest {
    private final BackedUpFleet fleet = new BackedUpFleet(1, 4);
    private final Simulation simulation = fleet.simulation;
    private final BackupMachine operator = new BackupMachine(simulation);

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void anyNumberOfNodesHaveItsReadingsAndResultsUnderANewId(int nodes) {
        fleet.start("");
        long decided = fleet.now() - 4;
        List<JsonNode> before = fleet.results("sums", fleet.first(), decided);
        long oldId = fleet.cluster.gateway(0).clusterId();
        backUp();
        fleet.run(20);
        restore(nodes);

        assertThat(fleet.cluster.gateway(0).clusterId()).isNotEqualTo(oldId);
        assertThat(fleet.results("sums", fleet.first(), decided)).isEqualTo(before);
        goOnAndCheck();
        ClusterStatus status = fleet.cluster.status(0);
        assertThat(status.missingReplicas()).isEmpty();
        assertThat(status.streams().getFirst().partitions().stream()
                        .flatMap(partition -> partition.replicas().stream())
                        .distinct())
                .hasSize(nodes);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aClusterThatSurvivedTwoStillDoesIfItsNewNodesAllow(int nodes) {
        fleet.start("");
        backUp();
        restore(7);
        goOnAndCheck();
        assertThat(fleet.cluster.status(0).canLose()).isEqualTo(2);
        fleet.contact = 0;
        fleet.run(1);
        fleet.cluster.machine(1).kill();
        fleet.cluster.machine(2).kill();
        BackupMachine second = new BackupMachine(simulation);
        fleet.promise();
        second.backUp(fleet.cluster);

        fleet.stop();
        fleet.moveTo(second.restore(nodes));

        goOnAndCheck();
        assertThat(fleet.cluster.status(0).canLose()).isEqualTo(nodes / 2);
    }

    @Test
    void justTheWindowsThatOverlapTheTimeGivenUpSaySo() {
        fleet.start("");
        long open = fleet.now() - 3;
        backUp();
        fleet.run(30);
        long restoredAt = fleet.now();
        restore(3);
        goOnAndCheck();

        JsonNode gap = fleet.results("sums", restoredAt, restoredAt).getFirst().at("/quality/gap");
        long from = gap.get(0).asLong();
        long to = gap.get(1).asLong();
        assertThat(from).isBetween(open - 1, open + 1);
        // A lost reading may have been sent 10 s ahead.
        assertThat(to).isBetween(restoredAt + 11, restoredAt + 12);
        fleet.run(10);
        Map.of("each", 1, "sums", BackedUpFleet.WINDOW_SECONDS).forEach((task, seconds) -> {
            for (JsonNode result : fleet.results(task, fleet.first(), to + seconds + 1)) {
                long end = result.get("window_end").asLong();
                assertThat(result.get("quality").get("gap"))
                        .as(task + " at " + end)
                        .isEqualTo(end > from && end - seconds < to ? gap : null);
            }
        });
    }

    @Test
    void aWebhookGoesOnPastItsCursorWithEveryRow() {
        fleet.start("");
        Gateway sender = fleet.cluster.gateway(3);
        simulation.await(sender.apply(
                new Manifest(List.of(), List.of(), List.of(new WebhookDefinition("h", "sums", "pager"))), false));
        Webhooks.Duty duty = simulation.await(sender.webhooks().duties()).getFirst();
        long sent = duty.cursor().windowEnd();
        simulation.await(sender.webhooks()
                .report(List.of(new Webhooks.Report(duty.id(), new Webhooks.Cursor(sent, true, null, null), false))));
        backUp();
        restore(3);
        goOnAndCheck();

        assertThat(simulation.await(fleet.cluster.gateway(2).webhooks().duties()))
                .containsExactly(duty.at(Webhooks.Cursor.before(sent + 1)));
    }

    @Test
    void aRestoreRevokesAllIssuedTokens() {
        fleet.start("");
        IssuedTokensTest.issue(fleet.cluster, 0, "billing");
        backUp();
        restore(3);
        fleet.cluster.awaitServing();

        assertThat(simulation.await(fleet.cluster.gateway(1).tokens().list())).isEmpty();
    }

    @Test
    void aSecondRestoreKeepsTheLabelsOfTheFirst() {
        fleet.start("");
        backUp();
        fleet.run(5);
        restore(3);
        goOnAndCheck();
        long decided = fleet.now() - 4;
        List<JsonNode> before = fleet.results("sums", fleet.first(), decided);
        BackupMachine second = new BackupMachine(simulation);
        fleet.promise();
        second.backUp(fleet.cluster);
        fleet.stop();
        fleet.moveTo(second.restore(5));

        assertThat(before).anyMatch(result -> result.get("quality").has("gap"));
        assertThat(fleet.results("sums", fleet.first(), decided)).isEqualTo(before);
        goOnAndCheck();
    }

    /** The fleet comes back only some time after the restore, and with no backlog. */
    @Test
    void noSecondIsHeldForWhatWasGivenUp() {
        fleet.start(", partitions: 1, outage: {below: 0.95, lateness: 15m}");
        fleet.run(20);
        backUp();
        fleet.run(30);
        restore(3);
        fleet.run(20);
        fleet.sending = true;
        fleet.run(10);

        ClusterStatus status = fleet.cluster.status(0);
        assertThat(status.streams().getFirst().held()).isNull();
        assertThat(status.tasks()).allMatch(task -> task.lagSeconds() <= 1);
        fleet.check(fleet.first(), fleet.now() - 4);

        fleet.run(20);
        fleet.sending = false;
        fleet.run(10);
        assertThat(fleet.cluster.status(0).streams().getFirst().held())
                .as("a later outage is held")
                .isNotNull();
    }

    @Test
    void aReplayGoesOnFromTheRestoredClockWithNothingMissing() {
        fleet.startReplay("");
        fleet.run(2);
        backUp();
        fleet.run(1);
        restore(3);
        long clock = fleet.cluster.status(0).streams().getFirst().now().longValueExact();
        fleet.replayFrom(clock + 1);
        fleet.run(2);

        assertThat(clock).isGreaterThan(fleet.first() + BackedUpFleet.WINDOW_SECONDS);
        assertThat(fleet.results("each", fleet.first(), clock + 10))
                .allMatch(result -> result.get("rows").size() == BackedUpFleet.HOMES
                        && !result.get("quality").has("gap"));
        fleet.check(fleet.first(), clock + 10);
    }

    /** From before the children are made until their parents have closed their last slides. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 14})
    void aSplitThatWasUnderWayIsFinished(int secondsIn) {
        fleet.start(", partitions: 2");
        simulation.await(fleet.startApplying(", partitions: 5"));
        fleet.run(secondsIn);
        backUp();
        restore(3);
        fleet.run(10);
        goOnAndCheck();

        assertThat(simulation.await(fleet.cluster.gateway(0).route("readings")).partitions())
                .hasSize(5);
    }

    /** It would drop whatever it does not know of the control state. */
    @Test
    void theCommandOfTheLastReleaseIsRefused() {
        ByteWriter out = new ByteWriter().putByte(1);
        BackupSteps.RELEASE.request().write(out, 7L);
        byte[] sealed = out.putInt(Crc32c.of(out.toBytes(), 0, out.size())).toBytes();

        assertThatThrownBy(
                        () -> simulation.await(fleet.cluster.gateway(0).backupStep(BackupSteps.RELEASE.name(), sealed)))
                .hasMessageContaining("different releases");
    }

    @Test
    void norDoesItReadANewBackup() {
        fleet.start("");
        backUp();

        assertThatThrownBy(() -> CheckedFile.unwrap("index", 1, 1, operator.read("index")))
                .hasMessageContaining("has format version");
    }

    @Test
    void keptMessagesKeepTheirTimesThoughSomeAreDiscardedMeanwhile() {
        KeptBatches kept = fleet.cluster.gateway(0).kept();
        for (int batch = 0; batch < 10; batch++) {
            byte[] content = new byte[100_000];
            simulation.random().nextBytes(content);
            simulation.await(kept.keep(new KeptBatches.Space(KeptBatches.Shelf.READINGS, 1 << 24), content));
            simulation.runFor(100);
        }
        List<KeptBatches.Batch> before = fleet.kept();
        operator.stepDelayMs = 200;
        operator.at(
                "cut",
                1,
                () -> simulation.schedule(150, () -> {
                    var _ = kept.discard(before.get(2).keptAtMs());
                }));
        backUp();
        restore(3);

        assertThat(fleet.kept()).usingRecursiveComparison().isEqualTo(before.subList(3, 10));
    }

    @Test
    void aSlowBackupHasTheHistoryThatItBeganWithAndMissesNoCeiling() {
        fleet.retain = "30s";
        fleet.start(", partitions: 2");
        fleet.run(100);
        long began = fleet.now();
        operator.stepDelayMs = 14_000;
        operator.at("cut", 1, fleet::promise);
        operator.backUp(fleet.cluster);

        assertThat(fleet.cluster.status(0).tasks())
                .allMatch(task -> task.results().get("delayed") == 0);
        restore(3);
        fleet.check(began, began + 14);
    }

    @Test
    void anAbandonedBackupPinsNothingForLong() {
        fleet.retain = "10s";
        fleet.start(", partitions: 2");
        fleet.run(10);
        long pinned = fleet.now() - 8;
        operator.at("piece", 1, operator.machine::kill);
        var _ = operator.startBackup(fleet.cluster);

        fleet.run(55);
        fleet.results("each", pinned, pinned);
        assertThat(captures()).isNotEmpty();
        fleet.run(15);
        assertThatThrownBy(() -> fleet.results("each", pinned, pinned)).isInstanceOf(ResultsGoneException.class);
        assertThat(captures()).isEmpty();
    }

    @Test
    void itBeginsAgainIfATaskIsDeletedMeanwhile() {
        fleet.start("");
        operator.stepDelayMs = 500;
        operator.at("slides", 1, () -> {
            var _ = fleet.cluster.gateway(0).deleteTask("sums");
        });
        backUp();
        restore(3);

        assertThat(operator.notices).containsExactly("Beginning again, since a stream or task was deleted");
        assertThat(fleet.cluster.status(0).tasks())
                .extracting(ClusterStatus.TaskStatus::name)
                .containsExactly("each");
    }

    @Test
    void damageToAnyFileIsRefusedAndLeavesTheNodesEmpty() {
        fleet.start(", partitions: 1");
        backUp();
        SimulatedDisk disk = operator.machine.disk();
        SimulatedCluster nodes = operator.emptyNodes(3);
        assertThat(disk.paths()).hasSizeGreaterThan(8);
        for (String path : disk.paths()) {
            operator.damage = read -> read.equals(path);
            assertThatThrownBy(() -> operator.restoreOnto(nodes)).hasMessageContaining("the backup is damaged");
        }
        operator.damage = _ -> false;
        fleet.stop();
        operator.restoreOnto(nodes);
        nodes.awaitServing();
        fleet.moveTo(nodes);
        goOnAndCheck();
    }

    @Test
    void anUnfinishedBackupIsRefusedAndIsNotWrittenOver() {
        fleet.start("");
        operator.at("slides", 10, operator::reboot);
        var _ = operator.startBackup(fleet.cluster);
        fleet.run(5);

        assertThatThrownBy(() -> operator.restore(3)).hasMessageContaining("not a finished one");
        assertThatThrownBy(() -> operator.backUp(fleet.cluster)).hasMessageContaining("new or empty");
    }

    @Test
    void nodesThatHaveAClusterOrTooLittleDiskOrAnEarlierTimeAreRefused() {
        fleet.start("");
        backUp();
        assertThatThrownBy(() -> operator.restoreOnto(fleet.cluster))
                .hasMessageContainingAll("already belongs to cluster", "status --wait");
        fleet.check(fleet.first(), fleet.now() - 4);

        SimulatedCluster nodes = operator.emptyNodes(3);
        nodes.machine(1).disk().fill(1_000);
        assertThatThrownBy(() -> operator.restoreOnto(nodes)).hasMessageContaining("node n2 would hold");
        nodes.machine(1).disk().heal();
        nodes.machine(0).skewClock(-60_000);
        nodes.machine(1).skewClock(-60_000);
        assertThatThrownBy(() -> operator.restoreOnto(nodes)).hasMessageContaining("the nodes' clocks say");
    }

    @Test
    void nodesOfARestoreThatStoppedCanFormAnEmptyCluster() {
        fleet.start("");
        backUp();
        SimulatedCluster nodes = operator.emptyNodes(3);
        operator.damage = path -> path.equals("groups/partition-1-7");
        assertThatThrownBy(() -> operator.restoreOnto(nodes)).hasMessageContaining("damaged");
        nodes.form();

        assertThat(nodes.status(0).streams()).isEmpty();
        assertThat(nodes.machine(0).disk().paths()).noneMatch(path -> path.contains("feeds/"));
    }

    @Test
    void aWriterWhoseRouteIsFromAHistoryThatWasGivenUpLosesNothing() {
        fleet.start(", partitions: 4");
        fleet.routeAsIfThereWere(6);
        goOnAndCheck();
    }

    private void backUp() {
        fleet.promise();
        operator.backUp(fleet.cluster);
    }

    private void restore(int nodes) {
        fleet.stop();
        fleet.moveTo(operator.restore(nodes));
    }

    private void goOnAndCheck() {
        fleet.sending = true;
        fleet.run(15);
        long last = fleet.now() - 4;
        fleet.check(fleet.first(), last);
        assertThat(fleet.results("each", last, last).getFirst().get("rows")).hasSize(BackedUpFleet.HOMES);
    }

    private List<String> captures() {
        return IntStream.range(0, fleet.cluster.size())
                .boxed()
                .flatMap(node -> fleet.cluster.machine(node).disk().paths().stream())
                .filter(path -> path.startsWith("captures/"))
                .toList();
    }
}
