package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.GlobalsBuilder;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.graph.CountsMerge;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.KeyedRows;
import io.surety.operators.graph.RestartHarness;
import io.surety.operators.keyed.IndexDisk;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.query.graph.History;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import io.surety.storage.block.BlockStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The main job's operators, each started afresh at every slide. The slides pass a base, and a spell with no readings. */
class RestartsTest {
    private static final long FIRST = 269;
    private static final long LAST = 330;

    private final Random random = new Random(1);
    private final SingleMachine machine = new SingleMachine(1);
    private final BlockStore blocks = randomBlocks();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        1 | SELECT site, rack, device, SUM(load) AS s, COUNT(*) AS n FROM HOP GROUP BY window_end, site, rack, device
        3 | SELECT site, MEDIAN(load) AS m, MAX(level) AS top, COUNT(DISTINCT device) AS n FROM HOP GROUP BY window_end, site
        1 | WITH d AS (SELECT window_end, site, rack, device, MEDIAN(load) AS m FROM HOP GROUP BY window_end, site, rack, device), \
            f AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end) \
            SELECT site, COUNT(*) FILTER (WHERE m > fleet) AS above FROM d JOIN f USING (window_end) GROUP BY window_end, site
        """)
    void keyedRows(int slide, String sql) {
        QueryPlan plan = Reading.plan(sql.replace(
                "HOP",
                "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '9' SECOND)".formatted(slide)));
        List<Delivery.Piece> globals = new ArrayList<>();
        for (long end = plan.resultAfter(FIRST); end <= LAST; end = plan.resultAfter(end)) {
            GlobalsBuilder values = new GlobalsBuilder();
            plan.globals().forEach(_ -> values.add(random.nextLong(100)));
            globals.add(new Delivery.Piece(end, 0, values.build(0, 0).encode()));
        }

        List<Span.Item> changes = new RestartHarness(
                        start -> new KeyedRows(plan, new IndexDisk().indexes(), FIRST, _ -> {}, null, start),
                        FIRST,
                        LAST)
                .local(KeyedRows.historyOf(plan), blocks)
                .edge(History.bases(slide), globals)
                .check();

        assertThat(changes).hasSizeGreaterThan(15);
    }

    @Test
    void countsOfARange() {
        List<Delivery.Piece> counts = new ArrayList<>();
        for (long slide = FIRST + 1; slide <= LAST; slide += 2) {
            for (int part = 0; part < 3; part++) {
                counts.add(new Delivery.Piece(
                        slide,
                        part,
                        SlideCounts.ofSorted(random.longs(20, 0, 50).sorted().toArray(), 20, 0)));
            }
        }

        List<Span.Item> merged = new RestartHarness(start -> new CountsMerge((_, _, _) -> {}, start), FIRST, LAST)
                .edge(History.NONE, counts)
                .check();

        assertThat(merged).hasSize(counts.size() / 3).allMatch(item -> SlideCounts.readings(item.value()) == 60);
    }

    private BlockStore randomBlocks() {
        ReadingBatch batch = new ReadingBatch(Reading.SCHEMA, 0);
        for (long second = FIRST; second < LAST; second += second == 305 ? 15 : 1) {
            for (int reading = 0; reading < 30; reading++) {
                int row = batch.addRow();
                batch.longs(0)[row] = second * 1000 + reading;
                batch.strings(1)[row] = "site " + random.nextInt(5);
                batch.longs(3)[row] = random.nextInt(8);
                batch.longs(4)[row] = random.nextInt(100);
                batch.longs(5)[row] = random.nextInt(100);
            }
        }
        SlideLog log = SlideLog.open(machine.disk(), "blocks", machine.loop());
        BlockStore store = new BlockStore(Reading.SCHEMA, () -> log, FIRST, 1);
        store.addAll(batch);
        store.closeThrough(LAST);
        return store;
    }
}
