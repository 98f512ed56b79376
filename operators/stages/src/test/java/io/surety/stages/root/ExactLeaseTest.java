package io.surety.stages.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.CatalogEdits;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.ExactLease;
import io.surety.control.catalog.TaskEntry;
import io.surety.mesh.Identity;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExactLeaseTest {
    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 100ms, clock: wall}
            tasks:
              t:
                sql: SELECT home, SUM(load) AS s FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home
                contract: {quality: exact, ceiling: %s}
            """;
    private static final long NOW_MS = 1_000_000;

    private ControlState state = ControlState.founding(Identity.founding(
            1,
            true,
            Stream.of("n1", "n2", "n3")
                    .map(id -> new NodeAddress(id, id, id, id))
                    .toList()));

    @Test
    void noFallbackBeginsAtASlideThatAStaleRootMayHandOutAsExact() {
        var _ = apply("1s");
        long promised = promised();
        assertThat(promised).isGreaterThan(NOW_MS / 1000 + 1);

        assertThat(apply("1s, fallback: {min_coverage: 0.5}")).isEqualTo(promised + 1);
        assertThat(apply("2s, fallback: {min_coverage: 0.6}")).isEqualTo(promised + 1);
        assertThat(task().contractAt(promised).contract().fallback()).isNull();
        assertThat(promised()).isEqualTo(promised);
    }

    @Test
    void otherChangesDoNotWaitForIt() {
        var _ = apply("1s");

        assertThat(apply("2s")).isLessThan(promised());
    }

    @Test
    void aTaskWithAFallbackIsPromisedNothing() {
        var _ = apply("1s, fallback: {min_coverage: 0.5}");

        assertThat(promised()).isEqualTo(task().start());
    }

    /** Returns the slide from which the contract holds. */
    private long apply(String ceilingAndMore) {
        Draft draft = new Draft(state, NOW_MS);
        Manifest manifest =
                ManifestCompiler.compile(MANIFEST.formatted(ceilingAndMore), new Manifest(List.of(), List.of()));
        long from = CatalogEdits.apply(draft, manifest).tasks().getFirst().fromSlide();
        state = draft.state();
        return from;
    }

    private long promised() {
        return ExactLease.through(
                state.startedTask(task().id()).orElseThrow(),
                state.map().streams().getFirst(),
                task().start());
    }

    private TaskEntry task() {
        return state.map().tasks().getFirst();
    }
}
