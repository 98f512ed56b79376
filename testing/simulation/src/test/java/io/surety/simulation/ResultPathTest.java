package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.query.Json;
import io.surety.simulation.faults.LostCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a result waits for between its close and its subscribers. Times are simulated. */
class ResultPathTest {
    private static final String STRICT = "strict priority: 0";
    private static final String LENIENT = "lenient fallback: {rank_error: 0.2}";
    private static final String SUMS = "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home";

    /** A task with no rows is decided as soon as its globals are found, so the others are timed from that. */
    @Test
    void noCommitStandsBetweenATasksGlobalsAndItsHeader() {
        Homes homes = new Homes(1, 3);
        homes.apply(
                "",
                Homes.task("total", "SELECT SUM(load) AS s FROM HOP GROUP BY window_end", ""),
                Homes.task("strict", SUMS, ""),
                Homes.task("lenient", SUMS, ", fallback: {min_coverage: 0.5}"));
        homes.keepSending();
        homes.run(10);
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).disk().slowForces(30, 31));
        long from = homes.now();
        homes.run(15);

        for (long slide = from; slide < from + 10; slide++) {
            double found = decidedAt(homes, "total", slide);
            assertThat(List.of(decidedAt(homes, "strict", slide), decidedAt(homes, "lenient", slide)))
                    .allMatch(at -> at - found < 0.015);
        }
    }

    @Test
    void aNewSubscriberReplaysLittleOfRowsThatKeepChanging() {
        Homes homes = new Homes(1, 3);
        homes.count = 2_000;
        homes.windowSeconds = 2;
        homes.apply(", partitions: 1", Homes.task("t", SUMS, ""));
        homes.keepSending();
        homes.run(10);
        homes.run(150);
        long newest = homes.now() - 4;
        int reader =
                homes.indexOf(homes.stream().partitions().getFirst().replicas().get(1));
        List<JsonNode> replayed =
                Results.read(homes.cluster, reader, "t", Homes.query(newest - 140, newest, ResultQuery.Rows.ALL));

        long before = bytesRead(homes);
        List<JsonNode> loaded =
                Results.read(homes.cluster, reader, "t", Homes.query(newest, newest, ResultQuery.Rows.ALL));

        assertThat(loaded).containsExactly(replayed.getLast());
        // A slide's changes take about 6 kB.
        assertThat(bytesRead(homes) - before).isLessThan(40 * 6_000);
    }

    @Test
    void aResumedSubscriptionGetsTheSameChangesAndNotTheRowsThatItHas() {
        Homes homes = new Homes(1, 3);
        homes.apply("", Homes.task("t", SUMS, ""));
        homes.keepSending();
        homes.run(15);
        long from = homes.now() - 8;

        List<JsonNode> whole =
                Results.read(homes.cluster, 0, "t", Homes.query(from, from + 2, ResultQuery.Rows.CHANGES));
        List<JsonNode> resumed =
                Results.read(homes.cluster, 1, "t", Homes.query(from, from + 2, ResultQuery.Rows.RESUME));

        assertThat(resumed.getFirst().has("rows")).isFalse();
        assertThat(resumed.subList(1, 3))
                .isEqualTo(whole.subList(1, 3))
                .allMatch(line -> !line.get("rows").isEmpty());
    }

    @Test
    void rowsFromGlobalsThatTheControllerOverrulesAreNeverShown() {
        LiveCluster live = new LiveCluster(1, 5);
        live.streamField = "max_rate: 120";
        live.risePerSecond = 20_000;
        live.start(LENIENT);
        live.run(20);

        live.simulation.network().lose(LostCalls.from(live.status().controller(), "range."));
        live.run(3);
        live.simulation.network().lose(_ -> false);
        live.run(10);

        for (live.contact = 0; live.contact < 5; live.contact++) {
            assertThat(live.checkedLabels("lenient"))
                    .contains("approximate degraded")
                    .endsWith("exact");
        }
    }

    /** A deletion replaces the roots of the stream's other tasks, here while an estimate is being committed. */
    @Test
    void aHeaderIsMadeForTheGlobalsThatWonThoughItsRootWasReplaced() {
        for (int afterCloseMs : List.of(720, 740, 840)) {
            LiveCluster live = new LiveCluster(1, 5);
            live.streamField = "max_rate: 120";
            live.risePerSecond = 20_000;
            live.start(LENIENT, STRICT);
            live.run(20);
            String controller = live.status().controller();
            IntStream.range(0, 5)
                    .forEach(node -> live.cluster.machine(node).disk().slowForces(30, 31));
            live.simulation.runFor(1_900 - live.simulation.nowMs() % 1000);
            long slide = live.simulation.nowMs() / 1000 - 2;

            live.simulation.network().lose(LostCalls.from(controller, "range."));
            live.simulation.runFor(100 + afterCloseMs);
            var _ = live.cluster.gateway(0).deleteTask("strict");
            live.simulation.runFor(25);
            live.simulation.network().lose(_ -> false);
            live.run(5);

            // An estimate counts no readings, so a header that was made for the exact globals has none to show.
            assertThat(live.results("lenient", slide, slide)
                            .getFirst()
                            .get("slide_readings")
                            .asLong())
                    .as("a deletion %d ms after the close", afterCloseMs)
                    .isEqualTo(120);
        }
    }

    @Test
    void aLabelThatWasReadOutlivesAPowerCutOnAllNodes() {
        for (int afterCloseMs = 0; afterCloseMs <= 12; afterCloseMs += 2) {
            LiveCluster live = new LiveCluster(afterCloseMs, 3);
            live.start(STRICT);
            live.silent = true;
            live.simulation.runFor(1_000 - live.simulation.nowMs() % 1000 - 1);
            long slide = live.simulation.nowMs() / 1000 - 2;
            ResultQuery query = new ResultQuery(slide, slide, ResultQuery.Rows.ALL, 1, 1, List.of(), false);
            CompletableFuture<byte[]> line =
                    live.cluster.gateway(0).subscribe("strict", query).thenCompose(Subscription::next);
            live.simulation.runFor(1 + afterCloseMs);
            IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).powerLoss());
            live.simulation.runFor(5_000);
            IntStream.range(0, 3).forEach(live.cluster::restart);
            live.cluster.awaitServing();

            List<JsonNode> after = live.results("strict", slide, slide + 1);

            if (line.state() == Future.State.SUCCESS) {
                assertThat(after.getFirst()).isEqualTo(Json.MAPPER.readTree(line.resultNow()));
            }
            // Only a result whose commit was under way can be labelled on time and not have been read.
            assertThat(after.subList(afterCloseMs < 2 ? 0 : 1, 2))
                    .allMatch(result -> result.at("/quality/delayed").asBoolean());
        }
    }

    private static long bytesRead(Homes homes) {
        return IntStream.range(0, 3)
                .mapToLong(node -> homes.cluster.machine(node).disk().bytesRead())
                .sum();
    }

    private static double decidedAt(Homes homes, String task, long slide) {
        return homes.results(task, slide, slide).getFirst().get("decided_at").asDouble();
    }
}
