package io.surety.cluster.partition;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.Inlet;
import io.surety.operators.graph.Delivery;
import io.surety.operators.graph.Start;
import io.surety.query.graph.Edge;
import io.surety.query.graph.History;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Routing;
import io.surety.query.graph.Source;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the edges of an alert's vertex. Both give nothing until the map has its {@link VertexEntry.Onset}. */
record AlertInlets(Inlets inlets, VertexEntry placed) {
    Inlet open(int edge, Start start, Runnable onInput) {
        Function<Edge, Inlet> opener = each -> inlets.open(placed.vertex().spec(), each, start, onInput);
        return edge == OperatorSpec.Alert.STATE_EDGE
                ? new State(this, start.first(), opener)
                : new Rows(this, opener.apply(placed.vertex().inputs().get(edge)));
    }

    private ClusterMap map() {
        return inlets.services().control().map();
    }

    private @Nullable VertexEntry withOnset() {
        return map().vertex(placed.id()).filter(now -> now.onset() != null).orElse(null);
    }

    /** The query's rows, of which those up to the onset do not count. */
    private record Rows(AlertInlets alert, Inlet all) implements Inlet {
        @Override
        public @Nullable Delivery past(long slide) {
            VertexEntry vertex = alert.withOnset();
            if (vertex == null) {
                return null;
            }
            long after = Objects.requireNonNull(vertex.onset()).after();
            return slide < after ? new Delivery(slide, after, List.of()) : all.past(slide);
        }

        @Override
        public @Nullable Mark mark() {
            return all.mark();
        }

        @Override
        public long heapBytes() {
            return all.heapBytes();
        }

        @Override
        public void close() {
            all.close();
        }
    }

    /** The state at one result. It is this part's own output, unless that is a parent's or an earlier revision's. */
    private static final class State implements Inlet {
        private final AlertInlets alert;
        private final long first;
        private final Function<Edge, Inlet> opener;
        private @Nullable Edge edge;
        private @Nullable Inlet source;
        private boolean gone;

        State(AlertInlets alert, long first, Function<Edge, Inlet> opener) {
            this.alert = alert;
            this.first = first;
            this.opener = opener;
        }

        @Override
        public @Nullable Delivery past(long slide) {
            long windowEnd = slide + 1;
            VertexEntry vertex = alert.withOnset();
            if (vertex == null) {
                return null;
            }
            VertexEntry.StateAt needed = vertex.stateNeededAt(windowEnd).orElse(null);
            if (needed == null || needed.windowEnd() != windowEnd) {
                return new Delivery(slide, windowEnd, List.of());
            }
            VertexEntry maker = alert.map().vertex(needed.vertexId()).orElse(null);
            gone = maker == null;
            if (maker == null) {
                return null;
            }
            boolean own = maker.id() == vertex.id() && windowEnd > first;
            Edge wanted = new Edge(Source.vertex(maker.name()), own ? Routing.LOCAL : Routing.BY_KEY, History.NONE);
            if (source == null || !wanted.equals(edge)) {
                close();
                edge = wanted;
                source = opener.apply(wanted);
            }
            return source.past(slide);
        }

        /** It never tells that the operator has caught up. */
        @Override
        public Mark mark() {
            Mark made = source == null ? null : source.mark();
            return new Mark(gone ? Long.MAX_VALUE : made == null ? Long.MIN_VALUE : made.floor(), Long.MAX_VALUE);
        }

        @Override
        public long heapBytes() {
            return source == null ? 0 : source.heapBytes();
        }

        @Override
        public void close() {
            if (source != null) {
                source.close();
            }
        }
    }
}
