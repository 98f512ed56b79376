package io.surety.cli.http;

import io.surety.cluster.api.ClusterStatus;
import io.surety.cluster.api.NodeAddress;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The administrative calls of a cluster. They fail with {@link SuretyException}. */
public final class ClusterApi {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CHANGE_PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY = Duration.ofMillis(200);
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2))
            .build();

    private final List<String> urls;

    /** Takes the HTTP addresses of one or more of the cluster's nodes. */
    public ClusterApi(List<String> urls) {
        for (String url : urls) {
            if (!url.matches("https?://[^/]+/?")) {
                throw new IllegalArgumentException("a node's URL looks like http://127.0.0.1:7400, not " + url);
            }
        }
        this.urls = List.copyOf(urls);
    }

    /** The view of the first node that answers, whether or not it is serving. */
    public ClusterStatus status() throws InterruptedException {
        SuretyException failure = SuretyException.unavailable("no node was given");
        for (String url : urls) {
            try {
                JsonNode reply =
                        send(url, "/v1/status", HttpRequest.newBuilder().timeout(STATUS_TIMEOUT));
                return Json.MAPPER.treeToValue(reply, ClusterStatus.class);
            } catch (SuretyException e) {
                failure = e;
            }
        }
        throw failure;
    }

    public void form(List<NodeAddress> nodes, boolean singleMachine) throws InterruptedException {
        byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("nodes", nodes, "single_machine", singleMachine));
        change("/v1/cluster", post("application/json", body));
    }

    public void removeNode(String id) throws InterruptedException {
        change(
                "/v1/nodes/" + URLEncoder.encode(id, StandardCharsets.UTF_8),
                HttpRequest.newBuilder().DELETE());
    }

    public void drainNode(String id, boolean drain) throws InterruptedException {
        change(
                "/v1/nodes/" + URLEncoder.encode(id, StandardCharsets.UTF_8) + "/drain",
                drain
                        ? HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody())
                        : HttpRequest.newBuilder().DELETE());
    }

    public void advanceClock(String stream, long nowMs) throws InterruptedException {
        byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("now", BigDecimal.valueOf(nowMs, 3)));
        change(
                "/v1/streams/" + URLEncoder.encode(stream, StandardCharsets.UTF_8) + "/clock",
                post("application/json", body));
    }

    /** The reply as it came, since a dry run adds each task's plan to it. */
    public JsonNode apply(byte[] manifest, boolean dryRun) throws InterruptedException {
        return change("/v1/apply" + (dryRun ? "?dry_run=true" : ""), post("application/yaml", manifest));
    }

    private static HttpRequest.Builder post(String contentType, byte[] body) {
        return HttpRequest.newBuilder().header("Content-Type", contentType).POST(BodyPublishers.ofByteArray(body));
    }

    /** Sends to one node after another for a while, since an election makes any of them say "send it again". */
    private JsonNode change(String path, HttpRequest.Builder request) throws InterruptedException {
        long deadlineNs = System.nanoTime() + CHANGE_PATIENCE.toNanos();
        for (int attempt = 1; ; attempt++) {
            try {
                return send(urls.get((attempt - 1) % urls.size()), path, request.timeout(CHANGE_TIMEOUT));
            } catch (SuretyException e) {
                if (!e.code().retryable() || (attempt >= urls.size() && System.nanoTime() - deadlineNs > 0)) {
                    throw e;
                }
            }
            Thread.sleep(RETRY);
        }
    }

    private static JsonNode send(String url, String path, HttpRequest.Builder request) throws InterruptedException {
        try {
            HttpResponse<byte[]> response =
                    HTTP.send(request.uri(URI.create(url).resolve(path)).build(), BodyHandlers.ofByteArray());
            JsonNode body = Json.MAPPER.readTree(response.body());
            // A node that is not serving answers 503, but still gives its view.
            if (response.statusCode() / 100 == 2 || body.has("serving")) {
                return body;
            }
            throw new SuretyException(
                    ErrorCode.ofWireName(body.path("error").asString("")),
                    body.path("detail").asString(url + " answered " + response.statusCode()));
        } catch (IOException e) {
            throw SuretyException.unavailable("cannot reach a node at " + url + " (" + e + ")");
        } catch (JacksonException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, url + " does not answer as a Surety node does");
        }
    }
}
