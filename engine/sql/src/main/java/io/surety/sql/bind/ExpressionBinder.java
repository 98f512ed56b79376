package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Literal;
import io.surety.query.plan.Operator;
import java.util.Locale;
import java.util.function.Function;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;

/** Turns SQL's scalar operators into expressions. */
final class ExpressionBinder {
    private final Consumed consumed;
    private final Function<SqlNode, @Nullable Expression> leaves;

    /** Takes the meaning of columns and aggregates from {@code leaves}, which gives null for any other node. */
    ExpressionBinder(Consumed consumed, Function<SqlNode, @Nullable Expression> leaves) {
        this.consumed = consumed;
        this.leaves = leaves;
    }

    Expression bind(SqlNode node) {
        try {
            Expression bound = leaves.apply(consumed.node(node));
            if (bound != null) {
                Effort.spendOn(bound);
            } else {
                bound = switch (node) {
                    case SqlLiteral literal -> Literals.of(literal);
                    case SqlCall call -> call(call);
                    case SqlNodeList _ -> throw new Refusal("a list in parentheses is not supported here");
                    default -> throw new Refusal(node + " is not supported");
                };
            }
            Terms.checkSize(bound);
            return bound;
        } catch (Refusal refusal) {
            throw refusal.orAt(node);
        }
    }

    Expression condition(SqlNode node) {
        return Terms.cast(bind(node), ColumnType.BOOLEAN);
    }

    private Expression call(SqlCall call) {
        return switch (call.getKind()) {
            case PLUS -> sum(Operator.ADD, call.operand(0), call.operand(1));
            case MINUS -> sum(Operator.SUBTRACT, call.operand(0), call.operand(1));
            case TIMES -> Terms.arithmetic(Operator.MULTIPLY, operand(call, 0), operand(call, 1));
            case DIVIDE -> Terms.arithmetic(Operator.DIVIDE, operand(call, 0), operand(call, 1));
            case MOD -> Terms.arithmetic(Operator.REMAINDER, operand(call, 0), operand(call, 1));
            case AS -> {
                consumed.node(call.operand(1));
                yield operand(call, 0);
            }
            case PLUS_PREFIX -> operand(call, 0);
            case MINUS_PREFIX -> Terms.negate(operand(call, 0));
            case EQUALS -> compare(Operator.EQUAL, call);
            case NOT_EQUALS -> compare(Operator.NOT_EQUAL, call);
            case LESS_THAN -> compare(Operator.LESS, call);
            case LESS_THAN_OR_EQUAL -> compare(Operator.LESS_OR_EQUAL, call);
            case GREATER_THAN -> compare(Operator.GREATER, call);
            case GREATER_THAN_OR_EQUAL -> compare(Operator.GREATER_OR_EQUAL, call);
            case AND -> Terms.logic(Operator.AND, operand(call, 0), operand(call, 1));
            case OR -> Terms.logic(Operator.OR, operand(call, 0), operand(call, 1));
            case NOT -> Terms.not(operand(call, 0));
            case IS_NULL -> Terms.isNull(operand(call, 0));
            case IS_NOT_NULL -> Terms.not(Terms.isNull(operand(call, 0)));
            case IS_TRUE -> isTrue(operand(call, 0));
            case IS_NOT_TRUE -> Terms.not(isTrue(operand(call, 0)));
            case IS_FALSE -> isTrue(Terms.not(operand(call, 0)));
            case IS_NOT_FALSE -> Terms.not(isTrue(Terms.not(operand(call, 0))));
            case BETWEEN -> between(call);
            case IN -> in(call);
            case NOT_IN -> Terms.not(in(call));
            case CASE -> choose((SqlCase) call);
            case COALESCE ->
                call.getOperandList().stream()
                        .map(this::bind)
                        .reduce(Terms::coalesce)
                        .orElseThrow();
            case NULLIF -> Terms.choose(compare(Operator.EQUAL, call), Literals.NULL, operand(call, 0));
            case CAST -> cast(call);
            case FLOOR -> whole(Operator.FLOOR, operand(call, 0));
            case CEIL -> whole(Operator.CEIL, operand(call, 0));
            case TIMESTAMP_DIFF -> timestampDifference(call);
            case SELECT, SCALAR_QUERY, EXISTS, WITH -> throw subquery();
            case OVER -> throw new Refusal("OVER is not supported; group by window_end instead");
            default -> function(call);
        };
    }

    private Expression function(SqlCall call) {
        String name = call.getOperator().getName().toUpperCase(Locale.ROOT);
        if (call.getOperator().equals(TimeZones.EXTRACT)) {
            call.getOperandList().subList(1, call.operandCount()).forEach(consumed::node);
            return TimeZones.partOf(call).of(Terms.cast(operand(call, 0), ColumnType.TIMESTAMP));
        }
        if (name.equals("ABS")) {
            Expression value = operand(call, 0);
            return Call.of(Operator.ABS, Terms.numeric(value.type()), value);
        }
        if (name.equals("ROUND")) {
            int places = call.operandCount() == 1
                    ? 0
                    : Literals.wholeNumber(consumed.node(call.operand(1)), Terms.MAX_SCALE);
            Expression value = operand(call, 0);
            boolean unchanged = Terms.isExact(value.type()) && value.type().scale() <= places;
            return unchanged ? value : Terms.cast(value, Terms.decimal(places));
        }
        throw new Refusal(AggregateCall.isAggregate(call) ? "aggregates cannot be nested" : name + " is not supported");
    }

    private Expression operand(SqlCall call, int index) {
        return bind(call.operand(index));
    }

    private Expression compare(Operator operator, SqlCall call) {
        return Terms.compare(operator, operand(call, 0), operand(call, 1));
    }

    private Expression sum(Operator operator, SqlNode left, SqlNode right) {
        if (right instanceof SqlIntervalLiteral) {
            Literal millis = Literal.of(Literals.intervalMs(consumed.node(right)), ColumnType.BIGINT);
            return Call.of(operator, ColumnType.TIMESTAMP, Terms.cast(bind(left), ColumnType.TIMESTAMP), millis);
        }
        if (left instanceof SqlIntervalLiteral && operator == Operator.ADD) {
            return sum(operator, right, left);
        }
        return Terms.arithmetic(operator, bind(left), bind(right));
    }

    private Expression timestampDifference(SqlCall call) {
        long unitMs =
                switch (consumed.node(call.<SqlIntervalQualifier>operand(0)).getUnit()) {
                    case MILLISECOND -> 1;
                    case SECOND -> 1000;
                    case MINUTE -> 60_000;
                    case HOUR -> 3_600_000;
                    case DAY -> 86_400_000;
                    default -> throw new Refusal("the unit must be MILLISECOND, SECOND, MINUTE, HOUR or DAY");
                };
        Expression millis = Call.of(
                Operator.SUBTRACT,
                ColumnType.BIGINT,
                Terms.cast(operand(call, 2), ColumnType.TIMESTAMP),
                Terms.cast(operand(call, 1), ColumnType.TIMESTAMP));
        return Terms.arithmetic(Operator.DIVIDE, millis, Literal.of(unitMs, ColumnType.BIGINT));
    }

    private static Expression isTrue(Expression value) {
        return Terms.coalesce(value, Literal.of(0, ColumnType.BOOLEAN));
    }

    private Expression between(SqlCall call) {
        SqlBetweenOperator operator = (SqlBetweenOperator) call.getOperator();
        if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
            throw new Refusal("BETWEEN SYMMETRIC is not supported");
        }
        Expression within = Terms.logic(
                Operator.AND,
                compare(Operator.GREATER_OR_EQUAL, call),
                Terms.compare(Operator.LESS_OR_EQUAL, operand(call, 0), operand(call, 2)));
        return operator.isNegated() ? Terms.not(within) : within;
    }

    private Expression in(SqlCall call) {
        if (!(call.operand(1) instanceof SqlNodeList list)) {
            throw subquery();
        }
        return InList.of(operand(call, 0), list.stream().map(this::bind).toList());
    }

    private Expression choose(SqlCase call) {
        SqlNode otherwise = call.getElseOperand();
        Expression result = otherwise == null ? Literals.NULL : bind(otherwise);
        for (int index = call.getWhenOperands().size() - 1; index >= 0; index--) {
            Expression then = bind(call.getThenOperands().get(index));
            result = Terms.choose(bind(call.getWhenOperands().get(index)), then, result);
        }
        return result;
    }

    private static Expression whole(Operator operator, Expression value) {
        ColumnType type = Terms.numeric(value.type());
        return Call.of(operator, type.kind() == ColumnType.Kind.DECIMAL ? Terms.decimal(0) : type, value);
    }

    private Expression cast(SqlCall call) {
        if (call.operandCount() > 2) {
            throw new Refusal("CAST with a FORMAT is not supported");
        }
        if (!(consumed.node(call.operand(1)) instanceof SqlDataTypeSpec target)
                || !(target.getTypeNameSpec() instanceof SqlBasicTypeNameSpec spec)) {
            throw unknownType();
        }
        Expression value = operand(call, 0);
        ColumnType type = switch (target.getTypeName().toString().toUpperCase(Locale.ROOT)) {
            case "BIGINT" -> ColumnType.BIGINT;
            case "DOUBLE", "FLOAT" -> ColumnType.DOUBLE;
            case "BOOLEAN" -> ColumnType.BOOLEAN;
            case "TIMESTAMP" -> timestamp(spec);
            case "DECIMAL" -> decimal(spec);
            default -> throw unknownType();
        };
        return Terms.cast(value, type);
    }

    private static ColumnType timestamp(SqlBasicTypeNameSpec spec) {
        if (spec.getPrecision() >= 0 && spec.getPrecision() < 3) {
            throw new Refusal("CAST can give a TIMESTAMP only with its milliseconds");
        }
        return ColumnType.TIMESTAMP;
    }

    private static ColumnType decimal(SqlBasicTypeNameSpec spec) {
        int precision = spec.getPrecision() < 0 ? Terms.MAX_SCALE : spec.getPrecision();
        int scale = Math.max(0, spec.getScale());
        if (precision < 1 || precision > Terms.MAX_SCALE || scale > precision) {
            throw new Refusal("DECIMAL(p,s) needs 1 <= p <= " + Terms.MAX_SCALE + " and s <= p");
        }
        return ColumnType.decimal(precision, scale);
    }

    private static Refusal unknownType() {
        return new Refusal("CAST can give BIGINT, DECIMAL(p,s) or DOUBLE");
    }

    private static Refusal subquery() {
        return new Refusal("a subquery cannot be part of an expression; JOIN it USING (window_end)");
    }
}
