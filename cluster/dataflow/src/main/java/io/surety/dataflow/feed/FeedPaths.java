package io.surety.dataflow.feed;

/** Where a feed's logs lie, in a node's directory or in a backup. */
public final class FeedPaths {
    private FeedPaths() {}

    public static String log(FeedId feed) {
        return FeedStore.directoryOf(feed);
    }

    public static String spills(FeedId blocks) {
        return FeedStore.sideDirectoryOf(blocks) + "/spills";
    }
}
