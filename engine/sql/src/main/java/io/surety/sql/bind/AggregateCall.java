package io.surety.sql.bind;

import io.surety.query.plan.Quantile;
import io.surety.query.plan.WindowAggregate.Kind;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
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
 * @param second the time or the interval, for the kinds that follow the order of readings
 */
record AggregateCall(
        String function,
        Kind kind,
        @Nullable SqlNode argument,
        @Nullable SqlNode second,
        @Nullable SqlNode filter,
        BigDecimal quantile,
        boolean descending) {
    /** The functions that SQL calls by the name of their kind. */
    static final List<String> KINDS =
            EnumSet.complementOf(EnumSet.of(Kind.COUNT_DISTINCT, Kind.QUANTILE, Kind.QUANTILE_EXCEEDS)).stream()
                    .map(Kind::name)
                    .toList();

    private static final List<String> FUNCTIONS = Stream.concat(KINDS.stream(), Stream.of("MEDIAN", "PERCENTILE_DISC"))
            .toList();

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

    static AggregateCall of(SqlCall node, Consumed consumed) {
        SqlCall call = node;
        SqlNode filter = null;
        while (call.getKind() == SqlKind.FILTER || call.getKind() == SqlKind.WITHIN_GROUP) {
            filter = call.getKind() == SqlKind.FILTER ? call.operand(1) : filter;
            call = consumed.node(call.operand(0));
        }
        if (call.getOperator().equals(Respelling.PERCENTILE)) {
            call.getOperandList().subList(1, 3).forEach(consumed::node);
            return percentile(call, filter);
        }
        String function = name(call);
        if (!FUNCTIONS.contains(function)) {
            throw new Refusal(function + " is not supported; the aggregates are " + String.join(", ", FUNCTIONS));
        }
        boolean distinct = call.getFunctionQuantifier() != null
                && consumed.node(call.getFunctionQuantifier()).getValue() == SqlSelectKeyword.DISTINCT;
        if (distinct && !function.equals("COUNT")) {
            throw new Refusal("DISTINCT is supported only in COUNT");
        }
        if (function.equals("PERCENTILE_DISC")) {
            throw new Refusal("PERCENTILE_DISC needs WITHIN GROUP (ORDER BY value)");
        }
        if (KINDS.contains(function) && Kind.valueOf(function).followsOrder()) {
            Kind kind = Kind.valueOf(function);
            if (call.operandCount() != 2) {
                throw new Refusal("write " + SeriesBinder.formOf(kind));
            }
            return new AggregateCall(function, kind, call.operand(0), call.operand(1), filter, BigDecimal.ZERO, false);
        }
        if (call.operandCount() != 1) {
            throw new Refusal(function + " takes one argument");
        }
        SqlNode argument =
                consumed.node(call.operand(0)) instanceof SqlIdentifier name && name.isStar() ? null : call.operand(0);
        if (function.equals("MEDIAN")) {
            return new AggregateCall(function, Kind.QUANTILE, argument, null, filter, new BigDecimal("0.5"), false);
        }
        if (distinct && argument == null) {
            throw new Refusal("COUNT(DISTINCT x) needs a value, not *");
        }
        Kind kind = distinct ? Kind.COUNT_DISTINCT : Kind.valueOf(function);
        return new AggregateCall(function, kind, argument, null, filter, BigDecimal.ZERO, false);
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
        return new AggregateCall("PERCENTILE_DISC", Kind.QUANTILE, call.operand(0), null, filter, quantile, descending);
    }

    private static String name(SqlCall call) {
        return call.getOperator().getName().toUpperCase(Locale.ROOT);
    }
}
