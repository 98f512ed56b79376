package io.surety.control.catalog;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the tasks that a manifest adds their {@link Bounds} and their first {@link Standing}. */
final class Arrivals {
    private final Draft draft;
    private final List<TaskDefinition> withFrom;
    private final boolean othersRun;
    private final @Nullable Long last;
    /** By name, with the inner tasks. */
    private final Map<String, Long> froms = new HashMap<>();

    /** @param last null unless the manifest is that of a one-off query */
    Arrivals(Draft draft, Manifest manifest, @Nullable Long last) {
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
        withFrom.forEach(this::noteFrom);
    }

    TaskEntry entryFor(TaskDefinition task, StreamEntry stream) {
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
