package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** The source's records by row, at a node with a script of results. */
@Timeout(300)
class ByRowTest {
    /** Loads by home. With null for those, the query fails. */
    private record Result(Map<Integer, Integer> loads, Set<Integer> withheld) {}

    private static final Result FAILURE = new Result(null, Set.of());
    /** Home 9 is only in the last. */
    private static final Result LAST = complete(Map.of(1, 12, 9, 90));

    private final AtomicInteger requests = new AtomicInteger();
    private HttpServer node;
    private volatile String keyColumn = "1";
    private List<SourceRecord> written = List.of();
    private String topicName = "out";
    private volatile int oldest;
    /** No result after this one is decided before it is asked for. */
    private volatile int newestFailure;
    /** As the task is described. Its results are numbered one by one all the same. */
    private volatile int slideSeconds = 1;

    private volatile List<Result> results = List.of(
            complete(Map.of(1, 10, 2, 20, 3, 30, 4, 40, 5, 50)),
            complete(Map.of(1, 11, 3, 30, 4, 40, 5, 50)),
            new Result(Map.of(1, 11), Set.of(3, 4)),
            new Result(Map.of(1, 12), Set.of(3, 4)),
            complete(Map.of(1, 12, 3, 31, 6, 60)),
            FAILURE,
            new Result(Map.of(1, 12), Set.of(3)),
            complete(Map.of(1, 12)),
            LAST);

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        node.start();
    }

    @AfterEach
    void stop() {
        node.stop(0);
    }

    @Test
    void onlyRowsThatAreGoneGetTombstones() throws InterruptedException {
        List<SourceRecord> records = run(null);
        assertThat(records.getFirst().key()).isEqualTo("{\"home\":1}");
        assertThat(records.getFirst().value())
                .isEqualTo("{\"window_end\":0,\"quality\":{\"complete\":true},\"row\":{\"load\":10,\"home\":1}}");
        assertThat(String.join(" ", changes(records)))
                .isEqualTo("1=10 2=20 3=30 4=40 5=50 1=11 2= 5= 1=12 3=31 6=60 4= 3= 6= 9=90");
    }

    @Test
    void theCompactedTopicIsTheNewestResultAfterARestartAtAnyRecord() throws InterruptedException {
        List<SourceRecord> all = run(null);
        for (int written = 1; written < all.size(); written++) {
            List<SourceRecord> topic = new ArrayList<>(all.subList(0, written));
            topic.addAll(run(new HashMap<>(topic.getLast().sourceOffset())));
            assertThat(compacted(topic)).as("after %d records", written).containsExactlyInAnyOrder("1=12", "9=90");
        }
    }

    @Test
    void aRestartAmidWithheldRowsRepeatsNothingAndFailsIfItCannotKnowThem() throws InterruptedException {
        Map<String, Object> offset = new HashMap<>(run(null).get(8).sourceOffset());
        assertThat(changes(run(offset))).containsExactly("3=31", "6=60", "4=", "3=", "6=", "9=90");
        oldest = 2;
        assertThatThrownBy(() -> run(offset)).hasMessageContaining("empty the topic");
    }

    @Test
    void theOffsetMovesWhileNoRowChanges() throws InterruptedException {
        int quiet = (int) ByRow.MOST_QUIET_SECONDS + 1;
        results = Stream.of(
                        Collections.nCopies(quiet, complete(Map.of())),
                        Collections.nCopies(quiet, complete(Map.of(1, 12))),
                        List.of(LAST))
                .flatMap(List::stream)
                .toList();
        assertThat(changes(run(null))).containsExactly("null=", "null=", "1=12", "1=12", "9=90");
    }

    @Test
    void aNewTopicGetsEveryRow() throws InterruptedException {
        Map<String, Object> offset = new HashMap<>(run(null).get(4).sourceOffset());
        topicName = "another";
        assertThat(changes(run(offset))).startsWith("1=10", "2=20", "3=30", "4=40", "5=50");
    }

    @Test
    void aResultThatWasComputedAgainAndDiffersIsNotTakenForTheTopic() throws InterruptedException {
        Map<String, Object> offset = new HashMap<>(run(null).get(4).sourceOffset());
        results = List.of(complete(Map.of(1, 10)), LAST);
        assertThatThrownBy(() -> run(offset)).hasMessageContaining("not the one that the topic got");
    }

    @Test
    void anOffsetCannotBeSetPastResults() {
        assertThatThrownBy(() -> new SuretySourceConnector()
                        .alterOffsets(settings(), Map.of(Map.of("task", "t"), Map.of("from", 5))))
                .hasMessageContaining("empty the topic");
    }

    @Test
    void columnsOfOneNameGetFieldsOfTheirOwn() {
        RowShape shape = new RowShape(List.of("\"n\"", "\"n\"", "\"n_2\""), List.of(0));
        assertThat(shape.row(List.of("1", "2", "3"))).isEqualTo("{\"n\":1,\"n_3\":2,\"n_2\":3}");
    }

    @Test
    void aLongRunOfEmptyResultsIsPassedInAStep() throws InterruptedException {
        results = Stream.concat(
                        Collections.nCopies(5000, complete(Map.of())).stream(),
                        Stream.of(complete(Map.of(2, 20)), LAST))
                .toList();
        assertThat(changes(run(null))).hasSizeLessThan(20).endsWith("2=20", "1=12", "9=90", "2=");
    }

    @Test
    void aRestartOverTheEndOfALongWindowNeedsNoExpiredResult() throws InterruptedException {
        slideSeconds = 86_400;
        Map<String, Object> offset = new HashMap<>(run(null).get(4).sourceOffset());
        oldest = 1;
        assertThat(changes(run(offset))).startsWith("1=11", "3=30", "4=40", "5=50", "2=");
        oldest = 2;
        assertThatThrownBy(() -> run(offset)).hasMessageContaining("empty the topic");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restartsGoOnAmidAFailureOrAHoldThatOutlastsRetention(boolean fails) throws InterruptedException {
        results = between(complete(Map.of(1, 12, 2, 20)), fails ? FAILURE : new Result(Map.of(1, 12), Set.of(2)));
        List<SourceRecord> topic = new ArrayList<>();
        Map<String, Object> offset = null;
        for (int stop : List.of(25, 50, 99)) {
            run(offset).stream()
                    .takeWhile(record -> (Long) record.sourceOffset().get("from") <= stop)
                    .forEach(topic::add);
            offset = new HashMap<>(topic.getLast().sourceOffset());
            oldest = stop - 20;
            assertThat(compacted(topic)).containsExactlyInAnyOrder("1=12", stop == 99 ? "9=90" : "2=20");
        }
    }

    @Test
    void soDoesOneWithVeryManyKeys() throws InterruptedException {
        Map<Integer, Integer> loads = new HashMap<>();
        new Random(1).ints(130_000, 10, Integer.MAX_VALUE).forEach(home -> loads.put(home, 1));
        results = between(complete(loads), FAILURE);
        written = recordsThrough(50);
        assertThat(written.subList(loads.size() - 1, written.size()))
                .allMatch(record -> record.sourceOffset().toString().length() < 600_000);
        Map<String, Object> offset = new HashMap<>(written.getLast().sourceOffset());
        oldest = 30;
        List<SourceRecord> rest = run(offset);
        assertThat(rest).hasSizeGreaterThan(loads.size());
        assertThat(compacted(Stream.concat(written.stream(), rest.stream()).toList()))
                .containsExactlyInAnyOrder("1=12", "9=90");

        written = written.subList(0, loads.size() + 1);
        assertThatThrownBy(() -> run(offset))
                .as("with a part of the keys missing")
                .isInstanceOf(ConnectException.class);
    }

    @Test
    void soDoesOneWithVeryManyWithheld() throws InterruptedException {
        Map<Integer, Integer> loads = new HashMap<>();
        new Random(1).ints(130_000, 10, Integer.MAX_VALUE).forEach(home -> loads.put(home, 1));
        results = between(complete(loads), new Result(Map.of(1, 12), loads.keySet()));
        written = recordsThrough(50);
        oldest = 30;
        Map<String, Object> offset = new HashMap<>(written.getLast().sourceOffset());
        List<SourceRecord> rest = run(offset);
        assertThat(rest).hasSizeGreaterThan(loads.size());
        assertThat(compacted(Stream.concat(written.stream(), rest.stream()).toList()))
                .containsExactlyInAnyOrder("1=12", "9=90");
        assertThat(written.subList(loads.size(), written.size()))
                .allMatch(record -> record.sourceOffset().toString().length() < 600_000)
                .filteredOn(record -> record.sourcePartition().containsKey(SpreadKeys.PART))
                .as("the keys, stored once")
                .hasSize(2);

        written = written.subList(0, loads.size());
        assertThatThrownBy(() -> run(offset)).as("with the keys missing").isInstanceOf(ConnectException.class);
        oldest = 0;
        assertThat(run(offset)).as("and the earlier base retained").hasSizeGreaterThan(loads.size());
    }

    private List<SourceRecord> recordsThrough(long lastFrom) throws InterruptedException {
        return run(null).stream()
                .takeWhile(record -> !(record.sourceOffset().get("from") instanceof Long from && from > lastFrom))
                .toList();
    }

    @Test
    void aLongRunOfFailedResultsIsPassedInAStep() throws InterruptedException {
        results = between(complete(Map.of(1, 12)), FAILURE);
        newestFailure = 60;
        run(null);
        assertThat(requests).hasValueLessThan(20);
    }

    private static List<Result> between(Result first, Result repeated) {
        return Stream.of(List.of(first), Collections.nCopies(60, repeated), List.of(LAST))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> compacted(List<SourceRecord> topic) {
        Map<Object, SourceRecord> newest = new HashMap<>();
        topic.forEach(record -> newest.compute(record.key(), (_, _) -> record.value() == null ? null : record));
        return changes(List.copyOf(newest.values()));
    }

    @Test
    void aConsumerEndsWithTheTrueRowsThroughRandomRestartsAndNewTopics() throws InterruptedException {
        Random random = new Random(1);
        for (int round = 0; round < 20; round++) {
            List<Result> script = new ArrayList<>();
            for (int end = 0; end < 12; end++) {
                Map<Integer, Integer> loads = new HashMap<>();
                random.ints(random.nextInt(6), 1, 6).forEach(home -> loads.put(home, random.nextInt(3)));
                Set<Integer> withheld = random.nextInt(3) == 0 ? Set.of(random.nextInt(1, 6)) : Set.of();
                loads.keySet().removeAll(withheld);
                script.add(random.nextInt(8) == 0 ? FAILURE : new Result(loads, withheld));
            }
            script.add(LAST);
            results = script;
            List<SourceRecord> topic = new ArrayList<>();
            slideSeconds = round % 2 == 0 ? 1 : 60;
            Map<String, Object> offset = null;
            for (int crashes = 3; crashes >= 0; crashes--) {
                if (random.nextInt(3) == 0) {
                    topicName += "+";
                    topic.clear();
                }
                List<SourceRecord> records = run(offset);
                for (SourceRecord record :
                        crashes == 0 ? records : records.subList(0, random.nextInt(records.size()))) {
                    topic.add(record);
                    offset = new HashMap<>(record.sourceOffset());
                }
            }
            assertThat(compacted(topic)).as("round %d", round).containsExactlyInAnyOrder("1=12", "9=90");
        }
    }

    @Test
    void aTaskMustSelectItsKey() {
        keyColumn = "null";
        assertThatThrownBy(() -> run(null)).hasMessageContaining("does not select home");
    }

    @Test
    void withoutTransactionsTheStartMustBeFixed() {
        Map<String, String> settings = new HashMap<>(settings());
        assertThat(objections(settings)).isEmpty();
        settings.remove("surety.from");
        assertThat(objections(settings)).singleElement().asString().contains("need surety.from");
    }

    private static List<String> objections(Map<String, String> settings) {
        return new SuretySourceConnector()
                .validate(settings).configValues().stream()
                        .flatMap(value -> value.errorMessages().stream())
                        .toList();
    }

    private Map<String, String> settings() {
        return Map.of(
                "surety.urls", "http://127.0.0.1:" + node.getAddress().getPort(),
                "surety.task", "t",
                "surety.from", "0",
                "surety.records", "rows",
                "exactly.once.support", "requested",
                "topic", topicName);
    }

    private List<SourceRecord> run(Map<String, Object> offset) throws InterruptedException {
        SuretySourceTask task = new SuretySourceTask();
        task.initialize(new StoredOffset(written, offset, null));
        task.start(settings());
        List<SourceRecord> records = new ArrayList<>();
        try {
            while (!changes(records).contains("9=90")) {
                Stream.ofNullable(task.poll()).forEach(records::addAll);
            }
            return records;
        } finally {
            task.stop();
        }
    }

    private static List<String> changes(List<SourceRecord> records) {
        JsonMapper json = JsonMapper.shared();
        return records.stream()
                .map(record -> json.readTree((String) record.key()).path("home") + "="
                        + (record.value() instanceof String value
                                ? json.readTree(value).at("/row/load")
                                : ""))
                .toList();
    }

    private void serve(HttpExchange exchange) throws IOException {
        requests.incrementAndGet();
        String query = exchange.getRequestURI().getQuery();
        int from = query == null ? oldest : startOf(query);
        String body = query == null
                ? "{\"columns\":[\"load\",\"home\"],\"key\":[{\"name\":\"home\",\"column\":" + keyColumn
                        + "}],\"slide_seconds\":" + slideSeconds + "}"
                : linesFrom(from);
        try (exchange) {
            exchange.sendResponseHeaders(from < oldest ? 410 : 200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private int startOf(String query) {
        int from = query.contains("from=")
                ? Integer.parseInt(query.replaceAll(".*from=(\\d+).*", "$1"))
                : results.size() - 1;
        while (query.contains("empty=skip") && results.get(from).equals(complete(Map.of()))) {
            from++;
        }
        while (query.contains("after_failure=true")
                && from >= oldest
                && from < newestFailure
                && results.get(from).equals(FAILURE)) {
            from++;
        }
        return from;
    }

    private String linesFrom(int from) {
        if (from < oldest) {
            return "{\"error\":\"gone\",\"detail\":\"no longer retained\"}\n";
        }
        StringBuilder lines = new StringBuilder("{\"task_id\":\"a\",\"from\":" + from + "}\n");
        for (int end = from; end < results.size(); end++) {
            if (results.get(end).equals(FAILURE)) {
                return lines + "{\"error\":\"query_failed\",\"detail\":\"the query failed at window_end " + end
                        + "\"}\n";
            }
            lines.append(line(end, end == from ? Map.of() : results.get(end - 1).loads()));
        }
        return lines.toString();
    }

    private String line(int windowEnd, Map<Integer, Integer> before) {
        Result result = results.get(windowEnd);
        List<Integer> removed = before.keySet().stream()
                .filter(home -> !result.loads().containsKey(home))
                .sorted()
                .toList();
        return """
                {"window_end":%d,"quality":{"complete":%b},"columns":["load","home"],"rows":%s,"removed":%s,"withheld":%s}
                """.formatted(
                        windowEnd,
                        result.withheld().isEmpty(),
                        new TreeMap<>(result.loads())
                                .entrySet().stream()
                                        .filter(row -> !row.getValue().equals(before.get(row.getKey())))
                                        .map(row -> List.of(row.getValue(), row.getKey()))
                                        .toList(),
                        removed.stream().map(List::of).toList(),
                        removed.stream()
                                .filter(result.withheld()::contains)
                                .map(List::of)
                                .toList());
    }

    private static Result complete(Map<Integer, Integer> loads) {
        return new Result(loads, Set.of());
    }
}
