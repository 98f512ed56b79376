package io.surety.control.catalog;

import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.query.plan.ResultShape;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The entries that share a task's name, oldest first. Each is a whole task, with feeds of its own, and one slide divides it
 * from the next. Only the newest may still be warming up. See journal/decisions/revisions.md.
 */
public record Revisions(List<TaskEntry> all) {
    public static Optional<Revisions> named(ClusterMap map, String name) {
        return where(map, task -> task.name().equals(name));
    }

    /** By {@link TaskEntry#taskId}. */
    public static Optional<Revisions> of(ClusterMap map, long taskId) {
        return where(map, task -> task.taskId() == taskId);
    }

    /** Of an entry of this map. */
    public static Revisions of(ClusterMap map, TaskEntry any) {
        return of(map, any.taskId()).orElseThrow();
    }

    public static List<Revisions> allIn(ClusterMap map) {
        return map.tasks().stream()
                .collect(Collectors.groupingBy(TaskEntry::taskId, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Revisions::new)
                .toList();
    }

    /**
     * A task as its readers see it: its newest revision to have been given results, as if that had made them all. Its id
     * names no feed of theirs. Empty as {@link ControlState#startedTask} is.
     */
    public static Optional<ControlState.StartedTask> asOne(ControlState state, long taskId) {
        return of(state.map(), taskId)
                .flatMap(task -> state.startedTask(task.shown().getLast().id())
                        .map(last -> last.entry().tenure() == null ? last : task.asOne(state, last)));
    }

    private static Optional<Revisions> where(ClusterMap map, Predicate<TaskEntry> belongs) {
        List<TaskEntry> found = map.tasks().stream().filter(belongs).toList();
        return found.isEmpty() ? Optional.empty() : Optional.of(new Revisions(found));
    }

    public long taskId() {
        return newest().taskId();
    }

    /** The one that the manifest in force declares. */
    public TaskEntry newest() {
        return all.getLast();
    }

    /** Those that have been given results. There is always one. */
    public List<TaskEntry> shown() {
        return newest().warmsUp() ? all.subList(0, all.size() - 1) : all;
    }

    /** The task's first window_end; null until it has started. */
    public @Nullable Long first() {
        Long inherited = all.getFirst().place().taskFirst();
        return inherited == null ? all.getFirst().first() : inherited;
    }

    /** The one whose result a slide has, as far as this map knows. No other can have decided it. */
    public TaskEntry at(long slide) {
        for (TaskEntry revision : shown()) {
            if (slide <= revision.bounds().end()) {
                return revision;
            }
        }
        return shown().getLast();
    }

    /** The slide up to which a started task has all its results, given how far each revision's feed has come. */
    public long through(ToLongFunction<FeedId> ofFeed) {
        long through = Long.MIN_VALUE;
        for (TaskEntry revision : shown()) {
            through = Math.max(revision.shownAfter(), ofFeed.applyAsLong(FeedId.results(revision.id())));
            if (through < revision.bounds().end()) {
                break;
            }
        }
        return through;
    }

    /** The slide up to which a started task's results are gone. */
    public long expiredThrough(Function<FeedId, Mark> marks) {
        return expiredThrough(all.getFirst(), marks);
    }

    /** The oldest from which on another task can read them all, with one plan. */
    public TaskEntry oldestReadable() {
        int oldest = all.size() - 1;
        while (oldest > 0 && ResultShape.readAlike(all.get(oldest - 1).plan(), newest().plan())) {
            oldest--;
        }
        return all.get(oldest);
    }

    /** The slide up to which a started task's results cannot be read by a new task, if it has any so early. */
    public long unreadableThrough(Draft draft) {
        return expiredThrough(oldestReadable(), draft::markOf);
    }

    private static long expiredThrough(TaskEntry oldest, Function<FeedId, Mark> marks) {
        return Math.max(
                oldest.shownAfter(), marks.apply(FeedId.results(oldest.id())).floor());
    }

    private ControlState.StartedTask asOne(ControlState state, ControlState.StartedTask last) {
        Mark results = new Mark(
                expiredThrough(state::markOf),
                through(feed -> state.markOf(feed).safe()));
        return new ControlState.StartedTask(
                last.entry().startingAt(Objects.requireNonNull(first()), List.of()), last.globals(), results);
    }
}
