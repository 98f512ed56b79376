package io.surety.backup;

/** Hears how a backup or a restore is getting on. */
public interface CopyProgress {
    /** The share is from 0 to 1. */
    default void copied(long bytes, double share) {}

    default void notice(String text) {}
}
