package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The last devices to come back from a lost node are too few to make their second short. The lateness is 3 s. */
class LatecomersTest {
    private static final int HOMES = 600;
    private static final int STRAGGLER = 0;

    private final LiveCluster live = new LiveCluster(1, 3);
    /** By home, the last slide that it has sent, and the time until which it is away. */
    private final long[] sentThrough = new long[HOMES];

    private final long[] awayUntilMs = new long[HOMES];
    private StreamRoute route;
    private long refused;
    private long late;
    /** The first that the straggler misses. */
    private long slide;

    @BeforeEach
    void start() {
        live.streamField = "outage: {below: 0.95, lateness: 15m}";
        live.apply("a priority: 0");
        route = live.simulation.await(live.cluster.gateway(0).route("readings"));
        live.simulation.runFor(1_200 - live.simulation.nowMs() % 1000);
        Arrays.fill(sentThrough, live.simulation.nowMs() / 1000);
        sendEverySecond();
        settle();
    }

    @Test
    void aLoneStragglerIsLate() {
        stayAway(5_000);
        live.run(10);

        assertThat(refused).isPositive();
    }

    @Test
    void aStragglerIsAwaitedWhileOthersOfItsCrowdKeepComing() {
        stayAway(20_000);
        comeBack(slide, 2_000, 20);
        comeBack(slide, 2_500, 20);
        comeBack(slide, 6_000, 1);
        comeBack(slide, 13_000, 1);
        live.run(10);

        assertThat(refused).isZero();
    }

    @Test
    void soItIsIfTheyBeginWithTheNextSecondAtANodeThatThenPauses() {
        stayAway(5_000);
        comeBack(slide + 1, 2_600, 40);
        live.simulation.runFor(300);
        live.cluster.machine(1).pause(10_000);
        live.simulation.runFor(5_000);

        assertThat(sentThrough[STRAGGLER]).isGreaterThan(slide);
        assertThat(refused).isZero();
    }

    /** Nothing else tells whose devices a lost node had. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneStragglerIsAwaitedIfANodeWasKilledOnlyIfItDeclares(boolean declared) {
        assertStragglerAfter(() -> live.cluster.machine(2).kill(), declared);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneStragglerIsAwaitedIfANodeWasPausedOnlyIfItDeclares(boolean declared) {
        assertStragglerAfter(() -> live.cluster.machine(2).pause(30_000), declared);
    }

    @Test
    void aLostNodeDelaysNoResultThoughAHomeIsSwitchedOff() {
        comeBack(slide - 2, -500, 1);
        stayAway(1_000_000);
        live.cluster.machine(2).kill();
        live.simulation.runFor(2_000);

        assertThat(delaysMsAfter(4_000, 0)).allMatch(delayMs -> delayMs < 300);
    }

    @Test
    void oneThatNeverComesIsSoonGivenUp() {
        stayAway(1_000_000);

        assertThat(delaysMsAfter(2_500, 40))
                .anyMatch(delayMs -> delayMs > 3_000)
                .allMatch(delayMs -> delayMs < 5_000);
    }

    @Test
    void aCrowdThatIsAllBackDelaysNoResultThoughOtherKeysWereSilentBefore() {
        awayUntilMs[1] = Long.MAX_VALUE;
        settle();

        assertThat(delaysMsAfter(2_500, 10_000)).allMatch(delayMs -> delayMs < 300);
    }

    @Test
    void norDoAFewDevicesOrACrowdThatCameInGoodTime() {
        stayAway(1_000_000);
        comeBack(slide, 1_400, 10_000);

        assertThat(delaysMsAfter(2_500, 31)).allMatch(delayMs -> delayMs < 300);
    }

    @Test
    @ExpectedToFail(value = "unread rows may be of any second", withExceptions = AssertionError.class)
    void norDoesASenderThatIsTurnedAwayWithNothingOld() {
        List<Long> delaysMs = live.delaysMs("a", () -> {
            live.simulation.await(live.cluster.gateway(1).senderTurnedAway("readings"));
            live.run(8);
        });

        assertThat(delaysMs.subList(1, delaysMs.size())).allMatch(delayMs -> delayMs < 300);
    }

    private void assertStragglerAfter(Runnable fault, boolean declared) {
        if (declared) {
            live.simulation.await(live.cluster.gateway(2).declareProgress("readings", "straggler", slide - 1));
        }
        comeBack(slide - 2, -500, 1);
        stayAway(9_000);
        fault.run();
        live.simulation.runFor(15_000);

        assertThat(sentThrough[STRAGGLER]).isGreaterThan(slide);
        assertThat(refused > 0).as("%d refused", refused).isEqualTo(!declared);
        assertThat(late).isEqualTo(refused);
    }

    private void settle() {
        live.run(15);
        live.simulation.runFor(1_500 - live.simulation.nowMs() % 1000);
        slide = sentThrough[STRAGGLER] + 1;
    }

    /** Times count from the end of {@link #slide}. */
    private void stayAway(long untilMs) {
        awayUntilMs[STRAGGLER] = slide * 1000 + untilMs;
    }

    private void comeBack(long firstSlide, long atMs, int devices) {
        live.simulation.runFor(slide * 1000 + atMs - live.simulation.nowMs());
        live.simulation.await(live.cluster.gateway(1).devicesCameBack(route.id(), firstSlide, devices));
    }

    private List<Long> delaysMsAfter(long atMs, int devices) {
        List<Long> delaysMs = live.delaysMs("a", () -> {
            comeBack(slide, atMs, devices);
            live.run(8);
        });
        assertThat(delaysMs).hasSizeGreaterThan(10);
        // The first had closed before the subscription.
        return delaysMs.subList(1, delaysMs.size());
    }

    private void sendEverySecond() {
        long nowMs = live.simulation.nowMs();
        ReadingBatch batch = new ReadingBatch(route.schema(), HOMES);
        for (int home = 0; home < HOMES; home++) {
            while (nowMs >= awayUntilMs[home] && sentThrough[home] <= nowMs / 1000) {
                int row = batch.addRow();
                batch.longs(0)[row] = 1000 * sentThrough[home]++;
                batch.longs(1)[row] = home;
            }
        }
        route.split(batch).forEach(this::send);
        live.simulation.schedule(1_000, this::sendEverySecond);
    }

    private void send(ReadingBatch.Part part) {
        var _ = live.cluster
                .gateway(0)
                .ingest(route.id(), part.partition(), part.readings().encode())
                .whenComplete((verdicts, failure) -> {
                    if (failure == null) {
                        refused += verdicts.refused();
                        late += verdicts.count(Verdict.LATE);
                    } else {
                        live.simulation.schedule(50, () -> send(part));
                    }
                });
    }
}
