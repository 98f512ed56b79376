package io.surety.sql.bind;

import io.surety.query.plan.Quantile;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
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
        while (call.getKind() == SqlKind.FILTER || call.getKind() == SqlKind.WITHIN_GROUP) {
            filter = call.getKind() == SqlKind.FILTER ? call.operand(1) : filter;
            call = call.operand(0);
        }
        if (call.getOperator().equals(Respelling.PERCENTILE)) {
            return percentile(call, filter);
        }
        String function = name(call);
        if (!FUNCTIONS.contains(function)) {
            throw new Refusal(function + " is not supported; the aggregates are " + String.join(", ", FUNCTIONS));
        }
        if (call.getFunctionQuantifier() != null
                && call.getFunctionQuantifier().getValue() == SqlSelectKeyword.DISTINCT) {
            throw new Refusal("DISTINCT is not supported; group by the column first, then aggregate the groups");
        }
        if (function.equals("PERCENTILE_DISC")) {
            throw new Refusal("PERCENTILE_DISC needs WITHIN GROUP (ORDER BY value)");
        }
        if (call.operandCount() != 1) {
            throw new Refusal(function + " takes one argument");
        }
        SqlNode argument = call.operand(0) instanceof SqlIdentifier name && name.isStar() ? null : call.operand(0);
        BigDecimal quantile = function.equals("MEDIAN") ? new BigDecimal("0.5") : BigDecimal.ZERO;
        return new AggregateCall(function, argument, filter, quantile, false);
    }

    private static AggregateCall percentile(SqlCall call, @Nullable SqlNode filter) {
        SqlNode fraction = call.operand(1);
        BigDecimal quantile = fraction instanceof SqlNumericLiteral number
                ? number.getValueAs(BigDecimal.class).stripTrailingZeros()
                : BigDecimal.TEN;
        if (quantile.signum() < 0 || quantile.compareTo(BigDecimal.ONE) > 0 || quantile.scale() > Quantile.MAX_SCALE) {
            throw new Refusal(
                    fraction,
                    "the fraction must be a constant from 0 to 1, with at most " + Quantile.MAX_SCALE + " places");
        }
        boolean descending = call.<SqlLiteral>operand(2).booleanValue();
        return new AggregateCall("PERCENTILE_DISC", call.operand(0), filter, quantile, descending);
    }

    private static String name(SqlCall call) {
        return call.getOperator().getName().toUpperCase(Locale.ROOT);
    }
}
