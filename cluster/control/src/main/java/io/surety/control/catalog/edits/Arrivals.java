package io.surety.control.catalog.edits;

import io.surety.api.Release;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the tasks that a manifest adds their {@link Bounds} and their first {@link Standing}. */
public final class Arrivals {
    private final Draft draft;
    private final List<TaskDefinition> withFrom;
    private final boolean othersRun;
    private final @Nullable Long last;
    private final @Nullable Map<String, Long> earlier;
    /** By name, with the inner tasks. */
    private final Map<String, Long> froms = new HashMap<>();

    /** The inner tasks of which some owner starts as usual. */
    private final Set<String> neededAsUsual = new HashSet<>();

    public Arrivals(Draft draft, Manifest manifest, @Nullable Long last) {
        this(draft, manifest, last, null);
    }

    /**
     * @param last null unless the manifest is that of a one-off query
     * @param earlier for tasks that are added again, the last slide that was an earlier revision's
     */
    public Arrivals(Draft draft, Manifest manifest, @Nullable Long last, @Nullable Map<String, Long> earlier) {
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
                .forEach(task -> note(before, task));
    }

    /** Whether they were running, and begin afresh with the plans that they had. */
    boolean areAddedAgain() {
        return earlier != null;
    }

    TaskEntry entryFor(TaskDefinition task, StreamEntry stream) {
        TaskEntry entry = bounded(task, stream);
        if (earlier == null) {
            return draft.map().level() >= Release.SECOND_LEVEL && entry.awaitsCheck() ? entry.asChecked() : entry;
        }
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
        Bounds bounds = neededAsUsual.contains(task.name()) ? Bounds.NONE : new Bounds(from, null, null);
        return TaskEntry.of(draft.newId(), task, stream.id(), bounds, standing);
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

    /** An inner task starts as early as any of its owners needs. The tasks that those read keep their own starts. */
    private void note(ClusterMap before, TaskDefinition task) {
        Long own = task.from();
        Long ofInner = own;
        Revisions revised = Revisions.named(before, task.name()).orElse(null);
        if (revised != null && !(own != null && revised.newest().wasPlannedWrongly())) {
            // Under a manual clock it would begin with the oldest readings, and nobody sees its results for those.
            // Later tasks may share its steps, so those never wait for a `from` in the future.
            TaskEntry present = revised.shown().getLast();
            StreamEntry stream = before.stream(present.streamId()).orElseThrow();
            Long first = revised.first();
            boolean replays = first != null && !stream.definition().wallClock();
            ofInner = replays ? Long.valueOf(present.resultAfter(draft.dueThrough(stream))) : null;
            own = first == null
                    ? present.bounds().from()
                    : ofInner == null ? null : Long.valueOf(Math.max(first, ofInner));
        }
        if (own != null) {
            froms.put(task.name(), own);
        }
        if (ofInner == null && reachesBack(before, task)) {
            ofInner = task.plan().resultAfter(StreamSchema.slideOf(draft.clusterTimeMs()));
        }
        List<TaskDefinition> inner = task.ownSteps().tasks();
        // It must have the results that its readers' first windows hold. This takes those of every level together.
        long reach = Stream.concat(Stream.of(task), inner.stream())
                .mapToLong(each -> GlobalWindow.longestSeconds(each.plan()))
                .sum();
        for (TaskDefinition each : inner) {
            if (ofInner == null) {
                neededAsUsual.add(each.name());
            } else {
                froms.merge(each.name(), ofInner - reach, Math::min);
            }
        }
    }

    /** A live day or month that has begun can be answered in full if its parts reach back through the retained readings. */
    private static boolean reachesBack(ClusterMap before, TaskDefinition task) {
        return task.plan().calendar() != null
                && Upstream.of(List.of(task)).streams().stream()
                        .flatMap(
                                derived -> before.stream(Objects.requireNonNull(derived.derivation())
                                                .clock())
                                        .stream())
                        .anyMatch(clock -> clock.definition().wallClock()
                                && clock.definition().retainMs() > 0);
    }
}
