package io.surety.control.catalog.edits;

import io.surety.api.Release;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.OwnKeys;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.Standing;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.control.catalog.Tenure;
import io.surety.dataflow.feed.FeedId;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.graph.Source;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.ResultShape;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Takes a task from one of its {@link Revisions} to the next, as changes to a {@link Draft}. A refusal throws. */
public final class RevisionEdits {
    /** Each is a task in the map, with its plan and feeds, until its results have expired. */
    private static final int MOST_KEPT = 16;

    /** A result that is due so soon may be on its way to the log. */
    private static final long IMMINENT_SLIDES = 3;

    private RevisionEdits() {}

    /** Whether a definition is of a later revision than its task has, or is a new plan for one that was planned wrongly. */
    static boolean revises(ClusterMap map, TaskDefinition wanted) {
        return map.task(wanted.name())
                .filter(task -> task.revision() < wanted.revision() || mends(task.definition(), wanted))
                .isPresent();
    }

    private static boolean mends(TaskDefinition stored, TaskDefinition wanted) {
        return stored.plan().fault() != null
                && wanted.plan().fault() == null
                && stored.revision() == wanted.revision()
                && stored.sql().equals(wanted.sql())
                && Objects.equals(stored.alert(), wanted.alert())
                && !(stored.stream().equals(wanted.stream())
                        && stored.plan().withFault(null).equals(wanted.plan()));
    }

    /** Whether a definition needs an entry of its own: it is of a new task, or of a later revision. */
    static boolean arrives(ClusterMap map, TaskDefinition wanted) {
        return map.task(wanted.name()).isEmpty() || revises(map, wanted);
    }

    /** Adds a revision that has yet to start. {@link #settle} must follow, once it has had its chance to. */
    static TaskEntry add(Draft draft, TaskEntry revised) {
        Revisions task = Revisions.named(draft.map(), revised.name()).orElseThrow();
        TaskEntry present = task.shown().getLast();
        requireCanFollow(draft, task, present, revised);
        boolean started = present.first() != null;
        TaskEntry added = revised.withTenure(
                new Tenure(task.taskId(), task.first(), started ? null : Long.valueOf(Long.MIN_VALUE), false));
        draft.put(added);
        if (!started) {
            CatalogEdits.removeTask(draft, present);
        }
        draft.record("added revision " + added.revision() + " of task " + added.name(), "requested");
        return added;
    }

    /**
     * Drops the revision that the newest replaces, which has kept its counts and steps until the newest could share them.
     * A manual clock sets no ceiling to miss, so the switch is fixed at once, and a replay always gives the same results.
     */
    static void settle(Draft draft, String name) {
        List<TaskEntry> all = Revisions.named(draft.map(), name).orElseThrow().all();
        TaskEntry newest = all.getLast();
        if (!newest.warmsUp()) {
            return;
        }
        TaskEntry present = all.get(all.size() - 2);
        if (all.size() > 2 && !all.get(all.size() - 3).retired() && canBeCalledOff(draft, present)) {
            CatalogEdits.removeTask(draft, present);
            present = all.get(all.size() - 3).endingAt(null);
            draft.put(present);
        }
        StreamEntry stream = streamOf(draft, present);
        Long from = newest.bounds().from();
        if (newest.first() != null
                && from != null
                && present.wasPlannedWrongly()
                && present.revision() == newest.revision()) {
            // The wrong plan has been kept from deciding that result.
            handOver(draft, present, newest, lastBefore(present, newest, from - 1));
        } else if (newest.first() != null && !stream.definition().wallClock()) {
            long decided = draft.markOf(FeedId.globals(present.id())).safe();
            handOver(draft, present, newest, lastBefore(present, newest, Math.max(decided, draft.dueThrough(stream))));
        }
    }

    /** The slide that divides two started revisions, if the earlier is to have every result up to some slide. */
    public static long lastBefore(TaskEntry present, TaskEntry next, long slide) {
        long earliest = Math.max(Math.max(present.start(), present.shownAfter()), next.start());
        return present.resultAfter(Math.max(slide, earliest)) - 1;
    }

    /** The caller must know that the present revision has decided nothing past the slide, and will not before this commits. */
    public static void handOver(Draft draft, TaskEntry present, TaskEntry next, long slide) {
        draft.put(present.endingAt(slide));
        Standing standing = Collections.max(List.of(present.standing(), next.standing()));
        draft.put(next.withTenure(next.place().following(slide)).withStanding(standing));
        Standings.passToCounts(draft);
        AlertStarts.settle(draft);
        draft.record(
                "gave task " + next.name() + " to revision " + next.revision() + " from window_end " + (slide + 1),
                "it can answer in full");
    }

    /** Retires the revisions whose work is done, and deletes those whose results have expired. Called once the marks have moved. */
    public static void tidy(Draft draft) {
        boolean changed = false;
        for (Revisions task : Revisions.allIn(draft.map())) {
            List<TaskEntry> shown = task.shown();
            if (shown.size() > 1) {
                long decided = task.through(feed -> draft.markOf(feed).safe());
                for (TaskEntry revision : shown) {
                    if (!revision.retired()
                            && decided > revision.bounds().end()
                            && isDone(draft, revision)
                            && !AlertStarts.isAwaited(draft, revision)) {
                        retire(draft, revision);
                        changed = true;
                    }
                }
                changed |= deleteIfExpired(draft, shown.getFirst());
            }
        }
        if (changed) {
            InnerEdits.settle(draft);
        }
    }

    /** Gives up a retired revision's results, with all earlier ones. False if it cannot, since others still work on those. */
    public static boolean giveUp(Draft draft, TaskEntry revision, String cause) {
        List<TaskEntry> all = Revisions.of(draft.map(), revision).all();
        List<TaskEntry> gone =
                all.stream().filter(each -> each.id() <= revision.id()).toList();
        if (!gone.stream().allMatch(each -> each.retired() && !AlertStarts.isAwaited(draft, each))
                || !new Graph(draft.map())
                        .readersOf(Source.task(revision.name()))
                        .isEmpty()) {
            return false;
        }
        gone.forEach(each -> delete(draft, each.id()));
        InnerEdits.settle(draft);
        draft.record("gave up the results of " + revision.name() + " through revision " + revision.revision(), cause);
        return true;
    }

    private static void requireCanFollow(Draft draft, Revisions task, TaskEntry present, TaskEntry revised) {
        String name = revised.name();
        if (present.definition().awaitsUpgrade()) {
            throw SuretyException.unavailable("the plan of task " + name + " is being upgraded");
        }
        String difference = ResultShape.difference(present.plan(), revised.plan());
        if (difference != null) {
            throw CatalogEdits.conflict("a revision of task " + name + " cannot change " + difference
                    + "; add a task under a new name, then delete this one");
        }
        TaskStop stop = draft.map().stopped().get(present.id());
        if (stop != null) {
            throw CatalogEdits.conflict("task " + name + " is stopped, and would never make the results that come"
                    + " before a revision's; delete it, and apply it again");
        }
        StreamEntry before = streamOf(draft, present);
        StreamEntry after = streamOf(draft, revised);
        if (!clockOf(before).equals(clockOf(after))
                && !(before.definition().wallClock() && after.definition().wallClock())) {
            throw CatalogEdits.conflict("a revision of task " + name + " cannot follow the clock of " + clockOf(after)
                    + " in place of that of " + clockOf(before) + ", unless both are the wall clock; add a task under a"
                    + " new name");
        }
        if (task.shown().size() >= MOST_KEPT) {
            throw CatalogEdits.conflict("task " + name + " has the results of " + MOST_KEPT + " revisions; wait for"
                    + " the oldest to expire, or lower its `retain`");
        }
    }

    private static boolean canBeCalledOff(Draft draft, TaskEntry revision) {
        StreamEntry stream = streamOf(draft, revision);
        return revision.warmsUp()
                || revision.shownAfter()
                        >= (stream.definition().wallClock()
                                ? StreamSchema.slideOf(draft.clusterTimeMs()) + IMMINENT_SLIDES
                                : draft.dueThrough(stream));
    }

    /** Whether all its results are decided, and their rows safe. */
    public static boolean isDone(Draft draft, TaskEntry revision) {
        long end = revision.bounds().end();
        return draft.markOf(FeedId.results(revision.id())).safe() >= end
                && (revision.plan().keyed() == null
                        || draft.markOf(FeedId.rows(revision.id(), 0)).safe() >= end);
    }

    private static void retire(Draft draft, TaskEntry revision) {
        draft.put(revision.withTenure(revision.place().over()));
        CatalogEdits.dropUnreadCounts(draft, revision.streamId());
    }

    private static boolean deleteIfExpired(Draft draft, TaskEntry oldest) {
        boolean expired = oldest.retired()
                && draft.markOf(FeedId.results(oldest.id())).floor()
                        >= oldest.bounds().end();
        if (!expired || !canDelete(draft, oldest)) {
            return false;
        }
        delete(draft, oldest.id());
        draft.record("deleted revision " + oldest.revision() + " of task " + oldest.name(), "its results have expired");
        return true;
    }

    /** Level 1 cannot store how a deleted revision was keyed. */
    private static boolean canDelete(Draft draft, TaskEntry oldest) {
        return draft.map().level() >= Release.SECOND_LEVEL
                || new OwnKeys(draft.map()).heirOf(oldest).place().formerKeys() == null;
    }

    private static void delete(Draft draft, long oldestId) {
        TaskEntry oldest = draft.map().task(oldestId).orElseThrow();
        if (draft.map().level() >= Release.SECOND_LEVEL) {
            draft.put(new OwnKeys(draft.map()).heirOf(oldest));
        }
        CatalogEdits.removeTask(draft, oldest);
    }

    private static String clockOf(StreamEntry stream) {
        StreamDefinition.Derivation derivation = stream.definition().derivation();
        return derivation == null ? stream.name() : derivation.clock();
    }

    private static StreamEntry streamOf(Draft draft, TaskEntry task) {
        return draft.map().stream(task.streamId()).orElseThrow();
    }
}
