package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Waited;
import io.surety.client.ClientOptions;
import io.surety.client.LeasedWriter;
import io.surety.client.Rows;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StreamWriterTest {
    private FakeCluster cluster;
    private SuretyClient client;

    private StreamWriter open(ClientOptions options) throws IOException {
        cluster = cluster == null ? new FakeCluster(64 << 20) : cluster;
        client = SuretyClient.connect(cluster.addresses().subList(0, 1), options);
        return client.writer("readings");
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        cluster.close();
    }

    private static ReadingBatch readings(int firstHome, int count) {
        ReadingBatch batch = new ReadingBatch(FakeGateway.SCHEMA, count);
        for (int home = firstHome; home < firstHome + count; home++) {
            int row = batch.addRow();
            batch.longs(1)[row] = home;
            batch.longs(2)[row] = home * 7919L % 1_000_000;
        }
        return batch;
    }

    @Test
    void mergesSmallSendsAndReturnsEachItsOwnVerdicts() throws IOException {
        StreamWriter writer = open(
                ClientOptions.DEFAULTS.withBatchInterval(Duration.ofHours(1)).withSilence(Duration.ofMinutes(1)));
        Random random = new Random(1);
        List<CompletableFuture<Verdicts>> answers = new ArrayList<>();
        List<Verdict> expected = new ArrayList<>();
        for (int send = 0; send < 1000; send++) {
            ReadingBatch batch = writer.newBatch();
            for (int row = 0; row < 7; row++) {
                boolean late = random.nextInt(5) == 0;
                Rows.add(batch, Instant.ofEpochSecond(late ? -1 : 1), expected.size(), 1.0005);
                expected.add(late ? Verdict.LATE : Verdict.SAVED);
            }
            answers.add(writer.send(batch));
        }
        writer.close();
        for (int row = 0; row < expected.size(); row++) {
            assertThat(answers.get(row / 7).resultNow().of(row % 7)).isEqualTo(expected.get(row));
        }
        assertThat(cluster.saved.values()).containsOnly(1001L);
        assertThat(cluster.batches()).isLessThanOrEqualTo(2 * FakeGateway.PARTITIONS);
    }

    @Test
    void theEarlierRowWinsInASendLargerThanABatchAndThanTheMemoryBound() throws IOException {
        StreamWriter writer =
                open(ClientOptions.DEFAULTS.withMaxPendingBytes(1000).withSilence(Duration.ofMinutes(1)));
        AtomicInteger calls = new AtomicInteger();
        cluster.gateways.getFirst().beforeIngest = () -> after(calls.getAndIncrement() == 0 ? 300 : 0);
        ReadingBatch batch = writer.newBatch();
        for (int load = 0; load < ReadingBatch.MAX_ROWS + 10; load++) {
            int row = batch.addRow();
            batch.longs(2)[row] = load;
        }
        Verdicts verdicts = writer.send(batch).join();
        assertThat(verdicts.of(0)).isEqualTo(Verdict.SAVED);
        assertThat(verdicts.count(Verdict.CONFLICT)).isEqualTo(batch.size() - 1);
    }

    @Test
    void aLargeSendBehindASilentPartitionStopsNoOtherThread() throws Exception {
        StreamWriter writer =
                open(ClientOptions.DEFAULTS.withMaxPendingBytes(1 << 20).withSilence(Duration.ofMinutes(1)));
        List<ReadingBatch.Part> parts = readings(0, 60_000).split(FakeGateway.PARTITIONS);
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        CompletableFuture<Void> back = new CompletableFuture<>();
        cluster.gateways.getFirst().beforeIngest = () -> arrived.complete(null) ? back : arrived;
        var _ = writer.send(parts.getFirst().readings());
        arrived.join();
        Thread large = Thread.ofPlatform()
                .daemon()
                .start(() -> writer.send(readings(0, 60_000)).join());
        while (large.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        ReadingBatch small = parts.getLast().readings();
        small.truncate(1000);
        try {
            assertThat(CompletableFuture.runAsync(
                            () -> IntStream.range(0, 40)
                                    .forEach(_ -> writer.send(small).join()),
                            task -> Thread.ofPlatform().daemon().start(task)))
                    .succeedsWithin(Duration.ofSeconds(50));
        } finally {
            back.complete(null);
        }
        large.join();
    }

    @Test
    void neverSaysLateForARowThatALostAttemptMayHaveSaved() throws Exception {
        StreamWriter writer = openForgetful();
        ReadingBatch forgotten = readings(1, 1);
        forgotten.longs(0)[0] = -1;
        assertThat(writer.send(forgotten).join().of(0)).isEqualTo(Verdict.LATE);

        cluster.gateways.getFirst().beforeIngest = () -> loseTheReplyFor(FakeGateway.SCHEMA.rememberMs());
        CompletableFuture<Verdicts> timely = writer.send(readings(1, 1));
        assertThatThrownBy(writer.send(forgotten)::join).hasMessageContaining("unknown whether");
        assertThat(timely.join().refused()).isZero();
    }

    @Test
    void anOldRowIsLateIfTheResendTookLessThanTheStreamRemembers() throws Exception {
        StreamWriter writer = openForgetful();
        cluster.gateways.getFirst().beforeIngest = () -> loseTheReplyFor(2_000);
        ReadingBatch oneIsOld = readings(1, 5);
        oneIsOld.longs(0)[0] = -1;
        Verdicts verdicts = writer.send(oneIsOld).join();
        assertThat(verdicts.of(0)).isEqualTo(Verdict.LATE);
        assertThat(verdicts.refused()).isOne();
    }

    @Test
    void anOldRowIsLateIfItWasOnlyResentForItsStaleId() throws Exception {
        assertThat(resendOldRowForItsId("send its keys").join().of(0)).isEqualTo(Verdict.LATE);
    }

    @Test
    void butUnknownIfItsNodeHadMadeAnEarlierAttempt() throws Exception {
        assertThatThrownBy(resendOldRowForItsId("tried again, " + Verdicts.MAY_HAVE_COUNTED)::join)
                .hasMessageContaining("unknown whether");
    }

    @Test
    void orIfAnOverloadCameAfterRowsWereSaved() throws Exception {
        StreamWriter writer = openForgetful();
        ReadingBatch forgotten = readings(1, 1);
        forgotten.longs(0)[0] = -1;
        assertThat(writer.send(forgotten).join().of(0)).isEqualTo(Verdict.LATE);

        AtomicInteger attempts = new AtomicInteger();
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = () -> attempts.getAndIncrement() > 0
                ? after(0)
                : loseTheReplyFor(FakeGateway.SCHEMA.rememberMs())
                        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(
                                new SuretyException(ErrorCode.OVERLOADED, "full; " + Verdicts.PARTLY_SAVED))));
        assertThatThrownBy(writer.send(forgotten)::join).hasMessageContaining("unknown whether");
    }

    private CompletableFuture<Verdicts> resendOldRowForItsId(String detail) throws IOException {
        cluster = forgetfulCluster();
        StreamWriter writer = open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));
        for (FakeGateway gateway : cluster.gateways) {
            gateway.tellsStaleIds = true;
            gateway.staleDetail = detail;
        }
        ReadingBatch forgotten = readings(1, 1);
        forgotten.longs(0)[0] = -1;
        assertThat(writer.send(forgotten).join().of(0)).isEqualTo(Verdict.LATE);

        for (FakeGateway gateway : cluster.gateways) {
            gateway.beforeIngest =
                    () -> loseTheReplyFor(FakeGateway.SCHEMA.rememberMs()).exceptionally(_ -> null);
        }
        return writer.send(forgotten);
    }

    private StreamWriter openForgetful() throws IOException {
        cluster = forgetfulCluster();
        return open(ClientOptions.DEFAULTS);
    }

    private static FakeCluster forgetfulCluster() throws IOException {
        FakeCluster forgetful = new FakeCluster(64 << 20);
        for (FakeGateway gateway : forgetful.gateways) {
            gateway.horizonMs = 3_600_000;
            gateway.lateDetail = "long closed, " + Verdicts.MAY_HAVE_COUNTED;
        }
        return forgetful;
    }

    private CompletableFuture<Void> loseTheReplyFor(long clockMs) {
        long horizonMs = cluster.gateways.getFirst().horizonMs + clockMs;
        cluster.gateways.forEach(gateway -> gateway.horizonMs = horizonMs);
        return CompletableFuture.failedFuture(SuretyException.unavailable("the reply was lost"));
    }

    /** Sends a row at 2 s to a node that holds it and drops the connection. The resend is told `future`. */
    private CompletableFuture<Verdicts> resendAsFuture(long firstHorizonMs) throws IOException {
        cluster = new FakeCluster(64 << 20);
        cluster.gateways.forEach(gateway -> gateway.horizonMs = firstHorizonMs);
        StreamWriter writer = open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        cluster.gateways.getFirst().beforeIngest = () -> {
            arrived.complete(null);
            return new CompletableFuture<>();
        };
        ReadingBatch ahead = readings(1, 1);
        ahead.longs(0)[0] = 2000;
        CompletableFuture<Verdicts> resent = writer.send(ahead);
        CompletableFuture<Verdicts> timely = writer.send(readings(1, 1));
        arrived.join();
        cluster.gateways.forEach(gateway -> gateway.horizonMs = 1000);
        cluster.ingest.getFirst().close();
        assertThat(timely.join().refused()).isZero();
        return resent;
    }

    @Test
    void neverSaysFutureWhileAnEarlierAttemptCouldStillLand() throws IOException {
        assertThatThrownBy(resendAsFuture(2000)::join).hasMessageContaining("might still save it");
    }

    @Test
    void namesTheSecondsThatItIsHeldUpWith() throws Exception {
        StreamWriter writer = open(ClientOptions.DEFAULTS);
        CompletableFuture<Void> gate = new CompletableFuture<>();
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = () -> gate);
        ReadingBatch batch = readings(1, 1);
        batch.longs(0)[0] = 4_500;
        CompletableFuture<Verdicts> answer = writer.send(batch);
        while (cluster.gateways.stream().allMatch(gateway -> gateway.awaitedSlides.isEmpty())) {
            Thread.sleep(10);
        }
        gate.complete(null);

        assertThat(answer.join().of(0).refused()).isFalse();
        assertThat(cluster.gateways)
                .flatExtracting(gateway -> gateway.awaitedSlides)
                .containsOnly(5L);
    }

    @Test
    void hasCaughtUpOnlyOnceItsProgramHasReachedThePresent() throws Exception {
        StreamWriter writer = openAtTenSeconds();
        var _ = writer.send(readingAt(4_000_000_000_000L));
        pushBackOnce();
        writer.send(readingAt(4_500)).join();
        Thread.sleep(1_000);
        assertThat(holdUps()).allMatch(told -> told.passedMs() <= 5_000);

        writer.send(readingAt(15_000)).join();
        for (int looks = 0;
                looks < 2_000 && holdUps().stream().noneMatch(told -> told.passedMs() == Long.MAX_VALUE);
                looks++) {
            Thread.sleep(10);
        }
        assertThat(cluster.gateways.stream()
                        .flatMap(gateway -> gateway.waits.stream())
                        .map(waited -> HoldUp.ended(((Waited.OnTheWay) waited).holdUp())))
                .as("it ends the hold-up that its batches named")
                .containsAnyElementsOf(holdUps());
    }

    private StreamWriter openAtTenSeconds() throws IOException {
        open(ClientOptions.DEFAULTS);
        cluster.gateways.forEach(gateway -> gateway.horizonMs = 20_000);
        return client.writer("readings");
    }

    private void pushBackOnce() {
        AtomicInteger batches = new AtomicInteger();
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = () -> batches.getAndIncrement() == 0
                ? CompletableFuture.failedFuture(new SuretyException(ErrorCode.OVERLOADED, "busy"))
                : CompletableFuture.completedFuture(null));
    }

    private static ReadingBatch readingAt(long timeMs) {
        ReadingBatch batch = readings(1, 1);
        batch.longs(0)[0] = timeMs;
        return batch;
    }

    private List<HoldUp> holdUps() {
        return cluster.gateways.stream()
                .flatMap(gateway -> gateway.holdUps.stream())
                .toList();
    }

    @Test
    void namesAnOlderSecondThatIsQueuedBehindThoseInFlight() throws Exception {
        StreamWriter writer = open(ClientOptions.DEFAULTS.withBatchesInFlight(1));
        ReadingBatch older = readings(1, 1);
        older.longs(0)[0] = 2_500;

        assertNamesWhileStuck(writer, readings(1, 1), older, 3);
    }

    @Test
    void namesTheSecondOfASendThatWaitsForRoomWhichAnotherPartitionHasFilled() throws Exception {
        StreamWriter writer = open(ClientOptions.DEFAULTS.withMaxPendingBytes(1000));
        List<ReadingBatch.Part> parts = readings(0, 1_000).split(FakeGateway.PARTITIONS);
        ReadingBatch heldBack = parts.getLast().readings();
        heldBack.longs(0)[0] = 2_500;

        assertNamesWhileStuck(writer, parts.getFirst().readings(), heldBack, 3);
    }

    private void assertNamesWhileStuck(StreamWriter writer, ReadingBatch stuck, ReadingBatch later, long slide)
            throws InterruptedException {
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        CompletableFuture<Void> gate = new CompletableFuture<>();
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = () -> {
            arrived.complete(null);
            return gate;
        });
        var _ = writer.send(stuck);
        arrived.join();
        Thread sender =
                Thread.ofPlatform().daemon().start(() -> writer.send(later).join());
        for (int looks = 0;
                looks < 2_000 && cluster.gateways.stream().noneMatch(gateway -> gateway.awaitedSlides.contains(slide));
                looks++) {
            Thread.sleep(10);
        }
        gate.complete(null);
        sender.join();

        assertThat(cluster.gateways)
                .flatExtracting(gateway -> gateway.awaitedSlides)
                .contains(slide);
    }

    @Test
    void saysFutureIfEveryAttemptCarriedASightingBeforeTheRow() throws IOException {
        assertThat(resendAsFuture(1999).join().of(0)).isEqualTo(Verdict.FUTURE);
    }

    @Test
    void aBatchWithARowPastTheLastSightingOfTheClockCarriesANewOne() throws Exception {
        StreamWriter writer = open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));
        ReadingBatch batch = readings(1, 1);
        for (long horizonMs : List.of(20_000L, 30_000L)) {
            cluster.gateways.forEach(gateway -> gateway.horizonMs = horizonMs);
            batch.longs(0)[0] = horizonMs + 1;
            assertThat(writer.send(batch).join().of(0)).isEqualTo(Verdict.FUTURE);
        }
        assertThat(cluster.gateways.getFirst().waits)
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("holdUp")
                .containsExactly(
                        new Waited.OnTheWay(new Sighting(10_000, 0), true),
                        new Waited.OnTheWay(new Sighting(20_000, 0), true));
    }

    @Test
    void aLeasedWriterSendsByTheClockOfItsLastRenewal() throws Exception {
        open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));
        cluster.gateways.forEach(gateway -> gateway.horizonMs = 20_000);
        LeasedWriter leased = client.leasedWriter("readings");
        ReadingBatch batch = readings(1, 1);
        CompletableFuture<Verdicts> first = leased.writer().send(batch);
        while (!first.isDone()) {
            leased.renewIf(() -> true);
            Thread.sleep(1);
        }

        cluster.gateways.forEach(gateway -> gateway.horizonMs = 30_000);
        batch.longs(0)[0] = 25_000;
        CompletableFuture<Verdicts> lost = leased.writer().send(batch);
        for (AtomicInteger refusals = new AtomicInteger(); refusals.get() < 100; Thread.sleep(2)) {
            leased.renewIf(() -> refusals.incrementAndGet() < 0);
        }
        leased.abandonSends();
        assertThatThrownBy(lost::join).hasMessageContaining("abandoned");

        batch.longs(0)[0] = 26_000;
        CompletableFuture<Verdicts> next = leased.writer().send(batch);
        while (!next.isDone()) {
            leased.renewIf(() -> true);
            Thread.sleep(1);
        }
        assertThat(cluster.saved).containsOnlyKeys(List.of(0L, 1L), List.of(26_000L, 1L));
    }

    @Test
    void outlivesAPausedNodeAndThenAKilledOne() throws IOException {
        StreamWriter writer = open(ClientOptions.DEFAULTS);
        writer.send(readings(0, 100)).join();
        cluster.ingest.get(0).freeze();
        assertThat(writer.send(readings(100, 200_000)).join().refused()).isZero();
        CompletableFuture<Verdicts> inFlight = writer.send(readings(200_100, 100));
        cluster.ingest.get(1).close();
        assertThat(inFlight.join().refused()).isZero();
        assertThat(cluster.saved).hasSize(200_200);
    }

    @Test
    void leavesALeaderThatAnswersPingsButWasReplaced() throws IOException {
        StreamWriter writer = open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));
        cluster.gateways.get(0).beforeIngest = CompletableFuture::new;
        cluster.gateways.get(1).leader = 2;
        cluster.gateways.get(2).leader = 2;
        assertThat(writer.send(readings(0, 100)).join().count(Verdict.SAVED)).isEqualTo(100);
        assertThat(cluster.gateways.get(2).batches).hasValue(FakeGateway.PARTITIONS);
    }

    @Test
    void getsPastTwoNodesThatAreCutOffTogether() throws IOException {
        StreamWriter writer =
                open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)).withGiveUpAfter(Duration.ofSeconds(20)));
        for (FakeGateway cutOff : cluster.gateways.subList(0, 2)) {
            cutOff.beforeIngest = () -> CompletableFuture.failedFuture(SuretyException.unavailable("no majority"));
        }
        assertThat(writer.send(readings(0, 1)).join().of(0)).isEqualTo(Verdict.SAVED);
    }

    @Test
    void waitsMayBeEndless() throws IOException {
        Duration endless = Duration.ofMillis(Long.MAX_VALUE);
        StreamWriter writer = open(ClientOptions.DEFAULTS
                .withBatchInterval(endless)
                .withSilence(endless)
                .withGiveUpAfter(endless));
        assertThat(writer.send(readings(0, 1)).join().of(0)).isEqualTo(Verdict.SAVED);
    }

    @Test
    void doesNotResendToABusyNode() throws IOException {
        StreamWriter writer = open(ClientOptions.DEFAULTS.withSilence(Duration.ofSeconds(1)));
        cluster.gateways.getFirst().beforeIngest = () -> after(2000);
        assertThat(writer.send(readings(0, 100)).join().count(Verdict.SAVED)).isEqualTo(100);
        assertThat(cluster.batches()).isEqualTo(FakeGateway.PARTITIONS);
    }

    @Test
    void resendsWhatANodeHasNoRoomForOrCannotSave() throws IOException {
        cluster = new FakeCluster(40_000);
        StreamWriter writer = open(ClientOptions.DEFAULTS);
        Random random = new Random(2);
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = () -> random.nextInt(3) == 0
                ? CompletableFuture.failedFuture(SuretyException.unavailable("no leader"))
                : after(20));
        assertThat(writer.send(readings(0, 18_000)).join().refused()).isZero();
        assertThat(cluster.saved).hasSize(18_000);
    }

    @Test
    void sendsOneLargeBatchAtATimeUntilItsPartitionAnswers() throws Exception {
        StreamWriter writer = open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));
        AtomicInteger held = new AtomicInteger();
        AtomicInteger mostHeld = new AtomicInteger();
        AtomicInteger calls = new AtomicInteger();
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = () -> {
            if (calls.incrementAndGet() > 3) {
                return after(0);
            }
            mostHeld.accumulateAndGet(held.incrementAndGet(), Math::max);
            return after(100).thenRun(() -> {
                held.decrementAndGet();
                throw SuretyException.unavailable("no leader");
            });
        });
        List<CompletableFuture<Verdicts>> answers = new ArrayList<>();
        for (int send = 0; send < 3; send++) {
            ReadingBatch oneHome = readings(0, ReadingBatch.MAX_ROWS);
            Arrays.fill(oneHome.longs(0), -1);
            Arrays.fill(oneHome.longs(1), 7);
            answers.add(writer.send(oneHome));
        }
        answers.forEach(answer -> assertThat(answer.join().refused()).isEqualTo(ReadingBatch.MAX_ROWS));
        assertThat(mostHeld).hasValue(1);
    }

    @Test
    void reportsWhatResendingCannotMend() throws IOException {
        StreamWriter writer = open(ClientOptions.DEFAULTS.withGiveUpAfter(Duration.ofSeconds(1)));
        assertThatThrownBy(() -> client.writer("other")).hasMessage("no stream other");
        assertThatThrownBy(() -> writer.sendRow(Instant.EPOCH, "x", 1)).hasMessageContaining("column home");
        cluster.gateways.forEach(gateway -> gateway.beforeIngest =
                () -> CompletableFuture.failedFuture(new SuretyException(ErrorCode.NOT_FOUND, "deleted")));
        assertThatThrownBy(() -> writer.send(readings(0, 10)).join()).hasMessageContaining("deleted");
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = CompletableFuture::new);
        // One partition only: another that gave up a moment later would take the next send with it.
        assertThatThrownBy(() -> writer.send(readings(0, 1)).join()).hasMessageContaining("may or may not be saved");
        CompletableFuture<Verdicts> abandoned = writer.send(readings(0, 10));
        client.close();
        assertThatThrownBy(abandoned::join).hasMessageContaining("the client was closed");
    }

    @Test
    void flushReportsASendThatFailedAsDoubtful() throws Exception {
        StreamWriter writer = openForgetful();
        Thread flusher = Thread.currentThread();
        AtomicInteger calls = new AtomicInteger();
        AtomicBoolean flushing = new AtomicBoolean();
        for (FakeGateway gateway : cluster.gateways) {
            gateway.closedBeforeMs = 1;
            gateway.beforeIngest =
                    () -> calls.incrementAndGet() > 1 && flushing.get() && flusher.getState() == Thread.State.WAITING
                            ? after(0)
                            : loseTheReplyFor(FakeGateway.SCHEMA.rememberMs());
        }
        CompletableFuture<Verdicts> doubtful = writer.send(readings(1, 1));
        assertThatThrownBy(() -> {
                    flushing.set(true);
                    writer.flush();
                })
                .hasMessageContaining("unknown whether");
        assertThat(doubtful).isCompletedExceptionally();
    }

    @Test
    void withOneBatchInFlightALaterSendWaitsForThePartitionThatWasSplit() throws Exception {
        cluster = new FakeCluster(64 << 20);
        String leader = cluster.addresses().getFirst();
        List<StreamRoute.Target> parent = List.of(new StreamRoute.Target(0, HashRange.ALL, leader));
        List<StreamRoute.Target> children = List.of(
                new StreamRoute.Target(1, HashRange.ALL.part(0, 2), leader),
                new StreamRoute.Target(2, HashRange.ALL.part(1, 2), leader));
        cluster.gateways.forEach(gateway -> gateway.targets = parent);
        StreamWriter writer = open(ClientOptions.DEFAULTS.withBatchesInFlight(1).withSilence(Duration.ofMinutes(1)));
        CompletableFuture<Void> arrived = new CompletableFuture<>();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        cluster.gateways.getFirst().beforeIngest = () -> arrived.complete(null) ? resumed : after(0);
        CompletableFuture<Verdicts> earlier = writer.sendRow(Instant.EPOCH, 1, 1);
        arrived.join();

        announce(children);
        CompletableFuture<Verdicts> later = writer.sendRow(Instant.EPOCH, 1, 2);
        // A node that is behind still names the parent.
        announce(parent);
        CompletableFuture<Verdicts> last = writer.sendRow(Instant.EPOCH, 1, 3);
        resumed.complete(null);

        assertThat(List.of(earlier, later, last))
                .map(answer -> answer.join().of(0))
                .containsExactly(Verdict.SAVED, Verdict.CONFLICT, Verdict.CONFLICT);
    }

    /** Its three partitions refuse each other's keys. Before, their numbers stood for other keys. */
    @Test
    void itFollowsAClusterThatHasGoneBack() throws Exception {
        cluster = new FakeCluster(64 << 20);
        String leader = cluster.addresses().getFirst();
        List<StreamRoute.Target> before = IntStream.range(0, 6)
                .mapToObj(part -> new StreamRoute.Target(part, HashRange.ALL.part(part, 6), leader))
                .toList();
        cluster.gateways.forEach(gateway -> gateway.targets = before);
        StreamWriter writer = open(ClientOptions.DEFAULTS.withSilence(Duration.ofMinutes(1)));

        announce(null);

        assertThat(IntStream.range(0, 20).mapToObj(home -> writer.sendRow(Instant.EPOCH, home, 1)))
                .map(answer -> answer.join().of(0))
                .containsOnly(Verdict.SAVED);
    }

    /** Returns once the writer has asked for its route so often that it will have had this one. */
    private void announce(List<StreamRoute.Target> targets) throws InterruptedException {
        CountDownLatch asked = new CountDownLatch(4);
        for (FakeGateway gateway : cluster.gateways) {
            gateway.targets = targets;
            gateway.beforeRoute = () -> {
                asked.countDown();
                return after(0);
            };
        }
        asked.await();
    }

    @Test
    void smallSendsAreChargedForTheirFuturesToo() throws Exception {
        int mostBytes = 1 << 20;
        StreamWriter writer = open(ClientOptions.DEFAULTS.withMaxPendingBytes(mostBytes));
        cluster.gateways.forEach(gateway -> gateway.beforeIngest = CompletableFuture::new);
        AtomicInteger sent = new AtomicInteger();
        Thread sender = Thread.ofPlatform()
                .daemon()
                .start(() -> assertThatThrownBy(() -> {
                    while (true) {
                        var _ = writer.sendRow(Instant.EPOCH, sent.incrementAndGet(), 1);
                    }
                }));
        while (sender.getState() != Thread.State.WAITING || sent.get() < 100) {
            Thread.sleep(10);
        }
        // Each of them was measured to hold 237 bytes.
        assertThat(sent.get()).isLessThan(mostBytes / 200);
    }

    private static CompletableFuture<Void> after(long delayMs) {
        return new CompletableFuture<Void>().completeOnTimeout(null, delayMs, TimeUnit.MILLISECONDS);
    }
}
