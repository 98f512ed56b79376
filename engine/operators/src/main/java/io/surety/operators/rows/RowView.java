package io.surety.operators.rows;

import io.surety.operators.Globals;
import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Pipeline.FailedColumns;
import io.surety.operators.stage.Row;
import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import io.surety.query.graph.FlatRows;
import io.surety.query.plan.Gather;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A copy of a task's rows, kept from the partitions' changes. Any number of subscribers read it, each through a {@link Selection}. */
public final class RowView {
    /** Past this many, changes go through the stages without waiting for a result, so a long replay stays bounded. */
    private static final int MAX_PENDING_CHANGES = 1 << 18;

    /** That is for a view that then judges every row again. Others keep fewer, which the collector would have to copy. */
    private static final int FEW_PENDING_CHANGES = 1 << 14;

    private static final int SILENT_HOME_BYTES = 128;

    private final Growth growth = new Growth(this::measuredBytes);
    private final List<FeedCopy> feeds = new ArrayList<>();
    private final Map<Integer, RowChanges> failingPartitions = new TreeMap<>();
    private final Map<Integer, Set<Long>> silentHomes = new TreeMap<>();
    private final List<BranchRows> summaries = new ArrayList<>();
    private final BranchRows rows;
    private final JsonRows json;
    private final Map<Row, Selection> selections = new LinkedHashMap<>();
    private final String columnsJson;
    private QueryPlan plan;
    private QueryPlan publishedPlan;
    private Scalars ofGlobals;
    /** With the summaries' columns. */
    private Scalars scalars;

    private Map<String, String> publishedGlobals = Map.of();
    private List<Set<Long>> publishedSilent = List.of();

    /** Starts with no rows, and keeps only those whose keys hash into a share. */
    public RowView(QueryPlan plan, HashRange share) {

        this.plan = plan;
        this.publishedPlan = plan;
        Gather gather = plan.gather();
        rows = new BranchRows(gather.rows(), gather.keys().size(), FailedColumns.END_HERE, growth);
        json = new JsonRows(plan, growth);
        columnsJson = Json.MAPPER.writeValueAsString(
                plan.columns().stream().map(Column::name).toList());
        ofGlobals = Globals.ofEmptyWindows(plan).at(0);
        scalars = ofGlobals;
        openFeeds(share);
    }

    /** Goes on with the items of another revision's plan. Its first result is published as changes to the one before. */
    public void follow(QueryPlan next, HashRange share) {
        plan = next;
        failingPartitions.clear();
        silentHomes.clear();
        openFeeds(share);
        ofGlobals = Globals.ofEmptyWindows(plan).at(0);
        scalars = ofGlobals;
        rows.follow(plan.gather().rows());
    }

    private void openFeeds(HashRange share) {
        feeds.clear();
        if (plan.keyed() != null) {
            plan.keyed()
                    .feeds()
                    .forEach(feed ->
                            feeds.add(new FeedCopy(feed.keyCount(), all -> RowKeys.within(feed, share, all), growth)));
        }
        summaries.clear();
        plan.gather()
                .summaries()
                .forEach(summary -> summaries.add(new BranchRows(summary.branch(), 0, FailedColumns.GO_ON, growth)));
    }

    /**
     * Has it ask before it takes more heap than {@link #heapBytes} says. If refused, it throws {@link ViewTooLargeException}
     * and must be discarded, unless a {@link Selection} was only writing its rows.
     */
    public void growOnlyIf(LongPredicate mayGrowBy) {
        growth.onlyIf(mayGrowBy);
    }

    /** Has it put this question first when the heap is only for writing rows, since a no to the other may cost it all. */
    public void writeOnlyIf(LongPredicate mightGrowBy) {
        growth.writeOnlyIf(mightGrowBy);
    }

    /** Throws unless a task's rows can be picked by these leading key columns, and by this share. */
    public static void requireFit(QueryPlan plan, List<String> key, HashRange share) {
        if (!share.equals(HashRange.ALL) && !plan.rowsCanBeShared()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "this task's rows cannot be shared out: that needs a query that is grouped by the stream's first key column, with no LIMIT and no aggregate over its own rows");
        }
        var _ = RowKeys.prefixOf(plan.gather().keys(), key);
    }

    /** Applies one item that {@link PartitionRows} made. Each partition's items come in order, from a base slide on. */
    public void apply(int partition, byte[] changes) {
        try (var _ = growth.step()) {
            growth.borrow(changes.length);
            copy(partition, RowChanges.decode(Objects.requireNonNull(plan.keyed()), changes, growth));
        }
        int most = summaries.isEmpty() ? FEW_PENDING_CHANGES : MAX_PENDING_CHANGES;
        if (feeds.stream().anyMatch(feed -> feed.pendingChanges() > most)) {
            digest();
        }
    }

    private void copy(int partition, RowChanges item) {
        silentHomes.compute(
                partition,
                (_, _) -> item.withheld().isEmpty() ? null : item.withheld().keySet());
        failingPartitions.compute(
                partition,
                (_, _) -> item.failure() == null ? null : new RowChanges(false, 0, item.failures(), List.of()));
        for (int feed = 0; feed < feeds.size(); feed++) {
            feeds.get(feed).apply(partition, item.base(), item.feeds().get(feed));
        }
    }

    /** Passes what has been applied through the stages now, which leaves less for {@link #settle}. */
    public void digest() {
        advance();
    }

    /**
     * Fixes the rows of a result, once every partition's items up to it are applied.
     *
     * @param reported the failure in the result's header
     * @return why the query fails at this slide, or null. Either way the view can go on to later ones.
     */
    public @Nullable String settle(long windowEnd, Globals globals, @Nullable String reported) {
        if (globals.wholeFailure() != null) {
            return globals.wholeFailure();
        }
        ofGlobals = globals.at(windowEnd);
        advance();
        return globals.explain(firstFailure(reported));
    }

    private @Nullable String firstFailure(@Nullable String reported) {
        // A partition's failure counts only where its rows do. The gather's own report has allowed for that.
        if (reported != null && (rows.isOpen() || plan.gathersAcrossPartitions())) {
            return reported;
        }
        return Stream.concat(summaries.stream(), Stream.of(rows))
                .map(this::failureOf)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Why a decided result fails, or null: what {@link #settle} tells every reader of it. */
    public static @Nullable String failureOf(
            QueryPlan plan, long windowEnd, Globals globals, @Nullable String reported) {
        if (plan.gathersAcrossPartitions()) {
            return globals.wholeFailure() == null ? globals.explain(reported) : globals.wholeFailure();
        }
        return new RowView(plan, HashRange.ALL).settle(windowEnd, globals, reported);
    }

    /** Makes the settled result, which has not failed, the one that is written. It stays so while later changes are applied. */
    public void publish() {
        publishedPlan = plan;
        publishedSilent = List.copyOf(silentHomes.values());
        boolean summed = selections.values().stream().anyMatch(Selection::needsReplacedRows);
        RowTable.Taken taken = rows.takeChanges(summed);
        try (var _ = growth.step()) {
            growth.borrow(taken.replaced().heapBytes());
            selections.values().forEach(selection -> selection.update(taken.changes(), taken.replaced()));
        }
        growth.endResult();
        publishedGlobals = ShownGlobals.of(plan.gather(), scalars);
    }

    /**
     * The rows whose keys start with some columns, until {@link #release}.
     *
     * @param sum if given, gains the changes of each result that is published from now on
     */
    public Selection select(List<String> key, @Nullable NetChanges sum) {
        Selection selection = selections.computeIfAbsent(
                RowKeys.prefixOf(plan.gather().keys(), key),
                prefix -> new Selection(() -> publishedPlan, rows, json, growth, prefix, () -> publishedSilent));
        selection.join(sum);
        return selection;
    }

    public void release(Selection selection, @Nullable NetChanges sum) {
        if (selection.leave(sum)) {
            selections.remove(selection.prefix());
        }
    }

    public long heapBytes() {
        return growth.chargedBytes();
    }

    private long measuredBytes() {
        return feeds.stream().mapToLong(FeedCopy::heapBytes).sum()
                + summaries.stream().mapToLong(BranchRows::heapBytes).sum()
                + rows.heapBytes()
                + SILENT_HOME_BYTES
                        * silentHomes.values().stream().mapToLong(Set::size).sum()
                + selections.values().stream().mapToLong(Selection::heapBytes).sum();
    }

    /** Whether no partition has a row, not even one that the gather leaves out. */
    public boolean hasNoInput() {
        return failingPartitions.isEmpty() && feeds.stream().allMatch(FeedCopy::isEmpty);
    }

    /** The settled result's rows, in key order. */
    public List<Row> settledRows() {
        return rows.rows();
    }

    /** Those of the settled result's {@code globals} that are counted from rows. It must not have failed. */
    public SortedMap<String, String> settledSummaries() {
        SortedMap<String, String> values = new TreeMap<>(ShownGlobals.of(plan.gather(), scalars));
        values.keySet().removeAll(ShownGlobals.of(plan.gather(), ofGlobals).keySet());
        return values;
    }

    /** Some of its rows as {@link FlatRows}. */
    public ReadingBatch asReadings(List<Row> all, long windowEnd) {
        ReadingBatch batch = new ReadingBatch(FlatRows.schemaOf(plan), all.size());
        for (Row row : all) {
            int added = batch.addRow();
            batch.longs(FlatRows.TIME)[added] = windowEnd * 1000 - 1;
            batch.longs(FlatRows.PRESENT)[added] = 1;
            for (int column = 0; column < row.width(); column++) {
                String[] texts = batch.strings(FlatRows.valueOf(column));
                if (texts.length > 0) {
                    texts[added] = row.isNull(column) ? "" : row.text(column);
                } else {
                    batch.longs(FlatRows.valueOf(column))[added] = row.number(column);
                }
                batch.longs(FlatRows.flagOf(column))[added] = row.isNull(column) ? 0 : 1;
            }
        }
        return batch;
    }

    /** Writes {@code "globals":{...},"columns":[...]} for the published result, given the globals of its inner tasks. */
    public void writeHeading(ByteWriter out, Map<String, String> inner) {
        JsonValues.write(
                out,
                publishedGlobals.entrySet().stream()
                        .map(own ->
                                JsonValues.quote(own.getKey()) + ":" + inner.getOrDefault(own.getKey(), own.getValue()))
                        .collect(Collectors.joining(",", "\"globals\":{", "},\"columns\":" + columnsJson)));
    }

    private void advance() {
        List<List<Changes>> changes = feeds.stream().map(FeedCopy::takeChanges).toList();
        try (var _ = growth.step()) {
            growth.borrow(changes.stream()
                    .flatMap(List::stream)
                    .mapToLong(Changes::heapBytes)
                    .sum());
            advance(changes);
        }
    }

    private void advance(List<List<Changes>> changes) {
        List<@Nullable Long> values = new ArrayList<>(ofGlobals.globals());
        Map<Integer, Failed> failures = new TreeMap<>(ofGlobals.failures());
        scalars = new Scalars(ofGlobals.windowEnd(), values, failures);
        for (int index = 0; index < summaries.size(); index++) {
            summaries.get(index).advance(changes, scalars);
            List<Row> summary = summaries.get(index).rows();
            for (int column = 0; column < plan.gather().summaries().get(index).width(); column++) {
                Failure failure = summary.isEmpty() ? null : summary.getFirst().failure(column);
                if (failure != null) {
                    failures.put(
                            values.size(),
                            new Failed(failure, summary.getFirst().wideSum(column)));
                }
                boolean absent = summary.isEmpty() || summary.getFirst().isNull(column);
                values.add(absent ? null : Long.valueOf(summary.getFirst().number(column)));
            }
        }
        rows.advance(changes, scalars);
    }

    private @Nullable String failureOf(BranchRows branch) {
        if (branch.isOpen() && branch.feed() != Gather.NO_FEED) {
            for (RowChanges failing : failingPartitions.values()) {
                String failure = failing.failureOf(branch.feed());
                if (failure != null) {
                    return failure;
                }
            }
        }
        Failure failure = branch.failure();
        return failure == null ? null : failure.detail();
    }
}
