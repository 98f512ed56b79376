package io.surety.server.kept;

import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.KeptBatches.Space;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** Decides where a refused message is kept. Of the two spaces, one may be filled to several marks. Thread-safe. */
public final class Keeping {
    /** What would be lost with a message. */
    public enum Worth {
        /** A reading that its sender lets go of because it is kept. It never gives way. */
        READING,
        /** The same, if it is not a status that looks like one. A fleet's statuses must not block it. */
        MAYBE_A_READING,
        /** A status, or a message whose sender wanted no acknowledgement. */
        LITTLE
    }

    private static final long READINGS_BYTES = 256 << 20;
    private static final long RESERVE_BYTES = 64 << 20;
    private static final long OTHERS_BYTES = 64 << 20;

    /** How much of the reserve a client may take at this node in each period. */
    private static final int ALLOWANCE_BYTES = 64 << 10;

    private static final long PERIOD_NS = Duration.ofHours(1).toNanos();

    private final Keeper readings;
    private final Keeper reserve;
    private final Keeper maybeReadings;
    private final Keeper others;

    /** By the hash of the client's id, so that it is bounded. Clients that collide share an allowance. */
    private final int[] reserveTaken = new int[1 << 16];

    private long periodBeganNs = System.nanoTime();

    public Keeping(Gateway gateway, ScheduledExecutorService loop) {
        readings = new Keeper(gateway, new Space(false, READINGS_BYTES), loop);
        reserve = new Keeper(gateway, new Space(false, READINGS_BYTES + RESERVE_BYTES), loop);
        maybeReadings = new Keeper(gateway, new Space(false, READINGS_BYTES / 2), loop);
        others = new Keeper(gateway, new Space(true, OTHERS_BYTES), loop);
    }

    /** Completes once the message is on two machines. After a failure it may be kept or not. */
    public CompletableFuture<Void> keep(KeptMessage message, Worth worth) {
        CompletableFuture<Boolean> kept = switch (worth) {
            case READING -> readings.keep(message).thenCompose(room -> room ? done(true) : keepInReserve(message));
            case MAYBE_A_READING ->
                maybeReadings.keep(message).thenCompose(room -> room ? done(true) : others.keep(message));
            case LITTLE -> others.keep(message);
        };
        return kept.thenAccept(room -> {
            if (!room) {
                throw new SuretyException(
                        ErrorCode.OVERLOADED,
                        "there is no room to keep a refused message; read GET /v1/refused, then make room with DELETE /v1/refused");
            }
        });
    }

    /** So a client that has filled the space does not block those with a refusal now and then. */
    private CompletableFuture<Boolean> keepInReserve(KeptMessage message) {
        return takeAllowance(message) ? reserve.keep(message) : done(false);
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

    private static CompletableFuture<Boolean> done(boolean kept) {
        return CompletableFuture.completedFuture(kept);
    }
}
