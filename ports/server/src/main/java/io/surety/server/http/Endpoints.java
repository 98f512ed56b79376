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
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The table of HTTP calls. */
public final class Endpoints {
    private static final long MAX_DOCUMENT_BYTES = 4 << 20;
    private static final long MAX_READINGS_BYTES = 64 << 20;
    /** Further than any clock goes, and small enough to be added up and turned into milliseconds. */
    private static final long MAX_SECONDS = 1_000_000_000_000_000L;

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
            Executor compiler,
            Receivers receivers) {
        this.gateway = gateway;
        ReadingsCall readings = new ReadingsCall(
                gateway,
                new Routes(gateway, merger.loop()),
                new Crowds(merger.loop()),
                merger,
                parsers,
                new LargeBodies(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
        ManifestCalls manifests = new ManifestCalls(gateway, compiler, receivers);
        ControlCalls control = new ControlCalls(gateway);
        MetricsCall metrics = new MetricsCall(gateway, registry, compiler);
        RecordCall record = new RecordCall(gateway, compiler);
        TopCall top = new TopCall(gateway, compiler);
        HealthCall health = new HealthCall(gateway);
        RefusedCalls refused = new RefusedCalls(gateway, compiler);
        SenderCalls senders = new SenderCalls(gateway);
        PastCall past = new PastCall(gateway);
        table = List.of(
                new Endpoint(
                        POST,
                        READINGS_PATH,
                        Set.of(Role.INGEST),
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
                        "task_id"),
                endpoint(GET, "/v1/streams/NAME/readings", past::readings, "from", "until", "key", "progress"),
                endpoint(GET, "/v1/streams/NAME/rows", past::rows, "as_of", "key", "progress"),
                new Endpoint(
                        POST,
                        path("/v1/query"),
                        Set.of(Role.READ),
                        List.of("progress"),
                        MAX_DOCUMENT_BYTES,
                        new QueryCall(gateway, compiler)::post),
                endpoint(POST, "/v1/streams/NAME/clock", new ClockCall(gateway)::post),
                new Endpoint(PUT, SENDER_PATH, Set.of(Role.INGEST), List.of(), MAX_DOCUMENT_BYTES, senders::put),
                new Endpoint(DELETE, SENDER_PATH, Set.of(Role.INGEST), List.of(), MAX_DOCUMENT_BYTES, senders::delete),
                // Senders need it too, to find the binary port.
                new Endpoint(
                        GET,
                        path("/v1/status"),
                        Set.of(Role.values()),
                        List.of(),
                        MAX_DOCUMENT_BYTES,
                        _ -> control.status()),
                endpoint(GET, "/v1/time", _ -> CompletableFuture.completedFuture(time())),
                open("/health", _ -> health.get()),
                open("/live", _ -> CompletableFuture.completedFuture(Reply.ok(Map.of("live", true)))),
                endpoint(GET, "/v1/record", record::get, "from", "until"),
                endpoint(GET, "/metrics", _ -> metrics.get()),
                endpoint(GET, "/v1/tasks/NAME", new TaskCall(gateway)::get),
                endpoint(GET, "/v1/tasks/NAME/top", top::get, "by", "order", "limit", "key"),
                // The page holds no data, and asks for the token itself.
                open("/", _ -> DashboardFiles.get("index.html")),
                open("/dashboard/NAME", request -> DashboardFiles.get(request.name())),
                // A ticket allows nothing by itself, and senders need one to make `future` final.
                new Endpoint(
                        POST,
                        path("/v1/tickets"),
                        Set.of(Role.INGEST),
                        List.of("stream"),
                        MAX_DOCUMENT_BYTES,
                        new Tickets(gateway)::issue),
                endpoint(POST, "/v1/apply", manifests::apply, "dry_run", "give_up"),
                endpoint(GET, "/v1/manifest", _ -> manifests.show()),
                endpoint(DELETE, "/v1/tasks/NAME", control::deleteTask),
                endpoint(DELETE, "/v1/streams/NAME", control::deleteStream),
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
                endpoint(POST, "/v1/backup/NAME", new BackupCall(gateway, compiler)::post),
                endpoint(POST, "/v1/nodes/NAME/drain", request -> control.drainNode(request, true)),
                endpoint(DELETE, "/v1/nodes/NAME/drain", request -> control.drainNode(request, false)),
                endpoint(DELETE, "/v1/nodes/NAME", control::removeNode, "dry_run"));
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
        return gateway.subscribe(request.name(), query).thenApply(Reply.Lines::new);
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

    private static Endpoint open(String path, Function<Request, CompletableFuture<Reply>> handler) {
        return new Endpoint(GET, path(path), Set.of(), List.of(), 0, handler);
    }

    private static Endpoint endpoint(
            HttpMethod method, String path, Function<Request, CompletableFuture<Reply>> handler, String... parameters) {
        Role role = method.equals(GET) ? Role.READ : Role.ADMIN;
        return new Endpoint(method, path(path), Set.of(role), List.of(parameters), MAX_DOCUMENT_BYTES, handler);
    }

    private static Pattern path(String template) {
        return Pattern.compile(template.replace("NAME", "([^/]+)"));
    }
}
