package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.query.Json;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** One node runs a plan with another constant, which stands for a defect: it leaves out readings of one load. */
class OddReplicaTest {
    private static final int HOMES = 40;
    private static final long RARE = 71_234_568;
    private static final long UNUSED = RARE - 1;
    private static final String STREAM = ", partitions: 3";
    private static final String COUNTS =
            "SELECT home, COUNT(*) AS n FROM HOP WHERE load <> " + UNUSED + " GROUP BY window_end, home";
    private static final String READER =
            "reader: {sql: \"SELECT home, MIN(n) AS n FROM hop(TABLE t, DESCRIPTOR(window_time),"
                    + " INTERVAL '1' SECOND, INTERVAL '10' SECOND) GROUP BY window_end, home\", contract: {ceiling: 5s}}";
    private static final String JOIN = """
            tables:
              homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: BIGINT}, time: ts, key: [home], lateness: 3s}
            tasks:
              t:
                sql: SELECT feeder, COUNT(*) AS n FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND) AS r
                  LEFT JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home WHERE load <> %d GROUP BY window_end, feeder
                contract: {ceiling: 6s}
            """.formatted(UNUSED);

    private final Homes homes = new Homes(1, 3);
    private final SimulatedCluster cluster = homes.cluster;
    private int odd;
    private boolean misleading = true;

    @BeforeEach
    void misleadAReplicaThatIsAskedFirst() {
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).expectDefects());
        homes.windowSeconds = 3_600;
        homes.apply(STREAM, Homes.task("other", COUNTS.replace("<> " + UNUSED, "> 0"), ""));
        homes.run(10);
        String controller = cluster.status(0).controller();
        odd = cluster.indexOf(homes.stream().partitions().stream()
                .map(partition -> partition.replicas().getFirst())
                .filter(first -> !first.equals(controller))
                .findFirst()
                .orElseThrow());
        byte[] other = Long.toString(RARE).getBytes(UTF_8);
        homes.simulation.network().eavesdrop((address, message) -> {
            boolean misled = misleading && address.equals(cluster.machine(odd).address());
            String text = misled ? new String(message, ISO_8859_1) : "";
            for (int at = text.indexOf("" + UNUSED); at >= 0; at = text.indexOf("" + UNUSED, at + 1)) {
                System.arraycopy(other, 0, message, at, other.length);
            }
        });
    }

    @Test
    void onceItIsKnownNoNodeServesTheOddRows() {
        homes.apply(STREAM, Homes.task("t", COUNTS, ""));
        List<Follower> followers = followAtEachNode("t");
        Follower bystander = new Follower(odd, "other");
        long slide = sendRareLoads();

        assertThat(followers).anyMatch(follower -> follower.results.stream().anyMatch(result -> isOdd(result, slide)));
        for (Follower follower : followers) {
            assertThat(follower.ends).isNotEmpty().allMatch(end -> end.contains("may have been wrong"));
            assertThat(follower.results)
                    .filteredOn(result -> isOdd(result, slide))
                    .hasSizeLessThan(4);
            assertThat(follower.results)
                    .anyMatch(result -> Results.doubtsOf(result).equals(List.of("differed")));
            assertThat(isOdd(follower.results.getLast(), slide)).isFalse();
            assertThat(Results.doubtsOf(follower.results.getLast())).isEmpty();
        }
        for (int node = 0; node < 3; node++) {
            List<JsonNode> again = Results.read(cluster, node, "t", Homes.query(slide, slide + 12, ALL));
            assertThat(again).noneMatch(result -> isOdd(result, slide));
            assertThat(again.getFirst().at("/quality/doubts/0/from").asLong()).isBetween(slide - 3, slide - 1);
        }
        assertThat(Results.doubtsOf(homes.results("t", slide - 3, slide - 3).getFirst()))
                .isEmpty();
        assertThat(bystander.ends).isEmpty();
        assertThat(bystander.results).map(Results::doubtsOf).containsOnly(List.of());
        assertThat(cluster.status(0).decisions())
                .anyMatch(decision -> decision.action().startsWith("put t in doubt"));
    }

    /** Its stream has saved whatever it was given. */
    @Test
    void aTaskThatReadsThemIsInDoubtUntilItIsRightAgain() {
        homes.apply(STREAM, Homes.task("t", COUNTS, ""), READER);
        long slide = sendRareLoads();
        homes.run(10);

        assertThat(homes.results("reader", slide, slide + 10))
                .map(Results::doubtsOf)
                .containsOnly(List.of("differed"));
        JsonNode later = homes.results("reader", slide + 24, slide + 24).getFirst();
        assertThat(Results.doubtsOf(later)).isEmpty();
        assertThat(isOdd(later, slide)).isFalse();
    }

    @Test
    void soIsOneWhoseJoinDiffers() {
        Gateway gateway = cluster.gateway(0);
        homes.simulation.await(
                gateway.apply(ManifestCompiler.compile(JOIN, homes.simulation.await(gateway.manifest())), false));
        long slide = sendRareLoads();
        homes.run(8);

        assertThat(cluster.status(0).decisions())
                .noneMatch(decision -> decision.action().startsWith("put t in"));
        assertThat(homes.results("t", slide, slide + 9)).map(Results::doubtsOf).containsOnly(List.of("differed"));
        assertThat(Results.doubtsOf(homes.results("t", slide + 22, slide + 22).getFirst()))
                .isEmpty();
    }

    /** The third replica copies either side's changes, and every result builds on those until the next base. */
    @Test
    void afterATieTheyAreInDoubtForAsLongAsTheyMayBeServed() {
        homes.apply(STREAM, Homes.task("t", COUNTS, ""), READER);
        homes.run(5);
        int third = 3 - odd - cluster.indexOf(cluster.status(0).controller());
        cluster.machine(third).kill();
        long slide = sendRareLoads();
        cluster.restart(third);
        homes.run(10);
        misleading = false;
        cluster.machine(odd).kill();
        cluster.moveToSpare(odd);
        cluster.machine(odd).expectDefects();
        cluster.restart(odd);
        homes.run(280);

        for (int node = 0; node < 3; node++) {
            for (String task : List.of("t", "reader")) {
                List<JsonNode> results =
                        Results.read(cluster, node, task, Homes.query(slide + 10, homes.now() - 8, ALL));
                assertThat(results)
                        .as(task + " at node " + node)
                        .noneMatch(result ->
                                isOdd(result, slide) && Results.doubtsOf(result).isEmpty());
                assertThat(Results.doubtsOf(results.getLast())).isEmpty();
            }
        }
    }

    @Test
    @ExpectedToFail(value = "rows are compared after they are sent", withExceptions = AssertionError.class)
    void noSubscriberGetsThemWithoutADoubt() {
        homes.apply(STREAM, Homes.task("t", COUNTS, ""));
        List<Follower> followers = followAtEachNode("t");
        long slide = sendRareLoads();

        assertThat(followers)
                .flatMap(follower -> follower.results)
                .noneMatch(result ->
                        isOdd(result, slide) && Results.doubtsOf(result).isEmpty());
    }

    /** A home has two readings for ten results, and only its odd row goes on saying so. */
    @Test
    void anAlertThatTheyRaisedIsInDoubtWhileItFires() {
        String alert = "alert: {sql: \"SELECT home, n FROM t\", contract: {ceiling: 5s},"
                + " alert: {when: n = 2, for: 10s, clear: n = 0}}";
        homes.apply(STREAM, Homes.task("t", COUNTS, ""), alert);
        long slide = sendRareLoads();
        homes.run(10);

        assertThat(homes.results("alert", slide + 20, slide + 20))
                .noneMatch(result -> !result.get("rows").isEmpty()
                        && Results.doubtsOf(result).isEmpty());
    }

    private List<Follower> followAtEachNode(String task) {
        return IntStream.range(0, 3).mapToObj(node -> new Follower(node, task)).toList();
    }

    /** Gives each home two readings, and later two rare ones. No row changes after those, so none is put right by chance. */
    private long sendRareLoads() {
        homes.send(homes.simulation.nowMs(), 0, HOMES, (_, _) -> 1);
        homes.run(10);
        long slide = homes.send(homes.simulation.nowMs(), 0, HOMES, (_, _) -> RARE);
        homes.run(20);
        return slide;
    }

    private static boolean isOdd(JsonNode result, long slide) {
        return result.get("window_end").asLong() >= slide
                && result.get("rows")
                                .valueStream()
                                .filter(row -> row.get(1).asLong() == 4)
                                .count()
                        != HOMES;
    }

    /** A subscriber who goes on at once after an error. */
    private final class Follower {
        final List<JsonNode> results = new ArrayList<>();
        final List<String> ends = new ArrayList<>();
        private final int node;
        private final String task;
        private long next = ResultQuery.FIRST;

        Follower(int node, String task) {
            this.node = node;
            this.task = task;
            subscribe();
        }

        private void subscribe() {
            var _ = cluster.gateway(node)
                    .subscribe(task, Homes.query(next, homes.now() + 100, ALL))
                    .thenAccept(this::read);
        }

        private void read(Subscription subscription) {
            var _ = subscription.next().whenComplete((lines, failure) -> {
                if (failure != null) {
                    ends.add(failure.toString());
                    subscribe();
                } else {
                    new String(lines, UTF_8).lines().map(Json.MAPPER::readTree).forEach(results::add);
                    next = results.getLast().get("window_end").asLong() + 1;
                    read(subscription);
                }
            });
        }
    }
}
