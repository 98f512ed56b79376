package io.surety.dataflow.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where feeds live and what they must hold, as far as this node knows. Safe on any loop. */
public interface FeedDirectory {
    /** Empty for a feed that does not exist. */
    List<String> replicas(FeedId feed);

    /** The replicas, and any node that the feed is moving to or from. */
    List<String> hosts(FeedId feed);

    /** Whether these are the globals or results of a task that is gone for good. Known even before this node has joined. */
    boolean taskWasDeleted(FeedId feed);

    /** Whether a node is not to be waited for, since it was declared lost for good. Known even before this node has joined. */
    boolean isGivenUp(FeedId feed, String node);

    /** Null for a feed that does not exist. */
    @Nullable
    Mark mark(FeedId feed);

    /** The slide up to which what earlier runs left of a derived feed is of the cluster's own history. */
    long sharedThrough(FeedId feed);
}
