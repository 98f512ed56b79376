package io.surety.dataflow.host;

import io.surety.dataflow.feed.Mark;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Inputs;
import org.jspecify.annotations.Nullable;

/** The receiving end of an edge, for one operator. It is told whom to wake when it is made. */
public interface Inlet {
    /** As {@link Inputs#past}, but with no regard to what the local partition has closed. */
    @Nullable
    Delivery past(long slide);

    /** That of the feeds which it reads, if they have one. */
    default @Nullable Mark mark() {
        return null;
    }

    /** Of what it has pulled and not yet let go. */
    default long heapBytes() {
        return 0;
    }

    /** Stops pulling. */
    void close();
}
