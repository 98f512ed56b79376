package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GroupedCountsTest {
    private static final int SECONDS = 12;
    private static final int SLIDES = 80;

    private final SplittableRandom random = new SplittableRandom(1);
    private final SingleMachine machine = new SingleMachine(1);
    private final SlideLog ring = SlideLog.open(machine.disk(), "ring", machine.loop());
    private final List<SortedMap<GroupKey, long[]>> slides = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void eachGroupAgreesWithItsSortedList(ValueMix mix) {
        for (int slide = 1; slide <= SLIDES; slide++) {
            append(invent(mix, slide));
        }
        RangeWindow window = new RangeWindow(ring, 0, SECONDS, true);
        for (int step = 0, slide = 0; step < 120; step++) {
            slide = Math.clamp(slide + random.nextInt(-1, 3), 0, SLIDES - 1);
            RangeWindowTest.seekFully(window, slide);
            if (step % 9 == 0) {
                byte[] checkpoint = window.checkpoint();
                window = new RangeWindow(ring, 0, SECONDS, true);
                window.restore(checkpoint);
            }
            GroupTable.Builder next = new GroupTable.Builder();
            inWindow(slide + 1).forEach((group, values) -> next.add(group, values.length));
            assertThat(window.totals(slide + 1).changes().getFirst().groups()).isEqualTo(next.build());
            for (var group : inWindow(slide).entrySet()) {
                RangeWindowModelTest.checkRanks(random, mix, group.getValue(), window.ranksOf(group.getKey()));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void slicesMergeToTheSameBytesInAnyOrder(ValueMix mix) {
        byte[] whole = encode(invent(mix, 1));
        int middle = random.nextInt(ValueRange.bucketOf(0), ValueRange.bucketOf(100_000));
        List<byte[]> slices = Stream.of(
                        new ValueRange(middle, ValueRange.BUCKETS), new ValueRange(0, 900), new ValueRange(900, middle))
                .map(range -> SlideCounts.slice(whole, range))
                .filter(Objects::nonNull)
                .toList();

        assertThat(SlideCounts.merge(slices)).isEqualTo(whole);
    }

    @Test
    void heapIsGivenBackAsGroupsExpire() {
        append(groups(20_000));
        for (int slide = 0; slide < SECONDS; slide++) {
            append(groups(1));
        }
        RangeWindow window = new RangeWindow(ring, 0, SECONDS, true);
        RangeWindowTest.seekFully(window, SECONDS);
        assertThat(window.heapBytes()).isGreaterThan(20_000L * GroupTrees.LEAST_BYTES_PER_GROUP);

        RangeWindowTest.seekFully(window, SECONDS + 1);
        assertThat(window.heapBytes()).isLessThan(100_000);
    }

    @Test
    void tooManyGroupsFailOnlyTheWindowsThatHaveThem() {
        append(groups(GroupTable.MAX_GROUPS));
        append(groups(GroupTable.MAX_GROUPS + 1));
        append(groups(3));
        RangeWindow window = new RangeWindow(ring, 0, 1, true);

        List<WindowTotal> totals = new ArrayList<>();
        for (int slide = 0; slide < 3; slide++) {
            RangeWindowTest.seekFully(window, slide);
            totals.add(window.totals(slide + 1).changes().getFirst());
        }

        assertThat(totals.stream().map(WindowTotal::failures)).containsExactly(0L, 1L, 0L);
        assertThat(totals.stream().map(total -> total.groups().size())).containsExactly(GroupTable.MAX_GROUPS, 0, 3);
    }

    private SortedMap<GroupKey, long[]> invent(ValueMix mix, long slide) {
        SortedMap<GroupKey, long[]> groups = new TreeMap<>();
        groups.put(key(0), mix.sorted(random, slide % 40 < 25 ? 900 : 1, slide));
        groups.put(key(-1), mix.sorted(random, 40, slide));
        groups.put(key(random.nextInt(1, 300)), mix.sorted(random, 2, slide));
        return groups;
    }

    private static SortedMap<GroupKey, long[]> groups(int count) {
        SortedMap<GroupKey, long[]> groups = new TreeMap<>();
        LongStream.range(0, count).forEach(group -> groups.put(key(group), new long[] {group}));
        return groups;
    }

    static GroupKey key(long number) {
        ByteWriter key = new ByteWriter();
        GroupKey.append(key, number, null);
        return new GroupKey(key.toBytes());
    }

    private void append(SortedMap<GroupKey, long[]> groups) {
        slides.add(groups);
        ring.append(new Span(slides.size() - 1, slides.size(), List.of(new Span.Item(slides.size(), encode(groups)))));
    }

    static byte[] encode(SortedMap<GroupKey, long[]> groups) {
        GroupedCounts.Writer writer = new GroupedCounts.Writer(64);
        Pairs pairs = new Pairs();
        groups.forEach((group, values) -> {
            Arrays.stream(values).forEach(value -> pairs.append(value, 1));
            pairs.sortAndNet();
            writer.drain(group, pairs);
        });
        return writer.toBytes();
    }

    private SortedMap<GroupKey, long[]> inWindow(int slide) {
        SortedMap<GroupKey, long[]> all = new TreeMap<>();
        for (SortedMap<GroupKey, long[]> groups : slides.subList(Math.max(0, slide - SECONDS), slide)) {
            groups.forEach((group, values) -> all.merge(
                    group,
                    values,
                    (some, more) -> LongStream.concat(Arrays.stream(some), Arrays.stream(more))
                            .sorted()
                            .toArray()));
        }
        return all;
    }
}
