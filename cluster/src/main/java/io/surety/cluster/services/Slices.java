package io.surety.cluster.services;

import io.surety.mesh.Nudge;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Runs a long job in short slices, so that it shares its loop. At most one slice is queued. */
public final class Slices {
    private final Nudge nudge;

    /** {@code slice} says whether it has more to do. */
    public Slices(Executor loop, BooleanSupplier slice) {
        this.nudge = new Nudge(loop, () -> {
            if (slice.getAsBoolean()) {
                wake();
            }
        });
    }

    public void wake() {
        nudge.run();
    }
}
