package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.HoldUp;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a writer's notices save, and what they delay, in played time. The lateness is 5 s. */
class NoticesTest {
    /** A reading of this age has one to two seconds left. */
    private static final long NEARLY_DUE_MS = 4_000;

    private PlayedWriter writer = new PlayedWriter(1, 3);

    @AfterEach
    void close() {
        writer.close();
    }

    @Test
    void aLargeSendOnASlowUplinkHidesNoNotice() {
        writer.source("main", 250, NEARLY_DUE_MS);
        writer.run(3_000);
        writer.cluster.nodes.forEach(node -> node.bytesAMs = 10);
        var _ = writer.offer("main", writer.cluster.wallMs(), writer.cluster.wallMs(), 15_000);
        writer.run(8_000);

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0,1", "0,2", "1,0", "1,2", "2,0", "2,1"})
    void withOneNodeDeadAndOneSlowNoticesReachTheThird(int dead, int slow) {
        writer.source("main", 250, NEARLY_DUE_MS);
        writer.run(3_000);
        writer.cluster.nodes.get(dead).dead = true;
        writer.run(3_000);
        writer.cluster.nodes.get(slow).delayMs = 4_000;
        writer.run(8_000);

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0,100", "0,250", "0,400", "1,400", "2,400", "2,600"})
    void aWriterThatIsShortOfCpuGivesNoticeWhenANodeFreezes(int frozen, long turnMs) {
        writer.source("main", 250, 0);
        writer.run(3_000);
        writer.turnMs = turnMs;
        writer.run(2_000);
        writer.source("main", 50, NEARLY_DUE_MS);
        writer.cluster.nodes.get(frozen).frozenUntilMs = writer.cluster.wallMs() + 5_000;
        writer.run(8_000);

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    void soDoesANewOneWhoseFirstBatchIsSlowToLeave() {
        writer.turnMs = 600;
        writer.source("main", 600, 3_000);
        writer.stall(6_000);
        writer.run(10_000);

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    void aHealthyWriterGivesNoNoticeEvenAfterOneShortPause() {
        writer.unevenFleet("main");
        writer.run(3_000);
        writer.cluster.advance(300);
        writer.run(5_000);

        assertThat(writer.cluster.notices).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 9_950})
    void aQuietThreadDoesNotProlongStalls(long periodMs) {
        writer.unevenFleet("main");
        writer.source("side", periodMs, 0);
        for (int stall = 0; stall < 20; stall++) {
            writer.run(1_990);
            writer.stall(700);
        }
        writer.run(20_000);

        assertThat(writer.worstDelayMs()).isLessThan(1_500);
        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    void norDoesOneThatSendsHistory() {
        writer.unevenFleet("main");
        writer.source("history", 1_000, 300_000);
        for (int stall = 0; stall < 10; stall++) {
            writer.run(1_990);
            writer.stall(700);
        }
        writer.run(20_000);

        assertThat(writer.worstDelayMs()).isLessThan(1_500);
    }

    @Test
    @ExpectedToFail(
            value = "its stragglers may be the backlog of a second source",
            withExceptions = AssertionError.class)
    void shortStallsAfterALongOneCostTheirOwnLengthAgain() {
        writer.unevenFleet("main");
        writer.run(2_000);
        writer.stall(6_000);
        writer.run(6_000);
        for (int stall = 0; stall < 25; stall++) {
            writer.run(2_000);
            writer.stall(700);
            if (stall == 12) {
                writer.cluster.delaysMs.clear();
            }
        }

        assertThat(writer.worstDelayMs()).isLessThan(1_500);
    }

    /** The second source may be behind already, and its readings then look like stragglers. */
    @ParameterizedTest
    @CsvSource({"main,0,7000", "main,4000,2500", "own,0,7000", "own,0,9000", "own,4000,2500"})
    void theBacklogOfASourceThatWaitsForEachVerdictIsSavedBesideALiveOne(String thread, long ageMs, long stallMs) {
        writer.unevenFleet("main");
        writer.source(thread, 100, ageMs).waitsForVerdictsAnd(0);
        writer.run(3_000);
        writer.stall(stallMs);
        writer.run(40_000);

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    /** No single wait shows how far behind it is. */
    @Test
    void soIsThatOfAThreadThatFallsFurtherBehindWithEachStall() {
        writer.source("main", 50, 0);
        writer.source("own", 100, 0).waitsForVerdictsAnd(0);
        for (int stall = 0; stall < 20; stall++) {
            writer.stall(900);
            writer.run(1_000);
        }

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    void soItIsIfEachOfItsSendsIsANewThreadsFirst() {
        writer.source("main", 50, 0);
        writer.source(PlayedWriter.NEW_THREAD, 100, 0).waitsForVerdictsAnd(0);
        for (int stall = 0; stall < 20; stall++) {
            writer.stall(900);
            writer.run(1_000);
        }

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    /** A pool's thread sends a live reading whenever it is not waiting for the lagging source's verdict. */
    @Test
    void orIfItsThreadAlsoSendsLiveReadings() {
        writer.source("main", 50, 0);
        for (long timeMs = writer.cluster.wallMs(), sends = 0; sends < 120; timeMs += 100, sends++) {
            if (sends % 3 == 0) {
                writer.stall(900);
            }
            var _ = writer.offer("pool", writer.cluster.wallMs(), writer.cluster.wallMs(), 24);
            for (var verdicts = writer.offer("pool", timeMs, timeMs, 24); !verdicts.isDone(); ) {
                writer.run(5);
            }
        }

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    void andThatOfASecondSourceOfOneThreadThatNeverCatchesUpAfterALongStall() {
        writer.source("main", 100, 0).waitsForVerdictsAnd(0);
        writer.source("main", 5, 0);
        writer.run(1_000);
        writer.stall(6_000);
        writer.run(6_100);
        for (int stall = 0; stall < 20; stall++) {
            writer.stall(900);
            writer.run(1_000);
        }

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "its sends are those of stragglers beside a quiet thread",
            withExceptions = AssertionError.class)
    void orThatFallsFurtherBehindWithEachShortOne() {
        writer.source("main", 100, 0).waitsForVerdictsAnd(0);
        writer.source("main", 5, 0);
        writer.source("side", 1_000, 0);
        for (int stall = 0; stall < 20; stall++) {
            writer.stall(900);
            writer.run(1_000);
        }

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    void andThatOfOneThatRestsAfterItsVerdictBesideADeviceThatIsAhead() {
        writer.source("own", 1_000, 0).waitsForVerdictsAnd(300);
        writer.source("own", 100, -9_000);
        writer.source("main", 50, 0);
        writer.run(3_000);
        var _ = writer.offer("own", writer.cluster.wallMs(), 4_000_000_000_000L, 1);
        writer.stall(7_000);
        writer.run(20_000);

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    @Test
    void aSpellEndsOnceTheProgramHasReachedThePresent() {
        writer.source("main", 50, 2_000);
        writer.run(2_000);
        writer.stall(700);
        writer.run(8_000);
        long id = writer.cluster.notices.getFirst().holdUp().id();
        assertThat(writer.cluster.notices).noneMatch(notice -> notice.holdUp().equals(HoldUp.ended(id)));

        writer.source("main", 50, 0);
        writer.run(200);
        assertThat(writer.cluster.notices.getLast().holdUp()).isEqualTo(HoldUp.ended(id));
    }

    @Test
    void aWriterThatStopsWhileItIsHeldUpDelaysResultsForTheLatenessAtMost() {
        writer.unevenFleet("main");
        writer.run(2_000);
        writer.stall(1_500);
        writer.run(1_400);
        writer.turnMs = Long.MAX_VALUE;
        long stoppedMs = writer.cluster.wallMs();
        writer.run(20_000);

        writer.cluster.delaysMs.forEach((slide, delayMs) -> assertThat(PlayedCluster.dueMs(slide) + delayMs)
                .isLessThanOrEqualTo(
                        Math.max(PlayedCluster.dueMs(slide), stoppedMs + PlayedCluster.LATENESS_MS + 300)));
        assertThat(writer.worstDelayMs()).isGreaterThan(1_000).isLessThan(7_000);
    }

    @Test
    void anIdleWriterDelaysNothing() {
        writer.source("main", 50, 0);
        writer.run(1_000);
        writer.sources.clear();
        writer.run(1_000);
        writer.turnMs = 400;
        writer.stall(3_000);
        writer.run(10_000);

        assertThat(writer.worstDelayMs()).isZero();
    }

    @Test
    @ExpectedToFail(value = "only the slow partitions hear of it", withExceptions = AssertionError.class)
    void whatAThreadKeepsBackForOneSlowNodeIsSavedAtTheOthers() {
        writer.source("main", 500, 2_000).waitsForVerdictsAnd(0);
        writer.run(2_000);
        writer.cluster.nodes.getFirst().delayMs = 4_000;
        writer.run(1_000);
        writer.cluster.nodes.getFirst().delayMs = 1;
        writer.run(20_000);

        assertThat(writer.refusedOnTime()).isEmpty();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("surety.seeds", 20));
    }

    /** The writer may have to wait for a verdict and then catch up, so a result can be late by twice a fault's length. */
    @ParameterizedTest
    @MethodSource("seeds")
    void throughRandomFaultsNoReadingIsRefusedAndResultsRecover(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        writer = new PlayedWriter(seed, random.nextBoolean() ? 3 : 7);
        writer.unevenFleet("main");
        writer.source("side", random.nextLong(500, 4_000), 0);
        boolean keepsBack = random.nextInt(3) == 0;
        if (keepsBack) {
            writer.source(random.nextBoolean() ? "main" : "own", 2_000, random.nextLong(3_000))
                    .waitsForVerdictsAnd(random.nextLong(100));
        }
        writer.run(2_000);
        writer.cluster.nodes.getLast().dead = random.nextBoolean();
        long turnMs = random.nextInt(3) == 0 ? random.nextLong(50, 300) : 5;
        writer.turnMs = turnMs;
        writer.run(2_000);
        long longestMs = 0;
        for (int fault = 0; fault < 4; fault++) {
            long lengthMs = random.nextLong(300, 4_000);
            PlayedCluster.Node node = writer.cluster.nodes.get(random.nextInt(2));
            int kind = keepsBack ? 0 : random.nextInt(3);
            // What is sent as a slow spell ends is still slow.
            longestMs = Math.max(longestMs, kind == 2 ? 2 * lengthMs : lengthMs);
            switch (kind) {
                case 0 -> writer.stall(lengthMs);
                case 1 -> node.frozenUntilMs = writer.cluster.wallMs() + lengthMs;
                default -> node.delayMs = lengthMs;
            }
            writer.run(lengthMs);
            node.delayMs = 1;
            writer.run(lengthMs + random.nextLong(4_000));
        }
        writer.turnMs = 5;
        writer.run(20_000);

        assertThat(writer.cluster.delaysMs.lastEntry().getValue()).isZero();
        // After a wait of about the lateness, stragglers count as a backlog.
        long stragglersMs = writer.longestWaitMs >= PlayedCluster.LATENESS_MS - 500 ? 15_000 : 0;
        assertThat(writer.worstDelayMs()).isLessThan(2 * longestMs + 8 * turnMs + 3_500 + stragglersMs);
        assertThat(writer.refusedOnTime()).isEmpty();
    }
}
