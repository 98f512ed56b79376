package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression.Call;

/** The comparison operators. Exact numbers of different scales are compared exactly, and cannot overflow. */
final class Comparison {
    private Comparison() {}

    static Vector apply(Call call, Vector left, Vector right) {
        // One bit for each outcome that satisfies the operator: less, equal, greater.
        int satisfying = switch (call.operator()) {
            case LESS -> 0b001;
            case EQUAL -> 0b010;
            case LESS_OR_EQUAL -> 0b011;
            case GREATER -> 0b100;
            case NOT_EQUAL -> 0b101;
            case GREATER_OR_EQUAL -> 0b110;
            default -> throw new IllegalArgumentException(call.operator() + " is no comparison");
        };
        Vector result = Vector.allocate(call.type(), left.size()).inherit(left).inherit(right);
        long[] out = result.numbers();
        ColumnType type = call.operands().getFirst().type();
        int scaleGap = call.operands().getLast().type().scale() - type.scale();
        if (left.isText()) {
            for (int row = 0; row < out.length; row++) {
                out[row] = result.hasValue(row) ? Integer.signum(left.texts()[row].compareTo(right.texts()[row])) : 0;
            }
        } else {
            compareNumbers(type, left.numbers(), right.numbers(), scaleGap, out);
        }
        for (int row = 0; row < out.length; row++) {
            out[row] = (satisfying >> ((int) out[row] + 1)) & 1;
        }
        return result;
    }

    private static void compareNumbers(ColumnType type, long[] left, long[] right, int scaleGap, long[] out) {
        long factor = Numbers.powerOfTen(Math.abs(scaleGap));
        for (int row = 0; row < out.length; row++) {
            if (scaleGap == 0) {
                out[row] = Long.compare(Numbers.sortable(left[row], type), Numbers.sortable(right[row], type));
            } else if (scaleGap > 0) {
                out[row] = compareScaled(left[row], factor, right[row]);
            } else {
                out[row] = -compareScaled(right[row], factor, left[row]);
            }
        }
    }

    private static int compareScaled(long coarse, long factor, long fine) {
        return Numbers.productFits(coarse, factor) ? Long.compare(coarse * factor, fine) : Long.signum(coarse);
    }
}
