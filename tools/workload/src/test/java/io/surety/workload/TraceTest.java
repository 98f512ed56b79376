package io.surety.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceTest {
    private static final long START = 1_800_000_000L;

    @ParameterizedTest
    @EnumSource
    void shardsAndSingleHomesMakeUpTheWholeTrace(Profile profile) {
        TraceSpec spec = new TraceSpec(7, profile, 640, 4_001, START);
        List<List<Long>> whole = readings(Trace.of(spec));
        List<List<Long>> shards = new ArrayList<>();
        IntStream.range(0, 1000).forEach(shard -> shards.addAll(readings(Trace.shard(spec, shard, 1000))));
        List<List<Long>> homes = new ArrayList<>();
        IntStream.range(0, spec.homes()).forEach(home -> homes.addAll(readings(Trace.home(spec, home))));

        assertThat(whole).hasSize(spec.plugs()).isEqualTo(shards).isEqualTo(homes);
        assertThat(whole.stream().map(reading -> reading.get(0)).distinct()).hasSize(spec.homes());
        assertThat(whole.stream().map(reading -> reading.get(1)).distinct()).hasSize(spec.plugs());
        assertThat(whole).allSatisfy(reading -> assertThat(reading.get(3)).isBetween(-1L, (long) Trace.MAX_LOAD));
    }

    @Test
    void aRisingFleetMixesOnlyThePlugsThatHaveComeOn() {
        Trace trace =
                Trace.of(new TraceSpec(1, Profile.WILD, 30, 200, 1000)).rising(second -> second == 1000 ? 50 : 200);
        assertThat(trace.sendingOrder(1000, 0, 50))
                .containsExactlyInAnyOrder(IntStream.range(0, 50).toArray())
                .isNotEqualTo(IntStream.range(0, 50).toArray());
        assertThat(trace.sendingOrder(1001, 0, 200))
                .isEqualTo(Trace.of(trace.spec()).sendingOrder(1001, 0, 200));
    }

    @Test
    void shortHomeIdsAreDistinctAndSurviveADouble() {
        Trace trace = Trace.of(new TraceSpec(1, Profile.MOVING, 200_000, 200_000, START, true));
        long[] ids = IntStream.range(0, trace.plugCount())
                .mapToLong(trace::homeId)
                .sorted()
                .distinct()
                .toArray();
        assertThat(ids).hasSize(200_000);
        assertThat(ids[0]).isNotNegative();
        assertThat(ids[ids.length - 1]).isBetween(1L << 52, (1L << 53) - 1);
    }

    @Test
    void alignedShardsMakeUpTheWholeTraceAndKeepToTheirHashes() {
        TraceSpec spec = new TraceSpec(7, Profile.HUGE_HOMES, 640, 4_001, START);
        List<List<Long>> shards = new ArrayList<>();
        for (int shard = 0; shard < 7; shard++) {
            HashRange range = HashRange.ALL.part(shard, 7);
            List<List<Long>> own = readings(Trace.alignedShard(spec, shard, 7));
            assertThat(own).allMatch(reading -> range.contains(Routing.hashOf(reading.getFirst())));
            shards.addAll(own);
        }
        assertThat(shards).containsExactlyInAnyOrderElementsOf(readings(Trace.of(spec)));
    }

    @Test
    void theStartOnlyShiftsTheTraceAndTheSeedChangesIt() {
        int[] loads = loads(fleet(Profile.MOVING), 5);
        assertThat(loads(Trace.of(new TraceSpec(1, Profile.MOVING, 3_000, 20_000, 0)), 5))
                .isEqualTo(loads);
        assertThat(loads(Trace.of(new TraceSpec(2, Profile.MOVING, 3_000, 20_000, START)), 5))
                .isNotEqualTo(loads);
    }

    @Test
    void realisticPlugsAreMostlyIdleAndSkipSeconds() {
        Trace trace = fleet(Profile.REALISTIC);
        for (int elapsed = 0; elapsed < 20_000; elapsed += 1_000) {
            int[] loads = loads(trace, elapsed);
            assertThat(loads.length).isBetween(18_500, 19_500);
            assertThat(share(loads, load -> load == 0)).isBetween(0.47, 0.63);
            assertThat(share(loads, load -> load < 5_000)).isBetween(0.6, 0.7);
        }
    }

    @Test
    void theMovingMedianIsAboveZeroAndMoves() {
        int[] medians = medians(fleet(Profile.MOVING));
        assertThat(medians[0]).isPositive();
        assertThat(medians[medians.length - 1]).isGreaterThan(2 * medians[0]);
        assertThat(loads(fleet(Profile.MOVING), 3)).hasSize(20_000);
    }

    @Test
    void theDriftingMedianJumpsAGap() {
        int[] medians = medians(fleet(Profile.DRIFT));
        assertThat(share(medians, median -> median <= 1_000_000)).isBetween(0.2, 0.8);
        assertThat(share(medians, median -> median > 1_000_000 && median < 2_000_000))
                .isZero();
    }

    @Test
    void skewedProfilesHoldSeventyPercentOfTheReadings() {
        assertThat(share(loads(fleet(Profile.ONE_VALUE), 9), load -> load == 60_000))
                .isBetween(0.68, 0.72);
        int[] before = loads(fleet(Profile.HOT_RANGE), 29);
        int middle = before[before.length / 2];
        IntPredicate hot = load -> Math.abs(load - middle) < 500;
        assertThat(share(before, hot)).isGreaterThan(0.68);
        assertThat(share(loads(fleet(Profile.HOT_RANGE), 30), hot)).isLessThan(0.2);
    }

    @Test
    void theHardCasesCrowdOrThrowTheMedian() {
        int[] lockstep = loads(fleet(Profile.LOCKSTEP), 50);
        assertThat(lockstep[lockstep.length - 1] - lockstep[0]).isLessThan(10_000);
        assertThat(loads(fleet(Profile.FLIP), 6)[10_000]).isLessThan(4_000);
        assertThat(loads(fleet(Profile.FLIP), 7)[10_000]).isGreaterThanOrEqualTo(1_800_000);
        int[] crowd = loads(fleet(Profile.CROWD), 50);
        assertThat(share(crowd, load -> Math.abs(load - crowd[10_000]) < 8)).isGreaterThan(0.32);
    }

    @Test
    void onlyShuffledRowsChangeTheirOrder() {
        int[] inOrder = IntStream.range(100, 200).toArray();
        Trace shuffled = fleet(Profile.SHUFFLED);
        assertThat(fleet(Profile.MOVING).sendingOrder(START, 100, 200)).isEqualTo(inOrder);
        assertThat(shuffled.sendingOrder(START, 100, 200))
                .containsExactlyInAnyOrder(inOrder)
                .isNotEqualTo(shuffled.sendingOrder(START + 1, 100, 200));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 64, 1_000, 20_011})
    void aWildFleetComesInANewOrderEverySecond(int plugs) {
        Trace trace = Trace.of(new TraceSpec(1, Profile.WILD, 1, plugs, START));
        int[] inOrder = IntStream.range(0, plugs).toArray();
        int[] order = trace.sendingOrder(START, 0, plugs);
        int[] next = trace.sendingOrder(START + 1, 0, plugs);
        assertThat(IntStream.of(order).sorted().toArray()).isEqualTo(inOrder);
        assertThat(trace.byHome().sendingOrder(START, 0, plugs)).isEqualTo(inOrder);
        int[] follower = new int[plugs];
        IntStream.range(1, plugs).forEach(at -> follower[order[at - 1]] = order[at]);
        assertThat(IntStream.range(1, plugs).filter(at -> follower[next[at - 1]] == next[at]))
                .hasSizeLessThan(8);
        assertThat(IntStream.range(1, plugs).filter(at -> Math.abs(next[at] - next[at - 1]) < 8))
                .hasSizeLessThan(30);
    }

    @ParameterizedTest
    @EnumSource
    void theRowsSentAreTheReadingsVisited(Profile profile) {
        Trace trace = Trace.of(new TraceSpec(3, profile, 300, 2_000, START));
        List<List<Long>> visited = new ArrayList<>();
        trace.visit(START + 9, 0, 2_000, (plug, _, load) -> visited.add(List.of(trace.plugId(plug), (long) load)));
        ReadingBatch batch = new ReadingBatch(PlugStream.SCHEMA, 1);
        trace.addReadings(START + 9, 0, 700, batch);
        trace.addReadings(START + 9, 700, 2_000, batch);
        assertThat(column(batch, PlugStream.LOAD)).containsExactlyInAnyOrderElementsOf(visited);
        assertThat(column(batch, PlugStream.TIME))
                .doesNotHaveDuplicates()
                .allMatch(row -> row.getLast() / 1000 == START + 9);
    }

    @Test
    void aFewUnevenPlugsSendAFifthOfTheReadingsAndOthersOneAMinute() {
        Trace trace = fleet(Profile.UNEVEN);
        int[] counts = new int[trace.plugCount()];
        for (int elapsed = 0; elapsed < 120; elapsed++) {
            trace.visit(START + elapsed, 0, counts.length, (plug, _, _) -> counts[plug]++);
        }
        assertThat(share(counts, count -> count == 120 * 50)).isBetween(0.002, 0.005);
        assertThat(share(counts, count -> count == 2)).isBetween(0.08, 0.12);
        double busiest = IntStream.of(counts).filter(count -> count == 120 * 50).sum();
        assertThat(busiest / IntStream.of(counts).sum()).isBetween(0.15, 0.25);
    }

    @Test
    void mostPlugsSwitchSidesInOneSecond() {
        Trace trace = fleet(Profile.SWITCH);
        int median = loads(trace, 22)[10_000];
        int[] plugs = IntStream.range(0, 20_000).toArray();
        assertThat(share(
                        plugs,
                        plug -> (trace.load(plug, START + 22) > median) != (trace.load(plug, START + 23) > median)))
                .isBetween(0.75, 0.9);
    }

    @Test
    void oneHugeHomeHasAFifthOfThePlugs() {
        assertThat(fleet(Profile.HUGE_HOMES).firstPlug(1)).isBetween(4_000, 4_100);
    }

    @Test
    void plugsComeAndGo() {
        assertThat(loads(fleet(Profile.CHURN), 100).length).isBetween(12_500, 14_500);
        assertThat(loads(fleet(Profile.WILD), 100).length).isBetween(12_000, 14_000);
        assertThat(loads(fleet(Profile.SURGE), 60).length).isBetween(6_300, 7_000);
        assertThat(loads(fleet(Profile.SURGE), 120)).hasSize(20_000);
    }

    @Test
    void impossibleFleetsAreRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> new TraceSpec(1, Profile.MOVING, 5, 4, START));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Trace.shard(new TraceSpec(1, Profile.MOVING, 5, 5, START), 3, 3));
    }

    private static List<List<Long>> column(ReadingBatch batch, int column) {
        return IntStream.range(0, batch.size())
                .mapToObj(row -> List.of(batch.longs(PlugStream.PLUG)[row], batch.longs(column)[row]))
                .toList();
    }

    private static Trace fleet(Profile profile) {
        return Trace.of(new TraceSpec(1, profile, 3_000, 20_000, START));
    }

    private static List<List<Long>> readings(Trace trace) {
        return IntStream.range(0, trace.plugCount())
                .mapToObj(plug -> List.of(trace.homeId(plug), trace.plugId(plug), trace.timeMs(plug, START + 77), (long)
                        trace.load(plug, START + 77)))
                .toList();
    }

    private static int[] loads(Trace trace, int elapsed) {
        int[] loads = new int[trace.plugCount()];
        trace.loads(trace.spec().startSecond() + elapsed, 0, loads.length, loads);
        return Arrays.stream(loads)
                .filter(load -> load != Trace.SILENT)
                .sorted()
                .toArray();
    }

    private static int[] medians(Trace trace) {
        return IntStream.range(0, 100)
                .map(step -> loads(trace, step * 181)[trace.plugCount() / 2])
                .sorted()
                .toArray();
    }

    private static double share(int[] loads, IntPredicate test) {
        return (double) Arrays.stream(loads).filter(test).count() / loads.length;
    }
}
