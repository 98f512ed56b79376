package io.surety.stages.shared;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.CatalogEdits;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Floors;
import io.surety.control.catalog.StreamGraph;
import io.surety.control.catalog.TaskEntry;
import io.surety.mesh.Identity;
import io.surety.query.manifest.Manifest;
import io.surety.query.plan.Vertex;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the graph keeps of each feed. A floor stays 60 slides behind what is needed. */
class FloorsTest {
    private static final long START = 1_800_000_000;
    private static final long NOW = START + 30_000;
    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 1s}
            tasks:
              fleet: {sql: "SELECT MEDIAN(load) AS m FROM WINDOW_7200 GROUP BY window_end", contract: {quality: exact, ceiling: 3s}}
              homes: {sql: "SELECT home, SUM(load) AS s FROM WINDOW_600 GROUP BY window_end, home", contract: {quality: exact, ceiling: 3s}}
            """.replaceAll(
                    "WINDOW_(\\d+)", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '$1' SECOND)");

    private final Draft draft = new Draft(
            ControlState.founding(Identity.founding(
                    1,
                    true,
                    Stream.of("a", "b", "c")
                            .map(id -> new NodeAddress(id, id + ":7400", "", "", ""))
                            .toList())),
            START * 1000);
    private final Vertex blocks = new Vertex.Blocks();
    private final StreamGraph graph;
    private final long fleet;
    private final long homes;
    private final Vertex ring;

    FloorsTest() {
        var _ = CatalogEdits.apply(draft, ManifestCompiler.compile(MANIFEST, new Manifest(List.of(), List.of())));
        graph = new StreamGraph(draft.map(), draft.map().streams().getFirst());
        TaskEntry task = draft.map().task("fleet").orElseThrow();
        fleet = task.id();
        homes = draft.map().task("homes").orElseThrow().id();
        ring = new Vertex.Ring(task.plan().globals().getFirst().measure());
    }

    @Test
    void eachFeedKeepsOneWindowOfItsLongestReader() {
        advanceAllBut(blocks);

        assertThat(floorOf(blocks)).isEqualTo(NOW - 600 - 60);
        assertThat(floorOf(ring)).isEqualTo(NOW - 7_200 - 60);
        assertThat(floorOf(new Vertex.Rows(homes))).isEqualTo(NOW - 1_200 - 1);
        assertThat(floorOf(new Vertex.Globals(fleet))).isEqualTo(NOW - 1_000 - 60);
    }

    @Test
    void aStuckOperatorHoldsItsOwnInputsAndNoOthers() {
        advanceAllBut(new Vertex.Globals(fleet));

        assertThat(floorOf(ring)).isLessThan(START);
        assertThat(floorOf(blocks)).isEqualTo(NOW - 600 - 60);
    }

    @Test
    void blocksAreKeptUntilTheirCountsAreOnTwoDisks() {
        advanceAllBut(ring);

        assertThat(floorOf(blocks)).isLessThan(START);
    }

    /** Subscribers may still ask for the last 1,000 results. */
    private void advanceAllBut(Vertex stuck) {
        for (Vertex vertex : graph.vertices()) {
            if (vertex.isStored() && !vertex.equals(stuck)) {
                draft.advanceMark(
                        graph.feedOf(vertex, 0), vertex instanceof Vertex.Results ? NOW - 1_000 : Long.MIN_VALUE, NOW);
            }
        }
        Floors.advance(draft, graph, NOW);
    }

    private long floorOf(Vertex vertex) {
        return draft.markOf(graph.feedOf(vertex, 0)).floor();
    }
}
