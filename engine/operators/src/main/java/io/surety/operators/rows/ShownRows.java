package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.query.plan.KeyedPlan;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that a partition shows in one result. The item between two of them has the bytes that {@link PartitionRows} would give. */
public final class ShownRows {
    private static final int HOME_BYTES = 64;

    private final KeyedPlan plan;
    private final RowChanges whole;
    private final long heapBytes;

    private ShownRows(KeyedPlan plan, List<List<Row>> feeds, List<String> failures, SortedMap<Long, Integer> withheld) {
        this.plan = plan;
        whole = new RowChanges(
                true,
                feeds.stream().mapToInt(List::size).sum(),
                failures,
                feeds.stream()
                        .map(rows -> new RowChanges.Delta(rows, List.of()))
                        .toList(),
                withheld);
        heapBytes = (long) HOME_BYTES * withheld.size()
                + feeds.stream()
                        .flatMap(List::stream)
                        .mapToLong(row -> HeapSize.REFERENCE + row.heapBytes())
                        .sum();
    }

    /** Copies {@link PartitionRows#whole}. */
    public static ShownRows of(KeyedPlan plan, RowChanges whole) {
        return new ShownRows(
                plan,
                whole.feeds().stream().map(feed -> List.copyOf(feed.upserted())).toList(),
                whole.failures(),
                new TreeMap<>());
    }

    /**
     * Without some homes. It has no failure, since one may come of a withheld home's incomplete readings, of which replicas have seen
     * different parts.
     *
     * @param lastKnown how many rows they last had
     */
    public ShownRows without(LongPredicate silent, SortedMap<Long, Integer> lastKnown) {
        List<List<Row>> feeds = IntStream.range(0, plan.feeds().size())
                .mapToObj(feed -> {
                    ToLongFunction<Row> home = homeIn(feed);
                    return rowsOf(feed).stream()
                            .filter(row -> !silent.test(home.applyAsLong(row)))
                            .toList();
                })
                .toList();
        return new ShownRows(plan, feeds, List.of(), lastKnown);
    }

    /** How many rows some homes have here, or last had if they are withheld. */
    public SortedMap<Long, Integer> countsOf(LongPredicate homes) {
        SortedMap<Long, Integer> counts = new TreeMap<>(whole.withheld());
        counts.keySet().removeIf(home -> !homes.test(home));
        for (int feed = 0; feed < plan.feeds().size(); feed++) {
            rowsOf(feed).stream()
                    .mapToLong(homeIn(feed))
                    .filter(homes)
                    .forEach(home -> counts.merge(home, 1, Integer::sum));
        }
        return counts;
    }

    /** Whether it knows how many rows a withheld home last had, and those were some. */
    public boolean hasCountOf(long home) {
        return whole.withheld().containsKey(home);
    }

    public int rowCount() {
        return whole.rowCount();
    }

    public long withheldRows() {
        return whole.withheld().values().stream().mapToLong(Integer::longValue).sum();
    }

    public boolean fails() {
        return whole.failure() != null;
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** Null if a reader needs none. */
    public byte @Nullable [] itemAfter(ShownRows last, boolean base) {
        List<RowChanges.Delta> deltas = IntStream.range(0, plan.feeds().size())
                .mapToObj(feed -> between(
                        last.rowsOf(feed), rowsOf(feed), plan.feeds().get(feed).keyCount()))
                .toList();
        boolean changed = !whole.failures().equals(last.whole.failures())
                || !whole.withheld().isEmpty()
                || !last.whole.withheld().isEmpty()
                || deltas.stream()
                        .anyMatch(delta -> !delta.upserted().isEmpty()
                                || !delta.removedKeys().isEmpty());
        if (base) {
            return changed || rowCount() > 0 || fails() ? whole.encode(plan) : null;
        }
        return changed
                ? new RowChanges(false, rowCount(), whole.failures(), deltas, whole.withheld()).encode(plan)
                : null;
    }

    private List<Row> rowsOf(int feed) {
        return whole.feeds().get(feed).upserted();
    }

    private ToLongFunction<Row> homeIn(int feed) {
        KeyedPlan.Feed shape = plan.feeds().get(feed);
        return RowKeys.homeOf(shape.routingColumn(), shape.columns().get(shape.routingColumn()));
    }

    private static RowChanges.Delta between(List<Row> before, List<Row> after, int keyCount) {
        RowChanges.Delta delta = new RowChanges.Delta(new ArrayList<>(), new ArrayList<>());
        int next = 0;
        for (Row old : before) {
            Row key = old.key(keyCount);
            while (next < after.size() && key.compareTo(after.get(next)) > 0) {
                delta.upserted().add(after.get(next++));
            }
            if (next == after.size() || key.compareTo(after.get(next)) < 0) {
                delta.removedKeys().add(key);
            } else if (!old.equals(after.get(next++))) {
                delta.upserted().add(after.get(next - 1));
            }
        }
        delta.upserted().addAll(after.subList(next, after.size()));
        return delta;
    }
}
