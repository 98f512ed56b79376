package io.surety.operators.rows;

import io.surety.operators.stage.Row;
import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link RowView}'s published result whose keys start alike, for all the subscribers who ask for them. It
 * holds no rows, and a result costs it a search through each part's changes.
 */
public final class Selection {
    private final QueryPlan plan;
    private final Collection<ResultPart> parts;
    private final JsonRows json;
    private final Row prefix;
    private final SortedRows sought;
    private final List<NetChanges> sums = new ArrayList<>();
    private List<ResultPart.Difference> latest = List.of();
    private int users;

    Selection(QueryPlan plan, Collection<ResultPart> parts, JsonRows json, Row prefix) {
        this.plan = plan;
        this.parts = parts;
        this.json = json;
        this.prefix = prefix;
        this.sought = SortedRows.of(
                new SortedRows.Shape(json.shape().types().subList(0, prefix.width()), prefix.width()),
                List.of(prefix),
                SortedRows.SHOWN);
    }

    public boolean isEmpty() {
        return prefix.width() == 0
                ? parts.stream().allMatch(part -> part.shownCount() == 0)
                : published().stream().flatMap(SortedRows.Run::shown).findAny().isEmpty();
    }

    /** Writes {@code "rows":[...]}, with every row. */
    public void writeAll(ByteWriter out) {
        json.writeRows(published(), out);
    }

    /**
     * Writes {@code "rows":[...],"removed":[...],"withheld":[...]}.
     *
     * @param sum what has changed since it was last written; null for the changes since the result before
     * @param withheld the keys of the partitions that the result goes without
     */
    public void writeChanges(@Nullable NetChanges sum, List<HashRange> withheld, ByteWriter out) {
        RowChanges.Delta net = sum == null ? null : sum.take();
        json.writeRows(
                net == null ? latest(ResultPart.Difference::upserted) : List.of(json.runOf(net.upserted().stream())),
                out);
        json.writeRemoved(
                net == null ? latest(ResultPart.Difference::removed) : List.of(json.runOf(net.removedKeys().stream())),
                withheld.isEmpty() ? null : RowKeys.withheld(plan, withheld),
                out);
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

    void update(List<ResultPart.Difference> differences) {
        latest = differences;
        for (NetChanges sum : sums) {
            int keyCount = json.shape().keyCount();
            Stream.concat(
                            latest(ResultPart.Difference::removed).stream(),
                            latest(ResultPart.Difference::replaced).stream())
                    .flatMap(SortedRows.Run::shown)
                    .forEach(row -> sum.leave(row, keyCount));
            latest(ResultPart.Difference::upserted).stream()
                    .flatMap(SortedRows.Run::shown)
                    .forEach(row -> sum.enter(row, keyCount));
        }
    }

    long heapBytes() {
        return sums.stream().mapToLong(NetChanges::heapBytes).sum();
    }

    private List<SortedRows.Run> published() {
        return parts.stream().map(part -> part.published().startingWith(sought)).toList();
    }

    private List<SortedRows.Run> latest(Function<ResultPart.Difference, SortedRows> rows) {
        return latest.stream()
                .map(difference -> rows.apply(difference).startingWith(sought))
                .toList();
    }
}
