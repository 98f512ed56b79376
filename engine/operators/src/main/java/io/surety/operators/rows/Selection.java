package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link RowView}'s published result whose keys start alike, for all the subscribers who ask for them. It
 * holds no rows, and a result costs it a search through the changes.
 */
public final class Selection {
    private final Supplier<QueryPlan> plan;
    private final BranchRows source;
    private final JsonRows json;
    private final Growth growth;
    private final Row prefix;
    private final Supplier<List<Set<Long>>> silentHomes;
    private final List<NetChanges> sums = new ArrayList<>();
    private RowChanges.Delta latest = new RowChanges.Delta(List.of(), List.of());
    private int users;

    Selection(
            Supplier<QueryPlan> plan,
            BranchRows source,
            JsonRows json,
            Growth growth,
            Row prefix,
            Supplier<List<Set<Long>>> silentHomes) {
        this.silentHomes = silentHomes;
        this.growth = growth;
        this.plan = plan;
        this.source = source;
        this.json = json;
        this.prefix = prefix;
    }

    public boolean isEmpty() {
        return prefix.width() == 0
                ? source.takenSize() == 0
                : source.takenRows(prefix).findAny().isEmpty();
    }

    /** Writes {@code "rows":[...]}, with every row. */
    public void writeAll(ByteWriter out) {
        growth.write(() -> {
            if (prefix.width() == 0) {
                json.foreseeLineOf(source.takenSize(), source::takenSample);
            }
            json.writeAll(source.takenRows(prefix), prefix.width() == 0 ? source.takenSize() : 0, out);
        });
    }

    /**
     * Writes {@code "rows":[...],"removed":[...],"withheld":[...]}.
     *
     * @param sum what has changed since it was last written; null for the changes since the result before
     * @param withheld the keys of the partitions that the result goes without
     */
    public void writeChanges(@Nullable NetChanges sum, List<HashRange> withheld, ByteWriter out) {
        growth.write(() -> {
            RowChanges.Delta changes = latest;
            if (sum != null) {
                long takenBytes = sum.heapBytes();
                changes = sum.take();
                growth.borrow(takenBytes);
            }
            json.writeChanges(changes, RowKeys.withheld(plan.get(), withheld, silentHomes.get()), out);
        });
    }

    /** Adds one more user, and from now on each result's changes to its sum, if it has one. */
    void join(@Nullable NetChanges sum) {
        users++;
        if (sum != null) {
            sums.add(sum);
        }
    }

    /** Says whether that was the last user. */
    boolean leave(@Nullable NetChanges sum) {
        sums.remove(sum);
        return --users == 0;
    }

    Row prefix() {
        return prefix;
    }

    boolean needsReplacedRows() {
        return !sums.isEmpty();
    }

    void update(RowChanges.Delta all, List<Row> replaced) {
        latest = new RowChanges.Delta(
                RowKeys.startingWith(prefix, all.upserted()), RowKeys.startingWith(prefix, all.removedKeys()));
        sums.forEach(sum -> sum.add(latest, replaced, json.keyCount(), growth));
    }

    long heapBytes() {
        return sums.stream().mapToLong(NetChanges::heapBytes).sum();
    }
}
