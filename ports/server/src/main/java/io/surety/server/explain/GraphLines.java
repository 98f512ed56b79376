package io.surety.server.explain;

import io.surety.api.Redundancy;
import io.surety.protocol.Column;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.Edge;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Routing;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws what a task is made from as a tree, with what each part costs. A part that comes twice is drawn once. */
final class GraphLines {
    private static final int ROWS = 100_000;

    private final Manifest all;
    private final Upstream upstream;
    private final Redundancy copies;
    private final Set<Source> drawn = new HashSet<>();
    private final List<String> lines = new ArrayList<>();

    private GraphLines(Manifest all, Upstream upstream, Redundancy copies) {
        this.copies = copies;
        this.all = all;
        this.upstream = upstream;
    }

    /** @param all with its inner streams and tasks */
    static List<String> of(TaskDefinition task, Manifest all, Redundancy copies) {
        GraphLines graph = new GraphLines(all, task.upstream(), copies);
        graph.lines.add("task " + task.name());
        graph.draw(Source.stream(task.stream()), "", "");
        return graph.lines;
    }

    private void draw(Source node, String routing, String indent) {
        boolean first = drawn.add(node) || !Upstream.isInner(node.name());
        lines.add(indent + "<- " + routing + node + (first ? "" : ", as above"));
        String inner = indent + "   ";
        if (first && Upstream.isInner(node.name())) {
            switch (node.kind()) {
                case VERTEX -> draw(named(upstream.vertices(), Vertex::name, node.name()), inner);
                case TASK -> draw(named(all.tasks(), TaskDefinition::name, node.name()), inner);
                default -> draw(named(all.streams(), StreamDefinition::name, node.name()), inner);
            }
        }
    }

    private void draw(StreamDefinition derived, String indent) {
        StreamSchema schema = derived.schema();
        lines.add(indent + "stores each row again, as a stream does, by "
                + schema.columns().get(schema.keyColumns().getFirst()).name());
        draw(Source.vertex(Objects.requireNonNull(derived.derivation()).vertex()), "by key: ", indent);
    }

    private void draw(TaskDefinition part, String indent) {
        StreamDefinition stream = named(all.streams(), StreamDefinition::name, part.stream());
        Stream.of(ManifestCompiler.explain(part, stream.schema()), RowRates.stateOf(part, stream, all, copies))
                .flatMap(List::stream)
                .forEach(line -> lines.add(indent + line));
        draw(Source.stream(part.stream()), "", indent);
    }

    private void draw(Vertex vertex, String indent) {
        lines.add(indent + "sends on ("
                + vertex.output().columns().stream().map(Column::name).collect(Collectors.joining(", ")) + ") of each "
                + switch (vertex.spec()) {
                    case OperatorSpec.TaskRows _ -> "row at each result, changed or not";
                    case OperatorSpec.Combine _ -> "group in each batch of readings";
                    case OperatorSpec.Alert _ -> "key that fires or has begun to count, at each result";
                    default -> "row";
                });
        if (vertex.spec() instanceof OperatorSpec.TableJoin table) {
            boolean whole = vertex.inputs().getLast().routing() == Routing.BROADCAST;
            lines.add(indent + "holds about " + Math.ceilDiv(table.join().bytesPerRightRow() * ROWS, 1_000_000)
                    + " MB of heap for each " + ROWS + " rows of the table, "
                    + (whole
                            ? "AT EACH PARTITION. A join on both sides' first key columns avoids this"
                            : "shared among the partitions"));
        }
        for (Edge edge : vertex.inputs()) {
            draw(edge.from(), edge.routing().name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": ", indent);
        }
    }

    private static <T> T named(List<T> items, Function<T, String> nameOf, String name) {
        return items.stream()
                .filter(item -> nameOf.apply(item).equals(name))
                .findFirst()
                .orElseThrow();
    }
}
