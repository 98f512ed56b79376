package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.replica.Partition;
import io.surety.protocol.HashRange;
import io.surety.protocol.Outage;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.List;
import java.util.Random;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A small partition is split in two. The lateness is 5 s, and a second is held for 5 minutes at most. */
class SilenceAtFenceTest {
    private static final int HOMES = 8;

    private final TestStream stream = new TestStream(1, PLUGS, 1);
    private final Partition parent = stream.partitions.getFirst();
    private LongToIntFunction fleet = _ -> HOMES;
    private boolean importing = true;
    private long fence = Long.MAX_VALUE;

    static Stream<Arguments> silences() {
        return IntStream.rangeClosed(-5, 1)
                .boxed()
                .flatMap(begins -> Stream.of(
                        Arguments.of(begins, 5, false),
                        Arguments.of(begins, 5, true),
                        Arguments.of(begins, 30, false),
                        Arguments.of(begins, 30, true)));
    }

    static Stream<Arguments> shortSilences() {
        return IntStream.rangeClosed(-6, 1)
                .boxed()
                .flatMap(begins -> IntStream.rangeClosed(6, 10)
                        .boxed()
                        .flatMap(seconds ->
                                Stream.of(Arguments.of(begins, seconds, false), Arguments.of(begins, seconds, true))));
    }

    /** The backlog comes more slowly than the lateness. */
    @ParameterizedTest
    @MethodSource("silences")
    void aSilenceIsHeldWhereverTheFenceCutsIt(int begins, int seconds, boolean newestFirst) {
        split();
        long first = fence + begins;
        runUntil(first, fleet);
        runUntil(first + seconds, _ -> 0);
        run(15);

        List<Long> backlog = LongStream.range(first, first + seconds).boxed().toList();
        for (long slide : newestFirst ? backlog.reversed() : backlog) {
            send(slide, 0, HOMES);
            run(7);
        }
        assertClosesOnTime();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNoisyFleetSavesItsBacklogAndCatchesUp(boolean newestFirst) {
        fleet = SilenceAtFenceTest::noisyHomes;
        split();
        long first = fence - 1;
        runUntil(first, fleet);
        runUntil(first + 7, _ -> 0);
        run(15);

        List<Long> backlog = LongStream.range(first, first + 7).boxed().toList();
        for (long slide : newestFirst ? backlog.reversed() : backlog) {
            send(slide, 0, fleet.applyAsInt(slide));
            run(2);
        }
        run(6);
        assertClosesOnTime();
    }

    /** Only four of its seconds are due, so it is the live reading that makes the run a silence. */
    @Test
    void aShortSilenceSavesABacklogThatComesAtOnceNewestFirst() {
        split();
        long first = fence - 3;
        runUntil(first, fleet);
        runUntil(first + 9, _ -> 0);

        for (long slide = slide(); slide >= first; slide--) {
            send(slide, 0, HOMES);
        }
    }

    @ParameterizedTest
    @MethodSource("shortSilences")
    void aBacklogThatComesAtOnceNewestFirstIsSavedWhereverTheFenceCutsIt(int begins, int seconds, boolean noisy) {
        fleet = noisy ? SilenceAtFenceTest::noisyHomes : fleet;
        split();
        long first = fence + begins;
        runUntil(first, fleet);
        runUntil(first + seconds, _ -> 0);

        sendNewestFirst(first, slide());
        awaitNextSlide();
        run(7);
        assertClosesOnTime();
    }

    /** It stops within the parent's seconds, or just short of them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSteadyFleetIsHeldForTheRestOfABacklogThatStops(int stopsAt) {
        split();
        long first = fence - 3;
        runUntil(first, fleet);
        runUntil(first + 9, _ -> 0);
        sendNewestFirst(fence + stopsAt, slide());
        awaitNextSlide();
        run(20);

        sendNewestFirst(first, fence + stopsAt - 1);
        run(7);
        assertClosesOnTime();
    }

    @Test
    void aBacklogIsSavedThoughTheChildrenCannotSayThatItCameNewestFirst() {
        split();
        long first = fence - 3;
        runUntil(first, fleet);
        runUntil(first + 9, _ -> 0);
        sendNewestFirst(fence + 1, slide());
        stream.groups.stream().skip(1).forEach(group -> group.setLeads(false));
        send(fence, 0, HOMES);
        stream.host.simulation().runFor(10_000);

        sendNewestFirst(first, fence - 1);
    }

    @Test
    void aBacklogIsSavedThoughTheParentHadNoLeaderWhileItsChildrenTookTheirPart() {
        split();
        long first = fence - 3;
        runUntil(first, fleet);
        stream.groups.getFirst().setLeads(false);
        stream.host.simulation().runFor(9_000);
        sendNewestFirst(fence + 1, slide());
        stream.groups.getFirst().setLeads(true);
        stream.host.simulation().runFor(1_000);

        sendNewestFirst(first, fence);
    }

    /** The next second comes 300 ms after the missed one is due. */
    @ParameterizedTest
    @ValueSource(ints = {-3, -2, -1, 0})
    void aMissedSecondOfASlowSenderWaitsOnlyForTheNextAnAnswerAndTheLateness(int missed) {
        split();
        runUntil(fence + missed, fleet);
        runUntil(fence + missed + 6, _ -> 0);
        assertThat(parent.closedThrough()).isEqualTo(fence + missed - 1);

        send(fence + missed + 1, 0, HOMES);
        stream.host.simulation().runFor(5_600);
        assertThat(parent.closedThrough()).isEqualTo(Math.min(fence, fence + missed + 1));
        Replay.check(stream, 0);
    }

    @Test
    void theLastSecondIsHeldIfTheSilenceBeginsWithinIt() {
        split();
        runUntil(fence + 1, slide -> slide == fence ? HOMES - 1 : HOMES);
        runUntil(fence + 20, _ -> 0);

        send(fence, HOMES - 1, HOMES);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3, -2, -1, 0})
    void fourMissedSecondsAreHeldOnlyUntilNoBacklogHasFollowedThem(int begins) {
        split();
        runUntil(fence + begins, fleet);
        runUntil(fence + begins + 4, _ -> 0);
        run(9);
        assertClosesOnTime();
    }

    @Test
    void aMissedSecondJustBeforeAFenceIsNotHeld() {
        split();
        runUntil(fence + 6, slide -> slide == fence ? 0 : HOMES);
        assertClosesOnTime();
    }

    @Test
    void childrenDoNotWaitForKeysThatTheirParentWroteOff() {
        importing = false;
        fleet = _ -> 200;
        start();
        stream.limits.add(new Terms(slide() + 1, 0, Timing.of(PLUGS, null)));
        run(3);
        fleet = _ -> 160;
        run(20);
        stream.limits.add(new Terms(slide() + 1, 0, Timing.of(PLUGS, new Outage(0.95, 300_000))));
        run(20);
        assertThat(parent.hold()).isNull();

        fence();
        run(30);

        assertClosesOnTime();
        Replay.check(stream, 1);
    }

    @Test
    void butTheyDoForThoseThatItStillWaitedFor() {
        importing = false;
        fleet = _ -> 200;
        start();
        fleet = _ -> 192;
        fence();
        run(40);
        long first = slide();
        fleet = _ -> 184;
        run(15);

        send(first, 184, 200);
    }

    @Test
    void aWholeLastSecondDoesNotWaitForTheChildren() {
        split();
        runUntil(fence + 1, fleet);
        stream.groups.stream().skip(1).forEach(group -> group.setLeads(false));
        stream.host.simulation().runFor(5_000);
        assertThat(parent.closedThrough()).isEqualTo(fence);
    }

    @Test
    void aMissedSecondDoesNotWaitForChildrenThatAnsweredBeforeItWasDue() {
        split();
        runUntil(fence + 5, slide -> slide == fence ? 0 : HOMES);
        stream.groups.stream().skip(1).forEach(group -> group.setLeads(false));
        stream.host.simulation().runFor(1_000);
        assertThat(parent.closedThrough()).isEqualTo(fence);
    }

    @Test
    void aMissedSecondWaitsOnlyUntilTheChildrenAnswer() {
        split();
        runUntil(fence + 1, slide -> slide == fence ? 0 : HOMES);
        send(fence + 1, 0, HOMES);
        stream.groups.stream().skip(1).forEach(group -> group.setLeads(false));
        stream.host.simulation().runFor(20_000);
        assertThat(parent.closedThrough()).isEqualTo(fence - 1);

        stream.groups.stream().skip(1).forEach(group -> group.setLeads(true));
        stream.host.simulation().runFor(1_000);
        assertThat(parent.closedThrough()).isEqualTo(fence);
    }

    @Test
    void aChildRemembersASilenceFromWhileItsParentWasHeld() {
        split();
        runUntil(fence - 6, fleet);
        runUntil(fence - 1, _ -> 0);
        runUntil(fence + 210, fleet);
        runUntil(fence + 215, _ -> 0);
        run(10);
        send(fence + 212, 0, HOMES);
        LongStream.range(fence - 6, fence - 1).forEach(slide -> send(slide, 0, HOMES));
        run(20);

        send(fence + 210, 0, HOMES);
    }

    private static int noisyHomes(long slide) {
        return new Random(slide * 7_919).nextInt(30, 51);
    }

    private void split() {
        start();
        fence();
    }

    private void start() {
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, new Outage(0.95, 300_000))));
        stream.host.simulation().runFor(300);
        long origin = stream.specs.getFirst().origin();
        for (int child = 1; child <= 2; child++) {
            var _ = stream.add(new PartitionSpec(PLUGS, child, HashRange.ALL.part(child - 1, 2), origin, origin, true));
        }
        run(70);
    }

    private void fence() {
        importing = true;
        fence = stream.host.await(parent.fence(slide() + 10));
        stream.partitions.stream().skip(1).forEach(child -> stream.host.await(child.inherit(fence)));
    }

    private void run(int seconds) {
        runUntil(slide() + seconds, fleet);
    }

    /** Ends 300 ms into that slide. */
    private void runUntil(long end, LongToIntFunction homes) {
        while (slide() < end) {
            send(slide(), 0, homes.applyAsInt(slide()));
            awaitNextSlide();
            for (PartitionSpec spec : stream.specs.subList(1, 3)) {
                Partition child = stream.partitions.get(spec.partition());
                if (importing && child.closedThrough() < parent.closedThrough()) {
                    stream.host.await(child.takeIn(parent.extract(
                            spec.keys(), child.closedThrough(), 0, parent.closedThrough(), Extract.MAX_BYTES, false)));
                }
            }
        }
    }

    private void awaitNextSlide() {
        stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
    }

    private void sendNewestFirst(long first, long last) {
        for (long slide = last; slide >= first; slide--) {
            send(slide, 0, fleet.applyAsInt(slide));
        }
    }

    /** All must be saved. */
    private void send(long slide, int fromHome, int toHome) {
        for (int number : slide <= fence ? List.of(0) : List.of(1, 2)) {
            long[][] rows = homesOf(number, fromHome, toHome)
                    .mapToObj(home -> new long[] {slide * 1000 - 1, home, 0, 1})
                    .toArray(long[][]::new);
            Receipt receipt = stream.host.await(
                    stream.partitions.get(number).ingest(TestStream.plugs(rows).encode()));
            assertThat(receipt.verdicts())
                    .as("the fence + %d", slide - fence)
                    .isEqualTo(Verdicts.allSaved(rows.length));
        }
    }

    private IntStream homesOf(int number, int fromHome, int toHome) {
        return IntStream.range(fromHome, toHome)
                .filter(home -> stream.specs.get(number).keys().contains(Routing.hashOf(home)));
    }

    private void assertClosesOnTime() {
        for (Partition child : stream.partitions.subList(1, 3)) {
            assertThat(child.hold()).isNull();
            assertThat(child.closedThrough()).isEqualTo(PLUGS.closedThrough(stream.clockMs()));
        }
        IntStream.range(0, 3).forEach(number -> Replay.check(stream, number));
    }

    private long slide() {
        return StreamSchema.slideOf(stream.clockMs());
    }
}
