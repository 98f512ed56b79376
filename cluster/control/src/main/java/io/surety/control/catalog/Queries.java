package io.surety.control.catalog;

import io.surety.api.ResultsGoneException;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.List;
import java.util.function.Predicate;

/**
 * One-off queries, as changes to a {@link Draft}. Each is a task with a last result, which users do not see. Like any task it
 * holds the floors of what it has yet to read, from the commit that adds it.
 */
public final class Queries {
    /** Each has trees and groups of its own, and all share what live work leaves. */
    private static final int MOST_AT_ONCE = 4;

    /** No name in a manifest can begin so. */
    private static final String PREFIX = "?";

    /** The results of a task's SQL from one window_end through another. Copies of the question have the same ticket. */
    public record Question(TaskDefinition task, long from, long until, Request request) {
        public String name() {
            return PREFIX + Long.toHexString(request.ticket().id());
        }
    }

    private Queries() {}

    static boolean isQuery(String taskName) {
        return taskName.startsWith(PREFIX);
    }

    /** Takes a question whose seconds are closed, and says whether it has any result. If not, it needs no task. */
    public static boolean open(Draft draft, Question question) {
        if (draft.map().task(question.name()).isPresent()) {
            return true;
        }
        TaskDefinition asked = question.task;
        UserEdits.requireSameBasis(
                draft.map(), new Manifest(List.of(), List.of(asked)), question.request.overtakenBy(draft));
        StreamEntry stream = CatalogEdits.streamNamed(draft, asked.stream());

        long first = asked.plan().schedule().endAfter(Math.max(question.from - 1, stream.origin()));
        long last = asked.plan().schedule().endThrough(question.until);
        if (first > last) {
            return false;
        }
        TaskEntry task = TaskEntry.of(
                draft.newId(),
                asked.named(question.name()),
                stream.id(),
                new Bounds(first, last, last),
                Standing.BACKFILL);
        draft.put(task);
        long oldest = Starts.startTask(draft, new Manifest(List.of(), List.of()), task);
        if (oldest > first) {
            throw new ResultsGoneException(oldest);
        }
        if (draft.map().queries().size() > MOST_AT_ONCE) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED, MOST_AT_ONCE + " other queries are running; ask again when one has ended");
        }
        Standings.passToCounts(draft);
        return true;
    }

    /** Ends some of the queries, and frees all that they held. */
    public static void close(Draft draft, Predicate<TaskEntry> which) {
        List<TaskEntry> over = draft.map().queries().stream().filter(which).toList();
        if (!over.isEmpty()) {
            over.forEach(task -> CatalogEdits.removeTask(draft, task));
            Standings.passToCounts(draft);
        }
    }

    /** A state as it would be with no query running. */
    public static ControlState without(ControlState state) {
        if (state.map().queries().isEmpty()) {
            return state;
        }
        Draft draft = new Draft(state, 0);
        close(draft, _ -> true);
        return state.with(draft.map(), draft.marks());
    }
}
