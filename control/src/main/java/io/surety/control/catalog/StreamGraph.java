package io.surety.control.catalog;

import io.surety.dataflow.Demand;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.Precedence;
import io.surety.dataflow.load.Urgency;
import io.surety.query.plan.Graph;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Vertex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The graphs of a stream's tasks as one, in which a shared operator occurs once. */
public final class StreamGraph {
    private final StreamEntry stream;
    private final Map<Vertex, List<TaskEntry>> users = new LinkedHashMap<>();
    private final Map<Vertex, Set<Graph.Edge>> outputs = new HashMap<>();

    public StreamGraph(ClusterMap map, StreamEntry stream) {
        this.stream = stream;
        users.put(Graph.INGEST.to(), new ArrayList<>());
        for (TaskEntry task : map.tasksOf(stream.id())) {
            Graph graph = task.graph();
            graph.vertices()
                    .forEach(vertex -> users.computeIfAbsent(vertex, _ -> new ArrayList<>())
                            .add(task));
            graph.edges()
                    .forEach(edge -> outputs.computeIfAbsent(edge.from(), _ -> new LinkedHashSet<>())
                            .add(edge));
        }
    }

    public StreamEntry stream() {
        return stream;
    }

    public Set<Vertex> vertices() {
        return Collections.unmodifiableSet(users.keySet());
    }

    /** The tasks that need an operator. */
    public List<TaskEntry> usersOf(Vertex vertex) {
        return users.getOrDefault(vertex, List.of());
    }

    /** The vertices of one kind that run beside another, and read it there. */
    public <V extends Vertex> List<V> beside(Vertex source, Class<V> kind) {
        return outputsOf(source).stream()
                .filter(edge -> edge.routing() == Graph.Routing.LOCAL && kind.isInstance(edge.to()))
                .map(edge -> kind.cast(edge.to()))
                .toList();
    }

    /** An operator is as urgent as the most urgent task that needs it. */
    public Demand demandOf(Vertex vertex) {
        List<TaskEntry> tasks = usersOf(vertex);
        int priority = tasks.stream().mapToInt(TaskEntry::priority).max().orElse(Integer.MIN_VALUE);
        long ceilingMs = tasks.stream()
                .mapToLong(task -> task.definition().contract().ceilingMs())
                .min()
                .orElse(0);
        return new Demand(
                tasks.stream().map(TaskEntry::name).collect(Collectors.joining(", ")),
                new Precedence(
                        priority,
                        Urgency.AWAITED,
                        Math.max(0, ceilingMs - stream.schema().latenessMs())));
    }

    public Set<Graph.Edge> outputsOf(Vertex vertex) {
        return outputs.getOrDefault(vertex, Set.of());
    }

    /** The feeds of all stored vertices, at all their parts. */
    public List<FeedId> feeds() {
        return users.keySet().stream()
                .filter(Vertex::isStored)
                .flatMap(vertex -> partsOf(vertex).mapToObj(part -> feedOf(vertex, part)))
                .toList();
    }

    /** Where one part of a stored vertex writes. */
    public FeedId feedOf(Vertex vertex, int part) {
        return feedOf(stream, vertex, part);
    }

    static FeedId feedOf(StreamEntry stream, Vertex vertex, int part) {
        return switch (vertex) {
            case Vertex.Blocks _ -> FeedId.blocks(stream.id(), part);
            case Vertex.Ring(Measure measure) ->
                FeedId.counts(stream.countsOf(measure).orElseThrow().id(), part);
            case Vertex.Globals(long task) -> FeedId.globals(task);
            case Vertex.Rows(long task) -> FeedId.rows(task, part);
            case Vertex.Results(long task) -> FeedId.results(task);
            default -> throw new IllegalArgumentException(vertex + " has no feed");
        };
    }

    private IntStream partsOf(Vertex stored) {
        if (stored instanceof Vertex.Ring(Measure measure)) {
            return IntStream.range(
                    0,
                    stream.countsOf(measure)
                            .map(counts -> counts.ranges().size())
                            .orElse(0));
        }
        return stored.site() == Vertex.Site.PARTITION
                ? stream.partitions().stream().mapToInt(PartitionEntry::number)
                : IntStream.of(0);
    }
}
