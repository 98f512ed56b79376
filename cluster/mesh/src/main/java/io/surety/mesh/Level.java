package io.surety.mesh;

import io.surety.api.Release;
import io.surety.api.WrongStartException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's level, as far as this node has heard. It only rises, and only a committed one is passed on, so a node may
 * take it from its directory, its map or any member's message. Changed on the main loop.
 */
public final class Level {
    private static final Logger LOG = LoggerFactory.getLogger(Level.class);

    private final Release release;
    private Runnable onRise = () -> {};
    private volatile int value;

    Level(Release release) {
        this.release = release;
    }

    public Release release() {
        return release;
    }

    /** Whose forms this node may send and store. It is 0 while the node has no cluster. Safe on any loop. */
    public int value() {
        return value;
    }

    void onRise(Runnable listener) {
        onRise = listener;
    }

    /**
     * Takes a level that the cluster has reached.
     *
     * @param source for people, such as "its directory"
     * @throws WrongStartException if this release cannot run at it
     */
    public void reach(int reached, String source) {
        if (reached > value) {
            require(release, reached, source);
            if (value != 0) {
                LOG.info("the cluster is now at level {}", reached);
            }
            value = reached;
            onRise.run();
        }
    }

    static void require(Release release, int level, String source) {
        if (!release.supports(level)) {
            throw new WrongStartException(source + " is at level " + level + ", and this is release " + release.title()
                    + ". "
                    + (level > release.level()
                            ? "A finalized upgrade cannot be undone: start this node on the later release"
                            : "Upgrade by one release at a time, and run `surety upgrade finalize` after each"));
        }
    }
}
