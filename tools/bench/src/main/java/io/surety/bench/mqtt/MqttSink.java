package io.surety.bench.mqtt;

import io.surety.bench.feed.NativeSink;
import io.surety.bench.feed.Sink;
import io.surety.client.ClusterApi;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.Trace;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
    /** Each has one thread. With three times as many homes, their own handshakes set the pace of a reconnection. */
    private static final int HOMES_PER_PROCESS = 5_000;

    /** Homes send in the order of their numbers, so the processes take turns, or one would be busy at a time. */
    private static final int HOMES_PER_TURN = 100;

    private static final int MAX_UNANSWERED_ROWS = 8_000_000;
    private static final long CONNECT_PATIENCE_SECONDS = 120;

    private final Sink history;
    private final List<StreetProcess> streets = new ArrayList<>();
    private final Long2ObjectMap<StreetProcess> streetOfHome = new Long2ObjectOpenHashMap<>();
    private final Semaphore room = new Semaphore(MAX_UNANSWERED_ROWS);
    private volatile boolean live;

    /** Returns once every home is connected. */
    public MqttSink(ClusterApi api, Trace trace, Payload payload) throws IOException, InterruptedException {
        history = new NativeSink(api);
        int processes = Math.ceilDiv(trace.homeCount(), HOMES_PER_PROCESS);
        while (streets.size() < processes) {
            List<Integer> numbers = IntStream.range(0, trace.homeCount())
                    .filter(home -> home / HOMES_PER_TURN % processes == streets.size())
                    .boxed()
                    .toList();
            List<Long> homes = numbers.stream()
                    .map(home -> trace.homeId(trace.firstPlug(home)))
                    .toList();
            StreetProcess street = new StreetProcess(new Street.Plan(
                    api.urls(),
                    api.credentials().authorityFile().map(Object::toString).orElse(null),
                    api.credentials().token(),
                    payload,
                    numbers,
                    homes));
            streets.add(street);
            homes.forEach(home -> streetOfHome.put(home.longValue(), street));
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
