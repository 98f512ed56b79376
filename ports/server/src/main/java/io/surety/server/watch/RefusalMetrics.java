package io.surety.server.watch;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.surety.api.Refusals;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Upstream;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** A node's refusals as counters. Each starts at 0, or Prometheus would not see the first ones as an increase. */
public final class RefusalMetrics {
    private static final Set<ErrorCode> SENDERS_ERRORS = EnumSet.complementOf(EnumSet.of(
            ErrorCode.INVALID_MANIFEST,
            ErrorCode.UNSUPPORTED_QUERY,
            ErrorCode.METHOD_NOT_ALLOWED,
            ErrorCode.GONE,
            ErrorCode.QUERY_FAILED));

    private RefusalMetrics() {}

    public static MetricSnapshots of(Refusals refusals) {
        PrometheusRegistry registry = new PrometheusRegistry();
        Counter readings = counter(registry, "readings", "Readings that this node refused");
        Counter requests = counter(registry, "requests", "Requests and messages of readings that failed whole");
        Map<Long, String> streams = refusals.streams();
        // Nobody sends to an inner stream, and those of one-off queries would leave a scraper new series each time.
        for (String stream : streams.values().stream()
                .filter(name -> !Upstream.isInner(name))
                .toList()) {
            Arrays.stream(Verdict.values())
                    .filter(Verdict::refused)
                    .forEach(verdict -> readings.initLabelValues(stream, verdict.wireName()));
            SENDERS_ERRORS.forEach(code -> requests.initLabelValues(stream, code.wireName()));
        }
        for (Refusals.Count count : refusals.counts()) {
            Refusals.Kind kind = count.kind();
            (kind.unit() == Refusals.Unit.READINGS ? readings : requests)
                    .labelValues(streams.getOrDefault(kind.streamId(), ""), kind.reason())
                    .inc(count.count());
        }
        return registry.scrape();
    }

    private static Counter counter(PrometheusRegistry registry, String unit, String help) {
        return Counter.builder()
                .name("surety_refused_" + unit + "_total")
                .help(help)
                .labelNames("stream", "reason")
                .withoutExemplars()
                .register(registry);
    }
}
