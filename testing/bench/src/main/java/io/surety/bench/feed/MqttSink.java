package io.surety.bench.feed;

import io.surety.client.ClusterApi;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.Trace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A connection for each home, and a message for each home in a batch. The homes live in child processes, since one may not
 * be allowed to open enough files. History is sent by the Java client, being far quicker.
 */
public final class MqttSink implements Sink {
    private static final int HOMES_PER_PROCESS = 15_000;
    private static final int MAX_UNANSWERED_ROWS = 8_000_000;
    private static final long CONNECT_PATIENCE_SECONDS = 120;

    private final Sink history;
    private final List<StreetProcess> streets = new ArrayList<>();
    private final Map<Long, StreetProcess> streetOfHome = new HashMap<>();
    private final Semaphore room = new Semaphore(MAX_UNANSWERED_ROWS);
    private volatile boolean live;

    /** Returns once every home is connected. */
    public MqttSink(ClusterApi api, Trace trace) throws IOException, InterruptedException {
        history = new NativeSink(api);
        for (int first = 0; first < trace.homeCount(); first += HOMES_PER_PROCESS) {
            List<Long> homes = IntStream.range(first, Math.min(first + HOMES_PER_PROCESS, trace.homeCount()))
                    .mapToObj(home -> trace.homeId(trace.firstPlug(home)))
                    .toList();
            StreetProcess street = new StreetProcess(Street.Plan.of(api, first, homes));
            streets.add(street);
            homes.forEach(home -> streetOfHome.put(home, street));
        }
        reconnectAll();
    }

    public void goLive() {
        live = true;
    }

    /** Drops every connection at once, and returns when the last home is back. */
    public void reconnectAll() {
        try {
            CompletableFuture.allOf(
                            streets.stream().map(StreetProcess::reconnect).toArray(CompletableFuture<?>[]::new))
                    .orTimeout(CONNECT_PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            close();
            throw new IllegalStateException("not every home could connect: " + e.getCause(), e);
        }
    }

    @Override
    public StreamSchema schema() {
        return history.schema();
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException {
        if (!live) {
            return history.send(batch);
        }
        int rows = batch.size();
        room.acquire(rows);
        return Runs.send(batch, home -> Objects.requireNonNull(streetOfHome.get(home)), StreetProcess::publish)
                .whenComplete((_, _) -> room.release(rows));
    }

    @Override
    public void close() {
        history.close();
        streets.forEach(StreetProcess::close);
    }
}
