package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A join never sees a void change, whichever node, partition or cluster holds it. */
class RankedTableTest {
    private static final long VOID = 1;
    private static final long LAST = 2;
    private static final int MOST_HOMES = 200;
    private static final String MANIFEST = """
            streams:
              probes: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, time: ts, key: [home], lateness: 3s}
            tables:
              homes: {columns: {ts: TIMESTAMP, home: BIGINT, fuse: BIGINT}, time: ts, key: [home], lateness: 3s, ahead: 2m, partitions: %d}
            tasks:
              fuses:
                sql: |
                  SELECT fuse, COUNT(*) AS homes FROM TUMBLE(TABLE probes, DESCRIPTOR(ts), INTERVAL '1' SECOND) AS r
                  JOIN homes FOR SYSTEM_TIME AS OF r.ts USING (home) GROUP BY window_end, fuse
                contract: {ceiling: 6s}
            """;

    private final Grid grid = new Grid(1, 3);
    private final List<Long> changedAtMs = new ArrayList<>();
    private long offset;

    @Test
    void throughASplitAndAPowerLoss() {
        grid.apply(MANIFEST.formatted(1));
        grid.run(5);
        long first = grid.simulation.nowMs() / 1000 + 2;
        changeHomes(10, 3_000);
        grid.apply(MANIFEST.formatted(3));
        changeHomes(60, 3_000);
        assertThat(route("homes").partitions()).hasSize(3);
        long last = grid.simulation.nowMs() / 1000;
        grid.upset(1, 2, 5);
        check(first, last);
        probeAndCheck(5);
    }

    @Test
    void norAfterARestore() {
        grid.apply(MANIFEST.formatted(1));
        grid.run(5);
        changeHomes(10, 50_000);
        grid.restore(1);
        grid.run(10);
        probeAndCheck(60);
    }

    /** In turn a topic's row, tombstone and row, and a load's row with a later change. The last of each has the earliest time. */
    private void changeHomes(int count, long leadMs) {
        for (int done = 0; done < count; done++) {
            long home = changedAtMs.size();
            long nowMs = grid.simulation.nowMs();
            ReadingBatch batch = new ReadingBatch(route("homes").schema(), 3);
            if (home % 3 > 0) {
                add(batch, nowMs + leadMs / 3, home, VOID, Rank.ofRecord("topic", offset++, false));
                add(batch, nowMs + leadMs, home, null, Rank.ofRecord("topic", offset++, true));
                add(batch, nowMs, home, LAST, Rank.ofRecord("topic", offset++, false));
            } else {
                add(batch, nowMs + leadMs, home, VOID, Rank.ofLoad(nowMs - 1));
                add(batch, nowMs, home, LAST, null);
            }
            send("homes", batch);
            changedAtMs.add(nowMs);
            probe();
            grid.simulation.runFor(300);
        }
    }

    private void probeAndCheck(int seconds) {
        long first = grid.simulation.nowMs() / 1000 + 2;
        for (int half = 0; half < 2 * seconds; half++) {
            probe();
            grid.simulation.runFor(500);
        }
        check(first, first + seconds - 3);
    }

    /** At the present second's last millisecond. */
    private void probe() {
        ReadingBatch batch = new ReadingBatch(route("probes").schema(), MOST_HOMES);
        long timeMs = grid.simulation.nowMs() / 1000 * 1000 + 999;
        LongStream.range(0, MOST_HOMES).forEach(home -> add(batch, timeMs, home, 0L, null));
        send("probes", batch);
    }

    private void check(long first, long last) {
        grid.run(8);
        List<JsonNode> results = Results.read(grid.cluster, 0, "fuses", Homes.query(first, last, ResultQuery.Rows.ALL));
        assertThat(results).hasSize((int) (last - first + 1));
        for (JsonNode result : results) {
            long endMs = result.get("window_end").asLong() * 1000;
            long homes = changedAtMs.stream().filter(timeMs -> timeMs < endMs).count();
            assertThat(Grid.rowsOf(result)).containsExactly(Map.of("fuse", LAST, "homes", homes));
        }
    }

    private static void add(ReadingBatch batch, long timeMs, long home, @Nullable Long value, @Nullable Rank rank) {
        int row = batch.addRow();
        batch.longs(0)[row] = timeMs;
        batch.longs(1)[row] = home;
        if (value == null) {
            batch.setNull(row, 2);
        } else {
            batch.longs(2)[row] = value;
        }
        batch.setRank(row, rank);
    }

    private void send(String name, ReadingBatch batch) {
        StreamRoute route = route(name);
        for (ReadingBatch.Part part : route.split(batch)) {
            Verdicts verdicts = grid.simulation.await(grid.cluster
                    .gateway(0)
                    .ingest(route.id(), part.partition(), part.readings().encode()));
            assertThat(verdicts.runs()).allMatch(run -> !run.verdict().refused());
        }
    }

    private StreamRoute route(String name) {
        return grid.simulation.await(grid.cluster.gateway(0).route(name));
    }
}
