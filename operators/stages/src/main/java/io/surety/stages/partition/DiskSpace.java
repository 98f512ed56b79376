package io.surety.stages.partition;

import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** Slows senders down before the disk is full, since a delayed task may hold any amount of history. */
public final class DiskSpace {
    private static final long RESERVE_BYTES = 256L << 20;

    private DiskSpace() {}

    public static void requireRoom(Platform platform) {
        if (platform.disk().freeBytes() < RESERVE_BYTES) {
            throw new SuretyException(ErrorCode.OVERLOADED, "a node's disk has under 256 MB free");
        }
    }
}
