package io.surety.operators.stage;

import io.surety.operators.expression.Evaluator;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.expression.Vectors;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Stage;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Filters and projects. Only if it reads scalars does it keep its input, to go over it again when they change. */
final class SelectStep implements Step {
    /** A row for each one of the input, which counts only where the filter is true. */
    private record Selected(Rows rows, @Nullable Vector filter) {
        boolean passes(int index) {
            return filter == null || filter.isTrue(index);
        }
    }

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
        if (copiesOfInput == null) {
            return select(input);
        }
        List<Changes> output = new ArrayList<>();
        var _ = rebind(scalars, Integer.MAX_VALUE, output::add);
        rowBytes = Math.max(rowBytes, input.rowBytes());
        for (int index = 0; index < input.size(); index++) {
            Row row = input.row(index);
            if (copiesOfInput.addTo(row, input.sign(index)) == -input.sign(index)) {
                copiesOfInput.removeInt(row);
            }
        }
        output.add(select(input));
        return Changes.concat(output);
    }

    @Override
    public int rebind(Scalars scalars, int maxRows, Consumer<Changes> output) {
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
        List<Row> some = new ArrayList<>();
        while (some.size() < maxRows && outdated.hasNext()) {
            Object2IntMap.Entry<Row> entry = outdated.next();
            for (int copy = 0; copy < entry.getIntValue(); copy++) {
                some.add(entry.getKey());
            }
        }
        if (!outdated.hasNext()) {
            outdated = Collections.emptyIterator();
        }
        if (!some.isEmpty()) {
            Changes all = Changes.of(Rows.from(some), 1);
            Selected before = evaluate(boundBefore, all, -1);
            Selected after = evaluate(bound, all, 1);
            output.accept(Changes.between(before.rows, before::passes, after.rows, after::passes)
                    .withoutUnchanged());
        }
        return some.size();
    }

    @Override
    public boolean keepsRows() {
        return copiesOfInput != null;
    }

    @Override
    public long heapBytes() {
        return copiesOfInput == null
                ? 0
                : copiesOfInput.size() * rowBytes
                        + HeapSize.ofHashTable(copiesOfInput.size(), HeapSize.REFERENCE + Integer.BYTES);
    }

    private Changes select(Changes input) {
        if (input.size() == 0) {
            return input;
        }
        Selected selected = evaluate(bound, input, 1);
        Changes all = new Changes(selected.rows, input.signs());
        // An input row's change often makes no difference to the columns that are selected.
        return (selected.filter == null ? all : all.where(selected::passes)).withoutUnchanged();
    }

    /** The filter's failures are counted, times {@code sign}. */
    private Selected evaluate(List<Expression> by, Changes input, int sign) {
        Evaluator evaluator = new Evaluator(input.size(), wanted -> {
            Vector column = input.rows().column(wanted.index());
            return wanted.type().kind() == ColumnType.Kind.VARCHAR ? Vectors.asText(column) : column;
        });
        Vector filter = by.getFirst().equals(Expression.Literal.TRUE) ? null : evaluator.evaluate(by.getFirst());
        for (int index = 0; filter != null && !filter.allValues() && index < input.size(); index++) {
            Failure failure = filter.failure(index);
            if (failure != null) {
                failures.add(failure, sign * input.sign(index));
            }
        }
        return new Selected(
                Rows.byColumn(input.size(), by.size() - 1, column -> evaluator.evaluate(by.get(column + 1))), filter);
    }
}
