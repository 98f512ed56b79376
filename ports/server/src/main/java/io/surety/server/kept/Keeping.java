package io.surety.server.kept;

import io.surety.api.Gateway;
import io.surety.api.KeptBatches.Shelf;
import io.surety.api.KeptBatches.Space;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** Decides where a refused message is kept. The shelf for readings may be filled to several marks. Thread-safe. */
public final class Keeping {
    /** What would be lost with a message. Only the last ever gives way. */
    public enum Worth {
        /** A reading that its sender lets go of because it is kept. */
        READING,
        /** The same, if it is not a status that looks like one. Those must leave room for readings. */
        MAYBE_A_READING,
        /** A status, or a reading for a stream or mapping that is yet to be declared. */
        UNKNOWN,
        /** A message whose sender wanted no acknowledgement, or that the manifest says is no reading. */
        LITTLE
    }

    private static final long READINGS_BYTES = 256 << 20;
    private static final long STRAYS_BYTES = 128 << 20;
    private static final long OTHERS_BYTES = 64 << 20;

    private final StrictSpace readings;
    private final Keeper maybeReadings;
    private final StrictSpace strays;
    private final Keeper others;

    public Keeping(Gateway gateway, ScheduledExecutorService loop) {
        readings = new StrictSpace(gateway, new Space(Shelf.READINGS, READINGS_BYTES), loop);
        maybeReadings = new Keeper(gateway, new Space(Shelf.READINGS, READINGS_BYTES / 2), loop);
        strays = new StrictSpace(gateway, new Space(Shelf.STRAYS, STRAYS_BYTES), loop);
        others = new Keeper(gateway, new Space(Shelf.PASSING, OTHERS_BYTES), loop);
    }

    /** Completes once the message is on two machines. After a failure it may be kept or not. */
    public CompletableFuture<Void> keep(KeptMessage message, Worth worth) {
        CompletableFuture<Boolean> kept = switch (worth) {
            case READING -> readings.keep(message);
            case MAYBE_A_READING ->
                maybeReadings
                        .keep(message)
                        .thenCompose(room -> room ? CompletableFuture.completedFuture(true) : strays.keep(message));
            case UNKNOWN -> strays.keep(message);
            case LITTLE -> others.keep(message);
        };
        return kept.thenAccept(room -> {
            if (!room) {
                throw new SuretyException(
                        ErrorCode.OVERLOADED,
                        "there is no room to keep a refused message; read GET /v1/refused, then make room with DELETE /v1/refused"
                                + (worth == Worth.READING
                                        ? ""
                                        : ". If it is a status, give its topic a mapping whose 'when' it does not fit"));
            }
        });
    }
}
