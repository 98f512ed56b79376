package io.surety.sql.bind;

import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** One item of an ORDER BY. Nulls come last in either direction, unless it says otherwise. */
record OrderItem(SqlNode value, boolean descending, boolean nullsFirst) {
    static OrderItem of(SqlNode node) {
        SqlKind kind = node.getKind();
        if (kind != SqlKind.DESCENDING && kind != SqlKind.NULLS_FIRST && kind != SqlKind.NULLS_LAST) {
            return new OrderItem(node, false, false);
        }
        OrderItem inner = of(((SqlCall) node).operand(0));
        return new OrderItem(inner.value, inner.descending || kind == SqlKind.DESCENDING, kind == SqlKind.NULLS_FIRST);
    }
}
