package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Globals;
import io.surety.operators.keyed.IndexDisk;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.stage.Row;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a hold, the exact operators stand at a result whose window has closed only in part. */
class HeldWindowTest {
    private static final long LAST = 3_000;
    private static final QueryPlan PLAN = Reading.plan(
            """
            WITH d AS (SELECT window_end, site, rack, device, MEDIAN(load) AS m FROM HOP GROUP BY window_end, site, rack, device),
            f AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)
            SELECT site, COUNT(*) FILTER (WHERE m > fleet) AS above FROM d JOIN f USING (window_end) GROUP BY window_end, site
            """.replace("HOP", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)"));

    @Test
    void blocksCloseWhileAThresholdMoves() {
        BlockStore store = openSeconds();
        store.closeThrough(LAST / 2);
        KeyedOperators held = operators(store, 50);
        int turns = 0;
        for (long median : List.of(50, 5, 95)) {
            for (; !held.settle(); turns++) {
                store.closeThrough(store.closedThrough() + 1);
            }
            held.skipTo(LAST, globals(median));
        }
        assertThat(turns).isGreaterThan(3);
        var _ = rowsOf(held);
        store.closeThrough(LAST);
        held.skipTo(LAST, globals(49));

        assertThat(rowsOf(held)).hasSize(5).isEqualTo(rowsOf(operators(store, 49)));
    }

    private static List<Row> rowsOf(KeyedOperators operators) {
        assertThat(IntStream.range(0, 10_000).anyMatch(_ -> operators.settle())).isTrue();
        return List.copyOf(operators.wholeRows().feeds().getFirst().upserted());
    }

    /** With no room for an index, a move reads every block, and so takes several turns. */
    private static KeyedOperators operators(BlockStore store, long median) {
        IndexDisk disk = new IndexDisk();
        disk.faults().fill(0);
        return new KeyedOperators(PLAN, store, disk.indexes(), 0, 1, LAST, globals(median));
    }

    private static Globals globals(long median) {
        return new Globals(List.of(median), 0, 0, null);
    }

    private static BlockStore openSeconds() {
        Random random = new Random(1);
        ReadingBatch batch = new ReadingBatch(Reading.SCHEMA, 0);
        for (long timeMs = 0; timeMs < LAST * 1000; timeMs += 100) {
            int row = batch.addRow();
            batch.longs(0)[row] = timeMs;
            batch.strings(1)[row] = "site " + random.nextInt(5);
            batch.longs(3)[row] = random.nextInt(8);
            batch.longs(4)[row] = random.nextInt(100);
            batch.longs(5)[row] = random.nextInt(100);
        }
        SingleMachine machine = new SingleMachine(1);
        SlideLog log = SlideLog.open(machine.disk(), "blocks", machine.loop());
        BlockStore store = new BlockStore(Reading.SCHEMA, () -> log, 0, 1);
        store.addAll(batch);
        return store;
    }
}
