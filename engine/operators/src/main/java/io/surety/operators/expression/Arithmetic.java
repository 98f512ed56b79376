package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Operator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** The numeric operators. A row whose result does not fit its type fails. */
final class Arithmetic {
    private final Operator operator;
    private final ColumnType type;
    private final ColumnType leftType;
    private final int rightScale;
    private final Vector result;

    private Arithmetic(Call call, Vector result) {
        this.operator = call.operator();
        this.type = call.type();
        this.leftType = call.operands().getFirst().type();
        this.rightScale = call.operands().getLast().type().scale();
        this.result = result;
    }

    /** An operator with one operand gets it as both {@code left} and {@code right}. */
    static Vector apply(Call call, Vector left, Vector right) {
        Vector result = Vector.allocate(call.type(), left.size()).inherit(left).inherit(right);
        new Arithmetic(call, result).fill(left.numbers(), right.numbers());
        boolean converts = call.operator() == Operator.CAST;
        if (!left.allValues() && Numbers.isDouble(call.type()) && (converts || call.operator() == Operator.DIVIDE)) {
            int scale = call.operands().getFirst().type().scale();
            for (int row = 0; row < left.size(); row++) {
                BigInteger sum = left.wideSum(row);
                long divisor = converts ? 1 : right.hasValue(row) ? right.numbers()[row] : 0;
                if (sum != null && divisor != 0) {
                    result.numbers()[row] = Numbers.bits(Numbers.quotient(new BigDecimal(sum, scale), divisor));
                    result.setState(row, Vector.VALUE);
                }
            }
        }
        return result;
    }

    private void fill(long[] left, long[] right) {
        long[] out = result.numbers();
        boolean divides = operator == Operator.DIVIDE || operator == Operator.REMAINDER;
        for (int row = 0; row < out.length; row++) {
            if (!result.hasValue(row)) {
                continue;
            }
            if (divides && right[row] == 0) {
                result.setState(row, Vector.DIVISION_BY_ZERO);
                continue;
            }
            try {
                out[row] = Numbers.isDouble(type) ? approximate(left[row], right[row]) : exact(left[row], right[row]);
            } catch (ArithmeticException overflow) {
                result.setState(row, Vector.OVERFLOW);
            }
        }
    }

    private long exact(long left, long right) {
        return switch (operator) {
            case ADD, SUBTRACT, REMAINDER ->
                leftType.scale() == rightScale ? ofOneScale(left, right) : ofTwoScales(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
            case DIVIDE ->
                type.kind() == ColumnType.Kind.BIGINT ? Math.divideExact(left, right) : divideDecimals(left, right);
            case ABS -> Math.absExact(left);
            case FLOOR -> Math.floorDiv(left, Numbers.powerOfTen(leftType.scale()));
            case CEIL -> Math.ceilDiv(left, Numbers.powerOfTen(leftType.scale()));
            case CAST -> withinPrecision(rescale(left));
            default -> throw new IllegalArgumentException(operator + " is not arithmetic");
        };
    }

    private long ofOneScale(long left, long right) {
        return switch (operator) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            default -> left % right;
        };
    }

    /** The result may fit where the coarser operand, at the finer scale, does not. */
    private long ofTwoScales(long left, long right) {
        long leftFactor = Numbers.powerOfTen(type.scale() - leftType.scale());
        long rightFactor = Numbers.powerOfTen(type.scale() - rightScale);
        if (Numbers.productFits(left, leftFactor) && Numbers.productFits(right, rightFactor)) {
            return ofOneScale(left * leftFactor, right * rightFactor);
        }
        BigDecimal first = BigDecimal.valueOf(left, leftType.scale());
        BigDecimal second = BigDecimal.valueOf(right, rightScale);
        return unscaled(
                switch (operator) {
                    case ADD -> first.add(second);
                    case SUBTRACT -> first.subtract(second);
                    default -> first.remainder(second);
                });
    }

    private long approximate(long leftBits, long rightBits) {
        double left = Double.longBitsToDouble(leftBits);
        double right = Double.longBitsToDouble(rightBits);
        double value = switch (operator) {
            case ADD -> left + right;
            case SUBTRACT -> left - right;
            case MULTIPLY -> left * right;
            case DIVIDE ->
                Numbers.isDouble(leftType) ? left / right : Numbers.quotient(leftBits, leftType.scale(), rightBits);
            case REMAINDER -> left % right;
            case ABS -> Math.abs(left);
            case FLOOR -> Math.floor(left);
            case CEIL -> Math.ceil(left);
            case CAST -> Numbers.isDouble(leftType) ? left : Numbers.toDouble(leftBits, leftType.scale());
            default -> throw new IllegalArgumentException(operator + " is not arithmetic");
        };
        if (!Double.isFinite(value)) {
            throw new ArithmeticException();
        }
        return Numbers.bits(value);
    }

    private long divideDecimals(long left, long right) {
        int shift = type.scale() - leftType.scale() + rightScale;
        if (shift >= 0 && shift < Expression.FULL_PRECISION && Numbers.productFits(left, Numbers.powerOfTen(shift))) {
            return divideRounding(left * Numbers.powerOfTen(shift), right);
        }
        return unscaled(BigDecimal.valueOf(left, leftType.scale())
                .divide(BigDecimal.valueOf(right, rightScale), type.scale(), RoundingMode.HALF_UP));
    }

    private long rescale(long number) {
        if (Numbers.isDouble(leftType)) {
            return unscaled(BigDecimal.valueOf(Double.longBitsToDouble(number)));
        }
        int shift = type.scale() - leftType.scale();
        return shift >= 0
                ? Math.multiplyExact(number, Numbers.powerOfTen(shift))
                : divideRounding(number, Numbers.powerOfTen(-shift));
    }

    private long unscaled(BigDecimal value) {
        return value.setScale(type.scale(), RoundingMode.HALF_UP)
                .unscaledValue()
                .longValueExact();
    }

    private long withinPrecision(long unscaled) {
        if (type.kind() == ColumnType.Kind.DECIMAL
                && type.precision() < Expression.FULL_PRECISION
                && Math.absExact(unscaled) >= Numbers.powerOfTen(type.precision())) {
            throw new ArithmeticException();
        }
        return unscaled;
    }

    /** Rounds half away from zero. Magnitudes are compared unsigned, so that the lowest long is no exception. */
    private static long divideRounding(long dividend, long divisor) {
        long quotient = Math.divideExact(dividend, divisor);
        boolean halfOrMore = Long.compareUnsigned(Math.abs(dividend % divisor) << 1, Math.abs(divisor)) >= 0;
        return halfOrMore ? quotient + ((dividend ^ divisor) < 0 ? -1 : 1) : quotient;
    }
}
