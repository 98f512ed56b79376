package io.surety.dataflow.host;

import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Start;
import io.surety.query.graph.History;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FeedPart}'s operator and its edges.
 *
 * @param local the history of its edge from the partition's blocks; null if it has none
 */
public record Wiring(
        Function<Start, Operator> operator, @Nullable History local, Opener inlets) {
    /** Makes the receiving end of an edge that is pulled. */
    public interface Opener {
        Inlet open(int edge, Start start, Runnable onInput);
    }
}
