package io.surety.control.catalog.requests;

import io.surety.api.ResultsGoneException;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.Arrivals;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Schedule;
import java.util.List;

/**
 * One-off queries, as changes to a {@link Draft}. Each is a task with a last result, which users do not see. Like any task it
 * holds the floors of what it has yet to read, from the commit that adds it.
 */
public final class Queries {
    /** Each has trees and groups of its own, and all share what live work leaves. */
    private static final int MOST_AT_ONCE = 4;

    /** The results of a task's SQL from one window_end through another. Copies of the question have the same ticket. */
    public record Question(TaskDefinition task, long from, long until, Request request) {
        public String name() {
            return Upstream.nameOfQuery(request.ticket().id());
        }
    }

    private Queries() {}

    /** Takes a question whose seconds are closed, and says whether it has any result. If not, it needs no task. */
    public static boolean open(Draft draft, Question question) {
        if (draft.map().task(question.name()).isPresent()) {
            return true;
        }
        Schedule ends = question.task.plan().schedule();
        long last = ends.endThrough(question.until);
        long from = ends.endFrom(question.from);
        if (from > last) {
            return false;
        }
        Manifest manifest = new Manifest(
                List.of(), List.of(question.task.named(question.name()).withFrom(from)));
        UserEdits.requireSameBasis(draft.map(), manifest, question.request.overtakenBy(draft));
        var _ = CatalogEdits.apply(draft, manifest, new Arrivals(draft, manifest, last));
        TaskEntry task = draft.map().task(question.name()).orElseThrow();
        Long first = task.first();
        if (first == null) {
            throw CatalogEdits.conflict("the manual clock of something that the query reads has not started");
        }
        // A task has no result from before its stream began, and none of those has expired.
        if (first
                > Math.max(
                        from,
                        ends.endAfter(draft.map().stream(task.streamId())
                                .orElseThrow()
                                .origin()))) {
            throw new ResultsGoneException(first);
        }
        if (first > last) {
            CatalogEdits.closeQueries(draft, task::equals);
            return false;
        }
        if (draft.map().queries().size() > MOST_AT_ONCE) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED, MOST_AT_ONCE + " other queries are running; ask again when one has ended");
        }
        return true;
    }

    /** A state as it would be with no query running. */
    public static ControlState without(ControlState state) {
        if (state.map().queries().isEmpty()) {
            return state;
        }
        Draft draft = new Draft(state, 0);
        CatalogEdits.closeQueries(draft, _ -> true);
        return draft.pruned();
    }
}
