package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ColumnType.Kind;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Literal;
import io.surety.query.plan.Operator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds well-typed expressions. These are the typing rules; Calcite's derived types are not used. */
public final class Terms {
    static final int MAX_SCALE = 18;

    private static final int LEAST_QUOTIENT_SCALE = 6;

    // Names are replaced by their definitions, so without these a chain of subqueries could double the size each time.
    private static final int MAX_TERMS = 5000;
    private static final int MAX_DEPTH = 100;

    private Terms() {}

    public static Expression not(Expression operand) {
        return logic(Operator.NOT, operand);
    }

    public static Expression logic(Operator operator, Expression... operands) {
        return new Call(
                operator,
                List.of(operands).stream()
                        .map(part -> cast(part, ColumnType.BOOLEAN))
                        .toList(),
                ColumnType.BOOLEAN);
    }

    static Expression isNull(Expression operand) {
        return Call.of(Operator.IS_NULL, ColumnType.BOOLEAN, operand);
    }

    /** Both conditions, where the second cannot fail a row that the first leaves out. */
    public static @Nullable Expression andThen(@Nullable Expression first, @Nullable Expression second) {
        return second != null && second.canFail() ? Expression.when(first, second) : Expression.both(first, second);
    }

    public static Expression compare(Operator operator, Expression left, Expression right) {
        if (isExact(left.type()) && isExact(right.type())) {
            return Call.of(operator, ColumnType.BOOLEAN, left, right);
        }
        ColumnType common = commonType(left, right);
        return Call.of(operator, ColumnType.BOOLEAN, cast(left, common), cast(right, common));
    }

    static Expression arithmetic(Operator operator, Expression left, Expression right) {
        ColumnType common = numeric(commonType(left, right));
        boolean rescales = operator == Operator.MULTIPLY || operator == Operator.DIVIDE;
        if (common.kind() != Kind.DECIMAL || !rescales) {
            ColumnType type = Expression.widen(common);
            // Exact operands keep their scales: at the result's, one might overflow where the result does not.
            return isExact(left.type()) && isExact(right.type())
                    ? Call.of(operator, type, left, right)
                    : Call.of(operator, type, coerce(left, type), coerce(right, type));
        }
        int scale = operator == Operator.MULTIPLY
                ? left.type().scale() + right.type().scale()
                : Math.max(LEAST_QUOTIENT_SCALE, common.scale());
        return Call.of(operator, decimal(scale), left, right);
    }

    static Expression negate(Expression operand) {
        return arithmetic(Operator.SUBTRACT, Literal.of(0, ColumnType.BIGINT), operand);
    }

    /** Turns the order of values round, and is its own inverse. Unlike negation, it takes the lowest long. */
    static Expression mirror(Expression value) {
        ColumnType type = Expression.widen(value.type());
        return type.equals(ColumnType.DOUBLE)
                ? negate(value)
                : Call.of(Operator.SUBTRACT, type, Literal.of(-1, type), value);
    }

    public static Expression choose(Expression condition, Expression then, Expression otherwise) {
        ColumnType type = commonType(then, otherwise);
        return Call.of(
                Operator.CASE, type, cast(condition, ColumnType.BOOLEAN), coerce(then, type), coerce(otherwise, type));
    }

    static Expression coalesce(Expression first, Expression second) {
        if (first instanceof Expression.WindowEnd || first.equals(second) || second.isOrIsNull(first)) {
            return first;
        }
        ColumnType type = commonType(first, second);
        return Call.of(Operator.COALESCE, type, coerce(first, type), coerce(second, type));
    }

    public static Expression cast(Expression value, ColumnType type) {
        if (value.type().equals(type)) {
            return value;
        }
        if (isNullLiteral(value)) {
            return Literal.ofNull(type);
        }
        if (!isNumeric(value.type()) || !isNumeric(type)) {
            throw new Refusal(value.type().kind() + " cannot be converted to " + type.kind());
        }
        return Call.of(Operator.CAST, type, value);
    }

    /** An exact number as a constant of the given scale. */
    static Literal exact(BigDecimal number, int scale) {
        ColumnType type = scale == 0 ? ColumnType.BIGINT : decimal(scale);
        BigInteger unscaled = number.setScale(scale).unscaledValue();
        if (unscaled.bitLength() > 63) {
            throw new Refusal(number + " does not fit 64 bits");
        }
        return Literal.of(unscaled.longValue(), type);
    }

    /** The type of a computed DECIMAL. */
    static ColumnType decimal(int scale) {
        if (scale > MAX_SCALE) {
            throw new Refusal("this needs " + scale + " decimal places, and the limit is " + MAX_SCALE
                    + "; CAST to DOUBLE or to fewer places");
        }
        return ColumnType.decimal(Expression.FULL_PRECISION, scale);
    }

    static ColumnType numeric(ColumnType type) {
        if (!isNumeric(type)) {
            throw new Refusal("a number is needed here, not a " + type.kind());
        }
        return type;
    }

    static boolean isExact(ColumnType type) {
        return Expression.isExact(type);
    }

    static void checkSize(@Nullable Expression expression) {
        Effort.requireTime();
        if (expression != null) {
            countTerms(expression, 0);
        }
    }

    private static int countTerms(Expression expression, int depth) {
        int terms = expression instanceof Expression.Constants set
                ? set.numbers().size() + set.texts().size()
                : 1;
        if (expression instanceof Call call) {
            for (Expression operand : call.operands()) {
                terms += countTerms(operand, depth + 1);
            }
        }
        if (terms > MAX_TERMS || depth > MAX_DEPTH) {
            throw new Refusal("an expression may have " + MAX_TERMS + " terms, nested " + MAX_DEPTH + " deep");
        }
        return terms;
    }

    private static boolean isNumeric(ColumnType type) {
        return isExact(type) || type.kind() == Kind.DOUBLE;
    }

    private static boolean isNullLiteral(Expression value) {
        return value.equals(Literal.ofNull(value.type()));
    }

    /** Converts to a type that is at least as wide. Exact numbers of one scale are held alike, and need nothing. */
    private static Expression coerce(Expression value, ColumnType type) {
        if (!isExact(value.type()) || !isExact(type) || isNullLiteral(value)) {
            return cast(value, type);
        }
        if (value.type().scale() == type.scale()) {
            return value;
        }
        if (value instanceof Literal literal && literal.number() != null) {
            return exact(BigDecimal.valueOf(literal.number(), literal.type().scale()), type.scale());
        }
        return cast(value, type);
    }

    private static ColumnType commonType(Expression left, Expression right) {
        ColumnType first = left.type();
        ColumnType second = right.type();
        if (first.equals(second)) {
            return first;
        }
        if (isExact(first) && isExact(second)) {
            return decimal(Math.max(first.scale(), second.scale()));
        }
        if (isNumeric(first) && isNumeric(second)) {
            return ColumnType.DOUBLE;
        }
        if (left.equals(Literals.NULL) || right.equals(Literals.NULL)) {
            return left.equals(Literals.NULL) ? second : first;
        }
        throw new Refusal(first.kind() + " and " + second.kind() + " do not go together");
    }
}
