package io.surety.server.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The node's metrics, as Prometheus text. */
final class MetricsCall {
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    private final Executor executor;

    /** Collecting reads files, so it is kept off the network's threads. */
    MetricsCall(Executor executor) {
        this.executor = executor;
        ProcessMetrics.builder().register(registry);
    }

    CompletableFuture<Reply> get() {
        return CompletableFuture.supplyAsync(this::scrape, executor);
    }

    private Reply scrape() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            writer.write(text, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Reply.Whole(200, writer.getContentType(), text.toByteArray());
    }
}
