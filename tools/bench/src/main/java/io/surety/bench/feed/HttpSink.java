package io.surety.bench.feed;

import io.surety.client.ClusterApi;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import io.surety.workload.TextFormat;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One CSV request for each batch, to each node in turn. A reply does not say which rows were duplicates. */
public final class HttpSink implements Sink {
    private static final int MAX_REQUESTS = 64;

    private final ClusterApi api;
    private final StreamSchema schema;
    private final Semaphore room = new Semaphore(MAX_REQUESTS);
    private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();

    public HttpSink(ClusterApi api) throws InterruptedException {
        this.api = api;
        try (Sink route = new NativeSink(api)) {
            schema = route.schema();
        }
    }

    @Override
    public StreamSchema schema() {
        return schema;
    }

    @Override
    public CompletableFuture<Verdicts> send(ReadingBatch batch) throws InterruptedException {
        StringBuilder text = new StringBuilder(64 * batch.size()).append(TextFormat.CSV.header());
        TextFormat.CSV.appendRows(batch, text);
        int rows = batch.size();
        CompletableFuture<Verdicts> verdicts = new CompletableFuture<>();
        room.acquire();
        requests.execute(() -> {
            try {
                String path = "/v1/streams/" + PlugStream.NAME + "/readings";
                JsonNode reply =
                        JsonMapper.shared().readTree(api.post(path, TextFormat.CSV.mediaType(), text.toString()));
                verdicts.complete(verdicts(rows, reply));
            } catch (InterruptedException | RuntimeException e) {
                verdicts.completeExceptionally(e);
            } finally {
                room.release();
            }
        });
        return verdicts;
    }

    @Override
    public void close() {
        requests.shutdownNow();
    }

    /** The verdicts that a reply, or a message on the rejection topic, lists. */
    public static Verdicts verdicts(int rows, JsonNode reply) {
        return new Verdicts(
                rows,
                reply.required("rejections").valueStream().map(HttpSink::run).toList());
    }

    private static Verdicts.Run run(JsonNode rejection) {
        return new Verdicts.Run(
                rejection.required("first").asInt() - 1,
                rejection.required("last").asInt() - 1,
                Verdict.valueOf(rejection.required("reason").asString().toUpperCase(Locale.ROOT)),
                rejection.required("detail").asString());
    }
}
