package io.surety.operators.rows;

import io.surety.operators.Globals;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.Json;
import io.surety.query.plan.Gather;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A subscriber's copy of a task's rows, kept from the partitions' changes and written as JSON. */
public final class RowView {
    /** Past this many, changes go through the stages without waiting for a result, so a long replay stays bounded. */
    private static final int MAX_PENDING_CHANGES = 1 << 18;

    private final QueryPlan plan;
    private final List<FeedCopy> feeds = new ArrayList<>();
    private final Map<Integer, String> partitionFailures = new TreeMap<>();
    private final List<BranchRows> summaries = new ArrayList<>();
    private final BranchRows rows;
    private final JsonRows written;
    private final String columnsJson;
    private Scalars scalars;
    private String globalsJson = "{}";

    /** A view of every partition's keys. */
    public RowView(QueryPlan plan, List<String> key) {
        this(plan, key, HashRange.ALL);
    }

    /**
     * Starts with no rows.
     *
     * @param key the only row wanted, as text for each key column; empty for all rows
     * @param share only the rows whose keys hash into it are kept
     * @throws SuretyException if the key or the share does not fit the task
     */
    public RowView(QueryPlan plan, List<String> key, HashRange share) {
        if (!share.equals(HashRange.ALL) && !plan.rowsCanBeShared()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "this task's rows cannot be shared out: that needs a query that is grouped by the stream's first key column, with no LIMIT and no aggregate over its own rows");
        }
        this.plan = plan;
        Gather gather = plan.gather();
        if (plan.keyed() != null) {
            plan.keyed().feeds().forEach(feed -> feeds.add(new FeedCopy(feed.keyCount(), RowKeys.within(feed, share))));
        }

        gather.summaries().forEach(summary -> summaries.add(new BranchRows(summary.branch(), 0, _ -> true)));
        rows = new BranchRows(gather.rows(), gather.keys().size(), RowKeys.matching(gather.keys(), key));
        written = new JsonRows(plan);
        columnsJson = Json.MAPPER.writeValueAsString(
                plan.columns().stream().map(Column::name).toList());
        scalars = new Scalars(0, Globals.ofEmptyWindows(plan).values());
    }

    /** Applies one item that {@link PartitionRows} made. Each partition's items come in order, from a base slide on. */
    public void apply(int partition, byte[] changes) {
        KeyedPlan keyed = Objects.requireNonNull(plan.keyed());
        RowChanges item = RowChanges.decode(keyed, changes);
        partitionFailures.compute(partition, (_, _) -> item.failure());
        for (int feed = 0; feed < feeds.size(); feed++) {
            feeds.get(feed).apply(partition, item.base(), item.feeds().get(feed));
        }
        if (feeds.stream().anyMatch(feed -> feed.pendingChanges() > MAX_PENDING_CHANGES)) {
            digest();
        }
    }

    /** Passes what has been applied through the stages now, which leaves less for {@link #settle}. */
    public void digest() {
        advance(scalars.windowEnd(), scalars.globals().subList(0, plan.globals().size()));
    }

    /**
     * Fixes the rows of a result, once every partition's items up to it are applied. Write it before applying more.
     *
     * @return the number of rows
     * @throws SuretyException if the query failed at this slide; the view can still go on to later ones
     */
    public int settle(long windowEnd, Globals globals) {
        check(globals.failure(), windowEnd);
        advance(windowEnd, globals.values());
        summaries.forEach(summary -> check(summary, windowEnd));
        check(rows, windowEnd);
        globalsJson = renderGlobals();
        return rows.size();
    }

    /** Writes {@code "globals":{...},"columns":[...]} for the settled result. */
    public void writeHeading(ByteWriter json) {
        JsonValues.write(json, "\"globals\":" + globalsJson + ",\"columns\":" + columnsJson);
    }

    /** Writes {@code "rows":[...]}, with every row. */
    public void writeAll(ByteWriter json) {
        written.writeAll(rows, json);
    }

    /** Writes {@code "rows":[...],"removed":[...]}: the difference from the result that was last written. */
    public void writeChanges(ByteWriter json) {
        written.writeChanges(rows, json);
    }

    private void advance(long windowEnd, List<@Nullable Long> globals) {
        List<Changes> changes = feeds.stream().map(FeedCopy::takeChanges).toList();
        List<@Nullable Long> values = new ArrayList<>(globals);
        scalars = new Scalars(windowEnd, values);
        for (int index = 0; index < summaries.size(); index++) {
            summaries.get(index).advance(changes, scalars);
            List<Row> summary = summaries.get(index).rows();
            for (int column = 0; column < plan.gather().summaries().get(index).width(); column++) {
                boolean absent = summary.isEmpty() || summary.getFirst().isNull(column);
                values.add(absent ? null : Long.valueOf(summary.getFirst().number(column)));
            }
        }
        rows.advance(changes, scalars);
    }

    private String renderGlobals() {
        StringBuilder json = new StringBuilder("{");
        for (Gather.Shown shown : plan.gather().shown()) {
            json.append(json.length() == 1 ? "" : ",")
                    .append(JsonValues.quote(shown.name()))
                    .append(':');
            Vector value = scalars.evaluate(shown.value());
            check(value.failure(0), scalars.windowEnd());
            if (!value.hasValue(0)) {
                json.append("null");
            } else if (value.isText()) {
                json.append(JsonValues.quote(value.texts()[0]));
            } else {
                JsonValues.appendNumber(json, value.numbers()[0], shown.value().type());
            }
        }
        return json.append('}').toString();
    }

    private void check(BranchRows branch, long windowEnd) {
        if (branch.isOpen()) {
            for (String failure : partitionFailures.values()) {
                check(failure, windowEnd);
            }
        }
        check(branch.failure(), windowEnd);
    }

    private static void check(@Nullable Failure failure, long windowEnd) {
        check(failure == null ? null : failure.detail(), windowEnd);
    }

    private static void check(@Nullable String failure, long windowEnd) {
        if (failure != null) {
            throw new SuretyException(
                    ErrorCode.QUERY_FAILED, "the query failed at window_end " + windowEnd + ": " + failure);
        }
    }
}
