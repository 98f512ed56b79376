package io.surety.bench.shard;

import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps measuring how far the cluster's time is from this machine's clock. Each node has its own idea of that time, so it
 * asks a sample in turn, and takes their median.
 */
final class ClockMeter implements AutoCloseable {
    private static final int MOST_NODES = 25;
    private static final int TRIES = 3;

    /** A reading is wrong by at most half of its round trip. */
    private static final long LONGEST_TRIP_MICROS = 30_000;

    /** Reads the cluster's time at a node, in epoch milliseconds. */
    interface Source {
        long nowMs(String url) throws InterruptedException;
    }

    private final Source source;
    private final LongSupplier localMicros;
    private final List<String> sample;
    private final Map<String, Long> offsetsMicros = new ConcurrentHashMap<>();
    private @Nullable Thread thread;

    ClockMeter(List<String> urls, Source source, LongSupplier localMicros) {
        this.source = source;
        this.localMicros = localMicros;
        int count = Math.min(MOST_NODES, urls.size());
        sample = IntStream.range(0, count)
                .mapToObj(index -> urls.get(index * urls.size() / count))
                .toList();
    }

    /** Asks one node in each interval, from now on. */
    void start(Duration interval) {
        thread = Thread.ofVirtual().start(() -> {
            try {
                for (int turn = 0; ; turn++) {
                    measure(sample.get(turn % sample.size()));
                    Thread.sleep(turn < sample.size() ? Duration.ZERO : interval);
                }
            } catch (InterruptedException _) {
                // Closed.
            }
        });
    }

    /** Keeps the quickest of a few readings. A node that is slow keeps its last offset, and one that is away has none. */
    void measure(String url) throws InterruptedException {
        long quickestMicros = LONGEST_TRIP_MICROS;
        try {
            for (int attempt = 0; attempt < TRIES; attempt++) {
                long askedMicros = localMicros.getAsLong();
                // The node rounds down to the millisecond.
                long toldMicros = source.nowMs(url) * 1000 + 500;
                long tripMicros = localMicros.getAsLong() - askedMicros;
                if (tripMicros < quickestMicros) {
                    quickestMicros = tripMicros;
                    offsetsMicros.put(url, toldMicros - askedMicros - tripMicros / 2);
                }
            }
        } catch (SuretyException _) {
            offsetsMicros.remove(url);
        }
    }

    /** What to add to this machine's clock. 0 until a node has answered. */
    long offsetMicros() {
        long[] sorted = sorted();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    long spreadMicros() {
        long[] sorted = sorted();
        return sorted.length == 0 ? 0 : sorted[sorted.length - 1] - sorted[0];
    }

    @Override
    public void close() {
        if (thread != null) {
            thread.interrupt();
        }
    }

    private long[] sorted() {
        return offsetsMicros.values().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
    }
}
