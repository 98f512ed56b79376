package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.Buffers;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.storage.block.Block;
import io.surety.storage.block.KeyTable;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SlideCountsTest {
    private static final ColumnType NUMBER = ColumnType.BIGINT;
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("id", NUMBER),
                    new Column("first", NUMBER),
                    new Column("second", NUMBER)),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            0,
            0,
            0);
    private static final Expression KEY = new Expression.Input(1, NUMBER);
    private static final Expression FIRST = new Expression.Input(2, NUMBER);
    private static final Expression SECOND = new Expression.Input(3, NUMBER);

    @ParameterizedTest
    @EnumSource
    void equalPairsGiveEqualBytesHoweverTheyAreSlicedAndMerged(ValueMix mix) {
        for (int seed = 0; seed < 60; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<byte[]> parts = new ArrayList<>();
            LongStream.Builder everything = LongStream.builder();
            long failures = 0;
            int partCount = 1 + random.nextInt(seed % 10 == 0 ? 500 : 7);
            for (int part = 0; part < partCount; part++) {
                long[] values = mix.sorted(random, 1 + random.nextInt(1 + (20_000 >> seed % 13) / partCount), 9);
                int failed = random.nextInt(2);
                parts.add(SlideCounts.ofSorted(values, values.length, failed));
                Arrays.stream(values).forEach(everything);
                failures += failed;
            }
            long[] all = everything.build().sorted().toArray();
            byte[] merged = SlideCounts.merge(parts);
            assertThat(decode(merged)).as("seed %d", seed).isEqualTo(all);
            assertThat(merged).as("seed %d", seed).isEqualTo(SlideCounts.ofSorted(all, all.length, failures));

            int cut = Math.max(1, Buckets.of(all[random.nextInt(all.length)]));
            for (ValueRange range : List.of(new ValueRange(0, cut), new ValueRange(cut, ValueRange.BUCKETS))) {
                long[] within = Arrays.stream(all)
                        .filter(value -> value >= range.lowestValue() && value <= range.highestValue())
                        .toArray();
                assertThat(SlideCounts.slice(merged, range))
                        .as("seed %d", seed)
                        .isEqualTo(SlideCounts.ofSorted(within, within.length, range.fromBucket() == 0 ? failures : 0));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void piecesOfAnySizeGiveTheSameBytes(ValueMix mix) {
        for (int seed = 0; seed < 30; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            long[] values = mix.sorted(random, 1 + random.nextInt(3000), 9);
            RunCounter counter = new RunCounter(new ByteWriter(), 0);
            for (int from = 0, to; from < values.length; from = to) {
                to = Math.min(values.length, from + random.nextInt(2 << random.nextInt(9)));
                counter.add(values, from, to);
            }
            assertThat(counter.finish()).as("seed %d", seed).isEqualTo(SlideCounts.ofSorted(values, values.length, 0));
        }
    }

    @ParameterizedTest
    @EnumSource(ValueMix.class)
    void aBlockCountsAsItsSortedValuesDo(ValueMix mix) {
        SplittableRandom random = new SplittableRandom(1);
        Buffers buffers = new Buffers();
        for (int size : new int[] {1, 30_000, 7, 300, 5_000}) {
            long[] values = new long[size];
            // Zeros, a few values that fill their counters, and those around the last counter are among them.
            Arrays.setAll(values, _ -> switch (random.nextInt(6)) {
                case 0 -> 0;
                case 1 -> 5_000 + random.nextInt(20);
                case 2 -> random.nextInt(-size, 9 * size);
                default -> mix.next(random, 1);
            });
            Block block = blockOf(IntStream.range(0, size).toArray(), values, values);
            Arrays.sort(values);
            Measure measure = new Measure(new Expression.Input(3, NUMBER), null);
            assertThat(SlideCounts.of(measure, SCHEMA, block, new FourReadings(), buffers))
                    .isEqualTo(SlideCounts.ofSorted(values, size, 0));
        }
    }

    @Test
    void countsGoPastThirtyTwoBitsAndStopAtSixtyThree() {
        long[] values = ValueMix.EXTREMES.sorted(new SplittableRandom(1), 64, 0);
        byte[] counts = SlideCounts.ofSorted(values, values.length, 0);
        for (int doubling = 0; doubling < 56; doubling++) {
            counts = SlideCounts.merge(List.of(counts, counts));
        }
        assertThat(SlideCounts.readings(counts)).isEqualTo(1L << 62);
        assertThat(new CountsReader(counts).header().sum().toBigInteger())
                .isEqualTo(sum(values).shiftLeft(56));
        List<byte[]> tooMany = Collections.nCopies(2, counts);
        assertThatThrownBy(() -> SlideCounts.merge(tooMany)).isInstanceOf(ArithmeticException.class);
    }

    @Test
    void keepsPairsWhoseGapAndCountTogetherNeedMoreThanSixtyFourBits() {
        for (int repeats : new int[] {64, 128, 129, 1000}) {
            long[] values = LongStream.concat(
                            LongStream.range(0, 9).map(i -> Long.MIN_VALUE + i),
                            LongStream.range(0, repeats).map(_ -> Buckets.highest(0)))
                    .toArray();
            assertThat(decode(encode(0, values))).isEqualTo(values);
        }
    }

    @Test
    void countsEachKindOfMeasure() {
        Expression positive = Expression.Call.of(Operator.GREATER, ColumnType.BOOLEAN, SECOND, literal(0));
        Expression ratio = Expression.Call.of(Operator.DIVIDE, NUMBER, FIRST, SECOND);
        assertThat(count(FIRST, null)).isEqualTo(encode(0, -4, 6, 6, 900));
        assertThat(count(SECOND, null)).isEqualTo(encode(0, -3, 0, 2, 3));
        assertThat(count(KEY, null)).isEqualTo(encode(0, 0, 10, 20, 30));
        assertThat(count(FIRST, positive)).isEqualTo(encode(0, -4, 6));
        assertThat(count(ratio, null)).isEqualTo(encode(1, -300, -2, 2));
        assertThat(count(ratio, positive)).isEqualTo(encode(0, -2, 2));
        assertThat(count(null, null)).isEqualTo(encode(0, 0, 0, 0, 0));
        assertThat(count(null, positive)).isEqualTo(encode(0, 0, 0));
        assertThat(count(Expression.Literal.ofNull(NUMBER), null)).isNull();
    }

    @Test
    void refusesUnsortedValuesAndOtherFormats() {
        assertThatIllegalArgumentException().isThrownBy(() -> encode(0, 9000, 9002, 9001));
        byte[] counts = encode(0, 1);
        counts[0]++;
        assertThatThrownBy(() -> SlideCounts.readings(counts)).isInstanceOf(MalformedBytesException.class);
    }

    private static Expression literal(long value) {
        return Expression.Literal.of(value, NUMBER);
    }

    private static byte[] encode(long failures, long... sorted) {
        return SlideCounts.ofSorted(sorted, sorted.length, failures);
    }

    private static byte[] count(Expression value, Expression filter) {
        FourReadings readings = new FourReadings();
        return SlideCounts.of(new Measure(value, filter), SCHEMA, readings.block, readings, new Buffers());
    }

    static BigInteger sum(long[] values) {
        return Arrays.stream(values).mapToObj(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** Also checks the header against the pairs. */
    private static long[] decode(byte[] counts) {
        LongStream.Builder builder = LongStream.builder();
        CountsReader reader = new CountsReader(counts);
        for (; reader.hasSection(); reader.advance()) {
            Pairs pairs = new Pairs();
            reader.appendPairsTo(pairs);
            for (int i = 0; i < pairs.size; i++) {
                long value = Buckets.lowest(reader.bucket()) + pairs.offsets[i];
                LongStream.range(0, pairs.counts[i]).forEach(_ -> builder.add(value));
            }
        }
        long[] values = builder.build().toArray();
        assertThat(reader.header().count()).isEqualTo(values.length);
        assertThat(reader.header().sum().toBigInteger()).isEqualTo(sum(values));
        return values;
    }

    private static Block blockOf(int[] ids, long[] first, long[] second) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, ids.length);
        batch.resize(ids.length);
        System.arraycopy(first, 0, batch.longs(2), 0, ids.length);
        System.arraycopy(second, 0, batch.longs(3), 0, ids.length);
        return Block.of(1, batch, ids);
    }

    private static final class FourReadings implements KeyTable {
        final Block block = blockOf(new int[] {3, 1, 0, 2}, new long[] {-4, 6, 6, 900}, new long[] {2, 0, 3, -3});

        @Override
        public int idLimit() {
            return 4;
        }

        @Override
        public long longPart(int id, int keyPosition) {
            return id * 10L;
        }

        @Override
        public String stringPart(int id, int keyPosition) {
            throw new IllegalArgumentException("the key is a number");
        }
    }
}
