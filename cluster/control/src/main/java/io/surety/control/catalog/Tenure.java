package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One revision's place among those of its task. A task that was never revised has none. See {@link Revisions}.
 *
 * @param taskId the id of the task's first revision, by which clients and the record know it for good
 * @param taskFirst the task's first window_end; null if that is this revision's own
 * @param after the task's results past this slide are this revision's; null until that is fixed
 * @param retired whether it has made all its results, and only keeps them
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Tenure(
        long taskId, @Nullable Long taskFirst, @Nullable Long after, boolean retired) {
    public Tenure following(long slide) {
        return new Tenure(taskId, taskFirst, slide, retired);
    }

    public Tenure over() {
        return new Tenure(taskId, taskFirst, after, true);
    }
}
