package io.surety.bench.events;

import java.util.Locale;

/** What can happen to a cluster in an ordinary week. */
public enum Kind {
    /** A node is killed, and started again. */
    KILL(Need.NOTHING),
    FREEZE(Need.NOTHING),
    /** Each of a node's forces takes 300 ms. */
    SLOW_DISK(Need.DISKS),
    /** Every force at every node takes 60 ms. */
    SLOW_DISKS(Need.DISKS),

    /** All links lose 1% of their packets. */
    LOSS(Need.NETWORK),
    /** A node's link carries 10 Mbit a second. */
    NARROW_LINK(Need.NETWORK),
    /** The node that sends the subscribers most is cut off from everything. */
    CUT_OFF(Need.NETWORK),
    ZONE_AWAY(Need.NETWORK),
    /** A node is killed, and started again with nothing. */
    EMPTY_DISK(Need.NOTHING),
    /** Medians with different filters are applied, and later deleted. */
    TASKS(Need.NOTHING),
    /** Every node is stopped with SIGTERM, and started again. */
    RESTART_ALL(Need.NOTHING),
    /** The same with SIGKILL. */
    KILL_ALL(Need.NOTHING);

    enum Need {
        NOTHING(""),
        DISKS("Linux and a C compiler"),
        NETWORK("root on Linux, iproute2 and nftables");

        final String what;

        Need(String what) {
            this.what = what;
        }
    }

    final Need need;

    Kind(Need need) {
        this.need = need;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
