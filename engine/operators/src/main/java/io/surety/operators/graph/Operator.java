package io.surety.operators.graph;

import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.MissingSlidesException;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One part of a vertex at one replica. Its output depends only on its input, and never on where it started or how the
 * input was cut into deliveries. Its host may drop it between any two calls, and start another.
 */
public interface Operator {
    /**
     * Does a few milliseconds of work, and says whether more can be done at once. If not, it is called again when an
     * input has grown. A {@link MissingSlidesException} must leave it fit to be called again.
     */
    boolean advance(Inputs in, Output out);

    /** The slide that its output has reached. */
    long position();

    long heapBytes();

    /**
     * What would spare a later start most of its loading, or null if there is nothing to save just now. It begins with the
     * last slide that it counts, as {@link ByteWriter#putSigned} writes that.
     */
    default @Nullable Supplier<byte[]> checkpoint() {
        return null;
    }

    /** While a checkpoint makes it read blocks from before its edge's history, the slide that those follow. */
    default OptionalLong readsOlderBlocksAfter() {
        return OptionalLong.empty();
    }

    /** False while it works on a slide whose readers it has already answered in some other way. */
    default boolean isAwaited() {
        return true;
    }

    /** It is being dropped. It lets go of its files, and refuses the questions that wait. */
    default void stop() {}
}
