package io.surety.bench;

import io.surety.client.ClusterApi;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tools.jackson.databind.json.JsonMapper;

/** How far the cluster's clock, which is the median of its nodes', is ahead of this machine's as a run goes on. */
public final class ClusterTime implements AutoCloseable {
    private static final Duration EVERY = Duration.ofSeconds(20);
    private static final int TRIPS = 10;

    /** In a larger cluster, a sample's median has to do. */
    private static final int MOST_NODES = 15;

    /** One clock's lead, which is right to within half of the trip. */
    private record Lead(long micros, long tripMicros) {}

    private final List<ClusterApi> nodes;
    private final Map<ClusterApi, Lead> leads = new ConcurrentHashMap<>();
    private final ConcurrentSkipListMap<Long, Long> leadMicrosFromSecond = new ConcurrentSkipListMap<>();
    private final Thread thread;

    public ClusterTime(ClusterApi api) throws InterruptedException {
        nodes = api.urls().stream()
                .limit(MOST_NODES)
                .map(url -> api.at(List.of(url)).withPatience(Duration.ZERO))
                .toList();
        measure();
        thread = Thread.ofPlatform().daemon().name("cluster-time").start(this::keepMeasuring);
    }

    /** It is 0 if no node has told its time, as those before 0.4 do not. */
    public long leadMicrosAt(long second) {
        Map.Entry<Long, Long> measured = leadMicrosFromSecond.floorEntry(second);
        return measured == null ? 0 : measured.getValue();
    }

    @Override
    public String toString() {
        return leads.isEmpty()
                ? "no node tells its time, so the clocks must agree"
                : "the cluster's clock is " + leadMicrosAt(Long.MAX_VALUE) + " µs ahead of this one";
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void keepMeasuring() {
        try {
            while (true) {
                Thread.sleep(EVERY);
                measure();
            }
        } catch (InterruptedException _) {
            // Closed.
        }
    }

    private void measure() throws InterruptedException {
        for (ClusterApi node : nodes) {
            try {
                for (int trip = 0; trip < TRIPS; trip++) {
                    leads.merge(node, ask(node), ClusterTime::better);
                }
            } catch (SuretyException _) {
                // The cluster too goes by what it last knew of a silent node's clock.
            }
        }
        long[] sorted = leads.values().stream().mapToLong(Lead::micros).sorted().toArray();
        if (sorted.length > 0) {
            leadMicrosFromSecond.put(System.currentTimeMillis() / 1000, sorted[(sorted.length - 1) / 2]);
        }
    }

    /** A busy node answers slowly, so an older and quicker measurement stands until a newer one shows it to be wrong. */
    private static Lead better(Lead older, Lead newer) {
        long slack = newer.tripMicros() / 2;
        return newer.tripMicros() <= older.tripMicros()
                ? newer
                : new Lead(
                        Math.clamp(older.micros(), newer.micros() - slack, newer.micros() + slack), older.tripMicros());
    }

    private static Lead ask(ClusterApi node) throws InterruptedException {
        long asked = nowMicros();
        String reply = node.get("/v1/time");
        long trip = Math.max(0, nowMicros() - asked);
        long told = JsonMapper.shared().readTree(reply).required("epoch_us").asLong();
        return new Lead(told - asked - trip / 2, trip);
    }

    private static long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
