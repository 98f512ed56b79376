package io.surety.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.protocol.ScopedId;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Reach;
import io.surety.server.access.Role;
import io.surety.server.request.Crowds;
import io.surety.server.request.Failures;
import io.surety.server.request.Merger;
import io.surety.server.request.Routes;
import io.surety.server.watch.MeteredGateway;
import io.surety.server.webhook.Receivers;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The table of HTTP calls. An issued token may make only those that name a {@link Reach}. */
public final class Endpoints {
    private static final long MAX_DOCUMENT_BYTES = 4 << 20;
    private static final long MAX_READINGS_BYTES = 64 << 20;
    /** Further than any clock goes, and small enough to be added up and turned into milliseconds. */
    private static final long MAX_SECONDS = 1_000_000_000_000_000L;

    private static final String NAME = "([^/]+)";
    private static final Pattern TASK_ID = Pattern.compile("\\p{XDigit}{1,16}");
    private static final Pattern READINGS_PATH = path("/v1/streams/NAME/readings");
    private static final Pattern SENDER_PATH = path("/v1/streams/NAME/senders/NAME");

    private final Gateway gateway;
    private final List<Endpoint> table;

    public Endpoints(
            MeteredGateway gateway,
            Merger merger,
            PrometheusRegistry registry,
            Parsers parsers,
            Executor documents,
            Compilers compilers,
            Receivers receivers) {
        this.gateway = gateway;
        ReadingsCall readings = new ReadingsCall(
                gateway,
                new Routes(gateway, merger.loop()),
                new Crowds(merger.loop()),
                merger,
                parsers,
                new LargeBodies(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
        ManifestCalls manifests = new ManifestCalls(gateway, documents, compilers, receivers);
        ControlCalls control = new ControlCalls(gateway);
        MetricsCall metrics = new MetricsCall(gateway, registry, documents);
        HealthCall health = new HealthCall(gateway);
        RefusedCalls refused = new RefusedCalls(gateway, documents);
        TokenCalls tokens = new TokenCalls(gateway, documents);
        table = List.of(
                new Endpoint(
                        POST,
                        READINGS_PATH,
                        Set.of(Role.INGEST),
                        Reach.SEND_NAME,
                        ReadingsCall.PARAMETERS,
                        MAX_READINGS_BYTES,
                        readings::post),
                endpoint(
                                GET,
                                "/v1/tasks/NAME/results",
                                this::results,
                                "from",
                                "until",
                                "rows",
                                "limit",
                                "step",
                                "key",
                                "share",
                                "empty",
                                "after_failure",
                                "progress",
                                "task_id")
                        .alsoFor(Reach.READ_NAME),
                endpoint(
                                GET,
                                "/v1/streams/NAME/readings",
                                own(PastCall::new, PastCall::readings),
                                "from",
                                "until",
                                "key",
                                "progress")
                        .alsoFor(Reach.READ_NAME),
                endpoint(GET, "/v1/streams/NAME/rows", own(PastCall::new, PastCall::rows), "as_of", "key", "progress")
                        .alsoFor(Reach.READ_NAME),
                new Endpoint(
                        POST,
                        path("/v1/query"),
                        Set.of(Role.READ),
                        Reach.QUERY,
                        List.of("progress"),
                        MAX_DOCUMENT_BYTES,
                        new QueryCall(gateway, compilers.ofOthers())::post),
                endpoint(POST, "/v1/streams/NAME/clock", new ClockCall(gateway)::post),
                ofSender(PUT, own(SenderCalls::new, SenderCalls::put)),
                ofSender(DELETE, own(SenderCalls::new, SenderCalls::delete)),
                // Senders need it too, to find the binary port.
                new Endpoint(
                        GET,
                        path("/v1/status"),
                        Set.of(Role.values()),
                        Reach.ANY,
                        List.of(),
                        MAX_DOCUMENT_BYTES,
                        request -> new ControlCalls(request.gateway()).status()),
                endpoint(GET, "/v1/time", _ -> CompletableFuture.completedFuture(time()))
                        .alsoFor(Reach.ANY),
                open("/health", _ -> health.get()),
                open("/live", _ -> CompletableFuture.completedFuture(Reply.ok(Map.of("live", true)))),
                endpoint(
                                GET,
                                "/v1/record",
                                own(node -> new RecordCall(node, documents), RecordCall::get),
                                "from",
                                "until")
                        .alsoFor(Reach.ANY),
                endpoint(GET, "/metrics", metrics::get).alsoFor(Reach.ANY),
                endpoint(GET, "/v1/tasks/NAME", own(TaskCall::new, TaskCall::get))
                        .alsoFor(Reach.READ_NAME),
                endpoint(
                                GET,
                                "/v1/tasks/NAME/top",
                                own(node -> new TopCall(node, documents), TopCall::get),
                                "by",
                                "order",
                                "limit",
                                "key")
                        .alsoFor(Reach.READ_NAME),
                // The page holds no data, and asks for the token itself.
                open("/", _ -> DashboardFiles.get("index.html")),
                open("/dashboard/NAME", request -> DashboardFiles.get(request.name())),
                // A ticket allows nothing by itself, and senders need one to make `future` final.
                new Endpoint(
                        POST,
                        path("/v1/tickets"),
                        Set.of(Role.INGEST),
                        Reach.ANY,
                        List.of("stream"),
                        MAX_DOCUMENT_BYTES,
                        own(Tickets::new, Tickets::issue)),
                endpoint(POST, "/v1/apply", manifests::apply, "dry_run", "give_up")
                        .alsoFor(Reach.APPLY_SOME),
                endpoint(GET, "/v1/manifest", manifests::show).alsoFor(Reach.ANY),
                endpoint(DELETE, "/v1/tasks/NAME", own(ControlCalls::new, ControlCalls::deleteTask))
                        .alsoFor(Reach.APPLY_NAME),
                endpoint(DELETE, "/v1/streams/NAME", own(ControlCalls::new, ControlCalls::deleteStream))
                        .alsoFor(Reach.APPLY_NAME),
                endpoint(POST, "/v1/tokens", tokens::issue),
                new Endpoint(
                        GET, path("/v1/tokens"), Set.of(Role.ADMIN), List.of(), MAX_DOCUMENT_BYTES, _ -> tokens.list()),
                endpoint(DELETE, "/v1/tokens/NAME", tokens::revoke),
                endpoint(POST, "/v1/streams/NAME/confirm", control::confirmTable),
                endpoint(DELETE, "/v1/webhooks/NAME", control::deleteWebhook),
                endpoint(GET, "/v1/refused", refused::list, "after"),
                endpoint(DELETE, "/v1/refused", refused::delete, "through"),
                endpoint(POST, "/v1/cluster", control::form),
                endpoint(POST, "/v1/survive", control::survive),
                endpoint(GET, "/v1/upgrade", _ -> gateway.upgradeStatus().thenApply(Reply::ok)),
                endpoint(
                        POST,
                        "/v1/upgrade/finalize",
                        _ -> gateway.finalizeUpgrade().thenApply(Reply::ok)),
                endpoint(POST, "/v1/backup/NAME", new BackupCall(gateway, documents)::post),
                endpoint(POST, "/v1/nodes/NAME/drain", request -> control.drainNode(request, true)),
                endpoint(DELETE, "/v1/nodes/NAME/drain", request -> control.drainNode(request, false)),
                endpoint(DELETE, "/v1/nodes/NAME", control::removeNode, "dry_run"));
    }

    /** Each as its method and path. */
    public List<String> calls() {
        return table.stream()
                .map(endpoint ->
                        endpoint.method() + " " + endpoint.path().pattern().replace(NAME, "NAME"))
                .toList();
    }

    /** The endpoints at a path, one for each method. */
    List<Endpoint> at(String rawPath) {
        return table.stream()
                .filter(endpoint -> endpoint.path().matcher(rawPath).matches())
                .toList();
    }

    /** The reply to a request that failed. One that brought readings is counted as a refusal. */
    Reply.Whole failed(@Nullable HttpRequest head, SuretyException failure) {
        if (head != null && head.method().equals(POST)) {
            Matcher path = READINGS_PATH.matcher(new QueryStringDecoder(head.uri()).rawPath());
            if (path.matches()) {
                Failures.noteRefused(gateway, path.group(1), failure);
            }
        }
        return Reply.error(failure);
    }

    private CompletableFuture<Reply> results(Request request) {
        Parameters parameters = request.parameters();
        Long from = "first".equals(parameters.text("from"))
                ? Long.valueOf(ResultQuery.FIRST)
                : parameters.number("from", -MAX_SECONDS, MAX_SECONDS);
        Long until = parameters.number("until", -MAX_SECONDS, MAX_SECONDS);
        if (from != null && until != null && until < from) {
            throw Parameters.bad("until (" + until + ") is before from (" + from + ")");
        }
        ResultQuery query = new ResultQuery(
                from,
                until,
                ResultQuery.Rows.valueOf(
                        parameters.choice("rows", "all", "changes", "none").toUpperCase(Locale.ROOT)),
                Objects.requireNonNullElse(parameters.number("limit", 1, Long.MAX_VALUE), Long.MAX_VALUE),
                Objects.requireNonNullElse(parameters.number("step", 1, MAX_SECONDS), 1L),
                parameters.list("key"),
                parameters.choice("empty", "keep", "skip").equals("skip"),
                parameters.share("share"),
                tracking(parameters));
        return request.gateway().subscribe(request.name(), query).thenApply(Reply.Lines::new);
    }

    private ResultQuery.Tracking tracking(Parameters parameters) {
        String taskId = parameters.text("task_id");
        if (taskId != null && !TASK_ID.matcher(taskId).matches()) {
            throw Parameters.bad("task_id must be one that a progress line gave, not '" + taskId + "'");
        }
        long clusterId = gateway.clusterId();
        if (clusterId == 0) {
            throw SuretyException.unavailable("this node belongs to no cluster yet");
        }
        return new ResultQuery.Tracking(
                clusterId,
                taskId == null ? null : ScopedId.resolve(clusterId, HexFormat.fromHexDigitsToLong(taskId)),
                parameters.flag("progress"),
                parameters.flag("after_failure") ? ResultQuery.Leaps.OVER_IDLE_AND_FAILED : ResultQuery.Leaps.NEVER);
    }

    /** It calls on no other thread, so that a client can time it. */
    private static Reply time() {
        return Reply.ok(Map.of("epoch_us", ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())));
    }

    /** A handler that is given the node only as its caller may use it. */
    private static <C> Function<Request, CompletableFuture<Reply>> own(
            Function<Gateway, C> calls, BiFunction<C, Request, CompletableFuture<Reply>> call) {
        return request -> call.apply(calls.apply(request.gateway()), request);
    }

    private static Endpoint ofSender(HttpMethod method, Function<Request, CompletableFuture<Reply>> handler) {
        return new Endpoint(
                method, SENDER_PATH, Set.of(Role.INGEST), Reach.SEND_EVERY_KEY, List.of(), MAX_DOCUMENT_BYTES, handler);
    }

    private static Endpoint open(String path, Function<Request, CompletableFuture<Reply>> handler) {
        return new Endpoint(GET, path(path), Set.of(), List.of(), 0, handler);
    }

    private static Endpoint endpoint(
            HttpMethod method, String path, Function<Request, CompletableFuture<Reply>> handler, String... parameters) {
        Role role = method.equals(GET) ? Role.READ : Role.ADMIN;
        return new Endpoint(method, path(path), Set.of(role), List.of(parameters), MAX_DOCUMENT_BYTES, handler);
    }

    private static Pattern path(String template) {
        return Pattern.compile(template.replace("NAME", NAME));
    }
}
