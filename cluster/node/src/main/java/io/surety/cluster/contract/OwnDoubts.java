package io.surety.cluster.contract;

import io.surety.control.InputFlaw;
import io.surety.control.catalog.AlertLabels;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Doubt;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.controller.ControlReplica;
import io.surety.query.plan.QueryPlan;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The listed doubts that touch one task's results, other than through the labels of those that it reads, and an alert's gaps. */
final class OwnDoubts {
    private final ControlReplica control;
    private final TaskEntry task;
    private final QueryPlan plan;
    private final Set<Long> read;
    private long mapVersion = -1;
    private List<Doubt> listed = List.of();
    private AlertLabels kept = AlertLabels.NONE;

    OwnDoubts(ControlReplica control, TaskEntry task) {
        this.control = control;
        this.task = task;
        plan = task.plan();
        Graph graph = new Graph(control.state().map());
        read = Stream.concat(
                        graph.streamsRead(task).stream().map(StreamEntry::id),
                        graph.tasksRead(task).stream().map(TaskEntry::id))
                .collect(Collectors.toSet());
    }

    /** The slides after which a doubt begins or ends. */
    LongStream edges() {
        refresh();
        return Stream.of(
                        listed.stream().flatMapToLong(doubt -> LongStream.of(doubt.from(), doubt.lastResult(plan))),
                        kept.doubts().stream().mapToLong(Doubt::from),
                        kept.gaps().stream().mapToLong(Backups.Gap::from))
                .flatMapToLong(edges -> edges);
    }

    /** Each holds only for this slide, so that the next root asks the list again. */
    Stream<InputFlaw> at(long slide) {
        ClusterMap map = control.state().map();
        refresh();
        Stream<InputFlaw> gaps = kept.gaps().stream()
                .filter(gap -> gap.from() < slide)
                .map(gap -> new InputFlaw("", new InputFlaw.Gap(gap.from(), gap.to()), slide));
        Stream<InputFlaw> doubts = Stream.concat(
                        listed.stream().filter(doubt -> slide <= doubt.lastResult(plan)), kept.doubts().stream())
                .distinct()
                .filter(doubt -> doubt.from() < slide)
                .filter(doubt -> !doubt.isAwaitedAt(map, control.bestTimeMs(), control.held()::lastUnfilled))
                .map(doubt -> new InputFlaw(
                        "",
                        new InputFlaw.Doubted(doubt.cause(), sourceOf(doubt, map), doubt.from(), endOf(doubt, map)),
                        slide));
        return Stream.concat(gaps, doubts);
    }

    /** A stop whose end no survey has found reaches at least as far as one that ended now. */
    private long endOf(Doubt doubt, ClusterMap map) {
        if (doubt.cause() != Doubt.Cause.STOP || doubt.through() != null) {
            return doubt.to();
        }
        return map.stream(doubt.subject())
                .map(stream -> Math.max(doubt.to(), stream.reachAt(control.bestTimeMs(), doubt.from())))
                .orElse(doubt.to());
    }

    private static String sourceOf(Doubt doubt, ClusterMap map) {
        return doubt.cause().isOfASource()
                ? map.stream(doubt.subject()).orElseThrow().name()
                : "";
    }

    private void refresh() {
        ClusterMap map = control.state().map();
        if (map.version() != mapVersion) {
            mapVersion = map.version();
            listed = map.backups().doubts().stream()
                    .filter(doubt -> doubt.cause() == Doubt.Cause.DECIDED_AGAIN
                            ? doubt.subject() == task.id()
                            : read.contains(doubt.subject()))
                    .toList();
            kept = AlertLabels.of(map, task);
        }
    }
}
