package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.wire.Message;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream has had no reading yet, so only its sender's notices can keep a second open. Its lateness is 3 s. */
class SlowNoticesTest {
    private final LiveCluster live = new LiveCluster(1, 3);
    private StreamRoute route;
    private long slide;
    private long dueMs;

    @BeforeEach
    void start() {
        live.streamField = "partitions: 1\n    outage: {below: 0.95, lateness: 15m}";
        live.apply("a priority: 0");
        route = live.simulation.await(live.cluster.gateway(0).route("readings"));
        live.run(10);
        slide = live.simulation.nowMs() / 1000 + 1;
        dueMs = slide * 1000 + 3_000;
    }

    @Test
    void aSecondWaitsForANoticeThatLiesUnread() {
        runUntil(dueMs - 700);
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).stallMain(800));
        giveNotice();
        runUntil(dueMs + 1_500);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    @Test
    void repeatedStallsDoNotStopEveryClose() {
        runUntil(dueMs - 100);
        for (int stall = 0; stall < 12; stall++) {
            pauseAll(700);
            live.simulation.runFor(stall < 11 ? 1_000 : 750);
        }

        assertThat(send(slide + 6, 1)).isEqualTo(Verdict.LATE);
    }

    @Test
    void aSecondThatIsLongDueWaitsForARenewalThatAStallHasKeptUnread() {
        for (long atMs = dueMs - 700; atMs < dueMs + 3_000; atMs += 250) {
            runUntil(atMs);
            giveNotice();
        }
        live.simulation.runFor(2_500);
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).stallMain(1_100));
        giveNotice();
        live.simulation.runFor(2_500);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 80, 130})
    void aNoticeAboutASecondThatIsNearlyDueIsPassedOnAtOnce(int earlyMs) {
        runUntil(dueMs - earlyMs);
        giveNotice();
        runUntil(dueMs + 1_000);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    private void pauseAll(long ms) {
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).pause(ms));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aNoticeThatComesJustAfterTheMajorityIsBackIsInTime(int left) {
        pauseOthersUntil(dueMs + 2_000, left);
        runUntil(dueMs + 2_230);
        var _ = live.cluster.gateway(left).senderWaits(route.id(), 0, List.of(slide), HoldUp.begun(7));
        runUntil(dueMs + 3_500);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    @Test
    void aNodeThatIsCutOffTakesNoticesSinceItMayLeadNext() {
        int leader = live.cluster.indexOf(live.partitions().getFirst().leader());
        pauseOthersUntil(dueMs + 2_000, leader);
        runUntil(dueMs + 1_900);
        var _ = live.cluster.gateway(leader).senderWaits(route.id(), 0, List.of(slide), HoldUp.begun(7));
        runUntil(dueMs + 3_500);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    /** The seconds get a reading first, since an empty one waits for a new leader's senders anyway. */
    private void pauseOthersUntil(long endMs, int left) {
        for (long second = slide - 3; second <= slide + 5; second++) {
            assertThat(send(second, 2)).isEqualTo(Verdict.SAVED);
        }
        runUntil(endMs - 5_000);
        IntStream.range(0, 3)
                .filter(node -> node != left)
                .forEach(node -> live.cluster.machine(node).pause(5_000));
    }

    @Test
    void oneThatIsDueWaitsItsLatenessForTheNextNotice() {
        runUntil(dueMs - 700);
        giveNotice();
        runUntil(dueMs + 100);
        giveNotice();
        runUntil(dueMs + 3_000);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    @Test
    void aSenderThatNeverComesIsNotAwaitedLonger() {
        runUntil(dueMs - 700);
        giveNotice();
        runUntil(dueMs + 100);
        giveNotice();
        runUntil(dueMs + 3_700);

        assertThat(send()).isEqualTo(Verdict.LATE);
    }

    @Test
    void anEarlyNoticeDelaysNothing() {
        runUntil(dueMs - 2_300);
        giveNotice();
        runUntil(dueMs + 100);

        assertThat(send()).isEqualTo(Verdict.LATE);
    }

    @Test
    void norDoesOneThatAlsoNamesAClosedSecond() {
        runUntil(dueMs - 2_300);
        var _ = live.cluster.gateway(0).senderWaits(route.id(), 0, List.of(slide - 5, slide), HoldUp.UNTOLD);
        runUntil(dueMs + 100);

        assertThat(send()).isEqualTo(Verdict.LATE);
    }

    @Test
    void aNoticeForEveryPartitionKeepsASecondOpen() {
        runUntil(dueMs - 700);
        var _ = live.cluster
                .gateway(0)
                .senderWaits(route.id(), Message.Waiting.EVERY_PARTITION, List.of(slide), HoldUp.UNTOLD);
        runUntil(dueMs + 1_000);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    @Test
    void aSecondClosesAsSoonAsItsSenderHasCaughtUp() {
        runUntil(dueMs - 700);
        tell(List.of(slide), HoldUp.begun(7));
        runUntil(dueMs + 300);
        assertThat(send(slide, 1)).isEqualTo(Verdict.SAVED);
        tell(List.of(), HoldUp.ended(7));
        live.simulation.runFor(60);

        assertThat(send(slide, 2)).isEqualTo(Verdict.LATE);
    }

    @Test
    void butNotWhileAnotherIsHeldUp() {
        runUntil(dueMs - 700);
        tell(List.of(slide), HoldUp.begun(7));
        tell(List.of(slide), HoldUp.begun(8));
        tell(List.of(), HoldUp.ended(7));
        runUntil(dueMs + 1_000);

        assertThat(send()).isEqualTo(Verdict.SAVED);
    }

    @Test
    void stragglersThatWereOfferedOnceItWasDueKeepNoSecondOpen() {
        for (long atMs = dueMs - 400; atMs < dueMs + 500; atMs += 250) {
            runUntil(atMs);
            tell(List.of(slide), new HoldUp(7, Math.max(dueMs, atMs)));
        }

        assertThat(send()).isEqualTo(Verdict.LATE);
    }

    @Test
    void aSenderThatHasPassedOneSecondIsStillAwaitedInTheNext() {
        runUntil(dueMs - 700);
        tell(List.of(slide), HoldUp.begun(7));
        runUntil(dueMs + 100);
        tell(List.of(slide), HoldUp.begun(7));
        runUntil(dueMs + 1_500);
        tell(List.of(), new HoldUp(7, dueMs));
        runUntil(dueMs + 2_500);

        assertThat(List.of(send(slide, 1), send(slide + 1, 1))).containsExactly(Verdict.LATE, Verdict.SAVED);
    }

    @Test
    void aSenderThatIsHeldUpWithClosedSecondsKeepsNoOtherOpen() {
        runUntil(dueMs - 700);
        tell(List.of(slide - 5), HoldUp.begun(7));
        runUntil(dueMs + 100);

        assertThat(send()).isEqualTo(Verdict.LATE);
    }

    private void tell(List<Long> slides, HoldUp holdUp) {
        var _ = live.cluster.gateway(0).senderWaits(route.id(), 0, slides, holdUp);
    }

    private void runUntil(long timeMs) {
        live.simulation.runFor(timeMs - live.simulation.nowMs());
    }

    private void giveNotice() {
        var _ = live.cluster.gateway(0).senderWaits(route.id(), 0, List.of(slide), HoldUp.UNTOLD);
    }

    private Verdict send() {
        return send(slide, 1);
    }

    private Verdict send(long second, int msBeforeItsEnd) {
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(route.schema().timeColumn())[batch.addRow()] = second * 1000 - msBeforeItsEnd;
        return live.simulation
                .await(live.cluster.gateway(0).ingest(route.id(), 0, batch.encode()))
                .of(0);
    }
}
