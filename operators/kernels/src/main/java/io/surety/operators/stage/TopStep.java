package io.surety.operators.stage;

import io.surety.operators.expression.Numbers;
import io.surety.operators.expression.Scalars;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Stage;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Keeps every row in order, since any of them may be next when one of the first leaves. */
final class TopStep implements Step {
    /** Of a tree or of a linked hash table. */
    private static final int ENTRY_BYTES = 48;

    private final Stage.Top top;
    private final NavigableSet<Row> sorted = new TreeSet<>(this::compare);
    private Set<Row> kept = new LinkedHashSet<>();
    private long rowBytes;

    TopStep(Stage.Top top) {
        this.top = top;
    }

    @Override
    public Changes apply(Changes input, Scalars scalars) {
        if (input.size() == 0) {
            return input;
        }
        rowBytes = Math.max(rowBytes, input.rowBytes());
        for (int index = 0; index < input.size(); index++) {
            Row row = input.row(index);
            if (!(input.sign(index) > 0 ? sorted.add(row) : sorted.remove(row))) {
                throw new IllegalStateException("row " + row + " entered or left twice");
            }
        }
        Set<Row> next = sorted.stream()
                .skip(top.offset())
                .limit(top.limit())
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Changes output = new Changes();
        kept.stream().filter(row -> !next.contains(row)).forEach(row -> output.add(row, -1));
        next.stream().filter(row -> !kept.contains(row)).forEach(row -> output.add(row, 1));
        kept = next;
        return output;
    }

    @Override
    public long heapBytes() {
        return sorted.size() * (ENTRY_BYTES + rowBytes) + (long) kept.size() * ENTRY_BYTES;
    }

    private int compare(Row left, Row right) {
        for (Stage.Order order : top.order()) {
            int column = order.column();
            int result;
            if (left.isNull(column) || right.isNull(column)) {
                result = Boolean.compare(left.isNull(column), right.isNull(column)) * (order.nullsFirst() ? -1 : 1);
            } else {
                result = order.descending() ? compareValues(order, right, left) : compareValues(order, left, right);
            }
            if (result != 0) {
                return result;
            }
        }
        return left.compareTo(right);
    }

    private static int compareValues(Stage.Order order, Row left, Row right) {
        int column = order.column();
        return order.type().kind() == ColumnType.Kind.VARCHAR
                ? left.text(column).compareTo(right.text(column))
                : Long.compare(
                        Numbers.sortable(left.number(column), order.type()),
                        Numbers.sortable(right.number(column), order.type()));
    }
}
