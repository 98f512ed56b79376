package io.surety.operators.counts;

import io.surety.operators.expression.Readings;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * A measure whose filter only bounds its own value, as in {@code load > 5}. Its counts are cut from those of the whole
 * column, so any number of such filters share one pass over a block.
 *
 * @param whole the same measure with no filter
 * @param least the lowest value that passes
 * @param most the highest
 */
public record ValueCut(Measure whole, long least, long most) {
    private static final BigDecimal LOWEST = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal HIGHEST = BigDecimal.valueOf(Long.MAX_VALUE);

    /** Null for any other measure. */
    public static @Nullable ValueCut of(Measure measure, StreamSchema schema) {
        Measure whole = new Measure(measure.value(), null);
        return measure.filter() == null || Readings.plainColumnOf(whole, schema) < 0
                ? null
                : new ValueCut(whole, Long.MIN_VALUE, Long.MAX_VALUE).narrowedBy(measure.filter());
    }

    /** The same bytes as counting the readings that pass would give. */
    public byte @Nullable [] from(byte[] wholeCounts) {
        CountsWriter writer = new CountsWriter(wholeCounts.length);
        CountsReader reader = new CountsReader(wholeCounts);
        Pairs pairs = new Pairs();
        for (reader.advanceTo(Buckets.of(least)); reader.bucket() <= Buckets.of(most); reader.advance()) {
            int bucket = reader.bucket();
            if (least <= Buckets.lowest(bucket) && Buckets.highest(bucket) <= most) {
                writer.copy(reader);
                continue;
            }
            reader.appendPairsTo(pairs);
            keepPassing(Buckets.lowest(bucket), pairs);
            if (pairs.size > 0) {
                writer.drain(bucket, pairs);
            }
        }
        return writer.isEmpty() ? null : writer.toBytes();
    }

    private void keepPassing(long lowest, Pairs pairs) {
        int kept = 0;
        for (int i = 0; i < pairs.size; i++) {
            long value = lowest + pairs.offsets[i];
            if (least <= value && value <= most) {
                pairs.offsets[kept] = pairs.offsets[i];
                pairs.counts[kept++] = pairs.counts[i];
            }
        }
        pairs.size = kept;
    }

    private @Nullable ValueCut narrowedBy(Expression filter) {
        if (!(filter instanceof Expression.Call call) || call.operands().size() != 2) {
            return null;
        }
        Expression left = call.operands().getFirst();
        Expression right = call.operands().getLast();
        if (call.operator() == Operator.AND) {
            ValueCut first = narrowedBy(left);
            return first == null ? null : first.narrowedBy(right);
        }
        boolean valueFirst = left.equals(whole.value());
        Expression value = valueFirst ? left : right;
        if (!value.equals(whole.value())
                || !((valueFirst ? right : left) instanceof Expression.Literal literal)
                || literal.number() == null
                || !Expression.isExact(value.type())
                || !Expression.isExact(literal.type())) {
            return null;
        }
        BigDecimal bound = BigDecimal.valueOf(literal.number(), literal.type().scale())
                .movePointRight(value.type().scale());
        BigDecimal down = bound.setScale(0, RoundingMode.FLOOR);
        BigDecimal up = bound.setScale(0, RoundingMode.CEILING);
        BigDecimal above = down.add(BigDecimal.ONE);
        BigDecimal below = up.subtract(BigDecimal.ONE);
        return switch (call.operator()) {
            case GREATER -> valueFirst ? within(above, HIGHEST) : within(LOWEST, below);
            case GREATER_OR_EQUAL -> valueFirst ? within(up, HIGHEST) : within(LOWEST, down);
            case LESS -> valueFirst ? within(LOWEST, below) : within(above, HIGHEST);
            case LESS_OR_EQUAL -> valueFirst ? within(LOWEST, down) : within(up, HIGHEST);
            case EQUAL -> within(up, down);
            default -> null;
        };
    }

    /** Null where no value could pass. */
    private @Nullable ValueCut within(BigDecimal from, BigDecimal through) {
        BigDecimal low = from.max(BigDecimal.valueOf(least));
        BigDecimal high = through.min(BigDecimal.valueOf(most));
        return low.compareTo(high) > 0 ? null : new ValueCut(whole, low.longValueExact(), high.longValueExact());
    }
}
