package io.surety.bench.cluster;

import io.surety.client.ClusterApi;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The CPU and memory that nodes report from now on. A node that is killed takes under a second's CPU time with it. */
public final class UsageMeter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Summed over the nodes; for memory, each node's peak. */
    public record Usage(double cpuSeconds, double residentBytes) {}

    private final ClusterApi api;
    private final Duration interval;
    private final List<NodeMeter> meters = new ArrayList<>();
    private final List<Thread> samplers;

    public UsageMeter(ClusterApi api) throws IOException, InterruptedException {
        this(api, api.urls(), INTERVAL);
    }

    /** Meters only these of the cluster's nodes, each once in an interval, but out of step. */
    public UsageMeter(ClusterApi api, List<String> urls, Duration interval) throws IOException, InterruptedException {
        this.interval = interval;
        this.api = api;
        for (String url : urls) {
            meters.add(new NodeMeter(url));
            meters.getLast().sample();
        }
        samplers = meters.stream()
                .map(meter -> Thread.ofVirtual().start(meter::keepSampling))
                .toList();
    }

    public Usage read() throws IOException, InterruptedException {
        for (NodeMeter meter : meters) {
            meter.sample();
        }
        return latest();
    }

    /** As the nodes last said. It does not wait for a node that is away. */
    public Usage latest() {
        Usage total = new Usage(0, 0);
        for (NodeMeter meter : meters) {
            Usage usage = meter.usage;
            total = new Usage(total.cpuSeconds + usage.cpuSeconds, total.residentBytes + usage.residentBytes);
        }
        return total;
    }

    @Override
    public void close() {
        samplers.forEach(Thread::interrupt);
    }

    private final class NodeMeter {
        private final String url;
        private double startedAt = -1;
        private double lastCpuSeconds;
        private volatile Usage usage = new Usage(0, 0);

        NodeMeter(String url) {
            this.url = url;
        }

        void keepSampling() {
            Duration wait = interval.multipliedBy(ThreadLocalRandom.current().nextLong(100))
                    .dividedBy(100);
            for (; ; wait = interval) {
                try {
                    Thread.sleep(wait);
                    sample();
                } catch (IOException | SuretyException _) {
                    // The node is down; its next answer accounts for the time since it started.
                } catch (InterruptedException _) {
                    return;
                }
            }
        }

        synchronized void sample() throws IOException, InterruptedException {
            String metrics = api.at(List.of(url)).withPatience(Duration.ZERO).get("/metrics");
            double started = value(metrics, "process_start_time_seconds");
            double cpuSeconds = value(metrics, "process_cpu_seconds_total");
            double used = startedAt < 0 ? 0 : started == startedAt ? cpuSeconds - lastCpuSeconds : cpuSeconds;
            usage = new Usage(
                    usage.cpuSeconds + used,
                    Math.max(usage.residentBytes, value(metrics, "process_resident_memory_bytes")));
            startedAt = started;
            lastCpuSeconds = cpuSeconds;
        }

        private double value(String metrics, String name) throws IOException {
            return metrics.lines()
                    .filter(line -> line.startsWith(name + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                    .findFirst()
                    .orElseThrow(() -> new IOException(url + "/metrics has no " + name));
        }
    }
}
