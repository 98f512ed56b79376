package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ResultQuery;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.NumberedWriter;
import io.surety.protocol.numbered.Proof;
import io.surety.simulation.clients.KnownIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A sender keeps its ids while the cluster gives them to other homes. Each load is its home's number, so a wrong credit shows. */
class StaleIdsTest extends Restoring {
    private static final String STREAM = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 1s
                remember: 5s
                clock: manual
                partitions: %d
            tasks:
              homes:
                sql: |
                  SELECT SUM(load) AS s, home
                  FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' SECOND) GROUP BY window_end, home
                contract: {ceiling: 30s}
            """;
    private static final int[] FIRST = IntStream.rangeClosed(1, HOMES).toArray();
    private static final int[] OTHERS = IntStream.rangeClosed(101, 100 + HOMES).toArray();

    private final KnownIds ids = new KnownIds();
    private StreamRoute route;
    private int contact = 1;
    private int stale;

    private void start() {
        start(new SimulatedCluster(1, 3), STREAM.formatted(1));
        route = cluster.simulation().await(cluster.gateway(contact).route("readings"));
    }

    @Test
    void idsThatOtherKeysHaveTakenOverAreRefused() {
        start();
        learn(1);
        int second = 1;
        for (; second < 4_000; second += 100) {
            closeThrough(second + 100);
            cluster.simulation().runFor(3_000);
        }
        assertSaved(new KnownIds(), second + 1, OTHERS);

        assertSaved(ids, second + 2, FIRST);
        assertThat(stale).isOne();
        assertCredited(second + 2, FIRST);
    }

    @Test
    void idsFromAfterABackupAreRefusedOnceItIsRestored() {
        start();
        List<SimulatedDisk.Copy> copies = backUp();
        learn(1);
        restoreAll(copies);
        cluster.awaitServing();
        // The same homes, so that only their order differs.
        assertSaved(
                new KnownIds(),
                1,
                IntStream.of(FIRST).map(home -> HOMES + 1 - home).toArray());

        assertSaved(ids, 2, FIRST);
        assertThat(stale).isOne();
        assertCredited(2, FIRST);
    }

    @Test
    void idsThatWereLostWithAPartitionsMajorityAreRefusedByItsSurvivor() {
        start();
        cluster.machine(0).kill();
        cluster.simulation().runFor(3_000);
        learn(1);
        stop(1, 2);
        cluster.machine(1).disk().wipe();
        contact = 0;
        runWithTwoNodes();
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        runWithTwoNodes();
        cluster.awaitServing();
        assertSaved(new KnownIds(), 2, OTHERS);

        assertSaved(ids, 3, FIRST);
        assertThat(stale).isOne();
        assertCredited(3, FIRST);
    }

    @Test
    void aParentsIdsAreRefusedByItsChildren() {
        start();
        learn(1);
        declare(STREAM.formatted(2));
        for (int second = 2; second < 30; second++) {
            route = cluster.simulation().await(cluster.gateway(contact).route("readings"));
            assertSaved(ids, second, FIRST);
            assertCredited(second, FIRST);
            cluster.simulation().runFor(1_000);
        }
        assertThat(route.partitionCount()).isEqualTo(2);
        assertThat(stale).isPositive();
        assertThat(ids.size()).isEqualTo(HOMES);
    }

    @Test
    void aRefusalSaysWhetherItsNodeHadMadeAnEarlierAttempt() {
        start();
        int leader = route.nodes().indexOf(route.partitions().getFirst().leader());
        contact = (leader + 1) % 3;
        byte[] batch = new NumberedWriter(route.schema())
                .write(batchOf(1, 1), new int[] {7}, 0)
                .bytes();
        ThrowingCallable send =
                () -> cluster.simulation().await(cluster.gateway(contact).ingestAndTeach(route.id(), 0, batch, null));
        learn(1);
        assertThatThrownBy(send).hasMessageEndingWith("send its keys");

        cluster.machine(leader).pause(5_000);
        assertThatThrownBy(send).hasMessageEndingWith(Verdicts.MAY_HAVE_COUNTED);
    }

    @Test
    void idsOutliveALeaderAndARestart() {
        start();
        learn(1);
        int leader = route.nodes().indexOf(route.partitions().getFirst().leader());
        contact = (leader + 1) % 3;
        cluster.machine(leader).kill();
        assertSaved(ids, 2, FIRST);
        restartAll(_ -> {});
        cluster.awaitServing();
        assertSaved(ids, 3, FIRST);

        assertThat(stale).isZero();
        assertCredited(2, FIRST);
        assertCredited(3, FIRST);
    }

    @Test
    void numberedRowsGetEveryVerdictInTheirSendersOrder() {
        start();
        learn(1);
        closeThrough(1);
        ReadingBatch batch = batchOf(2, 9, 3, 500, 9, 3, 4, 5, 6, 6);
        batch.longs(2)[4] = 77;
        batch.longs(0)[5] -= 1_000;
        batch.longs(0)[6] -= 1_001;
        batch.longs(0)[7] += 3_600_000;
        Verdicts verdicts = send(ids, 0, batch);

        assertThat(IntStream.range(0, batch.size()).mapToObj(verdicts::of))
                .containsExactly(
                        Verdict.SAVED,
                        Verdict.SAVED,
                        Verdict.SAVED,
                        Verdict.DUPLICATE,
                        Verdict.CONFLICT,
                        Verdict.DUPLICATE,
                        Verdict.LATE,
                        Verdict.FUTURE,
                        Verdict.SAVED);
        assertThat(stale).isZero();
        assertCredited(2, 3, 6, 9, 500);
    }

    @Test
    void aLateSecondThatIsCutOffGetsItsVerdicts() {
        start();
        int[] homes = IntStream.rangeClosed(1, 100).toArray();
        assertSaved(ids, 1, homes);
        closeThrough(1);
        ReadingBatch batch = batchOf(2, homes);
        batch.addRows(batchOf(1, homes));
        batch.addRows(batchOf(2, 7));
        batch.longs(0)[150]++;
        Verdicts verdicts = send(ids, 0, batch);

        assertThat(verdicts.runs())
                .map(run -> run.first() + "-" + run.last() + " " + run.verdict())
                .containsExactly("100-149 DUPLICATE", "150-150 LATE", "151-200 DUPLICATE");
        assertCredited(2, homes);
    }

    @Test
    void aSenderThatIsNotTaughtMayUseNoIds() {
        start();
        learn(1);
        byte[] numbered = new NumberedWriter(route.schema())
                .write(batchOf(2, 1), new int[] {0}, Proof.of(Proof.fold(Proof.SEED, 1), 0))
                .bytes();

        assertThatThrownBy(() -> cluster.simulation().await(cluster.gateway(1).ingest(route.id(), 0, numbered)))
                .hasMessageContaining("send its keys");
        assertThat(cluster.simulation()
                        .await(cluster.gateway(1).ingestAndTeach(route.id(), 0, numbered, null))
                        .verdicts())
                .isEqualTo(Verdicts.allSaved(1));
    }

    /** Restarts those that exit, as a supervisor would. */
    private void runWithTwoNodes() {
        for (int second = 0; second < TwoLostNodes.REMOVAL_AFTER_SECONDS; second++) {
            IntStream.of(0, 1).filter(node -> !cluster.machine(node).isUp()).forEach(cluster::restart);
            cluster.simulation().runFor(1_000);
        }
    }

    private void learn(int second) {
        assertSaved(ids, second, FIRST);
        assertThat(ids.size()).isEqualTo(HOMES);
    }

    private ReadingBatch batchOf(int second, int... homes) {
        ReadingBatch batch = new ReadingBatch(route.schema(), homes.length);
        for (int home : homes) {
            int row = batch.addRow();
            batch.longs(0)[row] = (START + second) * 1000 - 500;
            batch.longs(1)[row] = home;
            batch.longs(2)[row] = home;
        }
        return batch;
    }

    private void assertSaved(KnownIds sender, int second, int... homes) {
        for (ReadingBatch.Part part : route.split(batchOf(second, homes))) {
            assertThat(send(sender, part.partition(), part.readings()).refused())
                    .isZero();
        }
    }

    private Verdicts send(KnownIds sender, int partition, ReadingBatch batch) {
        for (int tries = 0; tries < 100; tries++) {
            CompletableFuture<Verdicts> answer = sender.send(cluster.gateway(contact), route.id(), partition, batch);
            cluster.simulation().await(answer.handle((_, _) -> true));
            if (!answer.isCompletedExceptionally()) {
                return answer.resultNow();
            }
            ErrorCode code = ((SuretyException) answer.exceptionNow()).code();
            stale += code == ErrorCode.STALE_IDS ? 1 : 0;
            assertThat(code).isIn(ErrorCode.STALE_IDS, ErrorCode.UNAVAILABLE);
            cluster.simulation().runFor(300);
        }
        throw new AssertionError("no verdicts");
    }

    private void assertCredited(int second, int... homes) {
        cluster.simulation().await(cluster.gateway(contact).advanceClock("readings", (START + second + 1) * 1000));
        ResultQuery query = new ResultQuery(
                START + second, START + second, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        assertThat(Results.read(cluster, contact, "homes", query)
                        .getFirst()
                        .get("rows")
                        .valueStream()
                        .map(row -> List.of(row.get(0).asInt(), row.get(1).asInt())))
                .containsExactlyInAnyOrderElementsOf(IntStream.of(homes)
                        .mapToObj(home -> List.of(home, home))
                        .toList());
    }
}
