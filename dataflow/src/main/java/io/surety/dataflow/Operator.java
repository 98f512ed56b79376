package io.surety.dataflow;

import io.surety.dataflow.load.Urgency;
import io.surety.platform.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What runs at one part of a vertex. Its state is all derived from its input, so its {@link OperatorHost} may drop it at
 * any moment and start another. All calls come on one thread.
 */
public interface Operator {
    /** Does a few milliseconds of work, and says whether it has more. If not, it rests until it is woken or input comes. */
    boolean advance();

    /** The slide that its state stands at. */
    long position();

    /** How soon its next slice is needed. */
    default Urgency urgency() {
        return Urgency.AWAITED;
    }

    long heapBytes();

    /** The slide past which it reads the feed beside it, to go on from its position or from a checkpoint before that. */
    long needsAfter(long checkpoint);

    /** Writes its state at its position; null if that cannot be done just now, or would save no time. */
    @Nullable
    Supplier<byte[]> checkpoint();

    /** One that keeps no window, and so reads no history beside it and has nothing worth a checkpoint. */
    interface Windowless extends Operator {
        @Override
        default long needsAfter(long checkpoint) {
            return Long.MAX_VALUE;
        }

        @Override
        default @Nullable Supplier<byte[]> checkpoint() {
            return null;
        }
    }

    /** What its host does for an operator. Once that is dropped, none of this has any effect. */
    interface Context extends Loop {
        /** Has it advanced soon. */
        void wake();

        /** Pulls one source, and wakes the operator when something has come. */
        default Input input(LongFunction<CompletableFuture<Input.Delivery>> read) {
            return new Input(this, read);
        }

        /** Its last checkpoint, if there is one that fits the heap. */
        byte @Nullable [] checkpoint();

        /** Says which slide that checkpoint was made at. */
        void restoredAt(long slide);

        /** Asks before growing by much within one slice. If refused, it is about to be dropped. */
        boolean mayHold(long bytes);

        /** Drops it, and starts another. */
        void restart(boolean fromCheckpoint);
    }
}
