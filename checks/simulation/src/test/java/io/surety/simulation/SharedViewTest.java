package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static io.surety.api.ResultQuery.Rows.CHANGES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.api.Redundancy;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.HeapBudget;
import io.surety.protocol.Routing;
import io.surety.query.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Many subscribers to one task at one node: what each is sent, and what they cost together. */
class SharedViewTest {
    private static final String SUMS = "SELECT home, plug, SUM(load) AS s FROM HOP GROUP BY window_end, home, plug";

    private Homes homes = new Homes(3, 3);
    private List<ClusterStatus.PartitionStatus> partitions;

    /** A subscriber that reads until it is paused. */
    private final class Follower {
        final ResultQuery query;
        final CompletableFuture<Subscription> subscription;
        final List<JsonNode> lines = new ArrayList<>();
        Throwable failure;
        boolean paused;

        Follower(Long from, ResultQuery.Rows rows, long step, boolean skipEmpty, String... key) {
            this(new ResultQuery(from, null, rows, Long.MAX_VALUE, step, List.of(key), skipEmpty));
        }

        Follower(ResultQuery query) {
            this.query = query;
            subscription = homes.cluster.gateway(0).subscribe("t", query);
            resume();
        }

        void resume() {
            paused = false;
            var _ = subscription
                    .thenCompose(Subscription::next)
                    .whenComplete((bytes, thrown) -> homes.simulation.schedule(0, () -> {
                        failure = thrown;
                        if (thrown == null) {
                            new String(bytes, StandardCharsets.UTF_8)
                                    .lines()
                                    .forEach(line -> lines.add(Json.MAPPER.readTree(line)));
                        }
                        if (thrown == null && !paused) {
                            resume();
                        }
                    }));
        }

        /** Holds its lines, from the first up to a slide, against the whole results. */
        void check(NavigableMap<Long, JsonNode> wholes) {
            assertThat(failure).isNull();
            Map<JsonNode, JsonNode> known = new HashMap<>();
            Iterator<JsonNode> given = lines.iterator();
            long first =
                    query.from() == null ? lines.getFirst().get("window_end").asLong() : query.from();
            for (long slide = first; slide <= wholes.lastKey(); slide += query.step()) {
                List<JsonNode> rows = wholes.get(slide)
                        .get("rows")
                        .valueStream()
                        .filter(row -> IntStream.range(0, query.key().size())
                                .allMatch(column -> row.get(column)
                                        .asString()
                                        .equals(query.key().get(column))))
                        .toList();
                if (rows.isEmpty() && query.skipEmpty() && (query.rows() == ALL || known.isEmpty())) {
                    continue;
                }
                JsonNode line = given.next();
                assertThat(line.get("window_end").asLong()).isEqualTo(slide);
                known.keySet().removeIf(_ -> query.rows() == ALL);
                line.path("removed")
                        .forEach(key -> assertThat(known.remove(key)).isNotNull());
                line.get("rows")
                        .forEach(row -> assertThat(known.put(keyOf(row), row)).isNotEqualTo(row));
                assertThat(new HashSet<>(known.values()))
                        .as("%s at %d", query, slide)
                        .isEqualTo(new HashSet<>(rows));
            }
        }
    }

    @Test
    void everyKindOfSubscriberGetsItsPartOfTheWholeWheneverItJoinsOrPauses() {
        homes.windowSeconds = 2;
        homes.loads = (_, _) -> homes.simulation.random().nextLong(2);
        long start = start(300, 5);
        RandomGenerator random = new SplittableRandom(1);
        List<Follower> followers = new ArrayList<>();
        for (int second = 0; second < 40; second++) {
            // Homes come and go, and their sums often return to what they were.
            homes.count = random.nextInt(200, 301);
            for (int joined = 0; joined < 3; joined++) {
                String home = "" + random.nextInt(190, 300);
                followers.add(new Follower(
                        random.nextInt(3) == 0 ? null : Long.valueOf(random.nextLong(start, homes.now() + 3)),
                        random.nextInt(3) == 0 ? ALL : CHANGES,
                        random.nextBoolean() ? 1 : random.nextInt(2, 6),
                        random.nextInt(4) == 0,
                        List.of(new String[0], new String[] {home}, new String[] {home, "1"})
                                .get(random.nextInt(3))));
            }
            followers.get(random.nextInt(followers.size())).paused = true;
            homes.run(1);
        }
        homes.count = 300;
        homes.run(60);
        followers.stream().filter(follower -> follower.paused).forEach(Follower::resume);
        homes.run(12);

        NavigableMap<Long, JsonNode> wholes = new TreeMap<>();
        homes.results("t", start, homes.now() - 5)
                .forEach(whole -> wholes.put(whole.get("window_end").asLong(), whole));
        followers.forEach(follower -> follower.check(wholes));
    }

    @Test
    void aThousandSubscribersByKeyCostLessThanTheViewThatTheyShare() {
        homes.windowSeconds = 1;
        start(20_000, 7);
        Follower first = new Follower(null, ALL, 1, false, "0");
        homes.run(2);
        long ofOnePartition = chargedBytes();
        List<Follower> followers = new ArrayList<>(List.of(first));
        // Between them, these need every partition's view.
        IntStream.range(1, 32).forEach(home -> followers.add(new Follower(null, ALL, 1, false, "" + home)));
        homes.run(2);
        long ofOne = chargedBytes();
        assertThat(ofOnePartition).isLessThan(ofOne * 2 / 3);
        for (int home = 32; home < 1_024; home++) {
            // As after a failover, many go on from a little way back.
            followers.add(
                    new Follower(home % 2 == 0 ? null : Long.valueOf(homes.now() - 6), CHANGES, 1, false, "" + home));
        }
        homes.run(3);

        assertThat(followers)
                .allSatisfy(follower ->
                        assertThat(follower.lines.getLast().get("rows")).hasSize(Homes.PLUGS));
        assertThat(ofOne).isGreaterThan(20_000 * Homes.PLUGS * 50);
        assertThat(chargedBytes()).isLessThan(2 * ofOne);
        Follower oneMore = new Follower(null, ALL, 1, false);
        homes.simulation.runFor(100);
        assertThat(oneMore.failure).hasMessageContaining("1024 subscribers");
        followers.forEach(follower -> follower.subscription.join().close());
        homes.run(1);
        assertThat(chargedBytes()).isZero();
    }

    @Test
    void aLargeFirstLineOfChangesHasEveryRow() {
        homes.apply(
                "", Homes.task("t", "SELECT home, plug, SUM(load) AS s FROM HOP GROUP BY window_end, home, plug", ""));
        long slide = homes.send(homes.simulation.nowMs() + 1_000, 0, 9_000, homes.loads);
        homes.run(8);

        JsonNode first = Results.read(homes.cluster, 0, "t", Homes.query(slide, slide, CHANGES))
                .getFirst();

        assertThat(first.get("rows"))
                .hasSize(18_000)
                .isEqualTo(homes.results("t", slide, slide).getFirst().get("rows"));
    }

    @Test
    void readersOfHistoryGiveWayToTheTaskAndToLiveSubscribers() {
        restartWithSmallHeap();
        long start = start(3_000, 20);
        Follower live = new Follower(null, CHANGES, 1, false);
        homes.run(1);
        HeapBudget heap = homes.cluster.gateway(0).heap();
        long viewBytes = chargedBytes();
        heap.charge(HeapBudget.Use.REQUESTS, (long) (0.9 * heap.limitBytes()) - heap.usedBytes() - 4 * viewBytes);

        List<Follower> stalled = new ArrayList<>();
        for (long from = start + 12; from >= start; from--) {
            stalled.add(new Follower(from, ALL, 1, false));
            stalled.getLast().paused = true;
            homes.simulation.runFor(100);
        }
        assertThat(stalled.getFirst().lines).isNotEmpty();
        assertThat(stalled.getLast().failure).hasMessageContaining("too little heap");

        heap.charge(HeapBudget.Use.REQUESTS, heap.limitBytes() - heap.usedBytes() + chargedBytes() - 3 * viewBytes / 2);
        int lines = live.lines.size();
        homes.run(5);
        assertThat(heap.usedBytes()).isLessThanOrEqualTo(heap.limitBytes());
        assertThat(live.lines).hasSize(lines + 5);
        assertThat(homes.status("t").state()).isEqualTo("running");
    }

    @Test
    void aBackgroundReaderHasItsOwnViewAndLosesItFirst() {
        restartWithSmallHeap();
        homes.windowSeconds = 1;
        // A tiny view would be spared.
        start(10_000, 8);
        Follower live = new Follower(null, CHANGES, 1, false);
        homes.run(2);
        long viewBytes = chargedBytes();
        Follower background = new Follower(live.query.inBackground());
        homes.run(3);
        assertThat(background.lines.get(1)).isIn(live.lines);
        assertThat(chargedBytes()).isGreaterThan(3 * viewBytes / 2);

        HeapBudget heap = homes.cluster.gateway(0).heap();
        heap.charge(HeapBudget.Use.REQUESTS, heap.limitBytes() - heap.usedBytes() + viewBytes / 2);
        int lines = live.lines.size();
        homes.run(5);
        assertThat(background.failure).hasMessageContaining("too little heap");
        assertThat(live.lines).hasSize(lines + 5);
    }

    @Test
    void subscribersWhoStopReadingAreDroppedBeforeTheirLinesFillTheHeap() {
        restartWithSmallHeap();
        homes.windowSeconds = 1;
        start(8_000, 6);
        Follower live = new Follower(null, ALL, 1, false);
        Follower stalled = new Follower(null, ALL, 1, false);
        stalled.paused = true;
        homes.run(1);
        HeapBudget heap = homes.cluster.gateway(0).heap();
        heap.charge(HeapBudget.Use.REQUESTS, heap.limitBytes() - heap.usedBytes() - heap.limitBytes() / 12);
        int lines = live.lines.size();
        homes.run(30);

        assertThat(stalled.subscription.join().dropped()).isCompleted();
        assertThat(live.lines).hasSize(lines + 30);
        assertThat(heap.usedBytes()).isLessThanOrEqualTo(heap.limitBytes());
    }

    @Test
    void aRowThatIsOnlyWithheldIsToldFromOneThatHasLeft() {
        homes = new Homes(new SimulatedCluster(5, 7, Redundancy.ONE));
        homes.windowSeconds = 1;
        start(120, 8);
        List<Follower> followers =
                List.of(new Follower(null, CHANGES, 1, false), new Follower(null, CHANGES, 3, false));
        homes.run(3);
        homes.count = 60;
        homes.run(3);
        homes.pause(List.of("n5", "n6"), 8_000);
        homes.run(20);

        for (Follower follower : followers) {
            List<JsonNode> changes = List.copyOf(follower.lines.subList(1, follower.lines.size()));
            List<JsonNode> withheld = changes.stream()
                    .flatMap(line -> line.required("withheld").valueStream())
                    .toList();
            assertThat(withheld).isNotEmpty();
            for (JsonNode line : changes) {
                JsonNode whole = homes.results(
                                "t",
                                line.get("window_end").asLong(),
                                line.get("window_end").asLong())
                        .getFirst();
                Set<Integer> shown =
                        whole.get("rows").valueStream().map(this::partitionOf).collect(Collectors.toSet());
                assertThat(line.get("withheld").values())
                        .containsExactlyElementsOf(line.get("removed")
                                .valueStream()
                                .filter(key -> !shown.contains(partitionOf(key)))
                                .toList());
            }
            assertThat(changes.stream()
                            .mapToInt(line -> line.get("removed").size())
                            .sum())
                    .isGreaterThan(withheld.size());
        }
    }

    /** The first subscriber's view has published the second one's first result, and has gone on past those after it. */
    @Test
    void changesGoOnFromAResultAfterWhichAnotherSubscriberSkipped() {
        homes.windowSeconds = 1;
        homes.apply(", clock: manual", Homes.task("t", SUMS, ""));
        long start = homes.now() - 1_000;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", start * 1000));
        long slide = homes.send(start * 1000, 0, 3, homes.loads);
        homes.run(1);
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", (start + 100) * 1000));
        homes.run(3);
        new Follower(slide, ALL, 1, true);
        homes.run(1);

        Follower changes = new Follower(slide + 1, CHANGES, 1, false);
        homes.run(3);

        NavigableMap<Long, JsonNode> wholes = new TreeMap<>();
        homes.results("t", slide, start + 90)
                .forEach(whole -> wholes.put(whole.get("window_end").asLong(), whole));
        changes.check(wholes);
    }

    @Test
    void aTimeInMillisecondsIsRefused() {
        long start = start(1, 5);
        for (ResultQuery query :
                List.of(Homes.query(start * 1000, start * 1000, ALL), Homes.query(start, start * 1000, ALL))) {
            assertThatThrownBy(() ->
                            homes.simulation.await(homes.cluster.gateway(0).subscribe("t", query)))
                    .hasStackTraceContaining("must be in epoch seconds, not milliseconds");
        }
    }

    private void restartWithSmallHeap() {
        homes.cluster.machine(0).kill();
        homes.cluster.machine(0).setHeapBytes(128 << 20);
        homes.cluster.restart(0);
        homes.cluster.awaitServing();
    }

    /** Returns the first slide that has readings. */
    private long start(int count, int seconds) {
        homes.count = count;
        homes.apply("", Homes.task("t", SUMS, ", fallback: {min_coverage: 0.3}"));
        homes.keepSending();
        long first = homes.now() + 1;
        homes.run(seconds);
        partitions = homes.stream().partitions();
        return first;
    }

    private int partitionOf(JsonNode key) {
        return partitions.stream()
                .filter(partition ->
                        partition.hashes().contains(Routing.hashOf(key.get(0).asLong())))
                .findFirst()
                .orElseThrow()
                .partition();
    }

    private long chargedBytes() {
        return homes.cluster.gateway(0).heap().usedBytes(HeapBudget.Use.SUBSCRIBERS);
    }

    private static JsonNode keyOf(JsonNode row) {
        return Json.MAPPER.createArrayNode().add(row.get(0)).add(row.get(1));
    }
}
