package io.surety.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.api.Redundancy;
import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost replica's successor votes, while the network keeps its history from it. */
class FillingVoterTest {
    private static final String TASK = "t priority: 0";

    private LiveCluster live;
    private SimulatedCluster cluster;
    private int lost;
    private int fresh;
    private List<Integer> whole;

    @Test
    void itIsNeitherReadNorCountedUntilItIsWhole() {
        seatOne(1, 7, Redundancy.ONE);
        live.run(20);

        ClusterStatus status = live.status();
        assertThat(status.canLose()).isZero();
        assertThat(status.missingReplicas()).contains("of the partitions' 3 copies, 3 vote and 2 are whole");
        assertThat(partition().replicas()).contains(cluster.id(lost)).doesNotContain(cluster.id(fresh));
        assertThat(cluster.status(fresh).healthy()).isTrue();
        assertThat(historyAt(fresh)).hasSize(20 * 120).isEqualTo(historyAt(live.contact));

        finish(1);
        assertThat(partition().replicas()).contains(cluster.id(fresh)).doesNotContain(cluster.id(lost));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void resultsGoOnThroughASecondLossAndTheWholeReplicaLeads(int second) {
        seatOne(2, 7, Redundancy.ONE);
        cluster.machine(whole.get(second)).kill();

        live.run(15);

        assertThat(partition().leader()).isEqualTo(cluster.id(whole.get(1 - second)));
        assertThat(live.checkedLabels("t")).containsOnly("exact");
        finish(1);
    }

    @Test
    void withTheLongestLogItPassesThatOn() {
        seatOne(3, 7, Redundancy.ONE);
        int leader = cluster.indexOf(partition().leader());
        int behind = whole.get(1 - whole.indexOf(leader));
        live.simulation
                .network()
                .cut(cluster.machine(leader).address(), cluster.machine(behind).address());
        live.run(3);
        assertThat(partition().leader()).isEqualTo(cluster.id(leader));
        cluster.machine(leader).kill();

        live.run(2);

        assertThat(partition().leader()).isEqualTo(cluster.id(behind));
        live.run(10);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
        finish(1);
    }

    @Test
    void theLostNodeTakesItsSeatBackWithItsOwnCopy() {
        seatOne(4, 7, Redundancy.ONE);
        cluster.restart(lost);
        live.run(10);

        assertThat(live.actions("gave up moving partition 0")).hasSize(1);
        assertThat(live.actions("deleted the copy of partition 0")).isEmpty();
        finish(1);
        assertThat(partition().replicas()).contains(cluster.id(lost));
    }

    @Test
    void aThirdTakesOverIfItIsLostToo() {
        seatOne(5, 7, Redundancy.ONE);
        cluster.machine(fresh).kill();

        finish(1);

        assertThat(partition().replicas()).doesNotContain(cluster.id(lost), cluster.id(fresh));
    }

    @Test
    void theLostNodeMayBeRemovedMeanwhile() {
        seatOne(6, 7, Redundancy.ONE);

        assertThat(live.simulation.await(cluster.gateway(live.contact).removeNodes(List.of(cluster.id(lost)), false)))
                .isEmpty();

        live.run(10);
        assertThat(live.status().canLose()).isZero();
        finish(1);
    }

    /** The node whose vote it took is still listed as a replica, and holds none of the newest readings. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void whatIsLostWithItAndTheLeaderHasAGap(int secondsUntilItReturns) {
        seatOne(3, 7, Redundancy.ONE);
        int leader = cluster.indexOf(partition().leader());
        int behind = whole.get(1 - whole.indexOf(leader));
        live.simulation.network().cut(addressOf(leader), addressOf(behind));
        live.run(2);
        long second = live.simulation.nowMs() / 1000;
        live.silent = true;
        List.of(leader, fresh).forEach(this::stop);
        live.simulation.runFor(5_000);
        assertThat(live.simulation.await(cluster.gateway(live.contact).removeNodes(List.of(cluster.id(leader)), false)))
                .anyMatch(loss -> loss.contains("partition 0") && loss.contains(cluster.id(fresh)));
        live.simulation.runFor(secondsUntilItReturns * 1000L);
        cluster.machine(fresh).disk().wipe();
        cluster.restart(fresh);
        letHistoryThrough();
        live.run(40);

        assertThat(live.results("t", second, second).getFirst().get("quality").propertyNames())
                .contains("gap");
    }

    @Test
    void aBackupThatBeginsMeanwhileIsWhole() {
        seatOne(7, 7, Redundancy.ONE);
        List<String> history = historyAt(live.contact);
        BackupMachine operator = new BackupMachine(live.simulation);
        operator.firstNode = fresh;
        var backup = operator.startBackup(cluster);
        live.run(3);
        letHistoryThrough();
        live.simulation.await(backup, 100_000);
        operator.reboot();
        finish(1);

        live.silent = true;
        live.run(2);
        IntStream.range(0, cluster.size()).forEach(node -> cluster.machine(node).kill());
        cluster = operator.restore(3);
        assertThat(historyAt(0)).isEqualTo(history);
    }

    static LongStream seeds() {
        return Seeds.of("filling.seeds", "1-2");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void restartsEmptiedDisksAndSplitsLoseNothing(long seed) {
        Redundancy redundancy = seed % 2 == 0 ? Redundancy.ONE : Redundancy.TWO;
        seatOne(seed, 8, redundancy);
        List<String> history = historyAt(live.contact);
        var random = live.simulation.random();
        List<Integer> hosts = new ArrayList<>(whole);
        hosts.addAll(List.of(fresh, fresh));
        hosts.removeIf(node -> node == live.contact);

        for (int blow = 0; blow < 5; blow++) {
            int node = hosts.get(random.nextInt(hosts.size()));
            switch (random.nextInt(6)) {
                case 0 -> cluster.machine(node).pause(4_000);
                case 1 -> {
                    live.streamField = "partitions: 2\n    retain: 1h";
                    live.apply(TASK);
                }
                case 2 -> {
                    if (cluster.machine(lost).isUp()) {
                        cluster.machine(lost).kill();
                    } else {
                        cluster.restart(lost);
                    }
                }
                case 3 -> restart(fresh, true);
                default -> restart(node, false);
            }
            live.run(1 + random.nextInt(8));
            if (random.nextInt(6) == 0) {
                letHistoryThrough();
            }
        }

        finish(redundancy.survive());
        assertThat(historyAt(live.contact)).isEqualTo(history);
    }

    /** Disks are emptied only as far as the status allows. Long stops and cut links may come at any time. */
    @ParameterizedTest
    @MethodSource("seeds")
    void whateverTheStatusAllowsToBeLostEveryResendIsADuplicate(long seed) {
        Redundancy redundancy = seed % 3 == 0 ? Redundancy.TWO : Redundancy.ONE;
        seatOne(seed, 9, redundancy);
        List<String> history = historyAt(live.contact);
        Set<Verdict> verdicts = new HashSet<>();
        keepResending(live.simulation.await(cluster.gateway(live.contact).route("readings")), verdicts);
        var random = live.simulation.random();
        List<Integer> hosts = new ArrayList<>(whole);
        hosts.addAll(List.of(fresh, lost));

        for (int blow = 0; blow < 7; blow++) {
            int node = hosts.get(random.nextInt(hosts.size()));
            int other = hosts.get(random.nextInt(hosts.size()));
            switch (random.nextInt(6)) {
                case 0 -> {
                    live.simulation.network().cut(addressOf(node), addressOf(other));
                    live.run(3);
                    cluster.machine(node).pause(5_000);
                    live.run(4);
                    live.simulation.network().healAll();
                }
                case 1 -> {
                    stop(fresh);
                    live.run(40);
                }
                case 2 -> letHistoryThrough();
                default ->
                    hosts.stream()
                            .filter(this::isDown)
                            .limit(1 + random.nextInt(2))
                            .forEach(cluster::restart);
            }
            for (int looks = random.nextInt(60); looks > 0; looks--) {
                live.simulation.runFor(200);
                if (live.status().canLose() > 0) {
                    stop(node);
                    cluster.machine(node).disk().wipe();
                    live.run(random.nextBoolean() ? 5 : 36);
                    break;
                }
            }
        }

        hosts.stream().filter(this::isDown).forEach(cluster::restart);
        finish(redundancy.survive());
        assertThat(verdicts).containsExactly(Verdict.DUPLICATE);
        assertThat(historyAt(live.contact)).isEqualTo(history);
    }

    private void keepResending(StreamRoute route, Set<Verdict> seen) {
        var _ = live.resendSome(route)
                .thenAccept(verdicts -> IntStream.range(0, verdicts.rows()).forEach(row -> seen.add(verdicts.of(row))));
        live.simulation.schedule(150, () -> keepResending(route, seen));
    }

    @Test
    void whileItLeadsItWaitsForASenderThatIsHeldUp() {
        seatOne(3, 7, Redundancy.ONE);
        live.streamField = "partitions: 1\n    retain: 1h\n    outage: {below: 0.5, lateness: 1m}";
        live.apply(TASK);
        live.run(20);
        StreamRoute route = live.simulation.await(cluster.gateway(live.contact).route("readings"));
        int leader = cluster.indexOf(partition().leader());
        int behind = whole.get(1 - whole.indexOf(leader));
        long slide = live.simulation.nowMs() / 1000;
        giveNotices(route, slide);
        live.simulation.network().cut(addressOf(leader), addressOf(behind));
        live.run(6);
        cluster.machine(leader).kill();
        live.run(6);

        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(route.schema().timeColumn())[batch.addRow()] = slide * 1000 - 1;
        Verdicts verdicts = live.simulation.await(cluster.gateway(live.contact).ingest(route.id(), 0, batch.encode()));
        assertThat(verdicts.of(0)).isEqualTo(Verdict.SAVED);
    }

    private void giveNotices(StreamRoute route, long slide) {
        var _ = cluster.gateway(live.contact).senderWaits(route.id(), 0, List.of(slide), HoldUp.UNTOLD);
        live.simulation.schedule(250, () -> giveNotices(route, slide));
    }

    private String addressOf(int node) {
        return cluster.machine(node).address();
    }

    private boolean isDown(int node) {
        return !cluster.machine(node).isUp();
    }

    private void stop(int node) {
        if (!isDown(node)) {
            cluster.machine(node).powerLoss();
        }
    }

    private void restart(int node, boolean emptied) {
        cluster.machine(node).powerLoss();
        if (emptied) {
            cluster.machine(node).disk().wipe();
        }
        live.run(2);
        cluster.restart(node);
        live.run(3);
    }

    /** Loses a replica of the only partition, and waits until its successor has had time to get its vote. */
    private void seatOne(long seed, int nodes, Redundancy redundancy) {
        live = new LiveCluster(seed, nodes, redundancy.orWaiting(30));
        cluster = live.cluster;
        live.streamField = "partitions: 1\n    retain: 1h";
        live.start(TASK);
        List<Integer> replicas =
                partition().replicas().stream().map(cluster::indexOf).toList();
        lost = replicas.get((int) (seed % replicas.size()));
        whole = replicas.stream().filter(node -> node != lost).toList();
        List<Integer> others = IntStream.range(0, nodes)
                .filter(node -> !replicas.contains(node))
                .boxed()
                .toList();
        live.contact = others.getLast();
        live.simulation.await(cluster.gateway(live.contact).drainNode(cluster.id(live.contact), true));
        live.run(15);

        // A request names its method. Those that no commit waits for go on with a zero.
        live.simulation.network().lose(message -> new String(message, ISO_8859_1).contains("feed.copy\0"));
        cluster.machine(lost).kill();
        live.runUntil(
                "a rebuild begins",
                40,
                () -> !live.actions("began to move partition 0").isEmpty());
        String move = live.actions("began to move partition 0").getFirst();
        fresh = cluster.indexOf(move.substring(move.lastIndexOf(' ') + 1));
        live.run(4);
    }

    private ClusterStatus.PartitionStatus partition() {
        return live.partitions().getFirst();
    }

    private void letHistoryThrough() {
        live.simulation.network().lose(_ -> false);
    }

    private void finish(int canLose) {
        letHistoryThrough();
        live.run(5);
        live.runUntil(
                "all copies are whole",
                120,
                () -> live.status().canLose() == canLose
                        && live.status().missingReplicas().isEmpty());
        live.run(8);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
    }

    private List<String> historyAt(int node) {
        long fromMs = live.firstChecked() * 1000;
        PastLines past = live.simulation.await(
                cluster.gateway(node).read("readings", new PastQuery.Readings(fromMs, fromMs + 20_000, List.of())));
        StringBuilder text = new StringBuilder();
        byte[] piece;
        do {
            piece = live.simulation.await(past.lines().next());
            text.append(new String(piece, UTF_8));
        } while (piece.length > 0);
        return text.toString().lines().sorted().toList();
    }
}
