package io.surety.server.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.server.watch.HeapMetrics;
import io.surety.server.watch.RefusalMetrics;
import io.surety.server.watch.StatusMetrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The node's metrics, as Prometheus text. */
final class MetricsCall {
    private final Gateway gateway;
    private final PrometheusRegistry registry;
    private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    private final Executor executor;

    /** Collecting reads files, so it is kept off the network's threads. */
    MetricsCall(Gateway gateway, PrometheusRegistry registry, Executor executor) {
        this.gateway = gateway;
        this.registry = registry;
        this.executor = executor;
        ProcessMetrics.builder().register(registry);
        HeapMetrics.register(gateway.heap(), registry);
    }

    /** The node's own counters take in all streams and keys, so an issued token gets only what its status shows. */
    CompletableFuture<Reply> get(Request request) {
        return request.gateway()
                .status()
                .thenApplyAsync(status -> scrape(status, !request.caller().isScoped()), executor);
    }

    private Reply scrape(ClusterStatus status, boolean ofNode) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            if (ofNode) {
                writer.write(text, registry.scrape());
                writer.write(text, RefusalMetrics.of(gateway.refusals()));
            }
            writer.write(text, StatusMetrics.of(status, System.currentTimeMillis()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Reply.Whole(200, writer.getContentType(), text.toByteArray());
    }
}
