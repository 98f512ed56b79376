package io.surety.protocol;

import java.util.Objects;

/**
 * The id of a stream or task as clients hold it: a mark of its cluster above the id within that cluster. Every cluster
 * counts its ids from 1, and an address can pass from one cluster to another, so the id alone could name a stranger.
 */
public final class ScopedId {
    /** The mark of an id that names no cluster. */
    public static final long ANY_CLUSTER = 0;

    /** Ids are sparse, since a cluster skips some whenever it may have gone back to a backup. */
    private static final int LOCAL_BITS = 42;

    private ScopedId() {}

    public static long of(long clusterId, long localId) {
        return markOfCluster(clusterId) << LOCAL_BITS | Objects.checkIndex(localId, 1L << LOCAL_BITS);
    }

    public static long mark(long scopedId) {
        return scopedId >>> LOCAL_BITS;
    }

    public static long local(long scopedId) {
        return scopedId & ((1L << LOCAL_BITS) - 1);
    }

    public static boolean fits(long scopedId, long mark) {
        return mark(scopedId) == ANY_CLUSTER || mark(scopedId) == mark;
    }

    /**
     * The id within a node's own cluster.
     *
     * @param clusterId 0 at a node that has none yet
     * @throws SuretyException if the id is not of that cluster
     */
    public static long resolve(long clusterId, long scopedId) {
        if (fits(scopedId, markOfCluster(clusterId))) {
            return local(scopedId);
        }
        throw clusterId == 0
                ? SuretyException.unavailable("this node belongs to no cluster yet")
                : new SuretyException(ErrorCode.MISDIRECTED, "this node belongs to another cluster");
    }

    /** A cluster's id is random, and odd, so its mark is never {@link #ANY_CLUSTER}. */
    private static long markOfCluster(long clusterId) {
        return clusterId & (Long.MAX_VALUE >>> LOCAL_BITS);
    }
}
