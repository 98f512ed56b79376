package io.surety.kafka;

import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.TransactionContext;
import org.jspecify.annotations.Nullable;

/**
 * Follows a task, and gives Connect one result a transaction. Its offset is the window_end to resume from, and the id of the
 * task that it counts in. A result is
 * never revised, so reading it again after an aborted transaction gives the same.
 */
public final class SuretySourceTask extends SourceTask {
    static final String TASK = "task";
    static final String FROM = "from";
    static final String TASK_ID = "task_id";

    private static final long POLL_MS = 500;
    private static final Pattern FAILED_AT = Pattern.compile("window_end (-?\\d+)");

    private final BlockingQueue<List<SourceRecord>> ready = new ArrayBlockingQueue<>(1);
    private volatile @Nullable Throwable failure;
    private volatile @Nullable Thread reader;
    private volatile @Nullable String taskId;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> given) {
        Settings settings = new Settings(Settings.ofSource(), given);
        ClusterApi cluster = settings.cluster();
        Map<String, Object> offset = context.offsetStorageReader().offset(Map.of(TASK, settings.task()));
        Long from = offset == null
                ? settings.from()
                : Long.valueOf(((Number) Objects.requireNonNull(offset.get(FROM))).longValue());
        taskId = offset != null && offset.get(TASK_ID) instanceof String id ? id : null;
        reader = Thread.ofPlatform()
                .daemon()
                .name("surety-source-" + settings.task())
                .uncaughtExceptionHandler((_, thrown) -> failure = thrown)
                .start(() -> read(settings, cluster, from));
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
            transactions.commitTransaction();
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
        if (code == ErrorCode.GONE) {
            return ". To go on past the gap, alter or reset the connector's offset.";
        }
        return code == ErrorCode.NOT_FOUND && taskId != null
                ? ". To follow a new task of that name, alter or reset the connector's offset."
                : "";
    }

    private void read(Settings settings, ClusterApi cluster, @Nullable Long first) {
        try {
            Long from = first;
            while (true) {
                from = followUntilTheQueryFails(settings, cluster, from) + 1;
            }
        } catch (InterruptedException _) {
            // The task was stopped.
        }
    }

    /** Returns the window_end at which it did, which gets a record too, so that no slide is silently missing. */
    private long followUntilTheQueryFails(Settings settings, ClusterApi cluster, @Nullable Long from)
            throws InterruptedException {
        Results.Builder query = Results.of(cluster.urls(), cluster.credentials(), settings.task())
                .rows(settings.rows())
                .giveUpAfter(Settings.NEVER);
        Optional.ofNullable(from).ifPresent(query::from);
        Optional.ofNullable(taskId).ifPresent(query::taskId);
        try (Results results = query.open()) {
            while (true) {
                Results.Line line = next(results);
                offer(settings, line.windowEnd(), ResultParts.of(line.json(), line.whole(), settings.recordBytes()));
            }
        } catch (SuretyException e) {
            Matcher slide = FAILED_AT.matcher(e.detail());
            if (e.code() != ErrorCode.QUERY_FAILED || !slide.find()) {
                throw e;
            }
            long windowEnd = Long.parseLong(slide.group(1));
            offer(settings, windowEnd, ResultParts.ofFailure(settings.task(), windowEnd, e));
            return windowEnd;
        }
    }

    private Results.Line next(Results results) throws InterruptedException {
        try {
            return results.next().orElseThrow(() -> new ConnectException("the subscription ended"));
        } finally {
            taskId = results.taskId().orElse(null);
        }
    }

    private void offer(Settings settings, long windowEnd, List<String> parts) throws InterruptedException {
        List<SourceRecord> records = new ArrayList<>();
        for (String part : parts) {
            // Without transactions, a result that was cut short must be written again.
            long from = records.size() + 1 == parts.size() ? windowEnd + 1 : windowEnd;
            records.add(new SourceRecord(
                    Map.of(TASK, settings.task()),
                    Map.of(FROM, from, TASK_ID, Objects.requireNonNull(taskId)),
                    settings.topic(),
                    Schema.STRING_SCHEMA,
                    settings.task(),
                    Schema.STRING_SCHEMA,
                    part));
        }
        ready.put(records);
    }
}
