package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link RowView}'s published result whose keys start alike, for all the subscribers who ask for them. It
 * holds no rows but its own, and a result costs it a search through the changes.
 */
public final class Selection {
    /** So many rows stay rendered after a first line, for subscribers who join at the next result. */
    private static final int MOST_KEPT_ROWS = 1 << 14;

    private final QueryPlan plan;
    private final BranchRows source;
    private final JsonRows json;
    private final Growth growth;
    private final Row prefix;
    private final Supplier<List<Set<Long>>> silentHomes;
    private final List<NetChanges> sums = new ArrayList<>();
    private RowChanges.Delta latest = new RowChanges.Delta(List.of(), List.of());
    private JsonRows.@Nullable Rendered rendered;
    private boolean writtenWhole;

    private int users;

    Selection(
            QueryPlan plan,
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
        if (prefix.width() == 0) {
            return source.takenSize() == 0;
        }
        withRendered(_ -> {});
        return Objects.requireNonNull(rendered).isEmpty();
    }

    /** Writes {@code "rows":[...]}, with every row. */
    public void writeAll(ByteWriter out) {
        writtenWhole = true;
        withRendered(rows -> rows.write(out));
    }

    /** The same, for a subscriber who wants only changes from then on. */
    public void writeAllOnce(ByteWriter out) {
        if (rendered != null || prefix.width() > 0 || source.takenSize() <= MOST_KEPT_ROWS) {
            writeAll(out);
            return;
        }
        growth.write(() -> {
            List<Row> rows = source.takenRows(prefix);
            json.foreseeLineOf(rows);
            json.writeOnce(rows, out);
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
            json.writeChanges(changes, RowKeys.withheld(plan, withheld, silentHomes.get()), out);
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
        // Every row is kept rendered only while they are written at each result. A few would take a scan to find again.
        if (prefix.width() == 0 && !writtenWhole) {
            rendered = null;
        } else if (rendered != null) {
            try {
                withRendered(rows -> rows.update(latest));
            } catch (ViewTooLargeException _) {
                // Those who want these rows are told when their line is written.
            }
        }
        writtenWhole = false;
    }

    long heapBytes() {
        return (rendered == null ? 0 : rendered.heapBytes())
                + sums.stream().mapToLong(NetChanges::heapBytes).sum();
    }

    /** A refusal may leave only some of the rows rendered, so it lets go of them all. */
    private void withRendered(Consumer<JsonRows.Rendered> work) {
        try {
            if (rendered == null) {
                growth.write(this::renderAll);
            }
            growth.write(() -> work.accept(Objects.requireNonNull(rendered)));
        } catch (ViewTooLargeException refused) {
            rendered = null;
            throw refused;
        }
    }

    private void renderAll() {
        List<Row> rows = source.takenRows(prefix);
        json.foreseeLineOf(rows);
        rendered = json.new Rendered();
        rendered.update(new RowChanges.Delta(rows, List.of()));
    }
}
