package io.surety.dataflow.host;

import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Urgency;
import io.surety.dataflow.load.Work;
import io.surety.platform.Loop;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a {@link FeedPart}'s slices of work their place on its loop, by who waits for them. */
final class Pacer {
    private static final long LONGEST_REST_MS = 2_000;

    interface Producer {
        /** Whether no result waits for it. */
        boolean isSpare();

        /** Whether it has yet to make a slide. */
        boolean isLoading();

        boolean caughtUp();

        boolean isAskedFirst();

        /** Whether readers wait at another replica. */
        boolean standsBy();

        /** Whether its next slide has yet to close. */
        boolean isAhead();
    }

    /** A slice that is put off as background work. On a full node that can be for a minute, so it must end with the reason. */
    private record Resting(Runnable slice, Loop.Timer timer) {}

    private final PartLoop loop;
    private final long ownerId;
    private final Producer producer;
    private @Nullable Resting resting;

    /** A slice that waits behind all that make results. It leaves its turn to a later one if its slide closes first. */
    private @Nullable Runnable ahead;

    private boolean hasTurnAhead;

    Pacer(PartLoop loop, long ownerId, Producer producer) {
        this.loop = loop;
        this.ownerId = ownerId;
        this.producer = producer;
    }

    void queue(Runnable slice) {
        boolean spare = producer.isSpare();
        // Only the window's load is paced. The slides that follow must be taken faster than they come.
        if (spare && producer.isLoading()) {
            rest(slice);
            return;
        }
        if (!spare && producer.caughtUp() && producer.isAhead()) {
            queueAhead(slice);
            return;
        }
        Urgency urgency = spare || !producer.caughtUp()
                ? (!spare && producer.isAskedFirst() && !Boolean.getBoolean("x.nofirst") ? Urgency.LOADING_FIRST : Urgency.LOADING)
                : producer.standsBy() ? Urgency.STANDBY : Urgency.AWAITED;
        loop.executeSlice(ownerId, spare ? new Work.Spare() : new Work.Task(ownerId), urgency, slice);
    }

    /** Ends a slice's rest, or moves it up, if results have come to wait for the producer. */
    void review() {
        if (!producer.isAhead()) {
            takeAhead().ifPresent(this::queue);
        }
        Resting needed = resting;
        if (needed != null && !producer.isSpare()) {
            resting = null;
            needed.timer().cancel();
            queue(needed.slice());
        }
    }

    private void queueAhead(Runnable slice) {
        ahead = slice;
        if (!hasTurnAhead) {
            hasTurnAhead = true;
            loop.executeAhead(ownerId, () -> {
                hasTurnAhead = false;
                return takeAhead();
            });
        }
    }

    private Optional<Runnable> takeAhead() {
        Optional<Runnable> slice = Optional.ofNullable(ahead);
        ahead = null;
        return slice;
    }

    /** A long rest is taken in parts, since it shrinks when the node has room again. */
    private void rest(Runnable slice) {
        long restMs = loop.restMs();
        resting = new Resting(slice, loop.schedule(Math.min(restMs, LONGEST_REST_MS), () -> {
            resting = null;
            if (restMs > LONGEST_REST_MS) {
                queue(slice);
            } else {
                loop.executeInBackground(slice);
            }
        }));
    }
}
