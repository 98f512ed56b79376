package io.surety.dataflow.host;

import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.DiskRation;
import io.surety.platform.Loop;

/** Has a {@link FeedPart} wait while its feed may not grow, and wakes it to look again. Used on its loop. */
final class OutputGate {
    private static final long RETRY_MS = 500;

    /** A feed's floor trails readers that keep up by half of this. */
    private static final long LEAD_SLIDES = 120;

    private final Hosting node;
    private final Loop loop;
    private final Feed feed;
    private final Runnable wake;
    private final DiskRation ration;
    private final Lacks.Note lack;
    private boolean shut;
    private boolean retrying;

    OutputGate(Hosting node, Loop loop, Feed feed, Runnable wake) {
        this.node = node;
        this.loop = loop;
        this.feed = feed;
        this.wake = wake;
        this.ration = new DiskRation(node.links());
        this.lack = node.lacks().note(feed.id().owner());
    }

    /** Whether the slide past {@code position} may be made, where those up to {@code closed} could be. */
    boolean admits(long position, long closed) {
        long bytes = feed.log().diskBytes();
        boolean ahead = closed > position + LEAD_SLIDES && isFarAheadOfReaders(position, bytes);
        String cause = ration.lackAt(bytes);
        lack.set(cause);
        shut = ahead || cause != null;
        if (shut && !retrying) {
            retrying = true;
            loop.schedule(RETRY_MS, () -> {
                retrying = false;
                if (shut) {
                    wake.run();
                }
            });
        }
        return !shut;
    }

    boolean isShut() {
        return shut;
    }

    /** The part has nothing to make. */
    void idle() {
        shut = false;
        lack.set(null);
    }

    /** A vertex's output goes only once it is read, so in a backlog it must leave its readers the disk to do that. */
    private boolean isFarAheadOfReaders(long position, long bytes) {
        Mark mark = feed.id().kind() == FeedId.Kind.VERTEX ? node.directory().mark(feed.id()) : null;
        return mark != null
                && position > mark.floor() + LEAD_SLIDES
                && bytes > node.links().platform().disk().freeBytes() / 2;
    }
}
