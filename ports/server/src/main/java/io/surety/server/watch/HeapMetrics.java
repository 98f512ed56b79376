package io.surety.server.watch;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.platform.HeapBudget;
import java.util.Locale;

/** A node's heap budget as gauges. */
public final class HeapMetrics {
    private HeapMetrics() {}

    public static void register(HeapBudget heap, PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("surety_heap_budget_bytes")
                .help("The heap that may be charged before tasks are stopped")
                .callback(gauge -> gauge.call((double) heap.limitBytes()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("surety_heap_charged_bytes")
                .help("The heap that is charged to the budget")
                .labelNames("use")
                .callback(gauge -> {
                    for (HeapBudget.Use use : HeapBudget.Use.values()) {
                        gauge.call((double) heap.usedBytes(use), use.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
    }
}
