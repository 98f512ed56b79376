package io.surety.control.view;

import io.surety.control.catalog.Resumption;
import io.surety.dataflow.feed.FeedId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How far this run has read each task's globals and results, in case a removal gives some up. Used on the main loop. */
public final class DecisionsRead {
    private final Map<String, Long> throughByFamily = new HashMap<>();
    private @Nullable Map<String, Long> beforeRemoval;

    public void note(FeedId feed, long through) {
        throughByFamily.merge(feed.family(), through, Math::max);
    }

    /** What is read from now on may be the next controller's, and come before its state does. */
    void removalIsPlanned() {
        beforeRemoval = Map.copyOf(throughByFamily);
    }

    /**
     * Takes the feed families of each new state.
     *
     * @param removing whether a removal is still to be made. Its controller first commits what the last one had begun.
     */
    void follow(Set<String> families, boolean removing) {
        throughByFamily.keySet().retainAll(families);
        if (!removing) {
            beforeRemoval = null;
        }
    }

    boolean anyLostAt(Resumption resumption) {
        return Objects.requireNonNullElse(beforeRemoval, throughByFamily).entrySet().stream()
                .anyMatch(read -> read.getValue() > resumption.decided().getOrDefault(read.getKey(), Long.MAX_VALUE));
    }
}
