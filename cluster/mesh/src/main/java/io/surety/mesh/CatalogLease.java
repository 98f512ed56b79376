package io.surety.mesh;

import io.surety.platform.Clock;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Tells a node whether it can have missed a change to the catalog. Every answer to a ping carries the newest catalog
 * version that its sender has heard of. A node holds the lease while it has lately heard from a majority, and a change is
 * answered only once so many nodes have known it for so long that every such majority has passed the news on. The
 * controller plays no part, so its election stops nothing. The rule is checked in {@code checks/models/catalog-lease.pml}.
 * Updated on the main loop; read on any.
 */
public final class CatalogLease {
    /** By when every lease that began before now has ended, even on a clock that runs a tenth slow. */
    public static final long EXPIRY_MS = Peers.MAJORITY_LEASE_MS * 10 / 9 + 2;

    /**
     * What a node says of the control state when it is pinged.
     *
     * @param held the version of its copy
     * @param catalog the newest version of the catalog that it has heard of
     * @param joined false while it may have forgotten what it knew before a restart, and so counts towards no lease
     */
    record Versions(long held, long catalog, boolean joined) {}

    private final Clock clock;
    private ObjLongConsumer<String> listener = (_, _) -> {};
    private volatile Versions own = new Versions(0, 0, false);
    private volatile long endMs = Hearsay.NEVER;

    CatalogLease(Clock clock) {
        this.clock = clock;
    }

    /**
     * Whether the nodes that know of a change are in every majority. A node that has missed it may have missed some joins
     * too, and so count a majority of only the first members.
     *
     * @param members in the order in which they joined
     * @param knownToAll how many of the first members every node has heard of
     */
    public static boolean inEveryMajority(Predicate<String> knows, List<String> members, int knownToAll) {
        int others = 0;
        for (int count = 1; count <= members.size(); count++) {
            others += knows.test(members.get(count - 1)) ? 0 : 1;
            if (count >= knownToAll && 2 * others > count) {
                return false;
            }
        }
        return true;
    }

    /** Whether a catalog of this version holds every change that has been answered. */
    public boolean covers(long catalogVersion) {
        // In this order, since news is noted before the lease that it came with.
        return isHeld() && own.catalog <= catalogVersion;
    }

    /** Takes the versions of this node's copy of the control state. */
    public void hold(long version, long catalogVersion, boolean joined) {
        own = new Versions(version, Math.max(own.catalog, catalogVersion), joined);
    }

    /** The listener gets each node that answers a ping, with the version of its control state. */
    public void onAnswer(ObjLongConsumer<String> answered) {
        listener = answered;
    }

    Versions own() {
        return own;
    }

    boolean isHeld() {
        return clock.monotonicMs() < endMs;
    }

    void hear(Versions theirs) {
        if (theirs.catalog > own.catalog) {
            hold(own.held, theirs.catalog, own.joined);
        }
    }

    void renew(Hearsay hearsay) {
        endMs = own.joined ? hearsay.joinedMajorityHeardAtMs() + Peers.MAJORITY_LEASE_MS : Hearsay.NEVER;
    }

    void answered(String node, Versions theirs) {
        listener.accept(node, theirs.held);
    }
}
