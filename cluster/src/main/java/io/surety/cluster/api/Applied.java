package io.surety.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply to a manifest. */
public record Applied(List<Change> streams, List<Change> tasks) {
    /**
     * What became of one stream or task.
     *
     * @param action created, updated or unchanged
     * @param fromSlide the first window_end that the change affects, if known yet
     */
    public record Change(
            String name, String action, @Nullable Long fromSlide) {}
}
