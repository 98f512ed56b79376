package io.surety.sql.bind;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSnapshot;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Respells standard forms that Calcite's validator rejects, as equal ones that it takes. */
final class Respelling extends SqlShuttle {
    /** PERCENTILE_DISC as a plain aggregate, which can have a FILTER: (value, fraction, descending). */
    static final SqlOperator PERCENTILE = SqlBasicAggFunction.create(
            "PERCENTILE_DISC WITHIN GROUP",
            SqlKind.OTHER_FUNCTION,
            ReturnTypes.ARG0_FORCE_NULLABLE,
            OperandTypes.VARIADIC);

    private static final String PERCENTILE_FORM = "write PERCENTILE_DISC(fraction) WITHIN GROUP (ORDER BY value)";

    /** By the place of a table's name, the time of its FOR SYSTEM_TIME, in which the validator would know no column. */
    final Map<SqlParserPos, SqlNode> periods = new HashMap<>();

    private final TimeZones zones;

    Respelling(TimeZones zones) {
        this.zones = zones;
    }

    @Override
    public @Nullable SqlNode visit(SqlCall call) {
        if (call instanceof SqlSnapshot snapshot && snapshot.getTableRef() instanceof SqlIdentifier table) {
            periods.put(table.getParserPosition(), snapshot.getPeriod());
            return table;
        }
        if (call.getOperator().getName().equalsIgnoreCase(TimeZones.EXTRACT.getName())) {
            throw new Refusal(call, "write EXTRACT(part FROM time)");
        }
        if (call.getOperator().getName().equalsIgnoreCase(PERCENTILE.getName())) {
            throw new Refusal(call, PERCENTILE_FORM);
        }
        SqlNode node = super.visit(zones.respell(call));
        if (node instanceof SqlSelect select && select.getFrom() instanceof SqlJoin join) {
            qualifyShared(select, join);
        }
        return node instanceof SqlCall within && within.getKind() == SqlKind.WITHIN_GROUP ? percentile(within) : node;
    }

    private static SqlNode percentile(SqlCall within) {
        SqlCall function = within.operand(0);
        if (!function.getOperator().getName().equalsIgnoreCase("PERCENTILE_DISC")) {
            return within;
        }
        SqlNodeList order = within.operand(1);
        if (function.operandCount() != 1 || order.size() != 1) {
            throw new Refusal(function, PERCENTILE_FORM);
        }
        OrderItem item = OrderItem.of(order.get(0));
        SqlParserPos place = function.getParserPosition();
        return PERCENTILE.createCall(
                function.getFunctionQuantifier(),
                place,
                item.value(),
                function.operand(0),
                SqlLiteral.createBoolean(item.descending(), place));
    }

    /** The validator finds a USING column ambiguous in WHERE and HAVING, so name a side that always has its value. */
    private static void qualifyShared(SqlSelect select, SqlJoin last) {
        Map<String, String> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        SqlJoin first = last;
        for (; first.getLeft() instanceof SqlJoin earlier; first = earlier) {
            String right = SqlValidatorUtil.alias(first.getRight());
            if (right != null && first.getJoinType() == JoinType.INNER) {
                sharedBy(first)
                        .filter(column -> !column.equalsIgnoreCase("window_end"))
                        .forEach(column -> tables.put(column, right));
            }
        }
        for (String column : sharedBy(first).toList()) {
            if (SqlValidatorUtil.alias(first.getLeft()) == null) {
                first.setLeft(SqlValidatorUtil.addAlias(first.getLeft(), "first table"));
            }
            tables.put(column, SqlValidatorUtil.alias(first.getLeft(), 0));
            tables.put("window_end", tables.get(column));
        }
        Qualifier qualifier = new Qualifier(tables);
        select.setSelectList((SqlNodeList) select.getSelectList().accept(qualifier));
        select.setWhere(qualifier.apply(select.getWhere()));
        select.setGroupBy((SqlNodeList) qualifier.apply(select.getGroup()));
        select.setHaving(qualifier.apply(select.getHaving()));
    }

    private static Stream<String> sharedBy(SqlJoin join) {
        return join.getConditionType() == JoinConditionType.USING && join.getCondition() instanceof SqlNodeList using
                ? using.stream().map(name -> ((SqlIdentifier) name).names.getLast())
                : Stream.of("window_end").filter(_ -> join.isNatural());
    }

    private static final class Qualifier extends SqlShuttle {
        private final Map<String, String> tablesByColumn;

        Qualifier(Map<String, String> tablesByColumn) {
            this.tablesByColumn = tablesByColumn;
        }

        @Nullable
        SqlNode apply(@Nullable SqlNode clause) {
            return clause == null ? null : clause.accept(this);
        }

        @Override
        public SqlNode visit(SqlIdentifier name) {
            return name.isSimple() && tablesByColumn.containsKey(name.getSimple())
                    ? new SqlIdentifier(
                            List.of(tablesByColumn.get(name.getSimple()), name.getSimple()), name.getParserPosition())
                    : name;
        }

        @Override
        public @Nullable SqlNode visit(SqlCall call) {
            if (call.getKind() == SqlKind.AS) {
                return call.getOperator().createCall(call.getParserPosition(), apply(call.operand(0)), call.operand(1));
            }
            return call.isA(SqlKind.QUERY) ? call : super.visit(call);
        }
    }
}
