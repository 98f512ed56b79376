package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reply to a manifest, or what a deletion did.
 *
 * @param givesUp the history that went with a deleted task, or with a lowered {@code retain}
 */
public record Applied(
        List<Change> streams,
        List<Change> tasks,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Change> webhooks,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> givesUp) {
    public Applied {
        webhooks = Objects.requireNonNullElse(webhooks, List.of());
        givesUp = Objects.requireNonNullElse(givesUp, List.of());
    }

    public Applied(List<Change> streams, List<Change> tasks, List<Change> webhooks) {
        this(streams, tasks, webhooks, List.of());
    }

    public Applied(List<Change> streams, List<Change> tasks) {
        this(streams, tasks, List.of());
    }

    /**
     * What became of one stream, task or webhook.
     *
     * @param action created, updated or unchanged
     * @param fromSlide the first window_end that the change affects, if known yet. If unchanged, that of the last change
     *     of terms or contract, since its reply may have been lost. If a task is deleted, its oldest result.
     * @param notBefore for a revision whose first window_end is not known yet, the earliest that it can be
     */
    public record Change(
            String name,
            String action,
            @Nullable Long fromSlide,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long notBefore) {
        public Change(String name, String action, @Nullable Long fromSlide) {
            this(name, action, fromSlide, null);
        }

        /** The same change, which may have been put off to a later slide. */
        public Change adoptedAt(long slide) {
            return fromSlide == null || slide <= fromSlide ? this : new Change(name, action, slide);
        }

        public boolean creates(String wanted) {
            return name.equals(wanted) && action.equals("created");
        }
    }
}
