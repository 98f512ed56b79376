package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ExpiredTicket;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cluster's HTTP calls, with JSON replies as text. A call whose outcome is unknown is repeated on the next node, since
 * an election makes any of them say "send it again". All copies of a change carry one ticket, so that none which arrives
 * late can act again, or on a later stream or task of the same name. Calls fail with {@link SuretyException}. Thread-safe.
 */
public final class ClusterApi {
    private static final String STATUS = "/v1/status";
    private static final Pattern TAKES_A_TICKET = Pattern.compile(
            "/v1/(apply|survive|(tasks|streams|webhooks|tokens)/[^/]+|streams/[^/]+/(clock|confirm)|nodes/[^/]+/drain)(\\?.*)?");
    private static final Pattern TICKET = Pattern.compile("\"ticket\":\"([^\"]+)\"");
    private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(10);
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    /** Long, so that a node's own view is usually given. */
    private static final Duration VIEW_STAGGER = Duration.ofSeconds(1);

    private static final Duration SERVING_STAGGER = Duration.ofMillis(100);

    /** The status as the node at one of the addresses sees it. */
    public record View(String url, String json) {}

    private final List<URI> nodes;
    private final Credentials credentials;
    private final Duration patience;
    private final HttpClient http;

    /** The node that last answered. Taking turns would wait for a frozen one again and again. */
    private volatile int turn;

    /** Takes the HTTP addresses of one or more of the cluster's nodes. */
    public ClusterApi(List<String> urls, Credentials credentials) {
        this(urls, credentials, DEFAULT_PATIENCE, newHttpClient(credentials));
    }

    private ClusterApi(List<String> urls, Credentials credentials, Duration patience, HttpClient http) {
        this.nodes = credentials.nodes(urls);
        this.credentials = credentials;
        this.patience = patience;
        this.http = http;
    }

    /** The same cluster, through these nodes only. */
    public ClusterApi at(List<String> urls) {
        return new ClusterApi(urls, credentials, patience, http);
    }

    /** Repeats a call for this long, in place of 10 seconds. */
    public ClusterApi withPatience(Duration value) {
        return new ClusterApi(urls(), credentials, value, http);
    }

    public List<String> urls() {
        return nodes.stream().map(URI::toString).toList();
    }

    public Credentials credentials() {
        return credentials;
    }

    public String apply(String manifest, boolean dryRun) throws InterruptedException {
        return post("/v1/apply" + (dryRun ? "?dry_run=true" : ""), "application/yaml", manifest);
    }

    /** Applies a manifest even if it lowers a {@code retain} and so deletes data. The reply's {@code gives_up} names that. */
    public String applyAndGiveUp(String manifest, boolean dryRun) throws InterruptedException {
        return post("/v1/apply?give_up=true&dry_run=" + dryRun, "application/yaml", manifest);
    }

    public void advanceClock(String stream, long nowMs) throws InterruptedException {
        String now = BigDecimal.valueOf(nowMs, 3).toPlainString();
        post(
                "/v1/streams/" + URLEncoder.encode(stream, UTF_8) + "/clock",
                "application/json",
                "{\"now\": " + now + "}");
    }

    public void deleteTask(String name) throws InterruptedException {
        var _ = deleteTaskAndTell(name);
    }

    /** Returns the reply, whose {@code gives_up} says what history goes with the task. */
    public String deleteTaskAndTell(String name) throws InterruptedException {
        return change(
                "/v1/tasks/" + URLEncoder.encode(name, UTF_8),
                HttpRequest.newBuilder().DELETE());
    }

    public void deleteStream(String name) throws InterruptedException {
        delete("/v1/streams/" + URLEncoder.encode(name, UTF_8));
    }

    /** Declares that whatever a table lost in a removal has been sent again. */
    public void confirmTable(String name) throws InterruptedException {
        post("/v1/streams/" + URLEncoder.encode(name, UTF_8) + "/confirm", "application/json", "");
    }

    public void deleteWebhook(String name) throws InterruptedException {
        delete("/v1/webhooks/" + URLEncoder.encode(name, UTF_8));
    }

    /** A removal has no ticket, so a refusal that follows an attempt of unknown outcome fails as {@code UNAVAILABLE}. */
    public void removeNode(String id) throws InterruptedException {
        var _ = removeNodes(List.of(id), false);
    }

    /** Removes all of some nodes or none, and says what that gives up. A dry run only says so. */
    public String removeNodes(List<String> ids, boolean dryRun) throws InterruptedException {
        String id = String.join(",", ids);
        List<SuretyException> repeated = new ArrayList<>();
        try {
            return call(
                    "/v1/nodes/" + URLEncoder.encode(id, UTF_8) + (dryRun ? "?dry_run=true" : ""),
                    HttpRequest.newBuilder().DELETE(),
                    repeated::add);
        } catch (SuretyException last) {
            throw repeated.stream()
                    .filter(failure -> !dryRun && !(failure instanceof HttpFailures.NotConnected))
                    .findFirst()
                    .map(unknown -> SuretyException.unavailable("node " + id
                            + " may or may not have been removed, so ask again. One attempt got: " + unknown.detail()
                            + ". The last got: " + last.detail()))
                    .orElse(last);
        }
    }

    /** Starts to move everything off a node, or with false, cancels that. */
    public void drainNode(String id, boolean drain) throws InterruptedException {
        change(
                "/v1/nodes/" + URLEncoder.encode(id, UTF_8) + "/drain",
                HttpRequest.newBuilder().method(drain ? "POST" : "DELETE", HttpRequest.BodyPublishers.noBody()));
    }

    /** Sets how many nodes the cluster is to survive the loss of, and how many replicas of a partition compute. */
    public void survive(int losses, int computing) throws InterruptedException {
        post("/v1/survive", "application/json", "{\"survive\": " + losses + ", \"computing\": " + computing + "}");
    }

    /** The same, with how long a node may be away before its copies are rebuilt. */
    public void survive(int losses, int computing, int rebuildAfterSeconds) throws InterruptedException {
        post(
                "/v1/survive",
                "application/json",
                "{\"survive\": " + losses + ", \"computing\": " + computing + ", \"rebuild_after_seconds\": "
                        + rebuildAfterSeconds + "}");
    }

    /** The status, from a node that serves. */
    public String status() throws InterruptedException {
        return get(STATUS);
    }

    /** The status as the first node that answers sees it, whether or not it serves. Each is asked once. */
    public String view() throws InterruptedException {
        return views(VIEW_STAGGER, _ -> true).getFirst().json();
    }

    /** The views that came until one was of a node that can take clients, which is then first. There is at least one. */
    public List<View> viewsUntilOneServes() throws InterruptedException {
        return views(SERVING_STAGGER, json -> json.contains("\"serving\":true") || json.contains("\"healthy\":true"));
    }

    /** Asks one node after another, and waits only so long before it also asks the next. */
    private List<View> views(Duration stagger, Predicate<String> suffices) throws InterruptedException {
        List<View> views = new ArrayList<>();
        SuretyException failure = SuretyException.unavailable("no node is named");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            CompletionService<View> answers = new ExecutorCompletionService<>(threads);
            for (int asked = 0, answered = 0; answered < nodes.size(); ) {
                if (asked < nodes.size()) {
                    URI node = nodes.get(asked++);
                    var _ = answers.submit(() -> viewOf(node));
                }
                Future<View> answer = answers.poll(stagger.toNanos(), TimeUnit.NANOSECONDS);
                if (answer == null) {
                    continue;
                }
                answered++;
                if (answer.state() == Future.State.FAILED) {
                    if (!(answer.exceptionNow() instanceof SuretyException refusal)) {
                        throw new IllegalStateException(answer.exceptionNow());
                    }
                    failure = failure.code().retryable() ? refusal : failure;
                } else if (suffices.test(answer.resultNow().json())) {
                    views.addFirst(answer.resultNow());
                    break;
                } else {
                    views.add(answer.resultNow());
                }
            }
        } finally {
            threads.shutdownNow();
        }
        if (views.isEmpty()) {
            throw failure;
        }
        return views;
    }

    private View viewOf(URI node) throws InterruptedException {
        HttpResponse<String> reply = send(node, STATUS, HttpRequest.newBuilder(), VIEW_TIMEOUT);
        return new View(node.toString(), reply.body().contains("\"serving\":") ? reply.body() : accepted(reply));
    }

    /** Waits until each node has said that it has caught up. */
    public void awaitServing() throws InterruptedException {
        for (String url : urls()) {
            at(List.of(url)).status();
        }
    }

    public String get(String path) throws InterruptedException {
        return call(path, HttpRequest.newBuilder());
    }

    public String post(String path, String mediaType, String body) throws InterruptedException {
        return change(
                path,
                HttpRequest.newBuilder()
                        .header("Content-Type", mediaType)
                        .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    /** Sends bytes to the first node and gives those of its reply. The caller does any repeating, and bounds the wait. */
    public CompletableFuture<byte[]> postOnce(String path, byte[] body) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder().timeout(REPLY_TIMEOUT).POST(HttpRequest.BodyPublishers.ofByteArray(body));
        return http.sendAsync(addressed(nodes.getFirst(), path, request), HttpResponse.BodyHandlers.ofByteArray())
                .handle((reply, failure) -> {
                    if (failure != null) {
                        throw HttpFailures.unreachable(
                                nodes.getFirst(),
                                failure.getCause() instanceof IOException io ? io : new IOException(failure));
                    }
                    if (reply.statusCode() != 200) {
                        throw HttpFailures.ofReply(new String(reply.body(), UTF_8));
                    }
                    return reply.body();
                });
    }

    /** Asks one node, which any number names. */
    String putOnce(int node, String path, String json, Duration timeout) throws InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder()
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(json));
        return accepted(send(nodes.get(Math.floorMod(node, nodes.size())), path, request, timeout));
    }

    Duration patience() {
        return patience;
    }

    public void delete(String path) throws InterruptedException {
        change(path, HttpRequest.newBuilder().DELETE());
    }

    private String change(String path, HttpRequest.Builder request) throws InterruptedException {
        if (!TAKES_A_TICKET.matcher(path).matches()) {
            return call(path, request);
        }
        long deadlineNs = System.nanoTime() + Waits.toNanos(patience);
        for (int attempt = 0; ; attempt++) {
            try {
                return call(path, request.setHeader("Surety-Ticket", ticket()));
            } catch (SuretyException e) {
                if (e.code() != ErrorCode.STALE_TICKET) {
                    throw ExpiredTicket.caused(e) ? ExpiredTicket.unavailable() : e;
                }
                if (attempt > 0 && System.nanoTime() - deadlineNs >= 0) {
                    throw SuretyException.unavailable(e.detail());
                }
            }
        }
    }

    private String ticket() throws InterruptedException {
        String reply = call("/v1/tickets", HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody()));
        Matcher ticket = TICKET.matcher(reply);
        if (!ticket.find()) {
            throw HttpFailures.ofReply(reply);
        }
        return ticket.group(1);
    }

    private String call(String path, HttpRequest.Builder request) throws InterruptedException {
        return call(path, request, _ -> {});
    }

    private String call(String path, HttpRequest.Builder request, Consumer<SuretyException> onRepeat)
            throws InterruptedException {
        long deadlineNs = System.nanoTime() + Waits.toNanos(patience);
        int first = turn;
        for (int attempt = 0; ; attempt++) {
            try {
                int node = (first + attempt) % nodes.size();
                String reply = accepted(send(nodes.get(node), path, request, REPLY_TIMEOUT));
                turn = node;
                return reply;
            } catch (SuretyException e) {
                if (!e.code().retryable() || (attempt + 1 >= nodes.size() && System.nanoTime() - deadlineNs >= 0)) {
                    throw e;
                }
                onRepeat.accept(e);
            }
            Thread.sleep(RETRY_PAUSE);
        }
    }

    /** A request's own time-out would end at the reply's headers, and a node may go silent after those. */
    private HttpResponse<String> send(URI node, String path, HttpRequest.Builder request, Duration timeout)
            throws InterruptedException {
        CompletableFuture<HttpResponse<String>> reply =
                http.sendAsync(addressed(node, path, request), HttpResponse.BodyHandlers.ofString());
        try {
            return reply.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            throw HttpFailures.unreachable(
                    node, new HttpTimeoutException("no whole reply in " + timeout.toSeconds() + " s"));
        } catch (ExecutionException e) {
            throw HttpFailures.unreachable(
                    node, e.getCause() instanceof IOException io ? io : new IOException(e.getCause()));
        } finally {
            reply.cancel(true);
        }
    }

    private HttpRequest addressed(URI node, String path, HttpRequest.Builder request) {
        if (credentials.tls().isPresent()) {
            request.setHeader("Authorization", "Bearer " + credentials.token());
        }
        return request.uri(node.resolve(path)).build();
    }

    private static String accepted(HttpResponse<String> reply) {
        if (reply.statusCode() / 100 != 2) {
            throw HttpFailures.ofReply(reply.body());
        }
        return reply.body();
    }

    private static HttpClient newHttpClient(Credentials credentials) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        credentials.tls().ifPresent(builder::sslContext);
        return builder.build();
    }
}
