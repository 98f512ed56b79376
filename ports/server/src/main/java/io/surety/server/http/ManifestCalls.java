package io.surety.server.http;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.Redundancy;
import io.surety.api.Ticket;
import io.surety.control.planning.StateEstimate;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.server.access.Caller;
import io.surety.server.explain.Explanation;
import io.surety.server.explain.RevisionLines;
import io.surety.server.request.Failures;
import io.surety.server.webhook.Receivers;
import io.surety.sql.ManifestCompiler;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.node.ObjectNode;

/** Applies and shows the manifest. */
record ManifestCalls(Gateway gateway, Executor documents, Compilers compilers, Receivers receivers) {
    CompletableFuture<Reply> show(Request request) {
        return request.gateway()
                .manifest()
                .thenApplyAsync(
                        manifest -> new Reply.Whole(
                                200, ManifestCompiler.render(manifest).getBytes(StandardCharsets.UTF_8)),
                        documents);
    }

    CompletableFuture<Reply> apply(Request request) {
        boolean dryRun = request.parameters().flag("dry_run");
        boolean giveUp = request.parameters().flag("give_up");
        return CompletableFuture.supplyAsync(request.body()::text, documents)
                .thenCompose(text -> new Tickets(gateway)
                        .use(
                                request,
                                text,
                                ticket -> gateway.manifest()
                                        .thenComposeAsync(
                                                current ->
                                                        apply(request.caller(), text, current, dryRun, giveUp, ticket),
                                                compilers.ofManifest(request.caller()))
                                        .exceptionallyCompose(thrown -> firstReplyOr(thrown, request, ticket))));
    }

    /** A manifest that an earlier copy applied may no longer compile, as when its stream has since been deleted. */
    private CompletableFuture<Reply> firstReplyOr(Throwable thrown, Request request, Ticket ticket) {
        SuretyException refusal = Failures.explain(thrown);
        if (Tickets.clocksOf(request) == null || refusal.code().retryable()) {
            throw refusal;
        }
        return request.gateway()
                .since(ticket)
                .thenApply(since -> Reply.ok(Optional.ofNullable(since.own()).orElseThrow(() -> refusal)));
    }

    private CompletableFuture<Reply> apply(
            Caller caller, String text, Manifest current, boolean dryRun, boolean giveUp, Ticket ticket) {
        Manifest declared = caller.compile(current, known -> ManifestCompiler.compile(text, known));
        if (caller.isScoped()) {
            return applyInScope(caller, declared, dryRun, giveUp, ticket);
        }
        declared.webhooks().stream()
                .filter(webhook -> !current.webhooks().contains(webhook))
                .forEach(receivers::require);
        return gateway.apply(declared, dryRun, giveUp, ticket)
                .thenCompose(applied -> dryRun
                        ? gateway.status()
                                .thenApplyAsync(
                                        status -> Reply.ok(explained(applied, declared, current, status)), documents)
                        : CompletableFuture.supplyAsync(() -> Reply.ok(applied), documents));
    }

    /** A plan tells of the tasks that it shares with, and of all that lies upstream, so a dry run has none. */
    private CompletableFuture<Reply> applyInScope(
            Caller caller, Manifest declared, boolean dryRun, boolean giveUp, Ticket ticket) {
        return caller.gateway()
                .apply(declared, dryRun, giveUp, ticket)
                .thenApplyAsync(
                        applied -> Reply.ok(
                                dryRun
                                        ? Json.MAPPER
                                                .<ObjectNode>valueToTree(applied)
                                                .put("dry_run", true)
                                        : applied),
                        documents);
    }

    private static ObjectNode explained(Applied applied, Manifest declared, Manifest current, ClusterStatus status) {
        Redundancy copies = new Redundancy(status.survive(), status.computing());
        ObjectNode reply = Json.MAPPER.valueToTree(applied);
        for (int index = 0; index < declared.streams().size(); index++) {
            StreamDefinition stream = declared.streams().get(index);
            if (stream.retainMs() > 0 && reply.path("streams").path(index) instanceof ObjectNode change) {
                StateEstimate.ofRetained(stream, copies, Durations::format).forEach(change.putArray("state")::add);
            }
        }
        for (int index = 0; index < declared.tasks().size(); index++) {
            TaskDefinition task = declared.tasks().get(index);
            if (reply.path("tasks").path(index) instanceof ObjectNode change) {
                RevisionLines.of(task, applied.tasks().get(index), current, copies)
                        .forEach(line -> change.withArrayProperty("revision").add(line));
                change.setAll(Json.MAPPER.<ObjectNode>valueToTree(Explanation.of(task, declared, current, copies)));
            }
        }
        return reply.put("dry_run", true);
    }
}
