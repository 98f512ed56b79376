package io.surety.sql.bind;

import io.surety.query.plan.Quantile;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate function with its FILTER and WITHIN GROUP clauses taken apart.
 *
 * @param argument null for COUNT(*)
 */
record AggregateCall(
        String function,
        @Nullable SqlNode argument,
        @Nullable SqlNode filter,
        BigDecimal quantile,
        boolean descending) {
    private static final List<String> FUNCTIONS =
            List.of("COUNT", "SUM", "AVG", "MIN", "MAX", "MEDIAN", "PERCENTILE_DISC");

    static boolean isAggregate(SqlNode node) {
        return node instanceof SqlCall call
                && (call.getOperator().isAggregator()
                        || call.getKind() == SqlKind.FILTER
                        || call.getKind() == SqlKind.WITHIN_GROUP
                        || FUNCTIONS.contains(name(call)));
    }

    static boolean occursIn(@Nullable SqlNode node) {
        return switch (node) {
            case SqlCall call when call.getKind() == SqlKind.OVER || call.isA(SqlKind.QUERY) -> false;
            case SqlCall call ->
                isAggregate(call) || call.getOperandList().stream().anyMatch(AggregateCall::occursIn);
            case SqlNodeList list -> list.stream().anyMatch(AggregateCall::occursIn);
            case null, default -> false;
        };
    }

    static AggregateCall of(SqlCall node) {
        SqlCall call = node;
        SqlNode filter = null;
        SqlNodeList order = null;
        while (call.getKind() == SqlKind.FILTER || call.getKind() == SqlKind.WITHIN_GROUP) {
            if (call.getKind() == SqlKind.FILTER) {
                filter = call.operand(1);
            } else {
                order = call.operand(1);
            }
            call = call.operand(0);
        }
        String function = name(call);
        if (!FUNCTIONS.contains(function)) {
            throw new Refusal(function + " is not supported; the aggregates are " + String.join(", ", FUNCTIONS));
        }
        if (call.getFunctionQuantifier() != null
                && call.getFunctionQuantifier().getValue() == SqlSelectKeyword.DISTINCT) {
            throw new Refusal("DISTINCT is not supported; group by the column first, then aggregate the groups");
        }
        if (call.operandCount() != 1) {
            throw new Refusal(function + " takes one argument");
        }
        if (function.equals("PERCENTILE_DISC")) {
            return percentile(call.operand(0), Objects.requireNonNull(order).get(0), filter);
        }
        SqlNode argument = call.operand(0) instanceof SqlIdentifier name && name.isStar() ? null : call.operand(0);
        BigDecimal quantile = function.equals("MEDIAN") ? new BigDecimal("0.5") : BigDecimal.ZERO;
        return new AggregateCall(function, argument, filter, quantile, false);
    }

    private static AggregateCall percentile(SqlNode fraction, SqlNode order, @Nullable SqlNode filter) {
        BigDecimal quantile = fraction instanceof SqlNumericLiteral number
                ? number.getValueAs(BigDecimal.class).stripTrailingZeros()
                : BigDecimal.TEN;
        if (quantile.signum() < 0 || quantile.compareTo(BigDecimal.ONE) > 0 || quantile.scale() > Quantile.MAX_SCALE) {
            throw new Refusal(
                    fraction,
                    "the fraction must be a constant from 0 to 1, with at most " + Quantile.MAX_SCALE + " places");
        }
        OrderItem item = OrderItem.of(order);
        return new AggregateCall("PERCENTILE_DISC", item.value(), filter, quantile, item.descending());
    }

    private static String name(SqlCall call) {
        return call.getOperator().getName().toUpperCase(Locale.ROOT);
    }
}
