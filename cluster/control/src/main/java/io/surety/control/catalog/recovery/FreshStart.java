package io.surety.control.catalog.recovery;

import io.surety.api.Webhooks;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.ManualClock;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.control.catalog.WebhookEntry;
import io.surety.control.catalog.edits.Arrivals;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.edits.RevisionEdits;
import io.surety.dataflow.feed.FeedId;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Fits a control state to partitions that were copied at other times than it. Nothing that was computed from them can stay. */
public final class FreshStart {
    /**
     * What a stream's partitions have.
     *
     * @param floor all have their blocks from this slide on
     * @param wholeThrough and every reading up to this one
     * @param oldestMs the least of their clocks, and {@code newestMs} the greatest
     * @param closed the newest slide that any has closed
     */
    public record Found(long floor, long wholeThrough, long oldestMs, long newestMs, long closed) {
        public Found with(Found other) {
            return new Found(
                    Math.max(floor, other.floor),
                    Math.min(wholeThrough, other.wholeThrough),
                    Math.min(oldestMs, other.oldestMs),
                    Math.max(newestMs, other.newestMs),
                    Math.max(closed, other.closed));
        }
    }

    private FreshStart() {}

    /** Adds some tasks anew, with their readers and webhooks, so that they begin at the first window that is still whole. */
    static void restart(Draft draft, List<TaskEntry> lacking, String cause) {
        List<TaskEntry> tasks = new ArrayList<>();
        for (TaskEntry task : lacking) {
            if (!task.retired()
                    || (draft.map().task(task.id()).isPresent() && !RevisionEdits.giveUp(draft, task, cause))) {
                tasks.add(task);
            }
        }
        ControlState before = draft.state();
        Map<String, Long> earlier = earlierRevisionsThrough(draft);
        Manifest declared = before.manifest();
        long backfill =
                tasks.stream().mapToLong(task -> retainedSlides(draft, task)).reduce(0, Math::max);
        tasks.forEach(task -> CatalogEdits.deleteTask(draft, task, cause));
        draft.setBackfillSlides(backfill);
        addAgain(draft, declared, earlier);
        draft.setBackfillSlides(0);

        TaskStop.carryLasting(before.map(), draft);
        // Their receivers have had the earlier results.
        for (WebhookEntry old : before.webhooks()) {
            long owed = old.duty().cursor().owedFrom();
            draft.webhook(old.name())
                    .filter(fresh -> fresh.duty().cursor().owedFrom() < owed)
                    .ifPresent(fresh -> draft.put(fresh.at(Webhooks.Cursor.before(owed), fresh.node())));
        }
    }

    /** Only a task's newest revision is added again. One that was warming up takes over past all that may have been decided. */
    private static Map<String, Long> earlierRevisionsThrough(Draft draft) {
        Map<String, Long> through = new HashMap<>();
        for (TaskEntry task : draft.map().tasks()) {
            StreamEntry stream = draft.map().stream(task.streamId()).orElseThrow();
            if (task.tenure() != null && task.first() != null) {
                through.put(
                        task.name(),
                        !task.warmsUp()
                                ? task.shownAfter()
                                : stream.definition().wallClock()
                                        ? StreamSchema.slideOf(draft.clusterTimeMs())
                                        : draft.dueThrough(stream));
            }
        }
        return through;
    }

    private static void addAgain(Draft draft, Manifest declared, Map<String, Long> earlier) {
        Manifest tasks = new Manifest(List.of(), declared.tasks(), declared.webhooks());
        CatalogEdits.apply(draft, tasks, new Arrivals(draft, tasks, null, earlier));
    }

    /** How far back a live task's results reach, with those that it owes. */
    private static long retainedSlides(Draft draft, TaskEntry task) {
        FeedId results = FeedId.results(task.id());
        return draft.map().stream(task.streamId())
                .filter(stream -> stream.definition().wallClock() && draft.hasMark(results))
                .map(stream -> draft.dueThrough(stream) - draft.markOf(results).floor())
                .orElse(0L);
    }

    /**
     * Calls off the splits that are being prepared, and adds every task anew, as if at a time.
     *
     * @param found by the id of each started stream
     */
    public static ControlState of(ControlState saved, Map<Long, Found> found, long atMs) {
        Draft draft = new Draft(saved, atMs);
        List<Backups.Gap> gaps = new ArrayList<>(saved.map().backups().gaps());
        draft.put(Backups.NONE);
        Map<String, Long> earlier = earlierRevisionsThrough(draft);
        saved.map().tasks().forEach(task -> CatalogEdits.deleteTask(draft, task, "it is to begin afresh"));
        for (StreamEntry stream : draft.map().startedStreams()) {
            Found left = Objects.requireNonNull(found.get(stream.id()));
            draft.put(stream.withLayout(
                    stream.partitions().stream()
                            .filter(partition -> !partition.pending())
                            .toList(),
                    List.of()));
            draft.advanceMark(FeedId.blocks(stream.id(), 0), left.floor, Long.MIN_VALUE);
            if (!stream.definition().wallClock()) {
                long clockMs = Math.max(left.newestMs, draft.clockMs(stream));
                long closed = Math.max(left.closed, draft.dueThrough(stream));
                // How far loads had come is forgotten, since some partitions may lack their rows.
                draft.setClock(stream.id(), new ManualClock(clockMs, closed, List.of()));
                if (left.wholeThrough < closed || left.oldestMs < clockMs) {
                    gaps.add(new Backups.Gap(
                            stream.id(), left.wholeThrough, StreamSchema.slideOf(clockMs), new TreeMap<>()));
                }
            }
        }
        draft.put(new Backups(List.copyOf(gaps), saved.map().backups().doubts()));
        Manifest declared = saved.manifest();
        addAgain(draft, declared, earlier);
        TaskStop.carryLasting(saved.map(), draft);
        return draft.state();
    }
}
