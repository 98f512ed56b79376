package io.surety.dataflow.load;

import io.surety.consensus.GroupStatus;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices that this node's disk is nearly full, or hangs, so that other nodes can take its work. Used on the main loop. */
public final class DiskWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
    static final long RESERVE_BYTES = 256L << 20;
    /** Logs come and go, so a disk that was low must have clearly more before the lead comes back to it. */
    public static final long RECOVERED_BYTES = RESERVE_BYTES + RESERVE_BYTES / 4;

    /** With less, what has expired is deleted in smaller files, so that it never makes the disk low. */
    public static final long TIGHT_BYTES = 4 * RESERVE_BYTES;

    private static final long TICK_MS = 500;
    /** Counted in ticks, so that a pause of the process is not taken for one of the disk. */
    private static final int TICKS_PER_PROBE = 20;

    /** A node that holds nothing writes nothing else, and would seem the best place for a replica. */
    private static final String PROBE_FILE = "probe";

    /** How a disk stands. */
    public enum State {
        WELL,
        LOW,
        HUNG
    }

    private final Links links;
    private final Loop loop;
    private boolean low;
    private boolean probing;
    private int ticksSinceProbe;

    public DiskWatch(Links links) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        tick();
    }

    /**
     * Slows senders down before a group's disks are full, since a delayed task may hold any amount of history. It goes on
     * while a majority has room, whoever leads.
     */
    public static void requireRoom(GroupStatus group) {
        if (2 * group.lowDisks().size() > group.members().size()) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED,
                    "the disks of " + String.join(", ", group.lowDisks())
                            + " have under 256 MB free, or have yet to regain 320 MB");
        }
    }

    /** For work that can wait until this node has room. Any loop may call. */
    public static void requireOwnRoom(Links links) {
        if (links.platform().disk().freeBytes() < RESERVE_BYTES) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED, "the disk of node " + links.self() + " has under 256 MB free");
        }
    }

    public State state() {
        if (probing && ticksSinceProbe >= TICKS_PER_PROBE) {
            return State.HUNG;
        }
        return low ? State.LOW : State.WELL;
    }

    private void tick() {
        long freeBytes = links.platform().disk().freeBytes();
        if (low != (freeBytes < (low ? RECOVERED_BYTES : RESERVE_BYTES))) {
            low = !low;
            links.consensus().setDiskLow(low);
            LOG.warn("The disk {}, with {} MB free", low ? "is nearly full" : "has room again", freeBytes >> 20);
        }
        if (++ticksSinceProbe >= TICKS_PER_PROBE && !probing) {
            probe();
        }
        loop.schedule(TICK_MS, this::tick);
    }

    /** A write that fails has not hung. The node halts only if one that it needs fails. */
    private void probe() {
        probing = true;
        ticksSinceProbe = 0;
        loop.when(links.platform().disk().replace(PROBE_FILE, new byte[0]), _ -> probing = false, _ -> probing = false);
    }
}
