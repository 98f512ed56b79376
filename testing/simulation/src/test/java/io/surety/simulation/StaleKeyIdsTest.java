package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.keys.Answer;
import io.surety.protocol.keys.KnownKeys;
import io.surety.protocol.keys.RunPacker;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each meter's load is its own number, so a reading that is credited to another meter shows in the results. */
class StaleKeyIdsTest {
    private static final long T = 1_700_000_000;
    private static final int METERS = 200;
    private static final String MANIFEST = """
            streams:
              meters:
                columns: {ts: TIMESTAMP, meter: BIGINT, load: BIGINT}
                time: ts
                key: [meter]
                lateness: 1s
                remember: 5s
                clock: manual
                partitions: %d
            tasks:
              loads:
                sql: SELECT meter, SUM(load) AS total FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, meter
                contract: {quality: exact, ceiling: 2s}
            """;

    private final SimulatedCluster cluster = new SimulatedCluster(5, 3);
    private final Simulation simulation = cluster.simulation();
    private final Fleet old = new Fleet(0);
    private final Fleet young = new Fleet(1000);
    private StreamRoute route = create();
    private long now = T;

    @Test
    void idsOutliveTheLossOfEachNode() {
        old.sendAndCheck();
        for (int node = 0; node < 3; node++) {
            cluster.machine(node).powerLoss();
            simulation.runFor(2_000);
            cluster.restart(node);
            cluster.awaitServing();
            old.sendAndCheck();
        }
        assertThat(old.sentWithIds).isEqualTo(3 * route.partitionCount());
        assertThat(old.refusedAsStale).isZero();
    }

    @Test
    void idsThatOtherKeysHaveTakenAreRefusedByALaterLeader() {
        old.sendAndCheck();
        advance(1_000);
        simulation.runFor(10_000);
        young.sendAndCheck();
        cluster.machine(0).kill();
        simulation.runFor(2_000);
        cluster.restart(0);
        cluster.awaitServing();

        old.sendAndCheck();
        assertThat(old.refusedAsStale).isEqualTo(route.partitionCount());
        old.sendAndCheck();
        assertThat(old.refusedAsStale).isEqualTo(route.partitionCount());
    }

    @Test
    void aParentsIdsMeanNothingToItsChildren() {
        young.sendAndCheck();
        old.sendAndCheck();
        apply(4);
        for (int second = 0; second < 15; second++) {
            simulation.runFor(700);
            old.sendAndCheck();
        }
        assertThat(old.refusedAsStale).isPositive();

        // As a faulty sender might, it takes its parents' ids to the children.
        StreamRoute children = simulation.await(gateway().route("meters"));
        assertThat(children.partitionCount()).isEqualTo(4);
        KnownKeys parents = young.keysOf(0);
        route = children;
        children.partitions().forEach(child -> young.keys.put(child.number(), parents));
        young.sendAndCheck();
        assertThat(young.refusedAsStale).isPositive();
    }

    @Test
    void aDeletedStreamsIdsMeanNothingToItsSuccessor() {
        old.sendAndCheck();
        simulation.await(gateway().deleteTask("loads"));
        simulation.await(gateway().deleteStream("meters"));
        route = create();
        now = T;
        young.sendAndCheck();
        new Fleet(2000).sendAndCheck();

        old.sendAndCheck();
        assertThat(old.refusedAsStale).isEqualTo(route.partitionCount());
    }

    private StreamRoute create() {
        apply(2);
        simulation.await(gateway().advanceClock("meters", T * 1000));
        return simulation.await(gateway().route("meters"));
    }

    private void apply(int partitions) {
        Manifest manifest =
                ManifestCompiler.compile(MANIFEST.formatted(partitions), new Manifest(List.of(), List.of()));
        simulation.await(gateway().apply(manifest, false));
    }

    private void advance(long seconds) {
        now += seconds;
        simulation.await(gateway().advanceClock("meters", now * 1000));
    }

    private Gateway gateway() {
        return cluster.gateway(1);
    }

    /** A sender that keeps what it has learnt by partition number, whatever becomes of the stream. */
    private final class Fleet {
        final Map<Integer, KnownKeys> keys = new HashMap<>();
        private final long first;
        int sentWithIds;
        int refusedAsStale;

        Fleet(long first) {
            this.first = first;
        }

        KnownKeys keysOf(int partition) {
            return keys.computeIfAbsent(
                    partition, _ -> new KnownKeys(route.schema(), new RunPacker(route.schema()), 1, () -> true));
        }

        void sendAndCheck() {
            ReadingBatch batch = new ReadingBatch(route.schema(), METERS);
            Map<Long, Long> expected = new TreeMap<>();
            LongStream.range(first, first + METERS).forEach(meter -> {
                int row = batch.addRow();
                batch.longs(0)[row] = now * 1000;
                batch.longs(1)[row] = meter;
                batch.longs(2)[row] = meter;
                expected.put(meter, meter);
            });
            route.split(batch)
                    .forEach(part ->
                            send(part.partition(), keysOf(part.partition()).encode(part.readings())));

            long slide = now + 1;
            advance(2);
            Map<Long, Long> totals = new TreeMap<>();
            Results.read(
                            cluster,
                            1,
                            "loads",
                            new ResultQuery(slide, slide, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false))
                    .getFirst()
                    .get("rows")
                    .forEach(row -> totals.put(row.get(0).asLong(), row.get(1).asLong()));
            assertThat(totals).isEqualTo(expected);
        }

        private void send(int partition, KnownKeys.Sent sent) {
            sentWithIds += sent.hasIds() ? 1 : 0;
            try {
                Answer answer = simulation.await(gateway().submit(route.id(), partition, sent.bytes()));
                assertThat(answer.verdicts().runs()).isEmpty();
                sent.learnFrom(answer);
            } catch (SuretyException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.STALE_KEY_IDS);
                refusedAsStale++;
                send(partition, sent.withoutIds());
            }
        }
    }
}
