package io.surety.bench.cluster;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster's HTTP calls. One whose outcome is unknown is repeated on the next node. Thread-safe. */
public final class Admin implements AutoCloseable {
    private static final Duration REPLY_PATIENCE = Duration.ofSeconds(15);
    private static final Duration CLUSTER_PATIENCE = Duration.ofMinutes(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private final List<String> urls;
    private final AtomicInteger turn = new AtomicInteger();
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(1))
            .build();

    /** Takes nodes' addresses, such as http://127.0.0.1:7400. */
    public Admin(List<String> urls) {
        if (urls.isEmpty() || !urls.stream().allMatch(url -> url.matches("https?://.+"))) {
            throw new IllegalArgumentException("give node URLs such as http://127.0.0.1:7400, not " + urls);
        }
        this.urls = List.copyOf(urls);
    }

    public List<String> urls() {
        return urls;
    }

    public void apply(String manifest) throws IOException, InterruptedException {
        post("/v1/apply", "application/yaml", manifest);
    }

    public void advanceClock(String stream, long nowMs) throws IOException, InterruptedException {
        String now = BigDecimal.valueOf(nowMs, 3).toPlainString();
        post("/v1/streams/" + stream + "/clock", "application/json", "{\"now\": " + now + "}");
    }

    public JsonNode post(String path, String mediaType, String body) throws IOException, InterruptedException {
        return call(path, request -> request.header("Content-Type", mediaType).POST(BodyPublishers.ofString(body)));
    }

    public void delete(String path) throws IOException, InterruptedException {
        call(path, HttpRequest.Builder::DELETE);
    }

    /** The status, from a node that serves. */
    public JsonNode status() throws IOException, InterruptedException {
        return call("/v1/status", HttpRequest.Builder::GET);
    }

    /** One attempt at one node, whatever it answers. */
    public HttpResponse<String> get(String url, String path) throws IOException, InterruptedException {
        return http.send(request(url, path).build(), BodyHandlers.ofString());
    }

    /** The host:port of the binary protocol on each node that can be reached. */
    public List<String> ingestAddresses() throws IOException, InterruptedException {
        List<String> addresses = new ArrayList<>();
        IOException failure = new IOException("cannot reach any of " + urls);
        for (String url : urls) {
            try {
                JsonNode status =
                        JsonMapper.shared().readTree(get(url, "/v1/status").body());
                addresses.add(status.requiredAt("/node/ingest").asString());
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
        }
        if (addresses.isEmpty()) {
            throw failure;
        }
        return addresses;
    }

    /** Waits until each node has said that it has caught up. */
    public void awaitServing(Duration patience) throws IOException, InterruptedException {
        for (String url : urls) {
            persist(List.of(url), patience, "/v1/status", HttpRequest.Builder::GET);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private JsonNode call(String path, UnaryOperator<HttpRequest.Builder> method)
            throws IOException, InterruptedException {
        return persist(urls, CLUSTER_PATIENCE, path, method);
    }

    private JsonNode persist(
            List<String> nodes, Duration patience, String path, UnaryOperator<HttpRequest.Builder> method)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(patience);
        for (int attempt = turn.getAndIncrement(); ; attempt++) {
            String url = nodes.get(Math.floorMod(attempt, nodes.size()));
            String failure;
            int status = 503;
            try {
                HttpResponse<String> reply =
                        http.send(method.apply(request(url, path)).build(), BodyHandlers.ofString());
                status = reply.statusCode();
                if (status / 100 == 2) {
                    return JsonMapper.shared().readTree(reply.body());
                }
                failure = status + " " + reply.body().strip();
            } catch (IOException e) {
                failure = e.toString();
            }
            if ((status != 429 && status != 503) || Instant.now().isAfter(deadline)) {
                throw new IOException(url + path + ": " + failure);
            }
            Thread.sleep(RETRY_PAUSE);
        }
    }

    private static HttpRequest.Builder request(String url, String path) {
        return HttpRequest.newBuilder(URI.create(url).resolve(path)).timeout(REPLY_PATIENCE);
    }
}
