package io.surety.bench;

import io.surety.client.StreamWriter;
import io.surety.client.SuretyClient;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Offers Voltline's stream one rate after another, and prints what became of the readings every five seconds. The sender
 * never drops a reading and sends the oldest first, which is the worst that an overloaded cluster can meet. Its 400,000
 * plugs report as often as the rate needs, so the stream must have no {@code max_rate}.
 *
 * <p>Arguments: an ingest address, then stages such as {@code 2.5x30}, for 2.5 million readings a second for 30 s.
 */
final class GoodputBenchmark {
    private static final int PLUGS = 400_000;
    private static final int BATCH_ROWS = 2_000;
    private static final int REPORT_MS = 5_000;

    private final SplittableRandom random = new SplittableRandom();
    private final long[] homes = random.longs(PLUGS / 7 + 1).toArray();
    private final long[] serials = random.longs(PLUGS, 0, 1L << 32).toArray();
    private final long[] loads =
            random.doubles(PLUGS).mapToLong(u -> (long) Math.exp(14 * u)).toArray();
    private final LongAdder saved = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final long startMs = System.currentTimeMillis();
    private volatile double dueMs = startMs;
    private int nextPlug;

    public static void main(String[] args) {
        try (SuretyClient client = SuretyClient.connect(List.of(args[0]));
                StreamWriter writer = client.writer("readings")) {
            GoodputBenchmark benchmark = new GoodputBenchmark();
            Thread.ofPlatform().daemon().start(benchmark::report);
            for (String stage : List.of(args).subList(1, args.length)) {
                int cross = stage.indexOf('x');
                benchmark.offer(
                        writer,
                        Double.parseDouble(stage.substring(0, cross)),
                        Integer.parseInt(stage.substring(cross + 1)));
            }
        }
    }

    private void offer(StreamWriter writer, double millionsPerSecond, int seconds) {
        ReadingBatch batch = writer.newBatch();
        batch.resize(BATCH_ROWS);
        double endMs = dueMs + seconds * 1000.0;
        for (double atMs = dueMs; atMs < endMs; atMs += BATCH_ROWS / (millionsPerSecond * 1000)) {
            dueMs = atMs;
            LockSupport.parkUntil((long) atMs);
            for (int row = 0; row < BATCH_ROWS; row++) {
                int plug = nextPlug + row;
                batch.longs(0)[row] = (long) atMs;
                batch.longs(1)[row] = homes[plug / 7];
                batch.longs(2)[row] = serials[plug];
                batch.longs(3)[row] = loads[plug] + loads[plug] * random.nextInt(64) / 1024;
            }
            nextPlug = (nextPlug + BATCH_ROWS) % PLUGS;
            var _ = writer.send(batch).thenAccept(verdicts -> {
                saved.add(verdicts.count(Verdict.SAVED) + verdicts.count(Verdict.DUPLICATE));
                refused.add(verdicts.refused());
            });
        }
    }

    private void report() {
        for (long atMs = startMs + REPORT_MS; ; atMs += REPORT_MS) {
            while (System.currentTimeMillis() < atMs) {
                LockSupport.parkUntil(atMs);
            }
            System.out.printf(
                    Locale.ROOT,
                    "s=%d saved_m_per_s=%.2f refused_m_per_s=%.2f sender_behind_s=%.1f%n",
                    (atMs - startMs) / 1000,
                    saved.sumThenReset() / 1000.0 / REPORT_MS,
                    refused.sumThenReset() / 1000.0 / REPORT_MS,
                    Math.max(0, atMs - dueMs) / 1000);
        }
    }
}
