package io.surety.cli.train;

import io.surety.bench.Examples;
import io.surety.bench.Voltline;
import io.surety.bench.feed.Feeder;
import io.surety.bench.feed.GridFeeder;
import io.surety.bench.feed.HttpSink;
import io.surety.bench.feed.NativeSink;
import io.surety.bench.feed.Sink;
import io.surety.bench.mqtt.MqttSink;
import io.surety.bench.mqtt.Payload;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.GridTrace;
import io.surety.workload.Profile;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A little of all that a cluster is asked to do. The first node takes the manifests, HTTP and the subscribers. */
final class Traffic implements AutoCloseable {
    /** The window is short, so that the run also expires slides. */
    private static final Voltline JOB = new Voltline(60_000, 8, 5, 10, false);

    private static final int HOMES = 3_000;
    private static final int BATCH_PLUGS = 1_000;
    private static final int GRID_HOUR_SECONDS = 240;

    /** Of so many batches, one goes by each of the text protocols. */
    private static final int BATCHES_A_ROUND = 30;

    private final ClusterApi api;
    private final ClusterApi first;
    private final Trace trace;
    private final Sinks sinks;
    private final Feeder feeder;
    private final List<Results> subscriptions = new ArrayList<>();

    /** Starts Voltline's job, with the Java client. */
    Traffic(ClusterApi api) throws InterruptedException {
        this.api = api;
        first = api.at(api.urls().subList(0, 1));
        first.apply(Payload.JSON.declaredIn(JOB.manifest("wall")), false);
        long start = nowSecond() + 1;
        trace = Trace.of(new TraceSpec(1, Profile.WILD, HOMES, JOB.plugs(), start, true));
        sinks = new Sinks(new NativeSink(api));
        Schedule schedule = new Schedule(trace, Profile.WILD.delivery(), BATCH_PLUGS, start, Long.MAX_VALUE);
        feeder = new Feeder(trace, schedule, sinks, List.of());
        feeder.start();
        JOB.tasks().forEach(task -> follow(task.name()));
    }

    /** Adds the other protocols and the grid's tasks, and keeps it all up for a time. */
    void broaden(int seconds) throws IOException, InterruptedException {
        first.apply(Examples.scaled(Examples.text("grid.yaml"), GRID_HOUR_SECONDS), false);
        MqttSink homes = new MqttSink(api, trace, Payload.JSON);
        homes.goLive();
        sinks.others = List.of(homes, new HttpSink(first));
        long end = nowSecond() + 1 + seconds;
        try (GridFeeder grid = new GridFeeder(new GridTrace(trace), NativeSink.connect(api), end - seconds, end)) {
            while (nowSecond() < end && !feeder.finished()) {
                grid.sendDue();
                Thread.sleep(100);
            }
        }
        homes.reconnectAll();
    }

    @Override
    public void close() {
        feeder.close();
        sinks.close();
        subscriptions.forEach(Results::close);
    }

    private void follow(String task) {
        Results results = Results.of(first.urls(), first.credentials(), task)
                .rows(Results.RowMode.CHANGES)
                .open();
        subscriptions.add(results);
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (results.next().isPresent()) {
                    // Only the node's work matters.
                }
            } catch (InterruptedException e) {
                System.err.println("surety: stopped following " + task + ": " + e);
            }
        });
    }

    private static long nowSecond() {
        return System.currentTimeMillis() / 1000;
    }

    private static final class Sinks implements Sink {
        private final Sink usual;
        private final AtomicInteger batches = new AtomicInteger();
        volatile List<Sink> others = List.of();

        Sinks(Sink usual) {
            this.usual = usual;
        }

        @Override
        public StreamSchema schema() {
            return usual.schema();
        }

        @Override
        public CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException {
            int turn = batches.incrementAndGet() % BATCHES_A_ROUND;
            return (turn < others.size() ? others.get(turn) : usual).send(batch);
        }

        @Override
        public void close() {
            usual.close();
            others.forEach(Sink::close);
        }
    }
}
