package io.surety.operators.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.HashRange;
import io.surety.query.graph.History;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Runs an operator from its first slide, and then afresh from each later one, with and without a checkpoint and with its
 * input cut in other ways. Every run must give the same bytes, and read no further back than its edges declare.
 */
public final class RestartHarness {
    private static final int MOST_IDLE_STEPS = 100_000;

    private final Function<Start, Operator> type;
    private final long first;
    private final long last;
    private final List<Input> edges = new ArrayList<>();
    private final NavigableMap<Long, byte[]> checkpoints = new TreeMap<>();

    private BlockSource blocks;
    private History blocksHistory = History.NONE;

    private record Input(History history, List<Delivery.Piece> pieces, boolean ofTable) {}

    /** For the slides (first, last]. Edges are then added in the vertex's order. */
    public RestartHarness(Function<Start, Operator> type, long first, long last) {
        this.type = type;
        this.first = first;
        this.last = last;
    }

    public RestartHarness local(History history, BlockSource source) {
        blocks = source;
        blocksHistory = history;
        return edge(history, List.of());
    }

    public RestartHarness edge(History history, List<Delivery.Piece> pieces) {
        edges.add(new Input(history, pieces, false));
        return this;
    }

    /** An edge whose first slide after a start also brings all the earlier pieces. */
    public RestartHarness table(List<Delivery.Piece> changes) {
        edges.add(new Input(History.NONE, changes, true));
        return this;
    }

    /** Returns the output. */
    public List<Span.Item> check() {
        List<Span.Item> whole = new Run(first, null, 1).toEnd();

        for (long position = first; position < last; position++) {
            List<String> rest =
                    shown(new Span(first, last, whole).slice(position, last).items());
            assertThat(shown(new Run(position, null, 1 + Math.floorMod(position, 7)).toEnd()))
                    .as("started after slide %d", position)
                    .isEqualTo(rest);
            Map.Entry<Long, byte[]> saved = checkpoints.floorEntry(position - Math.floorMod(position, 3));
            if (saved != null) {
                assertThat(shown(new Run(position, saved.getValue(), last - first).toEnd()))
                        .as("started after slide %d, from the checkpoint of %d", position, saved.getKey())
                        .isEqualTo(rest);
            }
        }
        return whole;
    }

    private static List<String> shown(List<Span.Item> items) {
        return items.stream()
                .map(item -> item.slide() + ":" + HexFormat.of().formatHex(item.value()))
                .toList();
    }

    /** Whenever the operator waits, so many more slides close. Each edge keeps it waiting once for every delivery. */
    private final class Run implements Inputs, Output {
        private final long from;
        private final long stride;
        private final Operator operator;
        private final List<Span.Item> made = new ArrayList<>();
        private final Set<List<Long>> pulled = new HashSet<>();
        private long emitted;
        private long closed;

        Run(long from, byte[] checkpoint, long stride) {
            this.from = from;
            this.stride = stride;
            this.emitted = from;
            this.closed = from;
            this.operator = type.apply(new Start(first, from, HashRange.ALL, checkpoint, _ -> true));
        }

        List<Span.Item> toEnd() {
            for (int idle = 0; emitted < last; idle++) {
                assertThat(idle).as("steps after slide %d", emitted).isLessThan(MOST_IDLE_STEPS);
                long before = emitted;
                if (!operator.advance(this, this)) {
                    closed = Math.min(last, emitted + stride);
                }
                assertThat(operator.position()).isEqualTo(emitted);
                if (emitted > before) {
                    idle = 0;
                    Optional.ofNullable(operator.checkpoint())
                            .ifPresent(content -> checkpoints.computeIfAbsent(emitted, _ -> content.get()));
                }
            }
            return made;
        }

        @Override
        public void emit(Span slides) {
            assertThat(slides.after()).isEqualTo(emitted);
            assertThat(slides.through()).isBetween(emitted + 1, closed);
            made.addAll(slides.items());
            emitted = slides.through();
        }

        @Override
        public Delivery ahead(int edge, long slide) {
            Input input = edges.get(edge);
            assertThat(slide).isGreaterThanOrEqualTo(input.history.readsAfter(from));
            return pulled.add(List.of((long) edge, slide))
                    ? null
                    : new Delivery(
                            slide,
                            Long.MAX_VALUE,
                            input.pieces.stream()
                                    .map(piece -> input.ofTable && piece.slide() <= from
                                            ? new Delivery.Piece(from + 1, 0, piece.value())
                                            : piece)
                                    .filter(piece -> piece.slide() > slide)
                                    .toList());
        }

        @Override
        public BlockSource blocks() {
            InvocationHandler withinHistory = (_, method, arguments) -> {
                if (method.getName().startsWith("read")
                        && operator.readsOlderBlocksAfter().isEmpty()) {
                    assertThat((Long) arguments[0]).isGreaterThan(blocksHistory.readsAfter(from));
                }
                return method.invoke(blocks, arguments);
            };
            return (BlockSource) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {BlockSource.class}, withinHistory);
        }

        @Override
        public long closedThrough() {
            return closed;
        }
    }
}
