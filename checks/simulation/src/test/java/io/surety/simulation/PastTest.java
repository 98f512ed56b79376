package io.surety.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.api.GoneException;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.cluster.past.PastReads;
import io.surety.platform.HeapBudget;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Streams and tables are read back. */
class PastTest {
    private static final long T = 1_700_000_000;
    private static final String STREAM = """
            streams:
              s: {columns: {home: VARCHAR, ts: TIMESTAMP, plug: BIGINT, load: 'DECIMAL(9,2)'%s}, time: ts, time_unit: ms,
                  key: [home, plug], lateness: 1s, remember: 10s, partitions: %d, %s}
            """;
    private static final String KEPT = "clock: manual, retain: 1h";
    private static final String TABLE = """
            tables:
              s: {columns: {ts: TIMESTAMP, home: BIGINT, note: VARCHAR, fuse: BIGINT}, time: ts, key: [home],
                  lateness: 1s, ahead: 1m, remember: 10s, partitions: %d, clock: manual}
            """;

    private SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();
    /** The lines of all that was saved, by time. */
    private final TreeMap<Long, List<String>> saved = new TreeMap<>();

    private int laterMs;

    @Test
    void largeSecondsComeWholeThoughReplicasAreLostAndPartitionsSplitWithinTheReply() {
        apply(STREAM.formatted("", 2, KEPT));
        for (long second = T; second < T + 3; second++) {
            clock(second);
            save(second, 0, 500, 80);
        }
        clock(T + 4);
        PastLines past = open(range(T, T + 3));
        List<String> lines = new ArrayList<>(take(past, 8));
        cluster.machine(1).kill();
        lines.addAll(take(past, 8));
        cluster.machine(1).disk().wipe();
        cluster.restart(1);
        lines.addAll(take(past, 8));
        cluster.awaitServing();
        cluster.machine(2).pause(3_000);
        lines.addAll(take(past, 8));
        split(STREAM.formatted("", 4, KEPT), 4, T + 4, () -> lines.addAll(take(past, 1)));
        lines.addAll(take(past, Integer.MAX_VALUE));
        assertSame(lines, expected(T, T + 3, ""));

        save(T + 200, 0, 500, 3);
        clock(T + 202);
        assertSame(read(range(T + 2, T + 201)), expected(T + 2, T + 201, ""));
        assertSame(read(range(T, T + 201, "h\"7")), expected(T, T + 201, "\"h\\\"7\","));
        assertSame(read(range(T, T + 201, "h\"7", "2")), expected(T, T + 201, "\"h\\\"7\",\"plug\":2,"));
        assertThat(read(range(T, T + 201, "nobody"))).isEmpty();
    }

    @Test
    void aBusyKeyIsPagedWithinItsTile() {
        apply(STREAM.formatted("", 1, KEPT));
        clock(T);
        save(T, 0, 300, 3);
        // Each round gives the first homes' plugs another reading in that second.
        for (laterMs = 1; laterMs < 400; laterMs++) {
            save(T, 0, laterMs < 3 ? 9 : 1, laterMs < 3 ? 1 : 30);
        }
        clock(T + 2);
        for (String home : List.of("0", "5", "299")) {
            assertSame(read(range(T, T + 1, "h\"" + home)), expected(T, T + 1, "\"h\\\"" + home + "\","));
        }
    }

    @Test
    void aKeyGetsNoReadingsOfTheOneThatHadItsIdAndWhatExpiresIsRefused() {
        apply(STREAM.formatted("", 1, "clock: manual"));
        clock(T);
        save(T, 0, 600, 80);
        clock(T + 2);
        assertSame(read(range(T - 1_000, T + 1, "h\"7")), expected(T, T + 1, "\"h\\\"7\","));
        PastLines overtaken = open(range(T, T + 1));
        List<String> start = take(overtaken, 1);
        for (long second = T + 100; second <= T + 300; second += 100) {
            clock(second);
            simulation.runFor(8_000);
        }
        save(T + 300, 1_000, 20, 3);
        clock(T + 302);

        assertThat(expected(T, T + 1, "")).containsAll(start);
        assertThat(failureOf(overtaken)).isInstanceOf(GoneException.class);
        long oldest = ((GoneException) refusalOf(range(T, T + 301))).oldest();
        assertThat(refusalOf(range(oldest - 1, T + 301)).code()).isEqualTo(ErrorCode.GONE);
        assertSame(read(range(oldest, T + 301)), expected(T + 300, T + 301, ""));
        assertThat(read(range(oldest, T + 301, "h\"0"))).isEmpty();
        assertSame(read(range(oldest, T + 301, "h\"1000")), expected(T + 300, T + 301, "\"h\\\"1000\","));
    }

    @Test
    void anOpenSecondIsRefusedEvenIfItIsDueAndHeld() {
        apply(STREAM.formatted("", 2, "outage: {below: 0.9, lateness: 1h}"));
        for (int seconds = 0; seconds < 40; seconds++) {
            simulation.runFor(1_100 - simulation.nowMs() % 1000);
            save(simulation.nowMs() / 1000, 0, 30, 2);
        }
        long held = saved.lastKey() / 1000 + 1;
        assertThat(refusalOf(range(0, held + 5)).code()).isEqualTo(ErrorCode.CONFLICT);
        simulation.runFor(20_000);
        assertThat(refusalOf(range(0, held + 5)).detail()).contains("before " + held);
        PastLines past = open(new PastQuery.Readings(0, null, List.of()));
        assertThat(past.untilMs()).isEqualTo(held * 1000);
        assertSame(take(past, Integer.MAX_VALUE), expected(0, held, ""));
    }

    @Test
    void earlierReadingsAreNullInAnAppendedColumnAndAReplyKeepsItsColumns() {
        apply(STREAM.formatted("", 2, KEPT));
        clock(T);
        save(T, 0, 400, 80);
        clock(T + 2);
        PastLines begun = open(range(T, T + 1));
        List<String> lines = new ArrayList<>(take(begun, 1));
        apply(STREAM.formatted(", volts: BIGINT NULL", 2, KEPT));
        save(T + 2, 0, 10, 3);
        clock(T + 4);
        lines.addAll(take(begun, Integer.MAX_VALUE));
        assertSame(lines, expected(T, T + 1, ""));
        assertSame(read(range(T + 2, T + 3)), expected(T + 2, T + 3, ""));
        assertThat(read(range(T, T + 1, "h\"3"))).hasSize(80).allMatch(line -> line.endsWith("\"volts\":null}"));
    }

    @Test
    void aRestoreKeepsTheReadingsAndTellsItsGap() {
        apply(STREAM.formatted("", 2, "retain: 1h"));
        long second = simulation.nowMs() / 1000 + 1;
        save(second, 0, 30, 2);
        simulation.runFor(10_000);
        BackupMachine operator = new BackupMachine(simulation);
        operator.backUp(cluster);
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
        simulation.runFor(30_000);
        cluster = operator.restore(3);
        simulation.runFor(5_000);

        assertThat(open(range(second, second + 1)).gap()).isNull();
        PastLines past = open(new PastQuery.Readings(0, null, List.of()));
        assertThat(past.gap()).isNotNull();
        assertThat(past.gap().to() - past.gap().from()).isGreaterThanOrEqualTo(30);
        assertSame(take(past, Integer.MAX_VALUE), expected(second, second + 1, ""));
    }

    @Test
    void aRestoredTableIsInDoubtUntilItIsConfirmed() {
        apply(TABLE.formatted(1));
        clock(T);
        clock(T + 5);
        BackupMachine operator = new BackupMachine(simulation);
        operator.backUp(cluster);
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
        cluster = operator.restore(3);
        clock(T + 10);

        assertThat(open(asOf(T * 1000)).doubts()).isEmpty();
        PastQuery current = new PastQuery.Rows(null, List.of());
        assertThat(open(current).doubts()).map(PastLines.Doubt::cause).containsExactly("restored_table");
        insist(gateway -> gateway.ticket()
                .thenCompose(ticket -> gateway.confirmTable("s", ticket))
                .thenApply(_ -> true));
        clock(T + 20);
        assertThat(open(current).doubts()).isEmpty();
    }

    @Test
    void tooManyAreRefusedUntilOneIsClosedOrAbandoned() {
        apply(STREAM.formatted("", 1, KEPT));
        clock(T);
        save(T, 0, 10, 2);
        clock(T + 2);
        List<PastLines> open = IntStream.range(0, PastReads.MOST_AT_ONCE)
                .mapToObj(_ -> open(range(T, T + 1)))
                .toList();
        assertThat(refusalOf(range(T, T + 1)).code()).isEqualTo(ErrorCode.OVERLOADED);
        open.getFirst().lines().close();
        simulation.runFor(100);
        assertThat(read(range(T, T + 1))).hasSize(20);
        assertThat(cluster.gateway(0).heap().usedBytes(HeapBudget.Use.SUBSCRIBERS))
                .isPositive();
        simulation.runFor(62_000);
        assertThat(cluster.gateway(0).heap().usedBytes(HeapBudget.Use.SUBSCRIBERS))
                .isZero();
        assertThat(failureOf(open.getLast()).detail()).contains("took nothing");
    }

    @Test
    void aNodeThatIsCutOffEndsItsReads() {
        apply(STREAM.formatted("", 1, KEPT));
        clock(T);
        save(T, 0, 10, 2);
        clock(T + 2);
        PastLines past = open(range(T, T + 1));
        simulation.network().isolate(cluster.machine(0).address());
        simulation.runFor(2_000);
        assertThat(failureOf(past.lines().next()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aTableIsReadAsOfAnyRetainedTimeWithoutItsVoidRows() {
        apply(TABLE.formatted(1));
        assertThat(read(new PastQuery.Rows(null, List.of()))).isEmpty();
        clock(T);
        Map<Long, String> first = new TreeMap<>();
        ReadingBatch batch = batchOfRoute();
        for (long home = 0; home < 20_000; home++) {
            first.put(home, change(batch, T * 1000, home, "note " + home, home % 2 == 0 ? null : home, null));
        }
        Map<Long, String> second = new TreeMap<>(first);
        second.put(1L, change(batch, T * 1000 + 500, 1, "later", 5L, null));
        String deletion = change(batch, T * 1000 + 1_000, 2, "", null, null);
        second.remove(2L);
        change(batch, T * 1000 + 3_000, 3, "void", 0L, Rank.ofLoad(T * 1000 + 1));
        second.put(3L, change(batch, T * 1000 + 2_000, 3, "outranks", 1L, null));
        send(batch);
        clock(T + 5);

        assertThat(read(asOf(T * 1000 - 1))).isEmpty();
        assertSame(read(asOf(T * 1000 + 499)), List.copyOf(first.values()));
        assertThat(read(new PastQuery.Rows(T * 1000 + 500, List.of("1")))).containsExactly(second.get(1L));
        assertThat(read(range(T + 1, T + 4))).containsExactly(deletion, second.get(3L));
        assertThat(refusalOf(asOf((T + 4) * 1000)).code()).isEqualTo(ErrorCode.CONFLICT);
        assertSame(read(asOf((T + 4) * 1000 - 1)), List.copyOf(second.values()));

        split(TABLE.formatted(3), 3, T + 5, () -> {});
        clock(T + 400);
        simulation.runFor(10_000);
        clock(T + 401);
        assertSame(read(new PastQuery.Rows(null, List.of())), List.copyOf(second.values()));
        long oldest = ((GoneException) refusalOf(asOf(T * 1000))).oldest();
        assertSame(read(asOf(oldest * 1000)), List.copyOf(second.values()));
    }

    private static PastQuery range(long from, long until, String... key) {
        return new PastQuery.Readings(from * 1000, until * 1000, List.of(key));
    }

    private static PastQuery asOf(long timeMs) {
        return new PastQuery.Rows(timeMs, List.of());
    }

    private List<String> expected(long from, long until, String part) {
        return saved.subMap(from * 1000, until * 1000).values().stream()
                .flatMap(List::stream)
                .filter(line -> line.contains(part))
                .toList();
    }

    private static void assertSame(List<String> lines, List<String> expected) {
        assertThat(lines.size()).isPositive().isEqualTo(expected.size());
        List<String> sorted = lines.stream().sorted().toList();
        List<String> wanted = expected.stream().sorted().toList();
        IntStream.range(0, sorted.size())
                .forEach(at -> assertThat(sorted.get(at)).isEqualTo(wanted.get(at)));
    }

    /** Leaves the clock at T + 200. */
    private void split(String manifest, int partitions, long now, Runnable meanwhile) {
        apply(manifest);
        for (long second = now; insist(gateway -> gateway.route("s")).partitionCount() < partitions; second++) {
            assertThat(second).isLessThan(T + 200);
            clock(second);
            simulation.runFor(2_000);
            meanwhile.run();
        }
        clock(T + 200);
    }

    /** Plug by plug, so that a home's keys lie in many tiles. */
    private void save(long second, int firstHome, int homes, int plugs) {
        ReadingBatch batch = batchOfRoute();
        for (int plug = 0; plug < plugs; plug++) {
            for (int home = firstHome; home < firstHome + homes; home++) {
                int row = batch.addRow();
                long timeMs = second * 1000 + (home * 7L + plug + laterMs) % 1000;
                long watts = simulation.random().nextInt(2_000) - 1_000L;
                batch.strings(0)[row] = "h\"" + home;
                batch.longs(1)[row] = timeMs;
                batch.longs(2)[row] = plug;
                batch.longs(3)[row] = watts * 100;
                String volts = "";
                if (batch.schema().columns().size() > 4) {
                    volts = ",\"volts\":" + (plug == 0 ? null : plug - 1);
                    batch.longs(4)[row] = plug == 0 ? batch.longs(4)[row] : plug - 1;
                }
                saved.computeIfAbsent(timeMs, _ -> new ArrayList<>())
                        .add("{\"ts\":" + timeMs + ",\"home\":\"h\\\"" + home + "\",\"plug\":" + plug + ",\"load\":"
                                + watts + ".00" + volts + "}");
            }
        }
        send(batch);
    }

    private static String change(
            ReadingBatch batch, long timeMs, long home, String note, @Nullable Long fuse, @Nullable Rank rank) {
        int row = batch.addRow();
        batch.longs(0)[row] = timeMs;
        batch.longs(1)[row] = home;
        batch.strings(2)[row] = note;
        if (fuse == null) {
            batch.setNull(row, 3);
        } else {
            batch.longs(3)[row] = fuse;
        }
        batch.setRank(row, rank);
        return "{\"ts\":" + timeMs / 1000 + (timeMs % 1000 == 0 ? "" : ".5") + ",\"home\":" + home + ",\"note\":"
                + (note.isEmpty() ? null : '"' + note + '"') + ",\"fuse\":" + fuse + "}";
    }

    private ReadingBatch batchOfRoute() {
        return new ReadingBatch(insist(gateway -> gateway.route("s")).schema(), 0);
    }

    private void send(ReadingBatch batch) {
        StreamRoute route = insist(gateway -> gateway.route("s"));
        for (ReadingBatch.Part part : route.split(batch)) {
            assertThat(insist(gateway -> gateway.ingest(
                                    route.id(),
                                    part.partition(),
                                    part.readings().encode()))
                            .runs())
                    .allMatch(run -> run.verdict() == Verdict.DUPLICATE || run.verdict() == Verdict.SAVED);
        }
    }

    private void apply(String text) {
        Manifest manifest = ManifestCompiler.compile(text, insist(Gateway::manifest));
        insist(gateway -> gateway.apply(manifest, false));
    }

    private void clock(long second) {
        insist(gateway -> gateway.advanceClock("s", second * 1000).thenApply(_ -> true));
    }

    private PastLines open(PastQuery query) {
        return simulation.await(cluster.gateway(0).read("s", query));
    }

    private List<String> read(PastQuery query) {
        return take(open(query), Integer.MAX_VALUE);
    }

    private List<String> take(PastLines past, int pieces) {
        List<String> lines = new ArrayList<>();
        for (int piece = 0; piece < pieces; piece++) {
            byte[] bytes = simulation.await(past.lines().next());
            if (bytes.length == 0) {
                break;
            }
            assertThat(bytes.length).isLessThan(80 << 10);
            new String(bytes, UTF_8).lines().forEach(lines::add);
        }
        return lines;
    }

    private SuretyException refusalOf(PastQuery query) {
        return failureOf(cluster.gateway(0).read("s", query));
    }

    private SuretyException failureOf(PastLines past) {
        while (true) {
            CompletableFuture<byte[]> piece = past.lines().next();
            if (simulation.await(piece.handle((bytes, _) -> bytes == null || bytes.length == 0))) {
                return failureOf(piece);
            }
        }
    }

    private SuretyException failureOf(CompletableFuture<?> call) {
        boolean failed = simulation.await(call.handle((_, failure) -> failure != null));
        assertThat(failed).isTrue();
        return (SuretyException) call.exceptionNow();
    }

    private <T> T insist(Function<Gateway, CompletableFuture<T>> call) {
        for (int tries = 0; ; tries++) {
            CompletableFuture<T> reply = call.apply(cluster.gateway(0));
            if (tries == 50 || simulation.await(reply.handle((_, failure) -> failure == null))) {
                return simulation.await(reply);
            }
            simulation.runFor(200);
        }
    }
}
