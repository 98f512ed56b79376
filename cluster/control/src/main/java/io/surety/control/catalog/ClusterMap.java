package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.api.ClusterStatus;
import io.surety.api.IssuedToken;
import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.api.Release;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes, streams and tasks of a cluster, and where their parts live.
 *
 * @param version the control state's version when the map last changed
 * @param lastId ids are never reused, so a recreated stream or task shares nothing with the old one
 * @param enrolments of the nodes, but for those that have yet to join under this release
 * @param draining nodes that are to hold nothing, so that they can be removed
 * @param sessions the groups that share the MQTT sessions, if any have been needed
 * @param tasks in the order of their ids
 * @param stopped by task id
 * @param resumptions oldest first
 * @param pushedBack by stream id, why it takes no readings for now
 * @param decisions the controller's most recent, oldest first
 * @param tokens oldest first
 * @param level see {@link Release}
 */
public record ClusterMap(
        long version,
        long lastId,
        boolean singleMachine,
        Redundancy redundancy,
        List<NodeAddress> nodes,
        List<Enrolment> enrolments,
        List<String> removed,
        List<String> draining,
        Overload overload,
        Placement control,
        @Nullable KeptEntry kept,
        List<SideGroup> sessions,
        List<StreamEntry> streams,
        List<TaskEntry> tasks,
        List<VertexEntry> vertices,
        SortedMap<Long, TaskStop> stopped,
        SortedMap<Long, String> pushedBack,
        CatalogHistory history,
        @JsonAlias("eras") List<Resumption> resumptions,
        List<ClusterStatus.Decision> decisions,
        Backups backups,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<IssuedToken> tokens,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int level) {
    private static final int NODES_TO_SPARE_CONTROL = 128;

    /** A map that was stored in format 2 has no history. Every node has restarted since, and so knows all members. */
    public ClusterMap {
        history = Objects.requireNonNullElseGet(history, () -> CatalogHistory.empty(nodes.size()));
        redundancy = Objects.requireNonNullElse(redundancy, Redundancy.ONE);
        sessions = Objects.requireNonNullElse(sessions, List.of());
        vertices = Objects.requireNonNullElse(vertices, List.of());
        stopped = Objects.requireNonNullElseGet(stopped, TreeMap::new);
        enrolments = Objects.requireNonNullElse(enrolments, List.of());
        resumptions = Objects.requireNonNullElse(resumptions, List.of());
        pushedBack = Objects.requireNonNullElseGet(pushedBack, TreeMap::new);
        backups = Objects.requireNonNullElse(backups, Backups.NONE);
        tokens = Objects.requireNonNullElse(tokens, List.of());
        level = Math.max(level, Release.FIRST_LEVEL);
    }

    public Optional<StreamEntry> stream(String name) {
        return streams.stream().filter(stream -> stream.name().equals(name)).findFirst();
    }

    public Optional<StreamEntry> stream(long id) {
        for (StreamEntry stream : streams) {
            if (stream.id() == id) {
                return Optional.of(stream);
            }
        }
        return Optional.empty();
    }

    /** The newest of its {@link Revisions}. */
    public Optional<TaskEntry> task(String name) {
        return tasks.reversed().stream()
                .filter(task -> task.name().equals(name))
                .findFirst();
    }

    public Optional<TaskEntry> task(long id) {
        return Sorted.find(tasks, TaskEntry::id, id);
    }

    public Optional<VertexEntry> vertex(String name) {
        return vertices.stream().filter(vertex -> vertex.name().equals(name)).findFirst();
    }

    public Optional<VertexEntry> vertex(long id) {
        return vertices.stream().filter(vertex -> vertex.id() == id).findFirst();
    }

    /** Those that have started. */
    public List<VertexEntry> verticesBeside(long streamId) {
        return vertices.stream()
                .filter(vertex -> vertex.streamId() == streamId && vertex.start() != null)
                .toList();
    }

    /** The first of the feeds that an edge from a source reads. */
    public FeedId feedOf(Source source) {
        return switch (source.kind()) {
            case STREAM, TABLE, COUNTS ->
                FeedId.blocks(stream(source.name()).orElseThrow().id(), 0);
            case VERTEX -> FeedId.vertex(vertex(source.name()).orElseThrow().id(), 0);
            case TASK, GLOBALS, ROWS ->
                FeedId.results(Revisions.named(this, source.name())
                        .orElseThrow()
                        .oldestReadable()
                        .id());
        };
    }

    /** As opposed to one that only a later map has. */
    public boolean taskWasDeleted(long id) {
        return id <= lastId && task(id).isEmpty();
    }

    /** That of the last whole directory that a node has joined on. */
    public Token tokenOf(String node) {
        return enrolmentOf(node).whole();
    }

    public Enrolment enrolmentOf(String node) {
        return enrolments.stream()
                .filter(enrolment -> enrolment.node().equals(node))
                .findFirst()
                .orElseGet(() -> new Enrolment(node, Token.NONE, Token.NONE, 0, false));
    }

    public Optional<NodeAddress> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    public Optional<CountsEntry> counts(long id) {
        return streams.stream().flatMap(stream -> stream.counts(id).stream()).findFirst();
    }

    /** The tasks that answer one-off queries, without their steps. */
    public List<TaskEntry> queries() {
        return tasks.stream()
                .filter(task -> task.oneOff() && !Upstream.isInner(task.name()))
                .toList();
    }

    public List<StreamEntry> startedStreams() {
        return streams.stream().filter(stream -> stream.start() != null).toList();
    }

    public List<TaskEntry> tasksOf(long streamId) {
        return tasks.stream().filter(task -> task.streamId() == streamId).toList();
    }

    /** The tasks that read one of a stream's sets of counts. */
    public List<TaskEntry> readersOf(long streamId, CountsEntry counts) {
        StreamEntry stream = stream(streamId).orElseThrow();
        Long id = counts.id();
        return tasks.stream()
                .filter(task ->
                        task.streamId() == streamId && stream.countsIdsOf(task).contains(id))
                .toList();
    }

    /** The streams and tasks that users have declared. */
    public Manifest manifest() {
        return new Manifest(
                streams.stream()
                        .filter(stream -> !stream.derived())
                        .map(StreamEntry::definition)
                        .toList(),
                Revisions.allIn(this).stream()
                        .map(Revisions::newest)
                        .filter(task -> !Upstream.isInner(task.name()) && !task.oneOff())
                        .map(TaskEntry::definition)
                        .toList());
    }

    /** Every feed of the dataflow. */
    public List<FeedId> feeds() {
        List<FeedId> feeds = new ArrayList<>();
        for (StreamEntry stream : startedStreams()) {
            stream.partitions().forEach(part -> feeds.add(FeedId.blocks(stream.id(), part.number())));
            for (CountsEntry counts : stream.counts()) {
                IntStream.range(0, counts.ranges().size()).forEach(part -> feeds.add(FeedId.counts(counts.id(), part)));
            }
            for (VertexEntry vertex : verticesBeside(stream.id())) {
                stream.partitions().forEach(part -> feeds.add(FeedId.vertex(vertex.id(), part.number())));
            }
            for (TaskEntry task : tasksOf(stream.id())) {
                feeds.add(FeedId.globals(task.id()));
                feeds.add(FeedId.results(task.id()));
                if (task.plan().keyed() != null) {
                    stream.partitions().forEach(part -> feeds.add(FeedId.rows(task.id(), part.number())));
                }
            }
        }
        return feeds;
    }

    public List<SideGroup> sideGroups() {
        return Stream.concat(Stream.ofNullable(kept).map(KeptEntry::group), sessions.stream())
                .toList();
    }

    /** The groups of partitions, and the side groups, that a node hosts. */
    public List<String> groupsOn(String node) {
        Stream<String> ofPartitions = streams.stream()
                .flatMap(stream -> stream.partitions().stream()
                        .filter(partition -> partition.placement().hosts().contains(node))
                        .map(partition -> stream.groupOf(partition.number())));
        Stream<String> others = sideGroups().stream()
                .filter(group -> group.placement().hosts().contains(node))
                .map(SideGroup::name);
        return Stream.concat(ofPartitions, others).toList();
    }

    /** The nodes that one must deal with at once, should it take over a group: its peers, and for a root the range owners. */
    public Set<String> partnersOf(String node) {
        List<Placement> ranges = streams.stream()
                .flatMap(stream -> stream.counts().stream())
                .flatMap(counts -> counts.ranges().stream())
                .map(CountsEntry.Range::placement)
                .toList();
        Stream<Placement> shared = Stream.of(
                        Stream.of(control),
                        sideGroups().stream().map(SideGroup::placement),
                        partitionPlacements(),
                        ranges.stream())
                .flatMap(placements -> placements)
                .filter(placement -> placement.hosts().contains(node));
        return Stream.concat(shared, control.hosts().contains(node) ? ranges.stream() : Stream.empty())
                .flatMap(placement -> placement.hosts().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Whether a node is to be given no parts. In a large cluster the roots need the control nodes' cores, and others are to spare. */
    public boolean keptForControl(String node) {
        return nodes.size() - draining.size() >= NODES_TO_SPARE_CONTROL
                && control.destination().contains(node);
    }

    private Stream<Placement> partitionPlacements() {
        return streams.stream().flatMap(stream -> stream.partitions().stream()).map(PartitionEntry::placement);
    }

    /** The stream that a feed is made at, or for. */
    public Optional<StreamEntry> streamOf(FeedId feed) {
        return switch (feed.kind()) {
            case BLOCKS -> stream(feed.owner());
            case VERTEX -> vertex(feed.owner()).flatMap(vertex -> stream(vertex.streamId()));
            case GLOBALS, ROWS, RESULTS -> task(feed.owner()).flatMap(task -> stream(task.streamId()));
            case COUNTS ->
                streams.stream()
                        .filter(stream -> stream.counts(feed.owner()).isPresent())
                        .findFirst();
        };
    }

    /** The partition that makes a feed of blocks, of rows or of a vertex. */
    public Optional<PartitionEntry> partitionOf(FeedId feed) {
        return streamOf(feed).flatMap(found -> found.partition(feed.part()));
    }

    /** Empty for a feed that does not exist. */
    public List<String> replicasOf(FeedId feed) {
        return placementOf(feed).map(Placement::replicas).orElse(List.of());
    }

    /** Those of its replicas that run operators. */
    public List<String> computingOf(FeedId feed) {
        return placementOf(feed).map(Placement::computing).orElse(List.of());
    }

    /** The replicas, and the node that a copy is moving to or from. */
    public List<String> hostsOf(FeedId feed) {
        return placementOf(feed).map(Placement::hosts).orElse(List.of());
    }

    private Optional<Placement> placementOf(FeedId feed) {
        return switch (feed.kind()) {
            case BLOCKS, ROWS, VERTEX -> partitionOf(feed).map(PartitionEntry::placement);
            case COUNTS ->
                counts(feed.owner())
                        .filter(counts -> feed.part() < counts.ranges().size())
                        .map(counts -> counts.ranges().get(feed.part()).placement());

            case GLOBALS, RESULTS -> task(feed.owner()).map(_ -> control);
        };
    }
}
