package io.surety.stages.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.counts.GroupKey;
import io.surety.operators.counts.GroupTable;
import io.surety.operators.counts.RangeWindow;
import io.surety.operators.counts.Ranks;
import io.surety.operators.counts.WindowTotal;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.stages.shared.RangeCalls;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummarySearchTest {
    private static final BigDecimal MEDIAN = new BigDecimal("0.5");

    private final SingleMachine machine = new SingleMachine(1);
    private @Nullable WindowSummary beforeLast;
    private @Nullable WindowSummary last;
    private int questions;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Sorted(long[] values) implements Ranks {
        @Override
        public long valueAtRank(long rank) {
            return values[(int) rank - 1];
        }

        @Override
        public long countAtMost(long value) {
            return Arrays.stream(values).filter(other -> other <= value).count();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMedianThatMovesSteadilyIsFoundWithTheTotalsAndOneThatJumpsIsSearchedFor(boolean ordered) {
        List<Boolean> searched = new ArrayList<>();
        for (long least : new long[] {0, 3, 20, 80, 140, 1_000_000, 1_000_001, Long.MAX_VALUE - 999, Long.MIN_VALUE}) {
            questions = 0;
            long[] values = LongStream.range(0, 999).map(step -> least + step).toArray();

            RankEvidence median = search(divide(Map.of(GroupKey.NONE, values), ordered), ordered)
                    .quantiles()
                    .get(MEDIAN);

            assertThat(median).isEqualTo(new RankEvidence(least + 499, 499, 500, 999, 0));
            searched.add(questions > 0);
        }
        assertThat(searched).containsExactly(true, false, false, false, false, true, false, true, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachGroupGetsItsOwnMedian(boolean ordered) {
        SplittableRandom random = new SplittableRandom(1);
        for (int slide = 0; slide < 6; slide++) {
            SortedMap<GroupKey, long[]> groups = new TreeMap<>();
            for (int group = slide; group < 62; group++) {
                groups.put(
                        key(group),
                        random.longs(1 + random.nextInt(40), -1L << group, 1L << group)
                                .sorted()
                                .toArray());
            }
            GroupTable.Builder medians = new GroupTable.Builder();
            groups.forEach((group, values) -> medians.add(group, values[(values.length - 1) / 2]));

            assertThat(search(divide(groups, ordered), ordered).byGroup()).containsEntry(MEDIAN, medians.build());
        }
    }

    @Test
    void groupsThatAreTooManyOnlyTogetherFailWithoutASearch() {
        List<SortedMap<GroupKey, long[]>> ranges = List.of(new TreeMap<>(), new TreeMap<>());
        IntStream.rangeClosed(0, GroupTable.MAX_GROUPS)
                .forEach(group -> ranges.get(group % 2).put(key(group), new long[] {group % 2}));

        assertThat(search(ranges, true).failures()).isOne();
        assertThat(questions).isZero();
    }

    /** Each group's values among three ranges: in runs, or in turn. */
    private static List<SortedMap<GroupKey, long[]>> divide(Map<GroupKey, long[]> groups, boolean ordered) {
        List<SortedMap<GroupKey, long[]>> ranges = List.of(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        groups.forEach((group, values) -> IntStream.range(0, 3)
                .forEach(range -> ranges.get(range)
                        .put(
                                group,
                                IntStream.range(0, values.length)
                                        .filter(i -> range == (ordered ? 3 * i / values.length : i % 3))
                                        .mapToLong(i -> values[i])
                                        .toArray())));
        return ranges;
    }

    private WindowSummary search(List<SortedMap<GroupKey, long[]>> ranges, boolean ordered) {
        SummarySearch search = new SummarySearch(List.of(MEDIAN), beforeLast, last);
        List<RangeCalls.Totals> totals =
                ranges.stream().map(range -> totalsOf(range, search)).toList();
        RankSearch.Owners owners = (range, asked) -> {
            questions += asked.size();
            return CompletableFuture.completedFuture(asked.stream()
                    .map(question -> answer(ranges.get(range), question))
                    .toList());
        };
        beforeLast = last;
        last = machine.await(search.run(machine.loop(), totals, 1, _ -> ordered, owners))
                .firstEntry()
                .getValue();
        return last;
    }

    private static RangeCalls.Totals totalsOf(SortedMap<GroupKey, long[]> range, SummarySearch search) {
        GroupTable.Builder groups = new GroupTable.Builder();
        range.forEach((group, values) -> {
            if (!group.equals(GroupKey.NONE)) {
                groups.add(group, values.length);
            }
        });
        long count = range.values().stream().mapToLong(values -> values.length).sum();
        WindowTotal total = new WindowTotal(1, count, BigInteger.ZERO, 0, groups.build());
        return new RangeCalls.Totals(
                new RangeWindow.Totals(0, 1, List.of(total)),
                search.likely().stream()
                        .map(cell -> answer(range, new RangeCalls.PartsOf(1, GroupKey.NONE, cell)))
                        .toList(),
                new RangeCalls.Collected(1, 0));
    }

    private static List<RangeCalls.Ranked> answer(Map<GroupKey, long[]> range, RangeCalls.Question question) {
        return question.answer(new Sorted(range.getOrDefault(question.group(), new long[0])));
    }

    private static GroupKey key(long number) {
        ByteWriter key = new ByteWriter();
        GroupKey.append(key, number, null);
        return new GroupKey(key.toBytes());
    }
}
