package io.surety.dataflow.host;

import io.surety.dataflow.feed.Mark;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Grant;
import io.surety.operators.graph.Inputs;
import io.surety.operators.graph.Start;
import io.surety.storage.block.BlockSource;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One operator's inputs. An edge is opened when it is first read, and all are closed when the operator is dropped. */
final class Edges implements Inputs {
    private final Site<?> site;
    private final Start start;
    private final Runnable onInput;
    private final Map<Integer, Open> open = new TreeMap<>();

    private static final class Open {
        final Inlet inlet;
        long askedAfter;
        long deliveredThrough = Long.MIN_VALUE;

        Open(Inlet inlet) {
            this.inlet = inlet;
        }

        Mark mark() {
            return Objects.requireNonNullElse(inlet.mark(), new Mark(Long.MIN_VALUE, Long.MIN_VALUE));
        }
    }

    Edges(Site<?> site, Start start, Runnable onInput) {
        this.site = site;
        this.start = start;
        this.onInput = onInput;
    }

    @Override
    public @Nullable Delivery ahead(int edge, long slide) {
        Open input = open.computeIfAbsent(edge, _ -> new Open(site.open(edge, startOf(edge), onInput)));
        input.askedAfter = slide;
        Delivery delivery = input.inlet.past(slide);
        if (delivery == null) {
            return null;
        }
        input.deliveredThrough = delivery.through();
        return delivery;
    }

    /** An inlet asks for what it holds itself, which comes on top of the others'. */
    private Start startOf(int edge) {
        Grant grant = bytes -> {
            Open own = open.get(edge);
            return start.grant().hold(bytes + heapBytes() - (own == null ? 0 : own.inlet.heapBytes()));
        };
        return new Start(start.first(), start.position(), start.keys(), null, grant);
    }

    @Override
    public BlockSource blocks() {
        return site.blocks();
    }

    @Override
    public long closedThrough() {
        return site.closedThrough();
    }

    /** Whether the operator waits for slides that their source may have deleted. */
    boolean areBelowAFloor() {
        return open.values().stream()
                .anyMatch(input -> input.askedAfter < input.mark().floor());
    }

    /** Whether some source has nothing past a slide, as far as this node knows. */
    boolean endAt(long slide) {
        return open.values().stream()
                .anyMatch(input -> Math.max(input.deliveredThrough, input.mark().safe()) <= slide);
    }

    /** Whether slides past this one have come on every edge that is pulled. */
    boolean allReachPast(long slide) {
        return !open.isEmpty() && open.values().stream().allMatch(input -> input.deliveredThrough > slide);
    }

    long heapBytes() {
        return open.values().stream()
                .mapToLong(input -> input.inlet.heapBytes())
                .sum();
    }

    void close() {
        open.values().forEach(input -> input.inlet.close());
    }
}
