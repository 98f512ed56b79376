package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One revision's place among those of its task. A task that was never revised has none. See {@link Revisions}.
 *
 * @param taskId the id of the task's first revision, by which clients and the record know it for good
 * @param taskFirst the task's first window_end; null if that is this revision's own
 * @param after the task's results past this slide are this revision's; null until that is fixed
 * @param retired whether it has made all its results, and only keeps them
 * @param formerKeys null unless a deleted revision was keyed otherwise
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Tenure(
        long taskId,
        @Nullable Long taskFirst,
        @Nullable Long after,
        boolean retired,
        @Nullable FormerKeys formerKeys) {
    /**
     * What {@link OwnKeys} found for deleted revisions.
     *
     * @param lastId no later vertex has read their rows
     */
    public record FormerKeys(List<String> streams, long lastId) {}

    public Tenure(long taskId, @Nullable Long taskFirst, @Nullable Long after, boolean retired) {
        this(taskId, taskFirst, after, retired, null);
    }

    public Tenure following(long slide) {
        return new Tenure(taskId, taskFirst, slide, retired, formerKeys);
    }

    public Tenure over() {
        return new Tenure(taskId, taskFirst, after, true, formerKeys);
    }

    Tenure remembering(FormerKeys keys) {
        return new Tenure(taskId, taskFirst, after, retired, keys);
    }
}
