package io.surety.server.kept;

import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.KeptBatches.Shelf;
import io.surety.cluster.api.KeptBatches.Space;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** Decides where a refused message is kept. The shelf for readings may be filled to several marks. Thread-safe. */
public final class Keeping {
    /** What would be lost with a message. */
    public enum Worth {
        /** A reading that its sender lets go of because it is kept. It never gives way. */
        READING,
        /** The same, if it is not a status that looks like one. A fleet's statuses must not block it. */
        MAYBE_A_READING,
        /** A status, or a reading for a stream or mapping that is yet to be declared. */
        UNKNOWN,
        /** A message whose sender wanted no acknowledgement. */
        LITTLE
    }

    private static final long READINGS_BYTES = 256 << 20;
    private static final long RESERVE_BYTES = 64 << 20;
    private static final long STRAYS_BYTES = 128 << 20;
    private static final long OTHERS_BYTES = 64 << 20;

    /** How much of the reserve a client may take at this node in each period. */
    private static final int ALLOWANCE_BYTES = 64 << 10;

    private static final long PERIOD_NS = Duration.ofHours(1).toNanos();

    private final Keeper readings;
    private final Keeper reserve;
    private final Keeper maybeReadings;
    private final Keeper strays;
    private final Keeper others;
    private final Floods floods = new Floods();

    /** By the hash of the client's id, so that it is bounded. Clients that collide share an allowance. */
    private final int[] reserveTaken = new int[1 << 16];

    private long periodBeganNs = System.nanoTime();

    public Keeping(Gateway gateway, ScheduledExecutorService loop) {
        readings = new Keeper(gateway, new Space(Shelf.READINGS, READINGS_BYTES), loop);
        reserve = new Keeper(gateway, new Space(Shelf.READINGS, READINGS_BYTES + RESERVE_BYTES), loop);
        maybeReadings = new Keeper(gateway, new Space(Shelf.READINGS, READINGS_BYTES / 2), loop);
        strays = new Keeper(gateway, new Space(Shelf.STRAYS, STRAYS_BYTES), loop);
        others = new Keeper(gateway, new Space(Shelf.PASSING, OTHERS_BYTES), loop);
    }

    /** Completes once the message is on two machines. After a failure it may be kept or not. */
    public CompletableFuture<Void> keep(KeptMessage message, Worth worth) {
        CompletableFuture<Boolean> kept = switch (worth) {
            case READING -> readings.keep(message).thenCompose(room -> room ? done(true) : keepInReserve(message));
            case MAYBE_A_READING ->
                maybeReadings.keep(message).thenCompose(room -> room ? done(true) : keepStray(message));
            case UNKNOWN -> keepStray(message);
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

    /** A fleet's statuses must not block it, so they have to give way. But they push out only other floods. */
    private CompletableFuture<Boolean> keepStray(KeptMessage message) {
        return (floods.add(message) ? done(false) : strays.keep(message))
                .thenCompose(room -> room ? done(true) : others.keep(message));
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
