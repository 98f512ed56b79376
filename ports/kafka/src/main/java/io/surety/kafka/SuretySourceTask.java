package io.surety.kafka;

import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.FailedSlide;
import io.surety.protocol.SuretyException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.TransactionContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Follows a task, and gives Connect one result a transaction. Its offset is the window_end to resume from, and the id of the
 * task that it counts in. A result is
 * never revised, so reading it again after an aborted transaction gives the same.
 */
public final class SuretySourceTask extends SourceTask {
    static final String TASK = "task";
    static final String FROM = "from";
    static final String TASK_ID = "task_id";
    /** See {@link Layout#base}. */
    static final String BASE = "base";

    /** After so many results that leave the topic empty, it looks for the end of their run. */
    private static final int IDLE_RESULTS = 100;

    private static final long POLL_MS = 500;

    private final BlockingQueue<List<SourceRecord>> ready = new ArrayBlockingQueue<>(1);
    private volatile @Nullable Throwable failure;
    private volatile @Nullable Thread reader;
    private volatile @Nullable String taskId;
    private volatile boolean byRow;
    /** Results before it are only read again, for the layout. Used by the reader. */
    private long firstUnwritten = Long.MIN_VALUE;
    /** The base as it was when the topic got it, if the offset says. */
    private Layout.@Nullable Base written;
    /** Whether a restart would begin no later than this run did. */
    private boolean startIsFixed;

    private boolean hasWritten;
    /** As this run last stored them. */
    private String spreadKeys = TopicKeys.NONE;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> given) {
        Settings settings = new Settings(Settings.ofSource(), given);
        ClusterApi cluster = settings.cluster();
        SourceOffset stored = SourceOffset.of(context.offsetStorageReader(), settings);
        taskId = stored.taskId();
        written = stored.base() == null || stored.base().digest().isEmpty() ? null : stored.base();
        firstUnwritten = Objects.requireNonNullElse(stored.from(), Long.MIN_VALUE);
        startIsFixed = stored.from() != null;
        byRow = settings.byRow();
        reader = Thread.ofPlatform()
                .daemon()
                .name("surety-source-" + settings.task())
                .uncaughtExceptionHandler((_, thrown) -> failure = thrown)
                .start(() -> read(settings, cluster, stored));
    }

    @Override
    public @Nullable List<SourceRecord> poll() throws InterruptedException {
        Throwable ended = failure;
        List<SourceRecord> records = ready.poll(POLL_MS, TimeUnit.MILLISECONDS);
        if (records == null && ended != null) {
            throw new ConnectException(ended.getMessage() + remedyFor(ended), ended);
        }
        TransactionContext transactions = context.transactionContext();
        if (records != null && transactions != null) {
            if (Objects.equals(records.getFirst().sourceOffset().get(FROM), Long.MIN_VALUE)) {
                transactions.abortTransaction();
            } else {
                transactions.commitTransaction();
            }
        }
        return records;
    }

    @Override
    public void stop() {
        Thread running = reader;
        if (running != null) {
            running.interrupt();
        }
    }

    private String remedyFor(Throwable ended) {
        ErrorCode code = ended instanceof SuretyException known ? known.code() : null;
        String remedy =
                byRow ? "empty the topic and reset the connector's offset." : "alter or reset the connector's offset.";
        if (code == ErrorCode.GONE) {
            return ". To go on past the gap, " + remedy;
        }
        return code == ErrorCode.NOT_FOUND && taskId != null ? ". To follow a new task of that name, " + remedy : "";
    }

    private void read(Settings settings, ClusterApi cluster, SourceOffset stored) {
        Layout.Base base = stored.base();
        try {
            if (base != null) {
                try {
                    followFrom(settings, cluster, base, base.newest().windowEnd());
                } catch (SuretyException e) {
                    if (e.code() != ErrorCode.GONE || !base.mayExpire() || hasWritten) {
                        throw e;
                    }
                }
            }
            followFrom(settings, cluster, base, stored.from());
        } catch (InterruptedException _) {
            // The task was stopped.
        }
    }

    private void followFrom(Settings settings, ClusterApi cluster, Layout.@Nullable Base base, @Nullable Long first)
            throws InterruptedException {
        Layout layout = layout(settings, cluster, base);
        for (Long from = first; ; ) {
            from = follow(settings, cluster, layout, from);
        }
    }

    private static Layout layout(Settings settings, ClusterApi cluster, Layout.@Nullable Base base)
            throws InterruptedException {
        if (!settings.byRow()) {
            return new Layout.ByResult(settings.task(), settings.recordBytes());
        }
        JsonNode task = JsonMapper.shared()
                .readTree(cluster.withPatience(Settings.NEVER)
                        .get("/v1/tasks/" + URLEncoder.encode(settings.task(), StandardCharsets.UTF_8)));
        return new ByRow(
                RowShape.of(task, settings.task()), task.path("slide_seconds").asLong(1), base);
    }

    /** Returns where to go on. A slide at which the query fails gets a record too, so that none is silently missing. */
    private long follow(Settings settings, ClusterApi cluster, Layout layout, @Nullable Long from)
            throws InterruptedException {
        Results.Builder query = query(settings, cluster).rows(settings.rows());
        Optional.ofNullable(from).ifPresent(query::from);
        if (layout.ignoresFailures()) {
            query.afterFailure();
        }
        try (Results results = query.open()) {
            if (from == null && results.startsAtFirst()) {
                taskId = results.taskId().orElseThrow();
                storeStart(settings);
            }
            int idle = 0;
            while (true) {
                Results.Line line = next(results);
                offer(settings, layout, line.windowEnd(), () -> layout.of(line));
                idle = layout.isIdle() ? idle + 1 : 0;
                if (idle == IDLE_RESULTS) {
                    return endOfEmptyRun(settings, cluster, line.windowEnd());
                }
            }
        } catch (SuretyException e) {
            long windowEnd = FailedSlide.windowEndOf(e).orElseThrow(() -> e);
            offer(settings, layout, windowEnd, () -> layout.ofFailure(windowEnd, e));
            return windowEnd + 1;
        }
    }

    private Results.Builder query(Settings settings, ClusterApi cluster) {
        Results.Builder query = Results.of(cluster.urls(), cluster.credentials(), settings.task())
                .giveUpAfter(Settings.NEVER);
        Optional.ofNullable(taskId).ifPresent(query::taskId);
        return query;
    }

    /**
     * Or a restart would begin at a later "newest" result. Where {@link OffsetStore} is of no use, a record carries the
     * offset. Connect stores that even if the transaction is aborted, as {@link #poll} asks, unless a transform drops it.
     */
    private void storeStart(Settings settings) throws InterruptedException {
        if (fixStart(settings, Long.MIN_VALUE) || context.transactionContext() == null) {
            return;
        }
        ready.put(List.of(new SourceRecord(
                Map.of(TASK, settings.task()),
                offset(settings, null, Long.MIN_VALUE),
                settings.topic(),
                Schema.STRING_SCHEMA,
                settings.task(),
                Schema.STRING_SCHEMA,
                // A filter of tombstones would drop the offset with the record.
                "{}")));
    }

    /** Returns whether it stored the start. */
    private boolean fixStart(Settings settings, long from) throws InterruptedException {
        boolean stored = !startIsFixed
                && OffsetStore.store(
                        context.offsetStorageReader(), Map.of(TASK, settings.task()), offset(settings, null, from));
        startIsFixed = true;
        return stored;
    }

    /** The next result that is not empty, or else the newest. */
    private long endOfEmptyRun(Settings settings, ClusterApi cluster, long reached) throws InterruptedException {
        long newest = firstOf(query(settings, cluster), reached);
        return newest <= reached
                ? reached
                : firstOf(
                        query(settings, cluster).from(reached + 1).until(newest).skipEmpty(), newest);
    }

    private static long firstOf(Results.Builder query, long otherwise) throws InterruptedException {
        try (Results results = query.rows(Results.RowMode.NONE).open()) {
            return results.next().map(Results.Line::windowEnd).orElse(otherwise);
        } catch (SuretyException e) {
            return FailedSlide.windowEndOf(e).orElseThrow(() -> e);
        }
    }

    private Results.Line next(Results results) throws InterruptedException {
        try {
            return results.next().orElseThrow(() -> new ConnectException("the subscription ended"));
        } finally {
            taskId = results.taskId().orElse(null);
        }
    }

    private void offer(Settings settings, Layout layout, long windowEnd, Supplier<List<Layout.Item>> result)
            throws InterruptedException {
        fixStart(settings, windowEnd);
        // Without transactions, a result that was cut short must be written again.
        Map<String, Object> begun = offset(settings, layout.base(), windowEnd);
        List<Layout.Item> items = result.get();
        Layout.Base base = layout.base();
        if (written != null
                && base != null
                && base.newest().windowEnd() == written.newest().windowEnd()
                && !base.newest().digest().equals(written.newest().digest())) {
            throw new ConnectException("the result at " + base.newest().windowEnd()
                    + " is not the one that the topic got, as after going back to copied"
                    + " directories. To go on, empty the topic and reset the connector's offset.");
        }
        if (windowEnd < firstUnwritten || items.isEmpty()) {
            return;
        }
        Map<String, Object> ended = offset(settings, base, windowEnd + 1);
        Map<String, String> partition = Map.of(TASK, settings.task());
        List<SourceRecord> records = new ArrayList<>(items.size());
        for (Layout.Item item : items.subList(0, items.size() - 1)) {
            records.add(recordOf(settings, item, partition, begun));
        }
        if (base != null && !base.keysToSpread().equals(spreadKeys)) {
            spreadKeys = base.keysToSpread();
            // Each offset needs a record, and the last can be repeated.
            SpreadKeys.offsetsOf(settings.task(), spreadKeys)
                    .forEach((part, keys) -> records.add(recordOf(settings, items.getLast(), part, keys)));
        }
        records.add(recordOf(settings, items.getLast(), partition, ended));
        hasWritten = true;
        ready.put(records);
    }

    private static SourceRecord recordOf(
            Settings settings, Layout.Item item, Map<String, ?> partition, Map<String, ?> offset) {
        return new SourceRecord(
                partition,
                offset,
                settings.topic(),
                Schema.STRING_SCHEMA,
                item.key(),
                item.value() == null ? null : Schema.STRING_SCHEMA,
                item.value());
    }

    private Map<String, Object> offset(Settings settings, Layout.@Nullable Base base, long from) {
        return new SourceOffset(from, taskId, base).toMap(settings.topic());
    }
}
