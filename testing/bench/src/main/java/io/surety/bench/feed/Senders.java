package io.surety.bench.feed;

import io.netty.channel.EventLoopGroup;
import io.surety.client.ClusterApi;
import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Independent senders to one stream, which offer it equal shares of any rate. */
public final class Senders implements AutoCloseable {
    /** In place of a rate: as fast as they are answered, each reading having the time at which it is sent. */
    public static final double FLAT_OUT = Double.POSITIVE_INFINITY;

    /** Enough that the client's own limits are what hold it back. */
    private static final int NATIVE_WINDOW_ROWS = 4_000_000;

    private static final int MQTT_WINDOW = 32;

    /** The time between one sender's batches, from a moment on. */
    record Pace(double intervalMs, long sinceMs) {
        static final Pace STOPPED = new Pace(Double.POSITIVE_INFINITY, 0);
    }

    /** Flat out, enough readings to keep the nodes busy. More would only wait, and grow old. */
    final Semaphore flatOutRoom = new Semaphore(0);

    private final String stream;
    private final int count;
    private final int plugs;
    private final int batchRows;
    private final SplittableRandom random;
    private final List<Sender> senders = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final List<Runnable> cleanups = new ArrayList<>();
    private final LongAdder saved = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final LongAccumulator slowestMs = new LongAccumulator(Math::max, 0);
    private volatile Pace pace = Pace.STOPPED;
    private volatile @Nullable Throwable failure;

    /** The stream must have the plug stream's columns. Nothing is sent until there is a protocol and a rate. */
    public Senders(String stream, int count, int plugs, int batchRows, long seed) {
        this.stream = stream;
        this.count = count;
        this.plugs = plugs;
        this.batchRows = batchRows;
        random = new SplittableRandom(seed);
    }

    /** A Java client for each. */
    public void overNative(ClusterApi api) throws InterruptedException {
        flatOutRoom.release(3_000_000);
        while (senders.size() < count) {
            SuretyClient client = NativeSink.connect(api);
            cleanups.add(client::close);
            StreamWriter writer = client.writer(stream);
            start(writer::send, writer.schema(), NATIVE_WINDOW_ROWS / count / batchRows + 1);
        }
    }

    /** Two requests at a time from each. */
    public void overHttp(ClusterApi api) {
        flatOutRoom.release(600_000);
        while (senders.size() < count) {
            HttpSink sink = new HttpSink(api, stream, PlugStream.SCHEMA);
            cleanups.add(sink::close);
            start(sink::send, PlugStream.SCHEMA, 2);
        }
    }

    /** A connection for each, at QoS 1. */
    public void overMqtt(ClusterApi api) throws IOException {
        Home.Service service = Street.serviceOf(Street.Plan.of(api, 0, List.of()), stream);
        EventLoopGroup loops = Street.newLoops();
        cleanups.add(() -> {
            var _ = loops.shutdownGracefully();
        });
        flatOutRoom.release(150_000);
        List<Home> homes = IntStream.range(0, count)
                .mapToObj(number -> new Home(number, loops.next(), service))
                .toList();
        homes.stream().map(Home::reconnect).toList().forEach(CompletableFuture::join);
        homes.forEach(home -> start(home::publish, PlugStream.SCHEMA, MQTT_WINDOW));
    }

    private void start(Sender.Way way, StreamSchema schema, int windowBatches) {
        ReadingBatch batch = new ReadingBatch(schema, batchRows);
        batch.resize(batchRows);
        Sender sender = new Sender(this, way, batch, windowBatches, Math.ceilDiv(plugs, count), random.split());
        senders.add(sender);
        threads.add(Thread.ofVirtual().start(sender));
    }

    /** Sets the readings a second of all together. A sender with a backlog keeps it, and sends it at the new spacing. */
    public void offer(double rate) {
        pace = rate == 0 ? Pace.STOPPED : new Pace(1000.0 * count * batchRows / rate, System.currentTimeMillis());
        threads.forEach(LockSupport::unpark);
    }

    public long saved() throws IOException {
        if (failure != null) {
            throw new IOException("sending failed: " + failure.getMessage(), failure);
        }
        return saved.sum();
    }

    public long refused() {
        return refused.sum();
    }

    /** The longest that a batch has taken, from when it was due to its verdicts. */
    public long slowestMs() {
        return slowestMs.get();
    }

    /** How many have yet to send what was due so long ago. */
    public long behindBy(long ms) {
        return senders.stream().filter(sender -> sender.behindMs() > ms).count();
    }

    public boolean answered() {
        return senders.stream().allMatch(Sender::answered);
    }

    Pace pace() {
        return pace;
    }

    void answered(@Nullable Verdicts verdicts, @Nullable Throwable thrown, long delayMs) {
        if (verdicts == null) {
            failure = thrown;
        } else {
            int rows = verdicts.runs().isEmpty() ? 0 : verdicts.refused();
            // A duplicate was saved by an attempt whose reply was lost.
            saved.add(verdicts.rows() - (long) rows);
            refused.add(rows);
            slowestMs.accumulate(delayMs);
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        cleanups.forEach(Runnable::run);
    }
}
