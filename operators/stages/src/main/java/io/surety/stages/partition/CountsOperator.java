package io.surety.stages.partition;

import io.surety.control.catalog.CountsEntry;
import io.surety.dataflow.Operator;
import io.surety.dataflow.load.Urgency;
import io.surety.ingest.Partition;
import io.surety.mesh.Async;
import io.surety.operators.counts.ValueRange;
import io.surety.storage.Span;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One measure's counts at a partition. It counts only what a range owner or a combiner has asked for. */
final class CountsOperator implements Operator.Windowless {
    /** A request from further back than this is loading history. */
    private static final int LIVE_SLIDES = 4;

    private static final long NONE = Long.MIN_VALUE;

    private final Context context;
    private final Partition partition;
    private final BlockCounter counter;
    private final CountsEntry counts;

    /** By the slide that they follow. Those that follow the same are answered together, from one count. */
    private final NavigableMap<Long, Map<ValueRange, CompletableFuture<Span>>> requests = new TreeMap<>();

    private long ahead = NONE;

    CountsOperator(Context context, Partition partition, BlockCounter counter, CountsEntry counts) {
        this.context = context;
        this.partition = partition;
        this.counter = counter;
        this.counts = counts;
    }

    /** A close only queues the counting, which then takes its turn among the other tasks' work. */
    CompletableFuture<Span> counts(ValueRange range, long after, long patienceMs) {
        return Async.within(context, patienceMs, "a close", counter.whenClosedPast(after, _ -> true))
                .thenCompose(_ -> {
                    CompletableFuture<Span> reply = requests.computeIfAbsent(after, _ -> new LinkedHashMap<>())
                            .computeIfAbsent(range, _ -> new CompletableFuture<>());
                    context.wake();
                    return reply;
                });
    }

    /** Has a slide counted before its close. */
    void countAhead(long openSlide) {
        ahead = openSlide;
        context.wake();
    }

    @Override
    public boolean advance() {
        if (!requests.isEmpty()) {
            var newest = requests.pollLastEntry();
            newest.getValue()
                    .forEach((range, reply) -> Async.run(() -> counter.counts(counts, range, newest.getKey()), reply));
        } else if (ahead > partition.closedThrough() && partition.readingsIn(ahead) > 0) {
            counter.countAhead(counts, ahead);
            ahead = NONE;
        }
        return !requests.isEmpty();
    }

    @Override
    public Urgency urgency() {
        return requests.isEmpty() || requests.lastKey() >= position() - LIVE_SLIDES ? Urgency.AWAITED : Urgency.LOADING;
    }

    @Override
    public long position() {
        return partition.closedThrough();
    }

    /** What has been counted is cached for all measures together, and charged to the partition. */
    @Override
    public long heapBytes() {
        return 0;
    }
}
