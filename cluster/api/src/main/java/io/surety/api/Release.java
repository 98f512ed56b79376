package io.surety.api;

/**
 * A build of Surety, and the levels of cluster that it can run in. A level fixes every format, and every rule that
 * replicas must share: see docs/internals/levels.md.
 *
 * @param level the one that it forms a cluster at, or finalizes one to
 */
public record Release(String name, int oldestLevel, int level) {
    /** That of 0.4.0, and of any data from before it. */
    public static final int FIRST_LEVEL = 1;

    /** That of 0.4.1. */
    public static final int SECOND_LEVEL = 2;

    public static final int OLDEST_LEVEL = FIRST_LEVEL;
    public static final int LEVEL = SECOND_LEVEL;

    /** This build, where it is not run from a release's jars. */
    public static final Release UNNAMED = named("unnamed");

    public static Release named(String name) {
        return new Release(name, OLDEST_LEVEL, LEVEL);
    }

    public boolean supports(int clusterLevel) {
        return clusterLevel >= oldestLevel && clusterLevel <= level;
    }

    /** For a sentence. */
    public String title() {
        return name + " (" + (oldestLevel == level ? "level " : "levels " + oldestLevel + " to ") + level + ")";
    }
}
