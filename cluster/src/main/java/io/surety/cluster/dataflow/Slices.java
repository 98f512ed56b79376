package io.surety.cluster.dataflow;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Runs a long job in short slices, so that it shares its loop. At most one slice is queued. */
final class Slices {
    private final Executor loop;
    private final BooleanSupplier slice;
    private boolean queued;

    /** {@code slice} says whether it has more to do. */
    Slices(Executor loop, BooleanSupplier slice) {
        this.loop = loop;
        this.slice = slice;
    }

    void wake() {
        if (!queued) {
            queued = true;
            loop.execute(() -> {
                queued = false;
                if (slice.getAsBoolean()) {
                    wake();
                }
            });
        }
    }
}
