package io.surety.control.catalog.edits;

import io.surety.api.Applied;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.Seconds;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.placement.Capacity;
import io.surety.control.catalog.placement.Placer;
import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.Terms;
import io.surety.ingest.Timing;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What users do to streams and tasks, as changes to a {@link Draft}. A refusal throws, and the draft is dropped. */
public final class CatalogEdits {
    public static final String UNCHANGED = "unchanged";

    /** Time for the partitions to adopt a change. If one takes longer, the change only begins later. */
    private static final long NOTICE_SLIDES = 3;

    /** So far ahead, readings are common, and would be held up by terms that are still tentative. */
    private static final long USUALLY_AHEAD_MS = 10_000;

    private CatalogEdits() {}

    /** Whether a manifest would give some stream or task another definition. */
    public static boolean redefines(ClusterMap map, Manifest manifest) {
        return manifest.streams().stream()
                        .anyMatch(wanted -> map.stream(wanted.name())
                                .filter(stream -> !stream.definition().equals(wanted))
                                .isPresent())
                || manifest.tasks().stream()
                        .anyMatch(wanted -> map.task(wanted.name())
                                .filter(task -> !task.definition().equals(withRunningPlan(wanted, task)))
                                .isPresent());
    }

    public static Applied apply(Draft draft, Manifest manifest) {
        return apply(draft, manifest, new Arrivals(draft, manifest, null));
    }

    public static Applied apply(Draft draft, Manifest manifest, Arrivals arrivals) {
        ClusterMap before = draft.map();
        Capacity.requireRoomOnNodes(draft, manifest);
        List<Applied.Change> streams = manifest.streams().stream()
                .map(stream -> applyStream(draft, stream))
                .toList();

        List<TaskDefinition> arriving = manifest.tasks().stream()
                .filter(task -> RevisionEdits.arrives(before, task))
                .toList();
        Upstream inner = Upstream.of(arriving);
        InnerEdits.applyStreams(draft, inner);
        // Running tasks first, since a new one's start depends on what its inputs' contracts have been.
        Map<String, Applied.Change> changes = new HashMap<>();
        manifest.tasks().stream()
                .sorted(Comparator.comparing(arriving::contains))
                .forEachOrdered(task -> changes.put(task.name(), applyTask(draft, manifest, task, arrivals)));
        List<Applied.Change> tasks = manifest.tasks().stream()
                .map(task -> Objects.requireNonNull(changes.get(task.name())))
                .toList();
        inner.tasks().stream()
                .filter(task -> before.task(task.name()).isEmpty())
                .forEach(task -> applyTask(draft, manifest, task, arrivals));
        InnerEdits.addVertices(draft, inner.vertices());
        Readers.requireShapes(draft, before);
        VertexStarts.startReady(draft);
        arriving.forEach(task -> RevisionEdits.settle(draft, task.name()));
        arrivals.requireFromsMet();
        InnerEdits.settle(draft);
        // Only now, since a task's inputs may have changed after it.
        tasks.stream()
                .filter(change -> change.action().equals("updated"))
                .forEach(change -> InexactHistory.keepInheriting(
                        draft, draft.map().task(change.name()).orElseThrow()));
        if (!arrivals.areAddedAgain()) {
            // A switch may have been called off, so that an earlier revision serves on.
            Readers.requireShapes(draft, before);
            Readers.requireContracts(draft, before);
        }
        ClusterMap after = draft.map();
        Capacity.requireRoomInMap(before, after);
        return new Applied(
                streams,
                tasks.stream().map(change -> withFirstResult(draft, change)).toList(),
                manifest.webhooks().stream()
                        .map(webhook -> WebhookEdits.apply(draft, webhook))
                        .toList());
    }

    private static Applied.Change withFirstResult(Draft draft, Applied.Change change) {
        TaskEntry task = draft.map().task(change.name()).orElseThrow();
        if (change.action().equals(UNCHANGED)) {
            return change;
        }
        if (task.warmsUp() && task.first() != null) {
            long due = draft.dueThrough(draft.map().stream(task.streamId()).orElseThrow());
            return new Applied.Change(
                    change.name(), change.action(), null, task.resultAfter(Math.max(task.start(), due)));
        }
        return new Applied.Change(
                change.name(), change.action(), change.action().equals("created") ? task.first() : changedFrom(task));
    }

    /** Notes that every partition has committed a stream's first changes, and no slide past {@code inUse} needs the earlier terms. */
    public static void recordAdoption(Draft draft, long streamId, int changes, long inUse) {
        draft.map().stream(streamId).ifPresent(stream -> draft.put(stream.withAdoptions(changes, inUse)));
    }

    /** With all its revisions and the tasks that read it, unless it has gone with another already. */
    public static void deleteTask(Draft draft, TaskEntry task, String cause) {
        Set<Long> gone = Stream.concat(
                        new Graph(draft.map()).readersOf(Source.task(task.name())).stream(), Stream.of(task))
                .map(TaskEntry::taskId)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        for (long id : gone) {
            Revisions.of(draft.map(), id).ifPresent(each -> {
                each.all().forEach(revision -> removeTask(draft, revision));
                draft.record("deleted task " + each.newest().name(), cause);
            });
        }
        InnerEdits.settle(draft);
    }

    /** One revision of a task. The webhooks go with the last. */
    public static void removeTask(Draft draft, TaskEntry task) {
        if (Revisions.of(draft.map(), task).all().size() == 1) {
            WebhookEdits.of(draft, task)
                    .forEach(webhook -> WebhookEdits.delete(draft, webhook, "its task was deleted"));
        }
        draft.removeTask(task.id());
        dropUnreadCounts(draft, task.streamId());
    }

    static void dropUnreadCounts(Draft draft, long streamId) {
        StreamEntry stream = draft.map().stream(streamId).orElseThrow();
        Set<Long> read = draft.map().tasksOf(streamId).stream()
                .filter(task -> task.first() != null)
                .flatMap(task -> stream.countsIdsOf(task).stream())
                .collect(Collectors.toSet());
        draft.put(stream.withLayout(
                stream.partitions(),
                stream.counts().stream()
                        .filter(counts -> read.contains(counts.id()))
                        .toList()));
        draft.dropUnusedMarks();
    }

    public static void deleteStream(Draft draft, StreamEntry stream) {
        InnerEdits.requireUnread(draft, Source.stream(stream.name()));
        closeQueries(draft, new Graph(draft.map()).readersOf(Source.stream(stream.name()))::contains);
        draft.removeStream(stream.id());
        draft.record("deleted stream " + stream.name(), "requested");
    }

    /** Ends some of the one-off queries, and frees all that they held. */
    public static void closeQueries(Draft draft, Predicate<TaskEntry> which) {
        List<TaskEntry> over = draft.map().queries().stream().filter(which).toList();
        if (!over.isEmpty()) {
            over.forEach(task -> removeTask(draft, task));
            InnerEdits.settle(draft);
        }
    }

    /** It names the slide of the change that gave the stream these terms, since the reply to that may have been lost. */
    public static Applied.Change unchanged(ClusterMap map, StreamDefinition wanted) {
        Long since = map.stream(wanted.name())
                .filter(stream -> stream.changes() > 0 && keepsTerms(stream, wanted))
                .map(stream -> stream.rateLimits().getLast().fromSlide())
                .orElse(null);
        return new Applied.Change(wanted.name(), UNCHANGED, since);
    }

    public static Applied.Change unchanged(ClusterMap map, TaskDefinition wanted) {
        Long since = map.task(wanted.name())
                .filter(task -> task.definition().contract().equals(wanted.contract()))
                .map(CatalogEdits::changedFrom)
                .orElse(null);
        return new Applied.Change(wanted.name(), UNCHANGED, since);
    }

    /** The first result under a task's last change. Null if it has not changed since it started. */
    private static @Nullable Long changedFrom(TaskEntry task) {
        long after = task.earlierContracts().isEmpty()
                ? task.shownAfter()
                : Math.max(task.shownAfter(), task.earlierContracts().getLast().through());
        return task.first() == null || task.warmsUp() || after == Long.MIN_VALUE
                ? null
                : Long.valueOf(Math.max(task.first(), task.resultAfter(after)));
    }

    static Applied.Change applyStream(Draft draft, StreamDefinition wanted) {
        StreamEntry stream = draft.map().stream(wanted.name()).orElse(null);
        String action = stream == null ? "created" : "updated";
        Long fromSlide = null;
        if (stream == null) {
            stream = new StreamEntry(
                    draft.newId(),
                    wanted,
                    null,
                    termsFromTheStart(wanted),
                    List.of(),
                    Partitioning.initial(
                            draft,
                            wanted.partitions() > 0
                                    ? Placer.spread(draft, Part.Kind.PARTITION, wanted.partitions())
                                    : Placer.placePartitions(draft)),
                    List.of(),
                    Roster.EMPTY);
            draft.record("placed " + stream.partitions().size() + " partitions of " + wanted.name(), "new stream");
        } else if (stream.definition().equals(wanted)) {
            return unchanged(draft.map(), wanted);
        } else {
            checkChange(draft, stream, wanted);
            if (stream.start() == null) {
                stream = stream.withDefinition(wanted, termsFromTheStart(wanted));
            } else {
                fromSlide = firstChangedSlide(draft, stream, wanted);
                if (wanted.wallClock() && !stream.definition().wallClock()) {
                    stream = stream.goingLive(draft.clusterTimeMs(), fromSlide);
                }
                stream = stream.withDefinition(wanted, termsWith(stream, wanted, fromSlide));
            }
        }
        draft.put(stream);
        if (stream.start() == null && wanted.wallClock() && !stream.derived()) {
            fromSlide = Starts.startStream(draft, stream);
        }
        return new Applied.Change(wanted.name(), action, fromSlide);
    }

    private static void checkChange(Draft draft, StreamEntry stream, StreamDefinition wanted) {
        if (stream.schema().kind() != wanted.schema().kind()) {
            throw conflict("streams and tables share their names, and " + stream.name() + " is a "
                    + (stream.schema().ofTable() ? "table" : "stream"));
        }
        if (!stream.schema().canBecome(wanted.schema())) {
            throw conflict("the columns, time, key, sequence, time_unit and time_zone of stream " + stream.name()
                    + " cannot change; create a stream under a new name"
                    + (stream.schema().ofTable() ? "" : ", or append columns such as `volts: BIGINT NULL`"));
        }
        if (stream.definition().wallClock() && !wanted.wallClock()) {
            throw conflict("stream " + stream.name() + " follows the wall clock, and there is no way back to manual");
        }
        if (wanted.wallClock() && draft.clockMs(stream) > draft.clusterTimeMs()) {
            throw conflict("the clock of " + stream.name() + " shows " + Seconds.of(draft.clockMs(stream))
                    + ", which is ahead of the wall clock");
        }
    }

    /** The earliest slide for new terms. Their adoption moves it past any that they would have judged otherwise. */
    private static long firstChangedSlide(Draft draft, StreamEntry stream, StreamDefinition wanted) {
        if (keepsTerms(stream, wanted)) {
            return draft.dueThrough(stream) + 1;
        }
        long clockMs = wanted.wallClock() ? draft.clusterTimeMs() : draft.clockMs(stream);
        long untouched = StreamSchema.slideOf(clockMs + Math.min(stream.schema().aheadMs(), USUALLY_AHEAD_MS))
                + 1
                + (wanted.wallClock() ? NOTICE_SLIDES : 0);
        return Math.max(untouched, stream.rateLimits().getLast().fromSlide() + 1);
    }

    private static List<Terms> termsFromTheStart(StreamDefinition stream) {
        return List.of(termsOf(stream, Long.MIN_VALUE, false));
    }

    private static Terms termsOf(StreamDefinition stream, long fromSlide, boolean tentative) {
        return new Terms(fromSlide, stream.maxRate(), Timing.of(stream.schema(), stream.outage()), tentative);
    }

    private static boolean keepsTerms(StreamEntry stream, StreamDefinition wanted) {
        return termsFromTheStart(stream.definition()).equals(termsFromTheStart(wanted));
    }

    private static List<Terms> termsWith(StreamEntry stream, StreamDefinition wanted, long fromSlide) {
        return keepsTerms(stream, wanted)
                ? stream.rateLimits()
                : Stream.concat(stream.rateLimits().stream(), Stream.of(termsOf(wanted, fromSlide, true)))
                        .toList();
    }

    /** The plan that a manifest was compiled with may have been upgraded since. */
    private static TaskDefinition withRunningPlan(TaskDefinition wanted, TaskEntry task) {
        TaskDefinition running = task.definition();
        return running.sql().equals(wanted.sql())
                        && Objects.equals(running.alert(), wanted.alert())
                        && running.revision() == wanted.revision()
                ? running.withTerms(wanted.contract(), wanted.retainMs())
                : wanted.withFrom(null);
    }

    private static Applied.Change applyTask(Draft draft, Manifest manifest, TaskDefinition wanted, Arrivals arrivals) {
        TaskEntry task = draft.map().task(wanted.name()).orElse(null);
        if (RevisionEdits.revises(draft.map(), wanted)) {
            StreamEntry read = streamNamed(draft, wanted.stream());
            TaskEntry revised = RevisionEdits.add(draft, arrivals.entryFor(wanted, read));
            if (read.start() != null) {
                var _ = Starts.startTask(draft, manifest, revised);
            }
            return new Applied.Change(wanted.name(), "updated", null);
        }
        StreamEntry stream = streamNamed(draft, (task == null ? wanted : task.definition()).stream());
        if (task == null) {
            task = arrivals.entryFor(wanted, stream);
            draft.put(task);
            draft.record("added task " + wanted.name(), "requested");
            return new Applied.Change(
                    wanted.name(), "created", stream.start() == null ? null : Starts.startTask(draft, manifest, task));
        }
        return updateTask(draft, stream, task, withRunningPlan(wanted, task));
    }

    private static Applied.Change updateTask(Draft draft, StreamEntry stream, TaskEntry task, TaskDefinition wanted) {
        if (task.definition().equals(wanted)) {
            return unchanged(draft.map(), wanted);
        }
        if (wanted.revision() < task.revision()) {
            throw conflict("task " + wanted.name() + " is at revision " + task.revision()
                    + ", and this manifest has revision " + wanted.revision()
                    + "; to go back to its SQL, apply that with `revision: " + (task.revision() + 1L) + "`");
        }
        if (!wanted.stream().equals(stream.name()) || !task.plan().equals(wanted.plan())) {
            throw conflict((Objects.equals(task.definition().alert(), wanted.alert()) ? "the query" : "the alert")
                    + " of task " + wanted.name() + " cannot change within revision " + task.revision()
                    + "; apply it with `revision: " + (task.revision() + 1L) + "`");
        }
        List<TaskEntry.EarlierContract> earlier = task.earlierContracts();
        if (task.first() != null) {
            long decided = draft.markOf(FeedId.results(task.id())).safe();
            long clockMs = draft.clockMs(stream);
            // Under the wall clock a slide may be answered as soon as it ends, before it closes.
            long through = stream.definition().wallClock() ? StreamSchema.slideOf(clockMs) : draft.dueThrough(stream);
            earlier = InexactHistory.contractsUpTo(task, through, decided);
        }
        TaskEntry updated = task.withDefinition(wanted, earlier);
        draft.put(updated);
        return new Applied.Change(wanted.name(), "updated", changedFrom(updated));
    }

    static StreamEntry streamNamed(Draft draft, String name) {
        return draft.map().stream(name).orElseThrow(() -> conflict("stream " + name + " was deleted"));
    }

    public static SuretyException conflict(String detail) {
        return new SuretyException(ErrorCode.CONFLICT, detail);
    }
}
