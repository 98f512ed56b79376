package io.surety.bench.events;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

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
    /** Each node in turn is restarted on the next release, and the upgrade is finalized. */
    UPGRADE(Need.NEXT_RELEASE),
    /** One more node is restarted on the next release. */
    STEP_FORWARD(Need.NEXT_RELEASE),
    /** The node that has run the next release for longest goes back. */
    STEP_BACK(Need.NEXT_RELEASE),
    /** Every node is stopped with SIGTERM, and started again. */
    RESTART_ALL(Need.NOTHING),
    /** The same with SIGKILL. */
    KILL_ALL(Need.NOTHING);

    enum Need {
        NOTHING(""),
        NEXT_RELEASE("--next-launcher"),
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

    /** The steps make sense only in an order that someone has chosen. */
    static List<Kind> usual() {
        return Stream.of(values())
                .filter(kind -> kind != STEP_FORWARD && kind != STEP_BACK)
                .toList();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
