package io.surety.stages.root;

import io.surety.dataflow.feed.FeedId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The feeds for which this node has proposed a decision and does not know the outcome. It outlives the roots: one that is
 * replaced may leave an estimate in the log, and its successor must not count on exact globals that would lose to it.
 */
final class PendingDecisions {
    private final Set<FeedId> feeds = new HashSet<>();
    private final Runnable wakeRoots;

    PendingDecisions(Runnable wakeRoots) {
        this.wakeRoots = wakeRoots;
    }

    boolean contains(FeedId feed) {
        return feeds.contains(feed);
    }

    void add(List<FeedId> proposed) {
        feeds.addAll(proposed);
    }

    void remove(List<FeedId> settled) {
        settled.forEach(feeds::remove);
    }

    /** For a root that was replaced before it had its outcome. */
    void wakeSuccessor() {
        wakeRoots.run();
    }
}
