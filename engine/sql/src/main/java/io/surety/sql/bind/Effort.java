package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Bounds the work on one query. A short text can stand for a vast tree, so that is measured before anything walks it. */
final class Effort {
    /** More than the longest text has without repeats. */
    private static final int MAX_TERMS = 100_000;

    private static final Set<SqlKind> COMBINATIONS = Set.of(SqlKind.CUBE, SqlKind.ROLLUP, SqlKind.GROUPING_SETS);

    /** A name's definition counts at each use, and again at each join that copies it. */
    private static final int MAX_BOUND_TERMS = 1_000_000;

    private static final ScopedValue<Effort> OF_QUERY = ScopedValue.newInstance();

    private int terms;

    private Effort() {}

    static <T> T toBind(Supplier<T> query) {
        return ScopedValue.where(OF_QUERY, new Effort()).call(query::get);
    }

    /** Counts an expression that may be copied against the query that is being bound, if one is. */
    static void spendOn(Expression value) {
        if (!OF_QUERY.isBound()) {
            return;
        }
        if (++OF_QUERY.get().terms > MAX_BOUND_TERMS) {
            throw tooLarge();
        }
        if (value instanceof Expression.Call call) {
            call.operands().forEach(Effort::spendOn);
        }
    }

    /** The parser shares the operand of {@code CASE x WHEN} among its branches, and it counts once for each. */
    static void measure(SqlNode parsed) {
        new Effort().count(parsed);
    }

    /** Whoever runs the compiler sets its deadline, and interrupts the thread at that. */
    static void requireTime() {
        if (Thread.currentThread().isInterrupted()) {
            throw new Refusal("this takes too long to compile; simplify the query, or apply fewer tasks at once");
        }
    }

    static Refusal tooLarge() {
        return new Refusal("a query may have " + MAX_TERMS
                + " terms in all, with each *, name and CASE operand replaced by what it stands for");
    }

    private void count(@Nullable SqlNode node) {
        if (node instanceof SqlNodeList list) {
            list.forEach(this::count);
        } else if (node != null && ++terms > MAX_TERMS) {
            throw tooLarge();
        } else if (node instanceof SqlCall call) {
            // The validator would list every combination of their columns.
            if (call.isA(COMBINATIONS)) {
                throw new Refusal(call, call.getOperator().getName() + " is not supported");
            }
            call.getOperandList().forEach(this::count);
        }
    }
}
