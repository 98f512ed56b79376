package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.host.Copiers;
import io.surety.dataflow.host.Duty;
import io.surety.dataflow.host.FeedPart;
import io.surety.dataflow.load.PartLoop;
import io.surety.mesh.Links;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Upstream;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of the graph that run beside one replica of a partition, kept in line with the map. Used on its loop. */
final class PartitionOperators {
    private static final long TICK_MS = 250;

    private final NodeServices services;
    private final PartLoop loop;
    private final Copiers copiers = new Copiers();
    private final LocalPartition local;
    private final ValueIndexes indexes;
    private final Map<Long, TaskPart> tasks = new TreeMap<>();
    private final Map<Long, VertexPart> vertices = new TreeMap<>();
    /** The ids of the tasks and vertices that the node's health does not wait for. */
    private Set<Long> backfilling = Set.of();

    private Set<Long> queries = Set.of();
    private Set<Long> warming = Set.of();
    private boolean ticking;
    private int removals;

    PartitionOperators(NodeServices services, PartLoop loop, LocalPartition local, ValueIndexes indexes) {
        this.services = services;
        this.loop = loop;
        this.local = local;
        this.indexes = indexes;
    }

    void update(ClusterMap map, long streamId, PartitionEntry entry) {
        if (map.removed().size() != removals) {
            // A table may have lost rows with that node, and a join must not keep them in its copy.
            removals = map.removed().size();
            vertices.values().forEach(vertex -> vertex.part().restart());
        }
        updateVertices(map, streamId, entry);
        if (!ticking) {
            tick();
        }
        Set<Long> unwanted = new TreeSet<>(tasks.keySet());
        List<TaskEntry> wanted = map.tasksOf(streamId);
        for (TaskEntry task : wanted) {
            if (task.plan().keyed() != null && !task.definition().awaitsUpgrade()) {
                unwanted.remove(task.id());
                long end = Math.max(task.bounds().end(), entry.rowsStart(task));
                Duty duty = dutyOf(entry, task.priority(), map.overload().lightens(task.id()), end);
                tasks.computeIfAbsent(
                                task.id(),
                                _ -> new TaskPart(
                                        services,
                                        loop,
                                        local,
                                        task.apartFor() == 0 ? indexes : indexes.apartFor(task.id()),
                                        entry,
                                        task,
                                        duty))
                        .part()
                        .update(duty, copiers);
            }
        }
        unwanted.forEach(id -> Objects.requireNonNull(tasks.remove(id)).part().delete());
        List<TaskEntry> computed = entry.placement().computes(services.links().self()) ? wanted : List.of();
        indexes.keepOnly(computed.stream()
                .filter(task -> task.apartFor() == 0 && !task.retired())
                .map(TaskEntry::plan)
                .toList());
        indexes.keepApartOnly(wanted.stream()
                .filter(task -> !task.retired())
                .map(TaskEntry::apartFor)
                .filter(id -> id != 0)
                .collect(Collectors.toSet()));
        backfilling = Stream.concat(
                        wanted.stream().filter(TaskEntry::backfills).map(TaskEntry::id),
                        map.verticesBeside(streamId).stream()
                                .filter(vertex -> vertex.priority() == Integer.MIN_VALUE)
                                .map(VertexEntry::id))
                .collect(Collectors.toSet());
        warming = wanted.stream().filter(TaskEntry::warmsUp).map(TaskEntry::id).collect(Collectors.toSet());
        queries = Stream.concat(
                        wanted.stream().filter(TaskEntry::oneOff).map(TaskEntry::id),
                        map.verticesBeside(streamId).stream()
                                .filter(vertex -> Upstream.namesAQuery(vertex.name()))
                                .map(VertexEntry::id))
                .collect(Collectors.toSet());
    }

    Stream<FeedPart> parts() {
        return Stream.concat(
                vertices.values().stream().map(VertexPart::part),
                tasks.values().stream().map(TaskPart::part));
    }

    boolean areAllShortOfHeap() {
        return !tasks.isEmpty() && parts().allMatch(part -> part.shortage() != null);
    }

    TaskPart task(long id) {
        return known(tasks, "task ", id);
    }

    VertexPart vertex(long id) {
        return known(vertices, "vertex ", id);
    }

    Stream<@Nullable String> waitingFor() {
        return waitingFor(_ -> true);
    }

    Stream<@Nullable String> lagsItsPeers(boolean settled) {
        return waitingFor(part -> part.isInDispute()
                || !(settled
                        || part.hasDrawnLevel()
                        || warming.contains(part.feed().id().owner())));
    }

    private Stream<@Nullable String> waitingFor(Predicate<FeedPart> counts) {
        return Stream.concat(
                vertices.values().stream()
                        .filter(vertex -> counts.test(vertex.part()))
                        .map(vertex -> waitingFor(vertex.part(), vertex.waitingFor())),
                tasks.values().stream()
                        .filter(task -> counts.test(task.part()))
                        .map(task -> waitingFor(task.part(), task.waitingFor())));
    }

    /** A backfill need only have its copy of what is made, and a query not even that. */
    private @Nullable String waitingFor(FeedPart part, @Nullable String ifLive) {
        long owner = part.feed().id().owner();
        return queries.contains(owner)
                ? null
                : backfilling.contains(owner) ? part.feed().waitingFor() : ifLive;
    }

    void delete() {
        parts().forEach(FeedPart::delete);
        tasks.clear();
        vertices.clear();
    }

    private void updateVertices(ClusterMap map, long streamId, PartitionEntry entry) {
        Set<Long> unwanted = new TreeSet<>(vertices.keySet());
        for (VertexEntry vertex : map.verticesBeside(streamId)) {
            unwanted.remove(vertex.id());
            Duty duty = dutyOf(
                    entry,
                    vertex.priority(),
                    isLightened(map, vertex),
                    Math.max(endOf(map, vertex), vertex.startAt(entry)));
            vertices.computeIfAbsent(
                            vertex.id(), _ -> new VertexPart(services, loop, local, entry, vertex, duty, this::vertex))
                    .part()
                    .update(duty, copiers);
        }
        unwanted.forEach(
                id -> Objects.requireNonNull(vertices.remove(id)).part().delete());
    }

    /** While a partition holds its slides, no close tells a {@link DuePartition}'s vertices that time has passed. */
    private void tick() {
        ticking = !vertices.isEmpty();
        if (ticking) {
            vertices.values().forEach(vertex -> vertex.part().wake());
            loop.schedule(TICK_MS, this::tick);
        }
    }

    /** Only work on the past has an end. */
    private static long endOf(ClusterMap map, VertexEntry vertex) {
        return vertex.priority() != Integer.MIN_VALUE
                ? Long.MAX_VALUE
                : new Graph(map)
                        .readersOf(vertex.vertex().asSource()).stream()
                                .mapToLong(TaskEntry::workEnd)
                                .max()
                                .orElse(Long.MAX_VALUE);
    }

    /** A vertex gives up its spare replicas once every task that needs it has. */
    private static boolean isLightened(ClusterMap map, VertexEntry vertex) {
        return !map.overload().lightened().isEmpty()
                && new Graph(map)
                        .readersOf(vertex.vertex().asSource()).stream()
                                .allMatch(task -> map.overload().lightens(task.id()));
    }

    private static <T> T known(Map<Long, T> parts, String kind, long id) {
        T part = parts.get(id);
        if (part == null) {
            throw SuretyException.unavailable(kind + id + " is not known here");
        }
        return part;
    }

    /** Were none awaited in place of a replica that is gone or cold, its rows would wait among all the spare ones. */
    private String awaitedOf(Placement placement) {
        Links links = services.links();
        Collection<String> cold = services.control().state().attendance().cold();
        return Collections.min(
                placement.computing(),
                Comparator.comparing((String node) ->
                                !node.equals(links.self()) && !links.peers().reachable(node))
                        .thenComparing(cold::contains));
    }

    private Duty dutyOf(PartitionEntry entry, int priority, boolean lightened, long end) {
        String self = services.links().self();
        Placement placement = entry.placement();
        String first = placement.replicas().getFirst();
        boolean alwaysComputes =
                self.equals(first) || self.equals(placement.destination().getFirst());
        boolean stores = !placement.computes(self);
        // Readers wait at the first replica, so one that stores turns to the others before it.
        List<String> sources =
                stores ? placement.computing().reversed() : lightened && !alwaysComputes ? List.of(first) : List.of();
        return new Duty(
                priority,
                Math.min(end, entry.through()),
                entry.pending(),
                placement.inTransitAt(self),
                self.equals(awaitedOf(placement)),
                lightened,
                stores,
                sources);
    }
}
