package io.surety.operators.counts;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Buffers;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.storage.block.Block;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ValueCutTest {
    private static final ColumnType NUMBER = ColumnType.BIGINT;
    private static final ColumnType TENTHS = ColumnType.decimal(18, 1);
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("id", NUMBER),
                    new Column("whole", NUMBER),
                    new Column("tenths", TENTHS)),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            0,
            0,
            0);
    private static final Expression KEY = new Expression.Input(1, NUMBER);
    private static final List<Expression> COLUMNS =
            List.of(new Expression.Input(2, NUMBER), new Expression.Input(3, TENTHS));
    private static final List<Operator> BOUNDS =
            List.of(Operator.LESS, Operator.LESS_OR_EQUAL, Operator.EQUAL, Operator.GREATER_OR_EQUAL, Operator.GREATER);

    @ParameterizedTest
    @EnumSource
    void aCutHasTheBytesOfAPassWithItsFilter(ValueMix mix) {
        int cuts = 0;
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            long[] values = new long[1 + random.nextInt(4_000 >> seed % 10)];
            Arrays.setAll(values, _ -> mix.next(random, 1));
            Block block = blockOf(values);
            Expression column = COLUMNS.get(random.nextInt(2));
            Measure measure = new Measure(
                    column,
                    Expression.both(
                            bound(column, values, random),
                            random.nextBoolean() ? bound(column, values, random) : null));
            ValueCut cut = ValueCut.of(measure, SCHEMA);
            if (cut != null) {
                cuts++;
                assertThat(cut.from(count(cut.whole(), block)))
                        .as("%s", measure)
                        .isEqualTo(count(measure, block));
            } else {
                assertThat(count(measure, block)).as("%s", measure).isNull();
            }
        }
        assertThat(cuts).isGreaterThan(100);
    }

    @Test
    void otherFiltersNeedTheirOwnPass() {
        Expression value = COLUMNS.getFirst();
        Expression five = Expression.Literal.of(5, NUMBER);
        Expression above = test(Operator.GREATER, value, five);
        assertThat(List.of(
                        new Measure(value, null),
                        new Measure(null, above),
                        new Measure(COLUMNS.getLast(), above),
                        new Measure(KEY, test(Operator.GREATER, KEY, five)),
                        new Measure(value, test(Operator.NOT_EQUAL, value, five)),
                        new Measure(value, test(Operator.GREATER, value, KEY)),
                        new Measure(value, test(Operator.GREATER, value, Expression.Literal.ofNull(NUMBER))),
                        new Measure(value, test(Operator.OR, above, test(Operator.LESS, value, five))),
                        new Measure(value, test(Operator.AND, above, test(Operator.LESS, KEY, five)))))
                .allMatch(measure -> ValueCut.of(measure, SCHEMA) == null);
    }

    /** At or beside one of the values, and perhaps of another scale. */
    private static Expression bound(Expression column, long[] values, SplittableRandom random) {
        int scale = random.nextInt(3);
        long near = values[random.nextInt(values.length)];
        near = scale > column.type().scale() ? near * 10 : scale < column.type().scale() ? near / 10 : near;
        Expression literal = Expression.Literal.of(
                near + random.nextInt(-1, 2), scale == 0 ? NUMBER : ColumnType.decimal(18, scale));
        Operator operator = BOUNDS.get(random.nextInt(BOUNDS.size()));
        return random.nextBoolean() ? test(operator, column, literal) : test(operator, literal, column);
    }

    private static Expression test(Operator operator, Expression left, Expression right) {
        return Expression.Call.of(operator, ColumnType.BOOLEAN, left, right);
    }

    private static byte[] count(Measure measure, Block block) {
        return SlideCounts.of(measure, SCHEMA, block, null, new Buffers());
    }

    private static Block blockOf(long[] values) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, values.length);
        batch.resize(values.length);
        System.arraycopy(values, 0, batch.longs(2), 0, values.length);
        System.arraycopy(values, 0, batch.longs(3), 0, values.length);
        return Block.of(1, batch, IntStream.range(0, values.length).toArray());
    }
}
