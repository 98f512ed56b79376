package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdicts;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Two of five nodes are lost, and a third lagged so far that their work cannot be done again. Its tasks begin afresh. */
class ExpiredInputTest {
    private static final long START = 1_700_000_000;
    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, $terms}
            tables:
              homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: VARCHAR}, $terms}
            tasks:
              t: {sql: "%s", contract: {ceiling: 6s}}
            """.replace(
            "$terms", "time: ts, key: [home], clock: manual, lateness: 1s, remember: 1s, ahead: 2h, partitions: 1");
    private static final String WINDOW =
            "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' MINUTE)";
    private static final String JOIN = "SELECT feeder, SUM(a) AS a FROM " + WINDOW
            + " AS r JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder";

    private final Grid grid = new Grid(1, 5);

    @Test
    void aJoinWhoseOutputWentBackWithTheControlLog() {
        start(JOIN);

        assertThatItAnswersAfterLosing(2, 0, 1);
    }

    @Test
    void aSumWhoseCountsAreLost() {
        start("SELECT SUM(a) AS a FROM " + WINDOW + " GROUP BY window_end");
        String third = grid.cluster.status(0).streams().stream()
                .flatMap(stream -> stream.valueRanges().stream())
                .filter(range -> range.replicas().containsAll(List.of("n4", "n5")))
                .flatMap(range -> range.replicas().stream().sorted())
                .findFirst()
                .orElseThrow();

        assertThatItAnswersAfterLosing(grid.cluster.indexOf(third), 3, 4);
    }

    private void start(String sql) {
        grid.apply(MANIFEST.formatted(sql));
        advanceTo(0);
        advanceTo(10);
    }

    @Test
    void aWholePartitionTakesRowsBeforeItsManualClockIsSetAgain() {
        start(JOIN);
        lose(2, 0, 1);

        save("homes", 1_500, batch -> batch.strings(2)[0] = "north");
    }

    private void lose(int lagging, int emptied, int removed) {
        grid.cluster.machine(lagging).kill();
        grid.run(3);
        advanceTo(1_200);
        TwoLostNodes.loseAndRecover(grid, lagging, emptied, removed);
    }

    private void assertThatItAnswersAfterLosing(int lagging, int emptied, int removed) {
        lose(lagging, emptied, removed);
        advanceTo(1_200);
        save("homes", 1_500, batch -> batch.strings(2)[0] = "north");
        save("readings", 3_000, batch -> batch.longs(2)[0] = 5);
        advanceTo(3_610);

        assertThat(Grid.rowsOf(grid.results("t", START + 3_600, START + 3_600).getFirst()))
                .map(row -> row.get("a"))
                .containsExactly(5L);
        ClusterStatus status = grid.cluster.status(lagging);
        assertThat(status.decisions()).anyMatch(made -> made.action().equals("deleted task t"));
    }

    private void save(String stream, long second, Consumer<ReadingBatch> value) {
        Gateway node = grid.cluster.gateway(grid.contact());
        StreamRoute route = grid.simulation.await(node.route(stream));
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        int row = batch.addRow();
        batch.longs(0)[row] = (START + second) * 1000;
        value.accept(batch);
        assertThat(grid.simulation.await(node.ingest(route.id(), 0, batch.encode())))
                .isEqualTo(Verdicts.allSaved(1));
    }

    private void advanceTo(long second) {
        grid.advance(START + second, "homes", "readings");
        grid.run(10);
    }
}
