package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.GoneException;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.backup.BackupIndex;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Questions about a live stream that keeps about 70 s of readings. */
class OneOffQueryTest {
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";
    private static final String OUTLIERS =
            "WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, home, plug),"
                    + " fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)"
                    + " SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above FROM plugs JOIN fleet USING (window_end)"
                    + " GROUP BY window_end, home";
    private static final String FILTERED = OUTLIERS.replace("HOP GROUP", "HOP WHERE load > 7 GROUP");

    private static final String STACKED =
            "WITH a AS (SELECT window_end, plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, plug) SELECT MEDIAN(m) AS mm FROM a GROUP BY window_end";

    private final Homes homes = new Homes(1, 3);
    private final Simulation simulation = homes.simulation;
    private long first;

    @BeforeEach
    void start() {
        homes.count = 12;
        homes.apply(", remember: 10s, partitions: 3", Homes.task("live", OUTLIERS, ""));
        homes.keepSending();
        homes.run(40);
        first = homes.status("live").first();
    }

    @Test
    void itGivesWhatTheRunningTaskGaveAndLeavesNothing() {
        ClusterStatus before = homes.cluster.status(0);
        Set<String> feeds = feedsOnDisk();
        long began = homes.now();

        List<JsonNode> results = readAll(open(1, OUTLIERS, first - 100, first + 25));
        assertThat(readAll(open(2, FILTERED, first + 12, first + 13))).hasSize(2);

        assertThat(results.stream().map(OneOffQueryTest::contentOf))
                .isEqualTo(homes.results("live", first, first + 25).stream()
                        .map(OneOffQueryTest::contentOf)
                        .toList());
        assertThat(results.getLast().get("task").asString()).isEqualTo("query");
        homes.run(6);
        ClusterStatus after = homes.cluster.status(0);
        assertThat(after.decisions()).isEqualTo(before.decisions());
        assertThat(after.streams().getFirst().valueRanges())
                .hasSameSizeAs(before.streams().getFirst().valueRanges());
        assertThat(feedsOnDisk()).isEqualTo(feeds);
        assertThat(homes.results("live", began - 3, began + 1))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
    }

    @Test
    void whileItRunsNobodyElseSeesIt() {
        ClusterStatus before = homes.cluster.status(0);
        open(1, FILTERED, first, first + 20);
        open(1, STACKED, first, first + 20);
        homes.run(5);

        assertThat(simulation.await(gateway(0).manifest()).tasks()).hasSize(1);
        assertThat(homes.cluster.status(0).tasks()).hasSize(1);
        assertThat(homes.cluster.status(0).serving()).isTrue();
        assertThat(homes.cluster.status(0).streams()).hasSize(1);
        assertThat(homes.stream().valueRanges())
                .hasSameSizeAs(before.streams().getFirst().valueRanges());
        assertThat(homes.cluster.status(0).decisions()).isEqualTo(before.decisions());
        assertThat(simulation.await(gateway(0).record(0, simulation.nowMs())).toString())
                .doesNotContain("?");
    }

    @Test
    void whatCannotBeAnsweredIsRefusedAtOnce() {
        assertThat(refusalOf(OUTLIERS, first, homes.now() - 1).code()).isEqualTo(ErrorCode.CONFLICT);

        assertThat(readAll(open(0, OUTLIERS, first - 9, first - 1))).isEmpty();
        homes.run(70);

        long oldest = ((GoneException) refusalOf(FILTERED, first, first + 60)).oldest();
        assertThat(refusalOf(FILTERED, oldest - 1, oldest).code()).isEqualTo(ErrorCode.GONE);
        assertThat(readAll(open(0, FILTERED, oldest, oldest))).hasSize(1);
    }

    @Test
    void aFifthMustWaitUntilOneEnds() {
        List<Subscription> open = IntStream.range(0, 4)
                .mapToObj(query -> open(query % 3, FILTERED, first + query, first + 20))
                .toList();
        assertThat(refusalOf(OUTLIERS, first, first).code()).isEqualTo(ErrorCode.OVERLOADED);

        assertThat(readAll(open.getFirst())).hasSize(21);
        assertThat(readAll(open(0, OUTLIERS, first, first))).hasSize(1);
    }

    @Test
    void itKeepsItsInputThroughALostControllerAndThenFreesIt() {
        int controller = homes.cluster.indexOf(homes.cluster.status(0).controller());
        Subscription reply = open((controller + 1) % 3, FILTERED, first + 10, first + 20);
        homes.cluster.machine(controller).kill();
        homes.run(5);
        homes.cluster.restart(controller);
        homes.run(45);

        assertThat(readAll(open(0, FILTERED, first + 20, first + 20))).hasSize(1);
        assertThat(readAll(reply)).hasSize(11);
        homes.run(20);
        assertThat(refusalOf(FILTERED, first + 20, first + 20).code()).isEqualTo(ErrorCode.GONE);
    }

    @Test
    void itEndsByItselfWhenItsNodeIsLostOrItsReplyIsNotRead() {
        Set<String> feeds = feedsOnDisk();
        open(1, FILTERED, first, first + 20);
        homes.cluster.machine(1).kill();
        homes.run(22);
        assertThat(feedsOnDisk()).isEqualTo(feeds);

        Subscription unread = open(2, FILTERED, first + 20, first + 30);
        homes.run(50);
        assertThat(feedsOnDisk()).isNotEqualTo(feeds);
        homes.run(20);
        assertThat(feedsOnDisk()).isEqualTo(feeds);
        assertThatThrownBy(() -> readAll(unread)).hasMessageContaining("not read for a minute");
    }

    @Test
    void itNamesWhatItReadsSoThatALaterStreamCanBeToldApart() {
        Subscription reply = open(1, STACKED, first, first + 1);
        List<Long> ids = reply.inputIds();
        readAll(reply);
        assertThat(open(2, STACKED, first + 1, first + 1).inputIds())
                .isEqualTo(ids)
                .hasSize(1);

        simulation.await(gateway(0).deleteTask("live"));
        simulation.await(gateway(0).deleteStream("readings"));
        homes.apply(", remember: 10s, partitions: 3", Homes.task("live", OUTLIERS, ""));
        assertThat(open(1, STACKED, first, first + 1).inputIds()).hasSize(1).isNotEqualTo(ids);
    }

    @Test
    void itYieldsToALowDiskAndToTheDeletionOfItsStream() {
        Subscription reply = open(1, FILTERED, first, first + 20);
        homes.cluster.machine(2).disk().fill(50 << 20);
        homes.run(8);
        assertThatThrownBy(() -> readAll(reply)).hasMessageContaining("a disk is nearly full");
        homes.cluster.machine(2).disk().heal();
        homes.run(8);

        Subscription second = open(1, FILTERED, first, first + 20);
        simulation.await(gateway(0).deleteTask("live"));
        simulation.await(gateway(0).deleteStream("readings"));
        assertThatThrownBy(() -> readAll(second)).hasMessageContaining("its input is deleted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", STACKED})
    void aBackupHasNothingOfOneThatEndsMeanwhile(String sql) {
        Set<String> feeds = feedsOnDisk();
        Subscription reply = open(1, sql.isEmpty() ? FILTERED : sql, first, first + 20);
        homes.run(5);
        BackupMachine operator = new BackupMachine(simulation);
        operator.stepDelayMs = 50;
        operator.at("slides", 1, reply::close);

        BackupIndex index = operator.backUp(homes.cluster);

        assertThat(feedsOnDisk()).isEqualTo(feeds);
        assertThat(feedsIn(index.items().stream().map(BackupIndex.Item::path).toList()))
                .isSubsetOf(feeds);
        SimulatedCluster restored = operator.restore(3);
        assertThat(restored.status(0).streams().getFirst().valueRanges())
                .hasSameSizeAs(homes.stream().valueRanges());
        assertThat(Results.read(restored, 0, "live", Homes.query(first, first + 20, ResultQuery.Rows.ALL)))
                .isEqualTo(homes.results("live", first, first + 20));
    }

    private static List<Object> contentOf(JsonNode result) {
        return List.of(
                result.get("window_end"),
                result.get("quality"),
                result.get("globals"),
                result.get("slide_readings"),
                Set.copyOf(result.get("rows").values()));
    }

    /** Those of the first node, with the trees and indexes that tasks have apart. */
    private Set<String> feedsOnDisk() {
        List<String> paths = homes.cluster.machine(0).disk().paths();
        Set<String> feeds = feedsIn(paths);
        paths.stream().filter(path -> path.contains("apart")).forEach(feeds::add);
        return feeds;
    }

    private static Set<String> feedsIn(List<String> paths) {
        return new TreeSet<>(paths.stream()
                .filter(path -> path.startsWith("feeds/"))
                .map(path -> path.split("/", -1)[1])
                .toList());
    }

    private SuretyException refusalOf(String sql, long from, long until) {
        return catchThrowableOfType(SuretyException.class, () -> open(0, sql, from, until));
    }

    private Subscription open(int node, String sql, long from, long until) {
        Gateway gateway = gateway(node);
        var ticket = simulation.await(gateway.ticket());
        var task = ManifestCompiler.compileQuery(
                sql.replace("HOP", HOP), simulation.await(gateway.manifest()), ticket.id());
        return simulation.await(gateway.query(task, from, until, ticket));
    }

    private List<JsonNode> readAll(Subscription reply) {
        return Results.readAll(simulation, reply);
    }

    private Gateway gateway(int node) {
        return homes.cluster.gateway(node);
    }
}
