package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply to a manifest. */
public record Applied(List<Change> streams, List<Change> tasks) {
    /**
     * What became of one stream or task.
     *
     * @param action created, updated or unchanged
     * @param fromSlide the first window_end that the change affects, if known yet
     * @param earliestSlide given only if a fault held up some partitions, when the others began the change at this slide
     */
    public record Change(
            String name,
            String action,
            @Nullable Long fromSlide,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long earliestSlide) {
        public Change(String name, String action, @Nullable Long fromSlide) {
            this(name, action, fromSlide, null);
        }

        /** The same change, which all partitions hold to only from some slide. */
        public Change adoptedAt(long slide) {
            return fromSlide == null || slide <= fromSlide ? this : new Change(name, action, slide, fromSlide);
        }
    }
}
