package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.Release;
import io.surety.query.Json;
import io.surety.query.manifest.FaultMarks;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.sql.ManifestCompiler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Queries that 0.4.0 planned wrongly. The file has its plans of them, and of one sound alert that looks like one. */
class WrongPlansTest {
    private static final Manifest STORED =
            Json.MAPPER.readValue(Path.of("src/test/plans/0.4.0.json").toFile(), Manifest.class);
    private static final long DAY = 86_400;
    private static final long MIDNIGHT = 20_000 * DAY;

    private final Grid grid = new Grid(1, 3);

    @Test
    void theyAreRightNow() {
        grid.apply(ManifestCompiler.render(STORED));
        grid.advance(MIDNIGHT, "readings");
        loadDay(1);

        assertRight(1);
    }

    @Test
    void storedPlansGiveWayToRightOnesAtFinalize() {
        formAtTheFirstLevel();
        apply(STORED);
        grid.advance(MIDNIGHT, "readings");
        loadDay(1);
        assertThat(rowsOf("median", 1)).doesNotContain("[1,90,20]");
        assertThat(rowsOf("nights", 1)).doesNotContain("[1,0,2,30]");

        send(2);
        finalizeUpgrade();
        grid.advance(MIDNIGHT + 2 * DAY + 10, "readings");
        loadDay(3);

        assertRight(2);
        assertRight(3);
        assertThat(failed()).containsExactly("median", "alarm", "nights");
        assertThat(apply(compile(ManifestCompiler.render(STORED))).tasks())
                .map(Applied.Change::action)
                .containsOnly("unchanged");
    }

    /** 0.4.0 let the input's revision replace the one that the reader was planned for. */
    @Test
    void soDoesThatOfAReaderOfAReplacedRevision() {
        formAtTheFirstLevel();
        apply(new Manifest(STORED.streams(), List.of()));
        String bill = "tasks: {bill: {sql: \"SELECT home, SUM(a) AS gross, %s AS net FROM TUMBLE(TABLE readings,"
                + " DESCRIPTOR(ts), INTERVAL '1' DAY) GROUP BY window_end, home\", revision: %d, contract: {ceiling: 6s}}}";
        grid.apply(bill.formatted("SUM(a)", 1));
        Manifest reader = compile("tasks: {due: {sql: 'SELECT home, net FROM bill', contract: {ceiling: 6s}}}");
        grid.apply(bill.formatted("SUM(a) - 10", 2));
        apply(reader);
        grid.apply("tasks: {gross: {sql: 'SELECT home, gross FROM bill', contract: {ceiling: 6s}}}");
        grid.advance(MIDNIGHT, "readings");
        loadDay(1);
        assertThat(rowsOf("due", 1)).contains("[1,120]");

        finalizeUpgrade();
        loadDay(2);

        assertThat(rowsOf("due", 2)).containsExactlyInAnyOrder("[1,110]", "[2,110]");
        assertThat(failed()).containsExactly("due");
    }

    @Test
    void oneThatCannotBePlannedAgainFailsAndKeepsItsInput() {
        formAtTheFirstLevel();
        TaskDefinition stored = STORED.tasks().getFirst();
        TaskDefinition median = stored.withTerms(stored.contract(), 99 * DAY * 1000);
        apply(new Manifest(STORED.streams(), List.of(median)));
        grid.advance(MIDNIGHT, "readings");
        grid.advance(MIDNIGHT + 10, "readings");
        for (int revision = 2; revision <= 16; revision++) {
            apply(new Manifest(List.of(), List.of(median.withRevision(revision))));
            grid.advance(MIDNIGHT + (revision - 1) * DAY + 10, "readings");
        }
        send(16);

        finalizeUpgrade();
        grid.run(3);
        grid.advance(MIDNIGHT + 30 * DAY + 10, "readings");
        grid.run(15);

        assertThatThrownBy(() -> rowsOf("median", 30)).hasMessageContaining("0.4.0 planned task median wrongly");
        grid.apply("tasks: {again: {sql: \"%s\", contract: {ceiling: 6s}, retain: 30d, from: %d}}"
                .formatted(median.sql().replace('\n', ' '), MIDNIGHT + 16 * DAY));
        assertThat(rowsOf("again", 16)).containsExactlyInAnyOrder("[1,90,20]", "[2,90,20]");
    }

    @Test
    void aQueryThatIsNowRefusedIsFailedOnlyByAMarkThatCannotBeChance() {
        assertThat(STORED.tasks())
                .filteredOn(task -> FaultMarks.faultOf(task, null, STORED) != null)
                .map(TaskDefinition::name)
                .containsExactly("median", "alarm", "nights");
    }

    private void assertRight(int day) {
        assertThat(rowsOf("median", day)).containsExactlyInAnyOrder("[1,90,20]", "[2,90,20]");
        assertThat(rowsOf("nights", day)).containsExactlyInAnyOrder("[1,0,2,30]", "[2,0,2,30]");
        assertThat(rowsOf("alarm", day)).hasSize(2);
        assertThat(rowsOf("sound", day)).hasSize(2);
    }

    private List<String> failed() {
        return grid.cluster.status(0).decisions().stream()
                .map(ClusterStatus.Decision::action)
                .filter(action -> action.endsWith("fails until it has a new plan"))
                .map(action -> action.split(" ", -1)[1])
                .toList();
    }

    private List<String> rowsOf(String task, int day) {
        long end = MIDNIGHT + day * DAY;
        return grid.results(task, end, end)
                .getFirst()
                .get("rows")
                .valueStream()
                .map(JsonNode::toString)
                .toList();
    }

    private void loadDay(int day) {
        send(day);
        grid.advance(MIDNIGHT + day * DAY + 10, "readings");
        grid.run(1);
    }

    private void send(int day) {
        grid.send(
                "readings",
                LongStream.of(1, 2)
                        .boxed()
                        .flatMap(home -> LongStream.of(10, 20, 90)
                                .mapToObj(a -> Map.<String, Object>of(
                                        "ts",
                                        (MIDNIGHT + day * DAY - 100 * a) * 1000,
                                        "home",
                                        home,
                                        "plug",
                                        0L,
                                        "a",
                                        a)))
                        .toList());
        grid.run(2);
    }

    private void formAtTheFirstLevel() {
        grid.moveTo(SimulatedCluster.unformed(grid.simulation, 3));
        List.of(0, 1, 2).forEach(node -> start(node, new Release("old", Release.FIRST_LEVEL, Release.FIRST_LEVEL)));
        grid.cluster.form();
    }

    private void finalizeUpgrade() {
        for (int node = 0; node < 3; node++) {
            start(node, Release.UNNAMED);
            grid.cluster.awaitServing();
        }
        grid.simulation.await(gateway().finalizeUpgrade());
    }

    private void start(int node, Release release) {
        grid.cluster.machine(node).kill();
        grid.cluster.install(node, release);
        grid.cluster.restart(node);
    }

    private Manifest compile(String text) {
        return ManifestCompiler.compile(text, grid.simulation.await(gateway().manifest()));
    }

    private Applied apply(Manifest manifest) {
        return grid.simulation.await(gateway().apply(manifest, false));
    }

    private Gateway gateway() {
        return grid.cluster.gateway(0);
    }
}
