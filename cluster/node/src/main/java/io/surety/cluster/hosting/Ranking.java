package io.surety.cluster.hosting;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.load.Priorities;
import io.surety.dataflow.load.Work;
import io.surety.query.graph.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives each piece of work the highest rank among the tasks that are made from it. */
final class Ranking {
    private final ClusterMap map;
    private final Map<Work, Long> ranks = new HashMap<>();

    private Ranking(ClusterMap map) {
        this.map = map;
    }

    /** A stream that no task reads has the default priority. */
    static Priorities of(ClusterMap map) {
        Ranking ranking = new Ranking(map);
        map.streams().forEach(ranking::rankTasksOf);
        map.streams().forEach(stream -> ranking.ranks.putIfAbsent(new Work.Ingest(stream.id()), rankOn(stream, 0)));
        return new Priorities(ranking.ranks, map.lastId());
    }

    private static long rankOn(StreamEntry stream, int priority) {
        return Priorities.rank(priority, stream.definition().wallClock());
    }

    private void rankTasksOf(StreamEntry stream) {
        List<TaskEntry> tasks = map.tasksOf(stream.id());
        tasks.forEach(task -> raise(task, rankOf(stream, task)));
        Source self = Source.stream(stream.name());
        Set<Source> upstream = new Graph(map).upstreamOf(self);
        tasks.forEach(task -> {
            long rank = rankOf(stream, task);
            Long declared = task.oneOff()
                    ? null
                    : Long.valueOf(Math.max(
                            rank, rankOn(stream, task.definition().contract().priority())));
            raise(self, rank, declared);
            upstream.forEach(source -> raise(source, rank, declared));
        });
    }

    private static long rankOf(StreamEntry stream, TaskEntry task) {
        return switch (task.standing()) {
            case BACKFILL -> Priorities.BACKFILL;
            case TRIAL -> Priorities.rankOnTrial(task.priority());
            case SETTLED -> rankOn(stream, task.priority());
        };
    }

    /** Clients' readings are saved at the declared rank, whatever the standing of their task. A query declares none. */
    private void raise(Source source, long rank, @Nullable Long declared) {
        switch (source.kind()) {
            case STREAM, TABLE, COUNTS ->
                map.stream(source.name())
                        .ifPresent(stream -> Optional.ofNullable(stream.derived() ? Long.valueOf(rank) : declared)
                                .ifPresent(ingest -> raise(new Work.Ingest(stream.id()), ingest)));
            case VERTEX -> map.vertex(source.name()).ifPresent(vertex -> raise(new Work.Task(vertex.id()), rank));
            case TASK, GLOBALS, ROWS -> map.task(source.name()).ifPresent(task -> raise(task, rank));
        }
    }

    private void raise(TaskEntry task, long rank) {
        raise(new Work.Task(task.id()), rank);
        if (!task.warmsUp()) {
            // Subscribers go by this id, which outlives its revision.
            raise(new Work.Task(task.taskId()), rank);
        }
        if (task.first() != null && !task.retired()) {
            StreamEntry stream = map.stream(task.streamId()).orElseThrow();
            for (GlobalWindow window : GlobalWindow.allOf(task.plan())) {
                long id = stream.countsOf(task, window.measure()).id();
                raise(new Work.Counts(id), rank);
                raise(new Work.Window(id, window.seconds(), window.isRankedBy(task), task.apartFor()), rank);
            }
        }
    }

    private void raise(Work work, long rank) {
        ranks.merge(work, rank, Math::max);
    }
}
