package io.surety.operators.stage;

import io.surety.operators.expression.Evaluator;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Stage;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Filters and projects. Only if it reads scalars does it keep its input, to go over it again when they change. */
final class SelectStep implements Step {
    /** The filter, then the columns. */
    private final List<Expression> expressions = new ArrayList<>();

    private final Failures failures;
    private final @Nullable Object2IntOpenHashMap<Row> copiesOfInput;
    private List<Expression> bound = expressions;
    // The kept rows that are still to go from the expressions before to the bound ones.
    private Iterator<Object2IntMap.Entry<Row>> outdated = Collections.emptyIterator();
    private List<Expression> boundBefore = expressions;
    private long rowBytes;

    SelectStep(Stage.Select select, Failures failures) {
        this.failures = failures;
        expressions.add(Objects.requireNonNullElse(select.filter(), Expression.Literal.TRUE));
        expressions.addAll(select.columns());
        copiesOfInput = expressions.stream().anyMatch(Expression::readsSlide) ? new Object2IntOpenHashMap<>() : null;
    }

    @Override
    public Changes apply(Changes input, Scalars scalars) {
        Changes output = new Changes();
        if (copiesOfInput != null) {
            rebind(scalars, Integer.MAX_VALUE, output);
            rowBytes = Math.max(rowBytes, input.rowBytes());
            for (int index = 0; index < input.size(); index++) {
                if (copiesOfInput.addTo(input.row(index), input.sign(index)) == -input.sign(index)) {
                    copiesOfInput.removeInt(input.row(index));
                }
            }
        }
        @Nullable Row[] rows = evaluate(bound, input, 1);
        for (int index = 0; index < rows.length; index++) {
            Row row = rows[index];
            if (row == null) {
                continue;
            }
            // An input row's change often makes no difference to the columns that are selected.
            if (input.sign(index) < 0 && index + 1 < rows.length && input.sign(index + 1) > 0) {
                output.replace(row, rows[index + 1]);
                rows[index + 1] = null;
            } else {
                output.add(row, input.sign(index));
            }
        }
        return output;
    }

    @Override
    public int rebind(Scalars scalars, int maxRows, Changes output) {
        if (copiesOfInput == null) {
            return 0;
        }
        if (!outdated.hasNext()) {
            List<Expression> next = expressions.stream().map(scalars::bind).toList();
            if (next.equals(bound)) {
                return 0;
            }
            boundBefore = bound;
            bound = next;
            outdated = copiesOfInput.object2IntEntrySet().fastIterator();
        }
        Changes some = new Changes();
        while (some.size() < maxRows && outdated.hasNext()) {
            Object2IntMap.Entry<Row> entry = outdated.next();
            for (int copy = 0; copy < entry.getIntValue(); copy++) {
                some.add(entry.getKey(), 1);
            }
        }
        if (!outdated.hasNext()) {
            outdated = Collections.emptyIterator();
        }
        @Nullable Row[] before = evaluate(boundBefore, some, -1);
        @Nullable Row[] after = evaluate(bound, some, 1);
        for (int index = 0; index < before.length; index++) {
            output.replace(before[index], after[index]);
        }
        return some.size();
    }

    @Override
    public long heapBytes() {
        return copiesOfInput == null
                ? 0
                : copiesOfInput.size() * rowBytes
                        + HeapSize.ofHashTable(copiesOfInput.size(), HeapSize.REFERENCE + Integer.BYTES);
    }

    /** Each input row's output, or null if its filter is not true. The filter's failures are counted, times {@code sign}. */
    private @Nullable Row[] evaluate(List<Expression> by, Changes input, int sign) {
        @Nullable Row[] rows = new Row[input.size()];
        if (rows.length == 0) {
            return rows;
        }
        Map<Expression.Input, Vector> read = new HashMap<>();
        Evaluator evaluator =
                new Evaluator(rows.length, wanted -> read.computeIfAbsent(wanted, column -> column(input, column)));
        Vector[] values = by.stream().map(evaluator::evaluate).toArray(Vector[]::new);
        for (int index = 0; index < rows.length; index++) {
            Failure failure = values[0].failure(index);
            if (failure != null) {
                failures.add(failure, sign * input.sign(index));
            } else if (values[0].isTrue(index)) {
                rows[index] = row(values, index);
            }
        }
        return rows;
    }

    private static Row row(Vector[] values, int index) {
        Row row = new Row(values.length - 1);
        for (int column = 0; column < row.width(); column++) {
            row.set(column, values[column + 1], index);
        }
        return row;
    }

    private static Vector column(Changes input, Expression.Input column) {
        Vector vector = Vector.allocate(column.type(), input.size());
        for (int index = 0; index < input.size(); index++) {
            Row row = input.row(index);
            Failure failure = row.failure(column.index());
            if (failure != null) {
                vector.setFailed(index, failure, row.wideSum(column.index()));
            } else if (row.isNull(column.index())) {
                vector.setNull(index);
            } else if (vector.isText()) {
                vector.texts()[index] = row.text(column.index());
            } else {
                vector.numbers()[index] = row.number(column.index());
            }
        }
        return vector;
    }
}
