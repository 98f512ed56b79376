package io.surety.bench;

import io.surety.bench.cluster.UsageMeter;
import io.surety.bench.feed.Tally;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.time.Duration;
import org.HdrHistogram.Histogram;

/** What a cluster saves from now on, how soon it says so, and at what cost. */
final class Stopwatch implements AutoCloseable {
    private final Tally tally;
    private final UsageMeter meter;
    private final long startedNs;
    private final long savedBefore;
    private final double senderBefore = senderCpuSeconds();

    Stopwatch(ClusterApi api, Tally tally) throws IOException, InterruptedException {
        this.tally = tally;
        meter = new UsageMeter(api);
        var _ = tally.takeDelaysMs();
        savedBefore = tally.saved();
        startedNs = System.nanoTime();
    }

    void addRates(Report report) throws IOException, InterruptedException {
        double seconds = (System.nanoTime() - startedNs) / 1e9;
        long saved = tally.saved() - savedBefore;
        UsageMeter.Usage usage = meter.read();
        report.put("timed_s", seconds, 1);
        report.put("saved", saved);
        report.put("saved_per_s", saved / seconds, 0);
        report.put("saved_per_cpu_s", saved / usage.cpuSeconds(), 0);
        report.put("server_cores", usage.cpuSeconds() / seconds, 2);
        double senderSeconds = senderCpuSeconds() - senderBefore;
        report.put("sender_cores", senderSeconds / seconds, 2);
        report.put("server_ns", 1e9 * usage.cpuSeconds() / Math.max(1, saved), 0);
        report.put("sender_ns", 1e9 * senderSeconds / Math.max(1, saved), 0);
        report.put("resident_mb", usage.residentBytes() / 1e6, 0);
    }

    /** Call it once every parcel is answered, or the slowest would be left out. */
    void addAcknowledgements(Report report) {
        Histogram delaysMs = tally.takeDelaysMs();
        report.put("ack_p50_ms", delaysMs.getValueAtPercentile(50));
        report.put("ack_p99_ms", delaysMs.getValueAtPercentile(99));
        report.put("ack_max_ms", delaysMs.getMaxValue());
    }

    @Override
    public void close() {
        meter.close();
    }

    private static double senderCpuSeconds() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos()
                / 1e9;
    }
}
