package io.surety.server.kept;

import io.surety.api.Gateway;
import io.surety.api.KeptBatches.Space;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * A space in which nothing gives way. It has a reserve, so that a client that has filled it does not block those with a
 * refusal now and then. Thread-safe.
 */
final class StrictSpace {
    private static final long RESERVE_BYTES = 64 << 20;

    /** How much of the reserve a client may take at this node in each period. */
    private static final int ALLOWANCE_BYTES = 64 << 10;

    private static final long PERIOD_NS = Duration.ofHours(1).toNanos();

    private final Keeper common;
    private final Keeper reserve;

    /** By the hash of the client's id, so that it is bounded. Clients that collide share an allowance. */
    private final int[] reserveTaken = new int[1 << 16];

    private long periodBeganNs = System.nanoTime();

    StrictSpace(Gateway gateway, Space space, ScheduledExecutorService loop) {
        common = new Keeper(gateway, space, loop);
        reserve = new Keeper(gateway, new Space(space.shelf(), space.maxBytes() + RESERVE_BYTES), loop);
    }

    /** As {@link Keeper#keep}. */
    CompletableFuture<Boolean> keep(KeptMessage message) {
        return common.keep(message)
                .thenCompose(room -> !room && takeAllowance(message)
                        ? reserve.keep(message)
                        : CompletableFuture.completedFuture(room));
    }

    private synchronized boolean takeAllowance(KeptMessage message) {
        if (System.nanoTime() - periodBeganNs > PERIOD_NS) {
            periodBeganNs = System.nanoTime();
            Arrays.fill(reserveTaken, 0);
        }
        int client = Math.floorMod(message.clientId().hashCode(), reserveTaken.length);
        if (reserveTaken[client] + message.bytes() > ALLOWANCE_BYTES) {
            return false;
        }
        reserveTaken[client] += message.bytes();
        return true;
    }
}
