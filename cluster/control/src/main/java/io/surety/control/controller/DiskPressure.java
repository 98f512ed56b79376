package io.surety.control.controller;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Upstream;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a task that is far behind keeps on disk. It is promised every slide, so its input cannot go. Instead the
 * streams that it is made from take no readings while any node that holds that input is nearly full.
 */
final class DiskPressure {
    /** A task that is less behind holds little more than a running one does. */
    private static final long FAR_BEHIND_SLIDES = 60;

    private DiskPressure() {}

    /** Called after every survey, once the marks have moved. */
    static void review(Draft draft, Survey survey) {
        ClusterMap map = draft.map();
        for (StreamEntry stream : map.startedStreams()) {
            String cause = causeFor(draft, survey, stream);
            if ((cause == null) == map.pushedBack().containsKey(stream.id())) {
                draft.record(
                        (cause == null ? "resumed" : "paused") + " saving to " + stream.name(),
                        cause == null ? "no task fills a nearly full disk any more" : cause);
            }
            draft.setPushBack(stream.id(), cause);
        }
    }

    private static @Nullable String causeFor(Draft draft, Survey survey, StreamEntry stream) {
        ClusterMap map = draft.map();
        if (stream.derived()
                || stream.schema().ofTable()
                || map.nodes().stream().map(NodeAddress::id).noneMatch(survey::diskIsLow)) {
            return null;
        }
        long closed = survey.safeThrough(FeedId.blocks(stream.id(), 0), stream.currentPartitions());
        Graph graph = new Graph(map);
        for (TaskEntry task : graph.readersOf(Source.stream(stream.name()))) {
            StreamEntry read = map.stream(task.streamId()).orElseThrow();
            List<String> low = Stream.concat(Stream.of(read), graph.streamsBehind(read).stream())
                    .flatMap(DiskPressure::hostsOf)
                    .filter(survey::diskIsLow)
                    .distinct()
                    .toList();
            if (!low.isEmpty()
                    && !Upstream.isInner(task.name())
                    && !task.retired()
                    && isFarBehind(draft, task, stream, closed)) {
                return "task " + task.name() + (task.first() == null ? " waits for a clock to start" : " is far behind")
                        + ", and its input fills the disk of " + NodeAddress.named(low.stream())
                        + "; make room, let the task run, or delete it";
            }
        }
        return null;
    }

    /** Until it starts, a task keeps all of a manual clock's history, but only a window of the wall's. */
    private static boolean isFarBehind(Draft draft, TaskEntry task, StreamEntry source, long closed) {
        return task.first() == null
                ? !source.definition().wallClock() && source.origin() + FAR_BEHIND_SLIDES < closed
                : task.resultAfter(doneThrough(draft, task)) + FAR_BEHIND_SLIDES < closed;
    }

    /** Rows are input too until they are safe. */
    private static long doneThrough(Draft draft, TaskEntry task) {
        long decided = draft.markOf(FeedId.results(task.id())).safe();
        return task.plan().keyed() == null
                ? decided
                : Math.min(decided, draft.markOf(FeedId.rows(task.id(), 0)).safe());
    }

    private static Stream<String> hostsOf(StreamEntry stream) {
        return Stream.concat(
                        stream.partitions().stream().map(partition -> partition.placement()),
                        stream.counts().stream()
                                .flatMap(counts -> counts.ranges().stream())
                                .map(range -> range.placement()))
                .flatMap(placement -> placement.hosts().stream());
    }
}
