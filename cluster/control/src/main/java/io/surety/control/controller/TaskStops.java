package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.FeedId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the tasks that an exception has stopped. While another replica carries a task on, it is not one of them. */
final class TaskStops {
    /** By task id, the last decided slide of those whose next result was due at the last survey. */
    private Map<Long, Long> waitingAfter = Map.of();

    /** Called after every survey, with the causes that the nodes gave by the id of a task or of counts. */
    void review(Draft draft, Map<Long, String> causes, ControlMachine machine) {
        ClusterMap map = draft.map();
        Map<Long, Long> waiting = new HashMap<>();
        for (StreamEntry stream : map.startedStreams()) {
            long due = draft.dueThrough(stream);
            for (TaskEntry task : map.tasksOf(stream.id())) {
                long decided = machine.decidedThrough(FeedId.results(task.id()));
                if (task.resultAfter(decided) <= Math.min(due, task.bounds().end())) {
                    waiting.put(task.id(), decided);
                }
                TaskStop stop = map.stopped().get(task.id());
                if (stop != null && stop.mayEnd() && task.resultAfter(stop.after()) <= decided) {
                    draft.setStop(task.id(), null);
                    draft.record("resumed task " + task.name(), "a later try got further");
                } else if (stop == null
                        && decided < task.bounds().end()
                        && Objects.equals(waitingAfter.get(task.id()), decided)) {
                    causeFor(map, stream, task, causes).ifPresent(cause -> {
                        draft.setStop(task.id(), new TaskStop(decided, cause));
                        draft.record("stopped task " + task.name(), cause);
                    });
                }
            }
        }
        waitingAfter = waiting;
    }

    private static Optional<String> causeFor(
            ClusterMap map, StreamEntry stream, TaskEntry task, Map<Long, String> causes) {
        Stream<Long> counts = stream.countsIdsOf(task).stream();
        Stream<Long> vertices = new Graph(map).verticesOf(task).stream().map(VertexEntry::id);
        return Stream.concat(Stream.of(task.id()), Stream.concat(counts, vertices))
                .flatMap(owner -> Stream.ofNullable(causes.get(owner)))
                .findFirst();
    }
}
