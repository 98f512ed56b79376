package io.surety.control.catalog.edits;

import io.surety.control.catalog.Bounds;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the tasks that a manifest adds their {@link Bounds} and their first {@link Standing}. */
public final class Arrivals {
    private final Draft draft;
    private final List<TaskDefinition> withFrom;
    private final boolean othersRun;
    private final @Nullable Long last;
    private final Map<String, Long> earlier;
    /** By name, with the inner tasks. */
    private final Map<String, Long> froms = new HashMap<>();

    public Arrivals(Draft draft, Manifest manifest, @Nullable Long last) {
        this(draft, manifest, last, Map.of());
    }

    /**
     * @param last null unless the manifest is that of a one-off query
     * @param earlier for tasks that are added again, the last slide that was an earlier revision's
     */
    public Arrivals(Draft draft, Manifest manifest, @Nullable Long last, Map<String, Long> earlier) {
        this.earlier = earlier;
        ClusterMap before = draft.map();
        this.last = last;
        this.draft = draft;
        this.othersRun = before.startedStreams().stream()
                .filter(stream -> stream.definition().wallClock())
                .flatMap(stream -> before.tasksOf(stream.id()).stream())
                .anyMatch(task -> !task.backfills());
        this.withFrom = manifest.tasks().stream()
                .filter(task -> task.from() != null && before.task(task.name()).isEmpty())
                .toList();
        manifest.tasks().stream()
                .filter(task -> RevisionEdits.arrives(before, task))
                .forEach(task -> notePanes(before, task));
        withFrom.forEach(this::noteFrom);
        manifest.tasks().stream()
                .filter(task -> RevisionEdits.revises(before, task))
                .forEach(task -> noteRevision(before, task));
    }

    TaskEntry entryFor(TaskDefinition task, StreamEntry stream) {
        TaskEntry entry = bounded(task, stream);
        Long after = earlier.get(task.name());
        return after == null ? entry : entry.withTenure(entry.place().following(after));
    }

    private TaskEntry bounded(TaskDefinition task, StreamEntry stream) {
        Long from = froms.get(task.name());
        if (last != null) {
            return TaskEntry.of(draft.newId(), task, stream.id(), new Bounds(from, last, last), Standing.BACKFILL);
        }
        boolean live = stream.definition().wallClock();
        long due = stream.timetable().dueThrough(draft.clusterTimeMs());
        if (live && from != null && from <= due) {
            return TaskEntry.of(draft.newId(), task, stream.id(), new Bounds(from, due, null), Standing.BACKFILL);
        }
        Standing standing = live && othersRun ? Standing.TRIAL : Standing.SETTLED;
        return TaskEntry.of(draft.newId(), task, stream.id(), new Bounds(from, null, null), standing);
    }

    /** Called once all that can start has started. */
    void requireFromsMet() {
        ClusterMap map = draft.map();
        for (TaskDefinition task : withFrom) {
            Long first = map.task(task.name()).orElseThrow().first();
            if (last == null && first != null && !first.equals(task.from())) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "task " + task.name() + " cannot start from " + task.from()
                                + ", since that window is not all retained; the oldest possible is " + first + " ("
                                + Instant.ofEpochSecond(first) + ")");
            }
        }
    }

    /** Under a manual clock a new task would begin with the oldest readings, and nobody sees a revision's results for those. */
    private void noteRevision(ClusterMap before, TaskDefinition revised) {
        Revisions task = Revisions.named(before, revised.name()).orElseThrow();
        TaskEntry present = task.shown().getLast();
        StreamEntry stream = before.stream(present.streamId()).orElseThrow();
        Long first = task.first();
        if (first == null) {
            noteFrom(revised.withFrom(present.bounds().from()));
        } else if (!stream.definition().wallClock()) {
            noteFrom(revised.withFrom(Math.max(first, present.resultAfter(draft.dueThrough(stream)))));
        }
    }

    /** A live day or month that has begun can be answered in full if its parts reach back through the retained readings. */
    private void notePanes(ClusterMap before, TaskDefinition task) {
        Upstream steps = Upstream.of(List.of(task));
        boolean retained = steps.streams().stream()
                .flatMap(derived -> before.stream(
                        Objects.requireNonNull(derived.derivation()).clock())
                        .stream())
                .anyMatch(clock ->
                        clock.definition().wallClock() && clock.definition().retainMs() > 0);
        if (retained && task.from() == null && task.plan().calendar() != null) {
            noteFrom(task.withFrom(task.plan().resultAfter(StreamSchema.slideOf(draft.clusterTimeMs()))));
            froms.remove(task.name());
        }
    }

    /** An inner task must have the results that its readers' first windows hold. It takes those of every level together. */
    private void noteFrom(TaskDefinition task) {
        Long from = task.from();
        if (from != null) {
            List<TaskDefinition> inner = Upstream.of(List.of(task)).tasks();
            long reach = Stream.concat(Stream.of(task), inner.stream())
                    .mapToLong(each -> GlobalWindow.longestSeconds(each.plan()))
                    .sum();
            froms.put(task.name(), from);
            inner.forEach(each -> froms.merge(each.name(), from - reach, Math::min));
        }
    }
}
