package io.surety.operators.stage;

import io.surety.operators.expression.Numbers;
import io.surety.operators.expression.Scalars;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Stage;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Keeps every row, since any of them may be next when one of the first leaves. Only the first few in a hundred are in order. */
final class TopStep implements Step {
    private static final int TREE_ENTRY_BYTES = 48;

    private static final int FAR_ROWS_PER_ORDERED = 64;
    private static final int LEAST_ORDERED = 4;

    private final Stage.Top top;
    // Each one's rows come before the next one's, so a change moves only rows at their edges.
    private final NavigableSet<Row> skipped = new TreeSet<>(this::compare);
    private final NavigableSet<Row> kept = new TreeSet<>(this::compare);
    private final NavigableSet<Row> rest = new TreeSet<>(this::compare);
    private final Set<Row> far = new ObjectOpenHashSet<>();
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
        Map<Row, Integer> signs = new LinkedHashMap<>();
        for (int index = 0; index < input.size(); index++) {
            Row row = input.row(index);
            change(bandOf(row), row, input.sign(index), signs);
            if (rest.size() > 2 * orderedCount()) {
                far.add(rest.removeLast());
            }
        }
        fill(skipped, top.offset(), kept, signs);
        fill(kept, top.limit(), rest, signs);
        Changes.Builder output = new Changes.Builder();
        for (int sign : List.of(-1, 1)) {
            signs.forEach((row, net) -> {
                if (net == sign) {
                    output.add(row, sign);
                }
            });
        }
        return output.build();
    }

    @Override
    public boolean keepsRows() {
        return true;
    }

    @Override
    public long heapBytes() {
        return (skipped.size() + kept.size() + rest.size()) * (TREE_ENTRY_BYTES + rowBytes)
                + far.size() * rowBytes
                + HeapSize.ofHashTable(far.size(), HeapSize.REFERENCE);
    }

    private Set<Row> bandOf(Row row) {
        if (reaches(rest, row) || rest.isEmpty()) {
            return reaches(skipped, row) ? skipped : reaches(kept, row) ? kept : rest.isEmpty() ? far : rest;
        }
        return far;
    }

    private boolean reaches(NavigableSet<Row> band, Row row) {
        return !band.isEmpty() && compare(row, band.last()) <= 0;
    }

    private int orderedCount() {
        return LEAST_ORDERED + far.size() / FAR_ROWS_PER_ORDERED;
    }

    /** Puts the first of the far rows in order, once the rest have run out. Says whether there were any. */
    private boolean refill() {
        long wanted = (long) top.offset() + top.limit() - skipped.size() - kept.size() + orderedCount();
        for (Row row : far) {
            if (rest.size() < wanted) {
                rest.add(row);
            } else if (reaches(rest, row)) {
                rest.add(row);
                rest.removeLast();
            }
        }
        rest.forEach(far::remove);
        return !rest.isEmpty();
    }

    /** Brings a band to its size, by giving its last rows to the next, or taking the first of those that follow. */
    private void fill(NavigableSet<Row> band, int size, NavigableSet<Row> next, Map<Row, Integer> signs) {
        while (band.size() > size) {
            move(band.last(), band, next, signs);
        }
        while (band.size() < size && (!next.isEmpty() || !rest.isEmpty() || refill())) {
            NavigableSet<Row> from = next.isEmpty() ? rest : next;
            move(from.first(), from, band, signs);
        }
    }

    private void move(Row row, NavigableSet<Row> from, NavigableSet<Row> to, Map<Row, Integer> signs) {
        change(from, row, -1, signs);
        change(to, row, 1, signs);
    }

    @SuppressWarnings("ReferenceEquality") // Which band it is, whatever its rows.
    private void change(Set<Row> band, Row row, int sign, Map<Row, Integer> signs) {
        if (!(sign > 0 ? band.add(row) : band.remove(row))) {
            throw new IllegalStateException("row " + row + " entered or left twice");
        }
        if (band == kept) {
            signs.merge(row, sign, Integer::sum);
        }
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
