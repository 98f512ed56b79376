package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import io.surety.protocol.NullCodes;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Constants;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Expression.Literal;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Evaluates expressions over the columns of some rows. Globals must be bound first, by {@link Scalars}. */
public final class Evaluator {
    private final int size;
    private final Function<Input, Vector> columns;

    public Evaluator(int size, Function<Input, Vector> columns) {
        this.size = size;
        this.columns = columns;
    }

    public Vector evaluate(Expression expression) {
        return switch (expression) {
            case Input input -> columns.apply(input);
            case Literal literal -> Vector.repeat(literal, size);
            case Call call -> call(call);
            // IN looks its values up in the set itself.
            case Constants set -> Vector.allocate(set.type(), 0);
            case Expression.LocalPart part -> Vector.allocate(part.type(), 0);
            case Expression.Global _, Expression.WindowEnd _ ->
                throw new IllegalArgumentException(expression + " is not bound");
        };
    }

    private Vector call(Call call) {
        List<Vector> operands = call.operands().stream().map(this::evaluate).toList();
        Vector first = operands.getFirst();
        Vector last = operands.getLast();
        return switch (call.operator()) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, ABS, FLOOR, CEIL, CAST ->
                Arithmetic.apply(call, first, last);
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                Comparison.apply(call, first, last);
            case IN -> among(first, (Constants) call.operands().getLast());
            case LOCAL -> local(first, (Expression.LocalPart) call.operands().getLast());
            case AND -> connect(first, last, 0);
            case OR -> connect(first, last, 1);
            case NOT -> not(first);
            case DECODE -> decode(first);
            case SORTABLE -> sortable(first);
            case IS_NULL -> isNull(first);
            case CASE ->
                isFilter(call, first, operands.get(1))
                        ? operands.get(1).onlyWhere(first)
                        : choose(Vector.allocate(call.type(), size), first, operands.get(1), last);
            case COALESCE -> choose(Vector.allocate(call.type(), size), isNull(first), last, first);
        };
    }

    /** A WHERE makes such a CASE of every measure. */
    private static boolean isFilter(Call call, Vector condition, Vector then) {
        return condition.allValues()
                && then.allValues()
                && call.operands().getLast().equals(Literal.ofNull(call.type()));
    }

    private Vector among(Vector values, Constants set) {
        Vector result = booleans().inherit(values);
        for (int row = 0; row < size; row++) {
            if (values.hasValue(row)) {
                int index = values.isText()
                        ? Collections.binarySearch(set.texts(), values.texts()[row])
                        : Collections.binarySearch(set.numbers(), values.numbers()[row]);
                result.numbers()[row] = index >= 0 ? 1 : 0;
            }
        }
        return result;
    }

    /** A block's readings are all of one second, so the zone is asked once for them. */
    private Vector local(Vector times, Expression.LocalPart part) {
        Vector result = Vector.allocate(ColumnType.BIGINT, size).inherit(times);
        long lastSecond = Long.MIN_VALUE;
        long value = 0;
        for (int row = 0; row < size; row++) {
            if (times.hasValue(row)) {
                long second = Math.floorDiv(times.numbers()[row], 1000);
                value = second == lastSecond ? value : part.at(second);
                lastSecond = second;
                result.numbers()[row] = value;
            }
        }
        return result;
    }

    /** AND and OR: one operand with the deciding value settles the row, whatever the other is. */
    private Vector connect(Vector left, Vector right, long deciding) {
        Vector result = booleans().inherit(left).inherit(right);
        for (int row = 0; row < size; row++) {
            boolean decided = (left.hasValue(row) && left.numbers()[row] == deciding)
                    || (right.hasValue(row) && right.numbers()[row] == deciding);
            result.numbers()[row] = decided ? deciding : 1 - deciding;
            if (decided) {
                result.setState(row, Vector.VALUE);
            }
        }
        return result;
    }

    private Vector not(Vector operand) {
        Vector result = booleans().inherit(operand);
        for (int row = 0; row < size; row++) {
            result.numbers()[row] = operand.numbers()[row] ^ 1;
        }
        return result;
    }

    private Vector decode(Vector codes) {
        Vector result = Vector.allocate(ColumnType.BIGINT, size).inherit(codes);
        for (int row = 0; row < size; row++) {
            long value = NullCodes.valueOf(codes.numbers()[row]);
            if (value != NullCodes.NULL) {
                result.numbers()[row] = value;
            } else if (result.hasValue(row)) {
                result.setNull(row);
            }
        }
        return result;
    }

    private Vector sortable(Vector operand) {
        Vector result = Vector.allocate(ColumnType.BIGINT, size).inherit(operand);
        for (int row = 0; row < size; row++) {
            result.numbers()[row] = Numbers.sortable(operand.numbers()[row], ColumnType.DOUBLE);
        }
        return result;
    }

    private Vector isNull(Vector operand) {
        Vector result = booleans();
        for (int row = 0; row < size; row++) {
            if (operand.state(row) == Vector.NULL) {
                result.numbers()[row] = 1;
            } else {
                result.setState(row, operand.state(row));
            }
        }
        return result;
    }

    private Vector choose(Vector result, Vector condition, Vector then, Vector otherwise) {
        for (int row = 0; row < size; row++) {
            if (condition.state(row) > Vector.NULL) {
                result.setState(row, condition.state(row));
            } else {
                result.copy(row, condition.isTrue(row) ? then : otherwise);
            }
        }
        return result;
    }

    private Vector booleans() {
        return Vector.of(new long[size], size);
    }
}
