package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** One-off queries that need vertices and derived streams, held against tasks with the same SQL that have run all along. */
class GraphQueryTest {
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";
    private static final String JOIN = "SELECT h.feeder, SUM(r.load) AS s FROM " + HOP + " AS r"
            + " JOIN feeders FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY r.window_end, h.feeder";
    private static final List<String> QUERIES = List.of(
            JOIN,
            "SELECT home, s * 2 AS twice FROM sums",
            "SELECT x.home, x.s, h.feeder FROM sums AS x JOIN feeders FOR SYSTEM_TIME AS OF x.window_end AS h ON x.home = h.home",
            "SELECT home, MAX(s) AS most FROM TUMBLE(TABLE sums, DESCRIPTOR(window_time), INTERVAL '4' SECOND) GROUP BY window_end, home",
            "SELECT home, SUM(n) AS n FROM HOP(TABLE thirds, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '6' SECOND)"
                    + " GROUP BY window_end, home",
            "WITH a AS (SELECT window_end, plug, MEDIAN(load) AS m FROM " + HOP + " GROUP BY window_end, plug)"
                    + " SELECT MEDIAN(m) AS mm FROM a GROUP BY window_end");

    private final Homes homes = new Homes(1, 3);
    private final Simulation simulation = homes.simulation;
    private long start;

    @ParameterizedTest
    @ValueSource(strings = {"wall", "manual"})
    void eachGivesWhatItsTaskGaveAndLeavesNothing(String clock) {
        start(clock);
        Set<String> feeds = feedsOnDisk();

        for (int query = 0; query < QUERIES.size(); query++) {
            for (long from : List.of(start + 22, start + 24)) {
                assertSame(
                        Results.readAll(simulation, open(QUERIES.get(query), from, from + 6)), query, from, from + 6);
            }
        }

        homes.run(5);
        assertThat(feedsOnDisk()).isEqualTo(feeds);
        assertThatThrownBy(() -> open(JOIN, start + 22, start + 900)).hasMessageContaining("still open");
    }

    @Test
    void theyOutlastTheLossOfAnyOtherNodeAtAnyMoment() {
        start("wall");
        for (int query = 0; query < QUERIES.size(); query++) {
            Subscription reply = open(QUERIES.get(query), start + 20, start + 30);
            int victim = 1 + query % 2;
            simulation.runFor(query * 120L);
            homes.cluster.machine(victim).kill();

            assertSame(Results.readAll(simulation, reply), query, start + 20, start + 30);
            homes.cluster.restart(victim);
            homes.cluster.awaitServing();
        }
    }

    @Test
    void aQueryKeepsNobodyFromDeletingWhatItReads() {
        start("wall");
        Subscription ofATask = open(QUERIES.get(1), start + 20, start + 30);
        Subscription ofATable = open(JOIN, start + 20, start + 30);
        IntStream.range(0, QUERIES.size())
                .forEach(query -> simulation.await(gateway().deleteTask("t" + query)));

        simulation.await(gateway().deleteTask("sums"));
        simulation.await(gateway().deleteStream("feeders"));

        assertThatThrownBy(() -> Results.readAll(simulation, ofATask)).hasMessageContaining("its input is deleted");
        assertThatThrownBy(() -> Results.readAll(simulation, ofATable)).hasMessageContaining("its input is deleted");
        homes.run(5);
        assertThat(feedsOnDisk()).noneMatch(feed -> feed.startsWith("vertex"));
    }

    private void start(String clock) {
        boolean live = clock.equals("wall");
        homes.count = 12;
        homes.apply(
                ", retain: 10m, partitions: 2, ahead: 1h, clock: " + clock,
                Homes.task("sums", "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home", ""));
        apply(("tables: {feeders: {columns: {since: TIMESTAMP, home: BIGINT, feeder: BIGINT}, time: since, key: [home],"
                        + " lateness: 1s, ahead: 1h, retain: 10m, partitions: 1, clock: %s}}\n"
                        + "tasks: {thirds: {sql: \"SELECT home, COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts),"
                        + " INTERVAL '3' SECOND) GROUP BY window_end, home\", contract: {ceiling: 4s}}}")
                .formatted(clock));
        IntStream.range(0, QUERIES.size())
                .forEach(query -> apply(
                        "tasks: {t%d: {sql: \"%s\", contract: {ceiling: 5s}}}".formatted(query, QUERIES.get(query))));
        start = homes.now() + 2;
        if (!live) {
            advanceClocks(start);
        }
        assignFeeders(start, 3);
        assignFeeders(start + 25, 4);
        homes.sendSeconds(start, 35);
        homes.run(live ? 45 : 2);
        if (!live) {
            advanceClocks(start + 40);
            homes.run(10);
        }
    }

    private void advanceClocks(long second) {
        List.of("readings", "feeders")
                .forEach(name -> simulation.await(gateway().advanceClock(name, second * 1000)));
    }

    private void assignFeeders(long second, int feeders) {
        StreamRoute route = simulation.await(gateway().route("feeders"));
        ReadingBatch batch = new ReadingBatch(route.schema(), homes.count);
        for (long home = 0; home < homes.count; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.longs(1)[row] = home;
            batch.longs(2)[row] = home % feeders;
        }
        simulation.await(gateway().ingest(route.id(), 0, batch.encode()));
    }

    private void assertSame(List<JsonNode> results, int query, long from, long until) {
        List<JsonNode> expected =
                Results.read(homes.cluster, 0, "t" + query, Homes.query(from, until, ResultQuery.Rows.ALL));
        assertThat(expected).isNotEmpty().noneMatch(result -> result.get("rows").isEmpty());
        assertThat(results.stream().map(GraphQueryTest::contentOf))
                .as(QUERIES.get(query))
                .isEqualTo(expected.stream().map(GraphQueryTest::contentOf).toList());
    }

    private static List<Object> contentOf(JsonNode result) {
        return List.of(
                result.get("window_end"),
                result.at("/quality/level"),
                result.get("globals"),
                result.get("slide_readings"),
                Set.copyOf(result.get("rows").values()));
    }

    private Set<String> feedsOnDisk() {
        return homes.cluster.machine(0).disk().paths().stream()
                .filter(path -> path.startsWith("feeds/"))
                .map(path -> path.split("/", -1)[1])
                .collect(Collectors.toSet());
    }

    private Subscription open(String sql, long from, long until) {
        var ticket = simulation.await(gateway().ticket());
        var task = ManifestCompiler.compileQuery(sql, simulation.await(gateway().manifest()), ticket.id());
        return simulation.await(gateway().query(task, from, until, ticket));
    }

    private void apply(String manifest) {
        simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, simulation.await(gateway().manifest())),
                        false));
    }

    private Gateway gateway() {
        return homes.cluster.gateway(0);
    }
}
