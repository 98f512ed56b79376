package io.surety.dataflow.feed;

/**
 * What one node has of a feed.
 *
 * @param durableThrough everything from the safe mark to this slide is forced to its disk
 * @param whole whether it also has all the history that is still needed
 */
public record Holding(FeedId feed, long durableThrough, boolean whole, long diskBytes) {}
