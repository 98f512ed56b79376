package io.surety.control.catalog.requests;

import io.surety.api.Applied;
import io.surety.api.ClockMove;
import io.surety.api.Redundancy;
import io.surety.control.catalog.AlertLabels;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Doubts;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.edits.InnerEdits;
import io.surety.control.catalog.edits.RetainCuts;
import io.surety.control.catalog.edits.WebhookEdits;
import io.surety.dataflow.feed.FeedId;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.manifest.WebhookDefinition;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out a user's {@link Request} at most once, and only on the streams and tasks that it was made for. */
public final class UserEdits {
    private UserEdits() {}

    /** Applies a request's manifest, or if it has been applied already, says again what that did. */
    public static Applied apply(Draft draft, Manifest manifest, List<String> cuts, boolean giveUp, Request request) {
        Applied changes = request.once(draft, () -> {
            requireSameBasis(draft.map(), manifest, request.overtakenBy(draft));
            Applied applied = tryOut(draft, manifest, cuts, giveUp);
            return new Applied(changed(applied.streams()), changed(applied.tasks()), changed(applied.webhooks()), cuts);
        });
        return new Applied(
                recall(
                        manifest.streams().stream().map(stream -> CatalogEdits.unchanged(draft.map(), stream)),
                        changes.streams()),
                recall(
                        manifest.tasks().stream().map(task -> CatalogEdits.unchanged(draft.map(), task)),
                        changes.tasks()),
                recall(manifest.webhooks().stream().map(WebhookEdits::unchanged), changes.webhooks()),
                changes.givesUp());
    }

    /**
     * Applies a manifest with no receipt, as a dry run does.
     *
     * @param cuts its {@link RetainCuts}
     */
    public static Applied tryOut(Draft draft, Manifest manifest, List<String> cuts, boolean giveUp) {
        Applied applied = CatalogEdits.apply(draft, manifest);
        if (!cuts.isEmpty() && !giveUp) {
            throw CatalogEdits.conflict("this manifest would delete " + String.join("; and ", cuts)
                    + ". To keep them, state the present value (`m` means minutes). To delete them, apply it with"
                    + " --give-up, or give_up=true");
        }
        return new Applied(applied.streams(), applied.tasks(), applied.webhooks(), cuts);
    }

    public static void deleteStream(Draft draft, String name, Request request) {
        request.once(draft, () -> {
            CatalogEdits.deleteStream(draft, streamOf(draft, name, request));
            return new Applied(deleted(name), List.of());
        });
    }

    public static void deleteTask(Draft draft, String name, ToLongFunction<FeedId> decidedThrough, Request request) {
        request.once(draft, () -> {
            TaskEntry task = meant(
                    "task",
                    name,
                    draft.map().task(name),
                    request.overtakenBy(draft).tasks());
            InnerEdits.requireUnread(draft, Source.task(name));
            WebhookEdits.requireNone(draft, task);
            List<String> givesUp = LostHistory.of(name, draft.map().manifest());
            Applied.Change deleted = new Applied.Change(name, "deleted", oldestResult(draft, task, decidedThrough));
            CatalogEdits.deleteTask(draft, task, "requested");
            return new Applied(List.of(), List.of(deleted), List.of(), givesUp);
        });
    }

    private static @Nullable Long oldestResult(Draft draft, TaskEntry task, ToLongFunction<FeedId> decidedThrough) {
        Revisions revisions = Revisions.of(draft.map(), task);
        if (revisions.first() == null) {
            return null;
        }
        long oldest = task.resultAfter(revisions.expiredThrough(draft::markOf));
        return oldest <= revisions.through(decidedThrough) ? oldest : null;
    }

    public static void deleteWebhook(Draft draft, String name, Request request) {
        request.once(draft, () -> {
            WebhookEdits.delete(
                    draft,
                    meant(
                            "webhook",
                            name,
                            draft.webhook(name),
                            request.overtakenBy(draft).webhooks()),
                    "requested");
            return new Applied(List.of(), List.of(), deleted(name));
        });
    }

    /** It leaves no receipt: a clock never goes back, so a second copy has nothing to do. */
    public static void moveClock(Draft draft, String name, ClockMove move, Request request) {
        Backups.requireClocksMayMove(draft);
        StreamEntry stream = streamOf(draft, name, request);
        boolean changed = request.overtakenBy(draft).streams().stream()
                .anyMatch(change -> change.name().equals(name));
        if (!changed || !ClockEdits.wasDoneBeforeGoingLive(draft, stream, move)) {
            ClockEdits.move(draft, stream, move);
        }
    }

    public static void confirmTable(Draft draft, String name, Request request) {
        request.once(draft, () -> {
            StreamEntry stream = streamOf(draft, name, request);
            Doubts.confirm(draft, stream, request.ticket().madeAfter());
            Backups.confirm(draft, stream);
            AlertLabels.confirm(draft, stream, request.ticket().madeAfter());
            return Request.NO_CHANGES;
        });
    }

    public static void drain(Draft draft, String node, boolean drain, Request request) {
        request.once(draft, () -> {
            NodeEdits.drain(draft, node, drain);
            return Request.NO_CHANGES;
        });
    }

    public static void survive(Draft draft, Redundancy wanted, Request request) {
        request.once(draft, () -> {
            NodeEdits.survive(draft, wanted);
            return Request.NO_CHANGES;
        });
    }

    private static StreamEntry streamOf(Draft draft, String name, Request request) {
        return meant(
                "stream",
                name,
                draft.map().stream(name),
                request.overtakenBy(draft).streams());
    }

    private static <T> T meant(String kind, String name, Optional<T> present, List<Applied.Change> since) {
        if (present.isEmpty() || Upstream.isInner(name) || Upstream.namesAQuery(name)) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is no " + kind + " " + name);
        }
        if (since.stream().anyMatch(change -> change.creates(name))) {
            throw new SuretyException(
                    ErrorCode.NOT_FOUND, "the present " + kind + " " + name + " was created after this call began");
        }
        return present.get();
    }

    /**
     * A manifest was planned and checked against the streams that it declares or reads, in any case of their names, and
     * against its own tasks and webhooks. A stream's new terms were also checked against all the other tasks.
     */
    static void requireSameBasis(ClusterMap map, Manifest manifest, Applied since) {
        Manifest whole = manifest.withInner();
        List<String> read = Upstream.of(manifest.tasks()).vertices().stream()
                .flatMap(vertex -> vertex.inputs().stream())
                .map(edge -> edge.from().name())
                .toList();
        List<String> streams = Stream.of(
                        whole.streams().stream().map(StreamDefinition::name),
                        whole.tasks().stream().map(TaskDefinition::stream),
                        read.stream())
                .flatMap(names -> names)
                .toList();
        List<String> tasks = Stream.of(
                        manifest.tasks().stream().map(TaskDefinition::name),
                        manifest.webhooks().stream().map(WebhookDefinition::task),
                        read.stream())
                .flatMap(names -> names)
                .toList();
        boolean changesStream = CatalogEdits.redefines(map, new Manifest(manifest.streams(), List.of()));
        Stream.of(
                        since.streams().stream()
                                .filter(change -> streams.stream().anyMatch(change.name()::equalsIgnoreCase))
                                .map(change -> "stream " + change.name() + " was " + change.action()),
                        since.tasks().stream()
                                .filter(change -> changesStream || tasks.contains(change.name()))
                                .map(change -> "task " + change.name() + " was " + change.action()),
                        since.webhooks().stream()
                                .filter(change -> manifest.webhooks().stream()
                                        .map(WebhookDefinition::name)
                                        .anyMatch(change.name()::equals))
                                .map(change -> "webhook " + change.name() + " was " + change.action()))
                .flatMap(changes -> changes)
                .findFirst()
                .ifPresent(change -> {
                    throw new SuretyException(ErrorCode.STALE_TICKET, change + " while this manifest was on its way");
                });
    }

    private static List<Applied.Change> deleted(String name) {
        return List.of(new Applied.Change(name, "deleted", null));
    }

    private static List<Applied.Change> changed(List<Applied.Change> all) {
        return all.stream()
                .filter(change -> !change.action().equals(CatalogEdits.UNCHANGED))
                .toList();
    }

    private static List<Applied.Change> recall(Stream<Applied.Change> ifUnchanged, List<Applied.Change> changed) {
        return ifUnchanged
                .map(same -> changed.stream()
                        .filter(change -> change.name().equals(same.name()))
                        .findFirst()
                        .orElse(same))
                .toList();
    }
}
