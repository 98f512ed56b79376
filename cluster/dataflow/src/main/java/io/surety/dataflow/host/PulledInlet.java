package io.surety.dataflow.host;

import io.surety.dataflow.feed.Mark;
import io.surety.mesh.Async;
import io.surety.operators.graph.Delivery;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the feeds of a source's parts side by side. A slide is delivered once every part has given it, and each part is
 * asked only for what follows, so nothing can come twice.
 */
public final class PulledInlet implements Inlet {
    /** The parts that hold some slides, and the last slide of which that is known. With no parts, the slides are empty. */
    public record Stretch(long through, List<Integer> parts) {}

    /** Where the slides come from. */
    public interface Supply {
        /** Null if this node's map does not say. */
        @Nullable
        Stretch past(long slide);

        /** One slide or more, from whichever replica answers first. It is asked again if it fails. */
        CompletableFuture<Span> read(int part, long after);

        @Nullable
        Mark mark();

        /** Of the answers that it is still putting together. */
        default long heapBytes() {
            return 0;
        }

        /** No answer is wanted any more. */
        default void close() {}
    }

    private static final class Pull {
        final long after;

        @Nullable
        Span answer;

        Pull(long after) {
            this.after = after;
        }

        /** A request for slides that have since been skipped is abandoned, since they may be gone. */
        boolean serves(long slide) {
            return answer == null ? after == slide : after <= slide && slide < answer.through();
        }
    }

    private final Loop loop;
    private final Supply supply;
    private final Runnable onInput;
    private final Map<Integer, Pull> pulls = new TreeMap<>();

    public PulledInlet(Loop loop, Supply supply, Runnable onInput) {
        this.loop = loop;
        this.supply = supply;
        this.onInput = onInput;
    }

    @Override
    public @Nullable Delivery past(long slide) {
        Stretch stretch = supply.past(slide);
        if (stretch == null) {
            return null;
        }
        pulls.keySet().retainAll(new HashSet<>(stretch.parts));
        pulls.values().removeIf(pull -> !pull.serves(slide));
        stretch.parts.stream().filter(part -> !pulls.containsKey(part)).forEach(part -> pull(part, slide));
        long through = stretch.through;
        for (Pull pull : pulls.values()) {
            if (pull.answer == null) {
                return null;
            }
            through = Math.min(through, pull.answer.through());
        }
        return new Delivery(slide, through, piecesIn(slide, through));
    }

    @Override
    public @Nullable Mark mark() {
        return supply.mark();
    }

    @Override
    public long heapBytes() {
        return supply.heapBytes()
                + pulls.values().stream()
                        .flatMap(pull -> pull.answer == null ? Stream.empty() : pull.answer.items().stream())
                        .mapToLong(item -> item.value().length)
                        .sum();
    }

    @Override
    public void close() {
        pulls.clear();
        supply.close();
    }

    private List<Delivery.Piece> piecesIn(long after, long through) {
        List<Delivery.Piece> pieces = new ArrayList<>();
        pulls.forEach((part, pull) -> Objects.requireNonNull(pull.answer)
                .slice(after, through)
                .items()
                .forEach(item -> pieces.add(new Delivery.Piece(item.slide(), part, item.value()))));
        pieces.sort(Comparator.comparingLong(Delivery.Piece::slide));
        return pieces;
    }

    private void pull(int part, long after) {
        Pull pull = new Pull(after);
        pulls.put(part, pull);
        Async.insist(loop, () -> pull.equals(pulls.get(part)), () -> supply.read(part, after), answer -> {
            pull.answer = answer;
            onInput.run();
        });
    }
}
