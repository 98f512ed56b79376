package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Applied;
import io.surety.api.ClockMove;
import io.surety.api.Gateway;
import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import io.surety.query.graph.Edge;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The same query over a stream, and over that stream shuffled by plug and then by home again. Both must agree. */
class DerivedStreamTest {
    private static final String QUERY = """
        WITH plugs AS (SELECT window_end, home, plug, SUM(load) AS s, MEDIAN(load) AS m FROM HOP GROUP BY window_end, home, plug), \
        fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end) \
        SELECT home, SUM(s) AS s, COUNT(*) FILTER (WHERE m > fleet) AS above FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home""";

    private Homes homes = new Homes(1, 5);

    @Test
    void aDerivedStreamGivesTheSameResultsOnTime() {
        long first = start("");
        homes.run(30);

        assertThat(agreed(first)).hasSizeGreaterThan(20).noneMatch(DerivedStreamTest::isDelayed);
        assertThat(homes.cluster.status(0).reasons()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noReadingIsLostOrDoubledThroughKillsPausesAndLostDisks(long seed) {
        homes = new Homes(seed, 5);
        long first = start("");
        for (int fault = 0; fault < 9; fault++) {
            homes.simulation.runFor(3_000 + homes.simulation.random().nextInt(2_000));
            int node = 1 + homes.simulation.random().nextInt(4);
            if (fault % 3 == 0) {
                homes.cluster.machine(node).pause(2_500);
                continue;
            }
            homes.cluster.machine(node).powerLoss();
            if (fault % 3 == 1) {
                homes.cluster.machine(node).disk().wipe();
            }
            homes.run(fault == 5 ? 90 : 5);
            homes.cluster.restart(node);
            homes.cluster.awaitServing();
        }
        homes.run(10);

        assertThat(agreed(first)).noneMatch(DerivedStreamTest::isDelayed);
        assertThat(homes.cluster.status(0).missingReplicas()).isEmpty();
    }

    @Test
    void derivedStreamsAndTheirVerticesSplitWithTheirSource() {
        long first = start(", partitions: 2");
        homes.run(10);
        homes.apply(", partitions: 5", Homes.task("plain", QUERY, ""));
        homes.run(120);

        assertThat(homes.cluster.status(0).streams())
                .hasSize(3)
                .allSatisfy(stream -> assertThat(stream.partitions())
                        .filteredOn(partition -> partition.state().equals("current"))
                        .hasSize(5));
        assertThat(agreed(first)).noneMatch(DerivedStreamTest::isDelayed);
    }

    @Test
    void aLaterTaskAnswersAtOnceFromTheSourcesHistory() {
        homes.windowSeconds = 100;
        homes.apply("", Homes.task("plain", QUERY, ""));
        homes.keepSending();
        homes.run(150);
        long first = addShuffled("shuffled");
        assertThat(first).isLessThanOrEqualTo(homes.now());
        homes.run(15);

        assertThat(agreed(first)).isNotEmpty();
    }

    /** Both readers take the same columns, so they share a vertex. */
    @Test
    void aLaterStreamStartsOnASharedVertexThatHasDroppedItsFirstSlides() {
        String sums = Homes.task("sums", "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home", "");
        String earlier = Homes.task(
                        "earlier",
                        "SELECT home, s, v FROM sums LEFT JOIN a FOR SYSTEM_TIME AS OF sums.window_end ON home = k",
                        "")
                + "\ntables: {a: {columns: {since: TIMESTAMP, k: BIGINT, v: BIGINT}, time: since, key: [k], lateness: 3s}}";
        String later = Homes.task("later", """
            SELECT COUNT(*) AS n, MIN(s) AS m \
            FROM hop(TABLE sums, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY window_end, home""", "");
        homes = new Homes(1, 3);
        homes.apply(", partitions: 1, remember: 5s", sums, earlier);
        homes.keepSending();
        homes.run(150);
        // Slides go a file at a time. A disk that has been refilled has none from before the floor.
        for (int node = 2; node >= 0; node--) {
            homes.cluster.machine(node).powerLoss();
            homes.cluster.machine(node).disk().wipe();
            homes.cluster.restart(node);
            homes.cluster.awaitServing();
            homes.run(5);
        }
        homes.apply(", partitions: 1, remember: 5s", sums, later, earlier);
        homes.run(20);

        assertThat(homes.status("later").newest())
                .as("%s", homes.status("later"))
                .isNotNull();
        assertThat(homes.results("later", homes.now() - 15, homes.now() - 5))
                .allSatisfy(result -> assertThat(result.get("rows"))
                        .hasSize(homes.count)
                        .allMatch(row -> row.get(0).asLong() == 3));
    }

    @Test
    void aStuckDerivedStreamKeepsItsInput() {
        homes = new Homes(1, 6);
        long first = start(", partitions: 1, remember: 10s");
        homes.run(10);
        List<String> source = homes.stream().partitions().getFirst().replicas();
        List<String> stuck = homes.cluster.status(0).streams().get(1).partitions().getFirst().replicas().stream()
                .filter(node -> !source.contains(node) && homes.cluster.indexOf(node) > 2)
                .limit(2)
                .toList();
        assertThat(stuck).hasSize(2);
        homes.pause(stuck, 110_000);
        homes.run(140);

        assertThat(agreed(first)).anyMatch(DerivedStreamTest::isDelayed);
    }

    @Test
    void aSlideLargerThanAMessageAndAJumpOfYearsPassUnderAManualClock() {
        long past = homes.now() - 100_000_000;
        homes.apply(", clock: manual, partitions: 1", Homes.task("plain", QUERY, ""));
        apply(shuffled("shuffled"));
        setClock(past);
        for (int ms = 0; ms < 110; ms++) {
            homes.send(
                    past * 1000 + ms,
                    0,
                    10_000,
                    (_, _) -> homes.simulation.random().nextLong() >> 8);
            homes.simulation.runFor(200);
        }
        setClock(homes.now() - 5);

        assertThat(agreed(past + 1, past + 1).getFirst().get("slide_readings").asLong())
                .isEqualTo(2_200_000);

        homes.apply(", partitions: 1", Homes.task("plain", QUERY, ""));
        homes.keepSending();
        long live = homes.now() + 1;
        homes.run(25);
        assertThat(agreed(live)).allMatch(result -> result.get("rows").size() == homes.count);
    }

    @Test
    void aHoldAtTheSourceIsGivenAsTheCause() {
        long first = start(", outage: {below: 0.9, lateness: 20s}");
        homes.run(40);
        homes.count = 0;
        homes.run(5);
        homes.count = 60;
        homes.run(40);

        assertThat(agreed(first))
                .filteredOn(DerivedStreamTest::isDelayed)
                .isNotEmpty()
                .allSatisfy(result ->
                        assertThat(result.at("/quality/cause").asString()).startsWith("outage"));
    }

    @Test
    void aBackupHasThemAndTheRestoredClusterGoesOn() {
        long first = start("");
        homes.run(20);
        BackupMachine operator = new BackupMachine(homes.simulation);
        operator.backUp(homes.cluster);
        IntStream.range(0, 5).forEach(node -> homes.cluster.machine(node).kill());
        homes = new Homes(operator.restore(3));
        homes.apply("", Homes.task("plain", QUERY, ""));
        homes.keepSending();
        homes.run(20);

        assertThat(agreed(first)).anyMatch(result -> result.get("quality").has("gap"));
    }

    @Test
    void tasksShareThemUsersCannotTouchThemAndTheyGoWithTheLastTask() {
        start("");
        addShuffled("second");
        Gateway node = homes.cluster.gateway(0);
        assertThat(homes.cluster.status(0).streams()).hasSize(3);
        assertThat(homes.simulation.await(node.manifest()).streams()).hasSize(1);
        assertThatThrownBy(() -> homes.simulation.await(node.route("$by_home"))).hasMessageContaining("no stream");
        assertThatThrownBy(() -> homes.simulation.await(node.deleteStream("$by_home")))
                .hasMessageContaining("no stream");

        homes.simulation.await(node.deleteTask("plain"));
        homes.simulation.await(node.deleteTask("shuffled"));
        assertThatThrownBy(() -> homes.simulation.await(node.deleteStream("readings")))
                .hasMessageContaining("stream readings is read by second");
        homes.run(15);
        assertThat(homes.results("second", homes.now() - 5, homes.now() - 5)
                        .getFirst()
                        .get("rows"))
                .hasSize(homes.count);

        homes.simulation.await(node.deleteTask("second"));
        homes.run(5);
        assertThat(homes.cluster.status(0).streams()).hasSize(1);
        homes.simulation.await(node.deleteStream("readings"));
    }

    @Test
    void aQuantileByALaterKeyColumnIsFoundAtThePartitionsOfAShuffle() {
        homes.loads = (home, plug) -> 1_000 * plug + home;
        homes.apply("", Homes.task("medians", "SELECT plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, plug", ""));
        homes.keepSending();
        homes.run(20);

        TaskDefinition task = homes.simulation
                .await(homes.cluster.gateway(0).manifest())
                .tasks()
                .getFirst();
        assertThat(task.plan().gathersAcrossPartitions()).isFalse();
        assertThat(homes.results("medians", homes.now() - 15, homes.now() - 5))
                .allSatisfy(result -> assertThat(result.get("rows"))
                        .map(JsonNode::toString)
                        .containsExactlyInAnyOrder("[0,29]", "[1,1029]"));
    }

    @Test
    void aStuckTaskPausesTheStreamThatItsOwnIsMadeFrom() {
        IntStream.range(0, 5).forEach(node -> homes.cluster.machine(node).expectDefects());
        homes.apply(", partitions: 2", Homes.task("plain", QUERY, ""));
        ObjectNode damaged = Json.MAPPER.valueToTree(shuffled("stuck"));
        ((ObjectNode) damaged.at("/upstream/vertices/0/spec/output/columns/3")).put("name", "unknown");
        apply(Json.MAPPER.treeToValue(damaged, TaskDefinition.class));
        homes.keepSending();
        homes.run(80);
        assertThat(homes.status("stuck").cause()).contains("internal error in the rows of $out");
        assertThat(homes.status("plain").state()).isEqualTo("running");

        homes.cluster.machine(2).disk().fill(200 << 20);
        homes.run(15);
        assertThat(homes.cluster.status(0).decisions())
                .anyMatch(decision -> decision.action().equals("paused saving to readings")
                        && decision.cause().startsWith("task stuck is far behind"));
    }

    /** The distinct count keeps the plain task merged. */
    @Test
    void shuffledPartialAggregatesEqualMergedOnesThroughAKillAndASplit() {
        String sql =
                "SELECT plug, AVG(load) AS a, MAX(load) AS m, COUNT(*) AS n FROM HOP WHERE home > 9 GROUP BY window_end, plug";
        String plain = Homes.task("plain", sql + " HAVING COUNT(DISTINCT home) > 0", "");
        homes.apply(", partitions: 2", plain, Homes.task("shuffled", sql, ""));
        homes.keepSending();
        long first = homes.now() + 1;
        homes.run(5);
        homes.cluster.machine(1).kill();
        homes.run(3);
        homes.cluster.restart(1);
        homes.cluster.awaitServing();
        homes.apply(", partitions: 3", plain, Homes.task("shuffled", sql, ""));
        homes.run(30);

        assertThat(homes.simulation.await(homes.cluster.gateway(0).manifest()).tasks())
                .map(task -> task.plan().gathersAcrossPartitions())
                .containsExactly(true, false);
        assertThat(homes.stream().partitions())
                .filteredOn(partition -> partition.state().equals("current"))
                .hasSize(3);
        assertThat(agreed(first)).noneMatch(DerivedStreamTest::isDelayed);
    }

    /** The tables are empty, so the joins change nothing. */
    @Test
    void aVertexReadsItsNeighbourThroughALostDiskAndASplit() {
        String sums = "SELECT r.home, SUM(load) AS s FROM HOP AS r %s GROUP BY window_end, r.home";
        String plain = Homes.task("plain", sums.formatted(""), "");
        String joins =
                "LEFT JOIN a FOR SYSTEM_TIME AS OF r.ts ON r.home = a.k LEFT JOIN b FOR SYSTEM_TIME AS OF r.ts ON a.v = b.k";
        String table =
                "{columns: {since: TIMESTAMP, k: BIGINT, v: BIGINT}, time: since, key: [k], lateness: 3s, partitions: 1}";
        homes.apply(
                ", partitions: 2",
                plain,
                Homes.task("shuffled", sums.formatted(joins), "") + "\ntables: {a: " + table + ", b: " + table + "}");
        homes.keepSending();
        long first = homes.now() + 1;
        homes.run(5);
        homes.cluster.machine(1).powerLoss();
        homes.cluster.machine(1).disk().wipe();
        homes.run(5);
        homes.cluster.restart(1);
        homes.cluster.awaitServing();
        homes.apply(", partitions: 3", plain);
        homes.run(40);

        assertThat(homes.stream().partitions())
                .filteredOn(partition -> partition.state().equals("current"))
                .hasSize(3);
        assertThat(agreed(first)).noneMatch(DerivedStreamTest::isDelayed);
    }

    @Test
    void aCycleIsRefused() {
        homes.apply("", Homes.task("plain", QUERY, ""));
        assertThatThrownBy(() -> apply(shuffled("ring", "$by_home"))).hasMessageContaining("cannot read itself");
        assertThat(homes.cluster.status(0).streams()).hasSize(1);
    }

    private long start(String moreOfStream) {
        homes.apply(moreOfStream, Homes.task("plain", QUERY, ""));
        addShuffled("shuffled");
        homes.keepSending();
        return homes.now() + 1;
    }

    private long addShuffled(String name) {
        return apply(shuffled(name)).tasks().getFirst().fromSlide();
    }

    private Applied apply(TaskDefinition task) {
        return homes.simulation.await(homes.cluster.gateway(0).apply(new Manifest(List.of(), List.of(task)), false));
    }

    private TaskDefinition shuffled(String name) {
        return shuffled(name, "readings");
    }

    private TaskDefinition shuffled(String name, String source) {
        Manifest current = homes.simulation.await(homes.cluster.gateway(0).manifest());
        TaskDefinition plain = current.tasks().getFirst();
        StreamSchema byHome = current.streams().getFirst().schema();
        StreamSchema byPlug = new StreamSchema(byHome.columns(), 0, List.of(2, 1), -1, 1, null, 0, 0, 0);
        Vertex out = new Vertex("$out", new OperatorSpec.Rekey(byPlug), source, List.of(Edge.local(source)), byPlug);
        Vertex back = new Vertex(
                "$back", new OperatorSpec.Rekey(byHome), "$by_plug", List.of(Edge.local("$by_plug")), byHome);
        List<StreamDefinition> streams = List.of(
                StreamDefinition.derived("$by_plug", out, "readings"),
                StreamDefinition.derived("$by_home", back, "readings"));
        return new TaskDefinition(
                name,
                plain.sql(),
                plain.contract(),
                plain.retainMs(),
                "$by_home",
                plain.plan(),
                new Upstream(List.of(out, back), streams, List.of()));
    }

    private void setClock(long seconds) {
        Gateway node = homes.cluster.gateway(0);
        homes.simulation.await(node.moveClock(
                "readings", new ClockMove(seconds * 1000, null, null), homes.simulation.await(node.ticket())));
    }

    private List<JsonNode> agreed(long first) {
        return agreed(first, homes.now() - 5);
    }

    private List<JsonNode> agreed(long first, long last) {
        List<JsonNode> shuffled = homes.results("shuffled", first, last);
        assertThat(shuffled.stream().map(DerivedStreamTest::content))
                .isEqualTo(homes.results("plain", first, last).stream()
                        .map(DerivedStreamTest::content)
                        .toList());
        assertThat(shuffled.getLast().get("rows")).isNotEmpty();
        return shuffled;
    }

    private static List<Object> content(JsonNode result) {
        return List.of(
                result.get("globals"),
                result.get("slide_readings"),
                result.get("rows").valueStream().collect(Collectors.toSet()));
    }

    private static boolean isDelayed(JsonNode result) {
        return result.at("/quality/delayed").asBoolean();
    }
}
