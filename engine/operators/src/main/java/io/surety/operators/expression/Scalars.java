package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Literal;
import io.surety.query.plan.Operator;
import io.surety.query.plan.WindowAggregate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What is the same for every row of a slide: its window_end, in epoch seconds, and the values of its globals.
 *
 * @param failures by number, the globals that fail wherever they are used
 */
public record Scalars(long windowEnd, List<@Nullable Long> globals, Map<Integer, Failed> failures) {
    private static final Evaluator ONE_ROW = new Evaluator(1, input -> {
        throw new IllegalArgumentException(input + " is not a scalar");
    });

    public Scalars(long windowEnd, List<@Nullable Long> globals) {
        this(windowEnd, globals, Map.of());
    }

    /** Replaces every part that no row affects by its value. A part that fails is kept, to fail where it is used. */
    public Expression bind(Expression expression) {
        Expression asked = failures.isEmpty() ? expression : expression.rewrite(this::withFailedGlobalsPresent);
        return asked.rewrite(part -> switch (part) {
            case Expression.Global(int index, ColumnType type) -> {
                Failed failure = failures.get(index);
                yield failure == null ? new Literal(globals.get(index), null, type) : failing(failure, type);
            }
            case Expression.WindowEnd _ -> Literal.of(Math.multiplyExact(windowEnd, 1000), part.type());
            case Call call when !call.readsInput() -> fold(call);
            default -> part;
        });
    }

    /** The value, in row 0, of an expression that reads no row. */
    public Vector evaluate(Expression expression) {
        return ONE_ROW.evaluate(bind(expression));
    }

    /**
     * The threshold of a QUANTILE_EXCEEDS aggregate: the highest value of its measure's type that does not exceed the
     * bound. Null if the bound is null or fails. The plan's stages deal with a bound that every
     * value exceeds, for which this is the lowest long.
     */
    public @Nullable Long threshold(WindowAggregate aggregate) {
        WindowAggregate.Bound bound = Objects.requireNonNull(aggregate.bound());
        ColumnType type = Objects.requireNonNull(aggregate.measure().value()).type();
        if (!(bind(bound.value()) instanceof Literal limit) || limit.number() == null) {
            return null;
        }
        long number = limit.number();
        if (!Numbers.isDouble(limit.type()) && limit.type().scale() == type.scale()) {
            return bound.inclusive() && number > Long.MIN_VALUE ? number - 1 : number;
        }
        // Asking the comparison itself keeps the threshold true to it, whatever rounding it involves.
        LongPredicate exceeds = value -> exceeds(Literal.of(value, type), limit, bound.inclusive());
        double estimate = Numbers.isDouble(limit.type())
                ? Double.longBitsToDouble(number)
                : Numbers.toDouble(number, limit.type().scale());
        long near = Math.clamp(
                Math.round(estimate * (double) Numbers.powerOfTen(type.scale())),
                Long.MIN_VALUE + 1,
                Long.MAX_VALUE - 1);
        boolean nearExceeds = exceeds.test(near);
        if (nearExceeds != exceeds.test(nearExceeds ? near - 1 : near + 1)) {
            return nearExceeds ? near - 1 : near;
        }
        long highest = Long.MIN_VALUE;
        for (int bit = 63; bit >= 0; bit--) {
            if (!exceeds.test(highest + (1L << bit))) {
                highest += 1L << bit;
            }
        }
        return highest;
    }

    /** A plan asks whether an aggregate is null to learn if its window has readings, and one that failed had some. */
    private Expression withFailedGlobalsPresent(Expression part) {
        return part instanceof Call call
                        && call.operator() == Operator.IS_NULL
                        && call.operands().getFirst() instanceof Expression.Global global
                        && failures.containsKey(global.index())
                ? Literal.of(0, ColumnType.BOOLEAN)
                : part;
    }

    private static Expression failing(Failed failed, ColumnType type) {
        if (failed.sum() != null) {
            return new Literal(null, failed.sum().toString(), type);
        }
        Literal lowest = Literal.of(Long.MIN_VALUE, ColumnType.BIGINT);
        Literal divisor = Literal.of(failed.failure() == Failure.OVERFLOW ? -1 : 0, ColumnType.BIGINT);
        Call quotient = Call.of(Operator.DIVIDE, ColumnType.BIGINT, lowest, divisor);
        return Expression.when(Call.of(Operator.IS_NULL, ColumnType.BOOLEAN, quotient), Literal.ofNull(type));
    }

    private static boolean exceeds(Literal value, Literal limit, boolean inclusive) {
        Expression compared = Numbers.isDouble(limit.type()) ? Call.of(Operator.CAST, ColumnType.DOUBLE, value) : value;
        Operator operator = inclusive ? Operator.GREATER_OR_EQUAL : Operator.GREATER;
        return ONE_ROW.evaluate(Call.of(operator, ColumnType.BOOLEAN, compared, limit))
                .isTrue(0);
    }

    private static Expression fold(Call call) {
        Vector value = ONE_ROW.evaluate(call);
        if (!value.hasValue(0)) {
            return value.failure(0) == null ? Literal.ofNull(call.type()) : call;
        }
        return value.isText()
                ? new Literal(null, value.texts()[0], call.type())
                : Literal.of(value.numbers()[0], call.type());
    }
}
