package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Applied;
import io.surety.api.Gateway;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task that does not inherit is exact, though what it reads was approximate until lately. */
class InexactHistoryTest {
    private static final String FLEET =
            "SELECT MEDIAN(a) AS a FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY window_end";
    private static final String RECENT =
            "SELECT SUM(a) AS a FROM HOP(TABLE %s, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '15' SECOND) GROUP BY window_end";
    private static final String EXACT = "ceiling: 6s";
    private static final String INHERITS = "ceiling: 6s, fallback: {inherit: true}";

    private final Grid grid = new Grid(1, 3);

    @BeforeEach
    void runApproximately() {
        grid.declare("max_rate: 100");
        apply("fleet", FLEET, "quality: {rank_error: 0.3}, ceiling: 1s");
        apply("middle", RECENT.formatted("fleet"), INHERITS);
        grid.goLive();
        grid.run(50);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fleet", "middle"})
    void aNewReaderStartsPastThoseResults(String input) {
        apply("fleet", FLEET, "ceiling: 5s");
        grid.run(8);
        apply("fleet", FLEET, EXACT);

        assertExactFrom("reader", apply("reader", RECENT.formatted(input), EXACT));
    }

    @Test
    void soDoesOneThatIsAddedByTheManifestThatMakesItsInputExact() {
        Gateway gateway = grid.cluster.gateway(0);
        Manifest both = ManifestCompiler.compile(
                "tasks: {reader: {sql: \"%s\", contract: {%s}}, fleet: {sql: \"%s\", contract: {%s}}}"
                        .formatted(RECENT.formatted("fleet"), EXACT, FLEET, EXACT),
                grid.simulation.await(gateway.manifest()));
        Applied.Change reader =
                grid.simulation.await(gateway.apply(both, false)).tasks().getFirst();

        assertThat(reader.name()).isEqualTo("reader");
        assertExactFrom("reader", Objects.requireNonNull(reader.fromSlide()));
    }

    @Test
    void aReaderStopsInheritingOnceTheyHaveLeftItsWindow() {
        apply("fleet", FLEET, EXACT);
        apply("middle", RECENT.formatted("fleet"), "ceiling: 7s");
        grid.run(2);

        assertExactFrom("middle", apply("middle", RECENT.formatted("fleet"), EXACT));
    }

    @Test
    void aReaderAtSecondHandIsRefusedMeanwhile() {
        assertThatThrownBy(() -> apply("reader", RECENT.formatted("middle"), EXACT))
                .hasMessageContaining("inherit");
    }

    private void assertExactFrom(String task, long first) {
        assertThat(first).isLessThan(grid.simulation.nowMs() / 1000 + 25);
        grid.run(45);
        assertThat(grid.results(task, first, first + 10))
                .map(result -> result.at("/quality/level").asString())
                .containsOnly("exact");
    }

    /** Returns the slide that the reply names. */
    private long apply(String name, String sql, String contract) {
        Gateway gateway = grid.cluster.gateway(0);
        Manifest manifest = ManifestCompiler.compile(
                "tasks: {" + name + ": {sql: \"" + sql + "\", contract: {" + contract + "}}}",
                grid.simulation.await(gateway.manifest()));
        return Objects.requireNonNull(grid.simulation
                .await(gateway.apply(manifest, false))
                .tasks()
                .getFirst()
                .fromSlide());
    }
}
