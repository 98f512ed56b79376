package io.surety.bench.feed;

import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.Column;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.workload.GridTrace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends a {@link GridTrace} live. Its caller comes back at least once a second. */
public final class GridFeeder implements AutoCloseable {
    private final GridTrace grid;
    private final SuretyClient client;
    private final long firstSecond;
    private final long endSecond;
    private final Queue<CompletableFuture<Verdicts>> unanswered = new ArrayDeque<>();
    private final List<StreamWriter> writers = new ArrayList<>();
    private long nextSecond;
    private long refused;

    public GridFeeder(GridTrace grid, SuretyClient client, long firstSecond, long endSecond) {
        this.grid = grid;
        this.client = client;
        this.firstSecond = firstSecond;
        this.endSecond = endSecond;
        nextSecond = firstSecond;
    }

    /** Sends the seconds that have begun. The first brings the whole table. */
    public void sendDue() {
        if (writers.isEmpty()) {
            writers.add(writer("homes", "since", "home", "feeder", "tariff"));
            writers.add(writer("meters", "ts", "feeder", "load"));
        }
        for (; nextSecond < endSecond && nextSecond * 1000 <= System.currentTimeMillis(); nextSecond++) {
            send(writers.getFirst(), batch -> grid.addHomes(nextSecond, nextSecond == firstSecond, batch));
            send(writers.getLast(), batch -> grid.addMeters(nextSecond, batch));
        }
        while (!unanswered.isEmpty() && unanswered.element().isDone()) {
            count(unanswered.remove());
        }
    }

    /** Waits for every verdict, and returns how many rows were refused. */
    public long finish() {
        while (!unanswered.isEmpty()) {
            count(unanswered.remove());
        }
        return refused;
    }

    @Override
    public void close() {
        client.close();
    }

    private StreamWriter writer(String name, String... columns) {
        StreamWriter writer = client.writer(name);
        if (!writer.schema().columns().stream().map(Column::name).toList().equals(List.of(columns))) {
            throw new IllegalArgumentException(name + " must have the columns that it has in examples/grid.yaml");
        }
        return writer;
    }

    private void send(StreamWriter writer, Consumer<ReadingBatch> fill) {
        ReadingBatch batch = new ReadingBatch(writer.schema(), 0);
        fill.accept(batch);
        unanswered.add(writer.send(batch));
    }

    private void count(CompletableFuture<Verdicts> verdicts) {
        refused += verdicts.join().runs().stream()
                .filter(run -> run.verdict().refused())
                .mapToLong(run -> run.last() - run.first() + 1L)
                .sum();
    }
}
