package io.surety.control.catalog;

import io.surety.api.Release;
import io.surety.query.graph.Source;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The gaps and doubts that a task's results keep after their windows have passed. Only an alert has any: a lost reading may have
 * raised or cleared a key, even one that is not heard of again, and so only a user can say when none matters any more.
 */
public record AlertLabels(List<Backups.Gap> gaps, List<Doubt> doubts) {
    public static final AlertLabels NONE = new AlertLabels(List.of(), List.of());

    /** Before level 2 a confirmation could not be stored, so there are none. */
    public static AlertLabels of(ClusterMap map, TaskEntry task) {
        Backups backups = map.backups();
        Graph graph = new Graph(map);
        if (map.level() < Release.SECOND_LEVEL
                || (backups.gaps().isEmpty() && backups.doubts().isEmpty())
                || graph.verticesOf(task).stream().allMatch(vertex -> vertex.alert() == null)) {
            return NONE;
        }
        List<StreamEntry> streams = map.stream(task.streamId()).stream()
                .flatMap(own -> Stream.concat(Stream.of(own), graph.streamsBehind(own).stream()))
                .toList();
        List<TaskEntry> tasks = graph.upstreamOf(Source.stream(task.definition().stream())).stream()
                .filter(source -> source.kind() == Source.Kind.TASK)
                .flatMap(source -> graph.revisionsOf(source.name()))
                .toList();
        Set<Long> subjects = Stream.concat(
                        streams.stream().map(StreamEntry::id), tasks.stream().map(TaskEntry::id))
                .collect(Collectors.toSet());
        Set<Long> sources = streams.stream()
                .filter(stream -> !stream.derived())
                .map(StreamEntry::id)
                .collect(Collectors.toSet());
        long first = Objects.requireNonNullElse(
                Revisions.of(map, task.taskId()).map(Revisions::first).orElse(null), task.start());
        // What had left every window by the alert's first result is no part of its state.
        long oldest = first
                - tasks.stream()
                        .mapToLong(each -> GlobalWindow.longestSeconds(each.plan()))
                        .sum();
        return new AlertLabels(
                backups.gaps().stream()
                        .filter(gap -> sources.contains(gap.streamId()) && gap.outlastsWindows() && gap.to() > oldest)
                        .toList(),
                backups.doubts().stream()
                        .filter(doubt -> subjects.contains(doubt.subject())
                                && doubt.outlastsWindows()
                                && doubt.lastSlide() > oldest)
                        .toList());
    }

    /**
     * Ends those of a stream or table, and of all that is made from it.
     *
     * @param saidAfter the version that the user had seen
     */
    public static void confirm(Draft draft, StreamEntry source, long saidAfter) {
        ClusterMap map = draft.map();
        if (map.level() < Release.SECOND_LEVEL) {
            return;
        }
        Set<Long> subjects = new Graph(map)
                .readersOf(Source.stream(source.name())).stream()
                        .flatMap(task -> Stream.of(task.id(), task.streamId()))
                        .collect(Collectors.toSet());
        Backups before = map.backups();
        Backups after = before.withGaps(before.gaps().stream()
                        .map(gap -> gap.streamId() == source.id() && gap.outlastsWindows() ? gap.asConfirmed() : gap))
                .withDoubts(before.doubts().stream()
                        .map(doubt -> subjects.contains(doubt.subject())
                                        && !doubt.cause().isOfASource()
                                        && doubt.outlastsWindows()
                                        && doubt.version() <= saidAfter
                                ? doubt.asConfirmed()
                                : doubt)
                        .toList());
        if (!after.equals(before)) {
            draft.put(after);
            draft.record("ended the labels that alerts on " + source.name() + " had kept", "requested");
        }
    }
}
