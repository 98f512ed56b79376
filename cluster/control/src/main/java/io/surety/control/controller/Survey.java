package io.surety.control.controller;

import io.surety.api.NodeAddress;
import io.surety.control.NodeReport;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.NodeSize;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.history.NodeRun;
import io.surety.control.planning.Loads;
import io.surety.control.planning.Margin;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Holding;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.NodeLoad;
import io.surety.mesh.Links;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the nodes held at one moment, and how busy they were. Nodes that did not answer hold nothing. */
final class Survey {
    /** Leaves time for the reports of the slowest nodes to be passed up. */
    private static final long PATIENCE_MS = NodeReport.PATIENCE_MS + 500;

    private final ClusterMap map;
    private final Map<FeedId, Map<String, Holding>> holdings = new HashMap<>();

    private final SortedMap<String, NodeLoad> loads = new TreeMap<>();
    private final Map<String, Double> busy = new TreeMap<>();
    private final Map<String, Map<Long, Double>> lowerShares = new TreeMap<>();
    private final Map<String, NodeRun> runs = new TreeMap<>();
    private final Map<Long, String> stopped = new TreeMap<>();
    private final Map<Long, List<String>> lacks = new TreeMap<>();
    private final Set<String> hung = new TreeSet<>();
    private final Set<String> warm = new TreeSet<>();
    private final Set<String> low = new TreeSet<>();
    private List<String> missing = List.of();
    private final Map<String, NodeSize> sizes = new HashMap<>();
    private final Map<String, Long> freeBytes = new HashMap<>();
    private long missingAtVersion = -1;
    private KnownMargin margin = new KnownMargin(-1, Set.of(), 0);

    private record KnownMargin(long mapVersion, Set<String> up, int nodes) {}

    private Survey(ClusterMap map, Map<String, NodeReport> reports) {
        this.map = map;
        reports.forEach(this::note);
    }

    /** Also tells the nodes whether results are near a ceiling, in which case they stop their background work. */
    static CompletableFuture<Survey> take(Links links, ClusterMap map, boolean ceilingNear) {
        return links.relay()
                .askAll(map.nodes().stream().map(NodeAddress::id).toList(), PATIENCE_MS, NodeReport.ASK, ceilingNear)
                .thenApply(reports -> new Survey(map, reports));
    }

    private void note(String node, NodeReport report) {
        runs.put(node, report.run());
        freeBytes.put(node, report.diskFreeBytes());
        stopped.putAll(report.stopped());
        report.lacks()
                .forEach((owner, cause) ->
                        lacks.computeIfAbsent(owner, _ -> new ArrayList<>()).add(cause));
        sizes.put(node, report.size());
        busy.put(node, report.load().busy());
        lowerShares.put(node, report.load().lowerShares());
        if (report.warm()) {
            warm.add(node);
        }
        if (report.load().disk() == DiskWatch.State.LOW) {
            low.add(node);
        }
        if (report.load().disk() == DiskWatch.State.HUNG) {
            hung.add(node);
        } else if (report.holdings() != null) {
            loads.put(node, report.load());
            for (Holding holding : report.holdings()) {
                holdings.computeIfAbsent(holding.feed(), _ -> new HashMap<>()).put(node, holding);
            }
        }
    }

    /** A process that has joined since may have cut its feeds back to the marks, whatever the last one reported. */
    void forgetRestarted(ClusterMap current) {
        Set<NodeAddress> surveyed = Set.copyOf(map.nodes());
        current.nodes().stream().filter(node -> !surveyed.contains(node)).forEach(node -> {
            warm.remove(node.id());
            holdings.values().forEach(held -> held.remove(node.id()));
        });
    }

    /** A node that has yet to hear of the last resumption would cut its counts and rows back to its marks at a restart. */
    void doubtThoseBehind(ClusterMap current) {
        long resumedAfter = current.resumptions().isEmpty()
                ? 0
                : current.resumptions().getLast().afterVersion();
        Set<String> behind = new HashSet<>(loads.keySet());
        behind.removeIf(node -> Objects.requireNonNull(loads.get(node)).version() > resumedAfter);
        holdings.forEach((feed, held) -> held.replaceAll((node, holding) -> feed.isDerived() && behind.contains(node)
                ? new Holding(feed, Long.MIN_VALUE, holding.whole(), holding.diskBytes())
                : holding));
    }

    /** How busy each node was, even one that was too busy to say more in time. */
    Map<String, Double> busy() {
        return busy;
    }

    Map<String, Map<Long, Double>> lowerShares() {
        return lowerShares;
    }

    /** The nodes whose disks hang. They count as not having answered. */
    Set<String> hung() {
        return hung;
    }

    Set<String> warm() {
        return warm;
    }

    boolean diskIsLow(String node) {
        return low.contains(node);
    }

    Map<String, NodeRun> runs() {
        return runs;
    }

    /** The exceptions that have stopped work on some node, by the id of its task or counts. */
    Map<Long, String> stopped() {
        return stopped;
    }

    /** What work waits for at each node where it does, by the id of its task, counts, vertex or stream. */
    Map<Long, List<String>> lacks() {
        return lacks;
    }

    Map<String, NodeSize> sizes() {
        return sizes;
    }

    /** The longest of a stream's partitions. */
    double paybackSeconds(StreamEntry stream) {
        return stream.currentPartitions().stream()
                .map(partition -> FeedId.blocks(stream.id(), partition.number()))
                .flatMap(feed -> map.replicasOf(feed).stream()
                        .flatMap(node -> Stream.ofNullable(loads.get(node)))
                        .flatMap(load -> Stream.ofNullable(load.replicas().get(feed.toString()))))
                .mapToDouble(replica -> replica.weight().paybackSeconds())
                .max()
                .orElse(0);
    }

    Map<String, Integer> cores() {
        Map<String, Integer> cores = new TreeMap<>();
        loads.forEach((node, load) -> cores.put(node, load.cores()));
        return cores;
    }

    /** The loads of the nodes that had heard of the surveyed map, and of a version. */
    SortedMap<String, NodeLoad> loadsSince(long version) {
        SortedMap<String, NodeLoad> current = new TreeMap<>(loads);
        current.values().removeIf(load -> load.version() < Math.max(version, map.version()));
        return current;
    }

    /** The slide up to which every part of a family is forced on more disks than may be lost. */
    long safeThrough(FeedId family, int parts) {
        return IntStream.range(0, parts)
                .mapToLong(part -> safeThrough(new FeedId(family.kind(), family.owner(), part)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The same for a family with a feed at each partition. One that has reached its fence holds nothing back. */
    long safeThrough(FeedId family, List<PartitionEntry> partitions) {
        long safe = Long.MAX_VALUE;
        for (PartitionEntry partition : partitions) {
            long reach = safeThrough(new FeedId(family.kind(), family.owner(), partition.number()));
            safe = reach >= partition.through() ? safe : Math.min(safe, reach);
        }
        return safe;
    }

    long safeThrough(FeedId feed) {
        long[] reaches = map.replicasOf(feed).stream()
                .map(held(feed)::get)
                .filter(Objects::nonNull)
                .mapToLong(Holding::durableThrough)
                .sorted()
                .toArray();
        int copies = map.redundancy().safeCopies();
        return reaches.length < copies ? Long.MIN_VALUE : reaches[reaches.length - copies];
    }

    /** Of its largest copy. */
    long diskBytes(FeedId feed) {
        return held(feed).values().stream().mapToLong(Holding::diskBytes).reduce(0, Math::max);
    }

    long freeBytes(String node) {
        return freeBytes.getOrDefault(node, 0L);
    }

    /** The {@link Margin}, without the nodes that have stopped or restarted since. Every node's status asks for it. */
    int canLose(ClusterMap current, Predicate<String> reachable) {
        Set<String> up = current.nodes().stream()
                .filter(Set.copyOf(map.nodes())::contains)
                .map(NodeAddress::id)
                .filter(reachable)
                .collect(Collectors.toSet());
        if (margin.mapVersion != current.version() || !margin.up.equals(up)) {
            SortedMap<String, NodeLoad> left = new TreeMap<>(loads);
            left.keySet().retainAll(up);
            // The marks that this survey moved are as safe as its own map asked.
            int nodes = Math.min(map.redundancy().survive(), Margin.of(current, new Loads(left, Map.of(), Set.of())));
            margin = new KnownMargin(current.version(), up, nodes);
        }
        return margin.nodes;
    }

    /** Whether each of a node's parts has a full, current copy on another. */
    boolean runsWithout(String node, ClusterMap current) {
        return Part.allOf(current).stream()
                .filter(part -> part.started() && part.placement().hosts().contains(node))
                .allMatch(part -> part.placement().replicas().stream()
                        .filter(other -> !other.equals(node))
                        .flatMap(other -> Stream.ofNullable(loads.get(other)))
                        .flatMap(load -> Stream.ofNullable(load.replicas().get(part.name())))
                        .anyMatch(NodeLoad.Replica::ready));
    }

    /** Whether a group has voted out every removed node, and more replicas than may be lost have caught up with that. */
    boolean runsWithoutRemoved(Part part, ClusterMap current) {
        long caughtUp = part.placement().replicas().stream()
                .flatMap(node -> Stream.ofNullable(loads.get(node)))
                .flatMap(load -> Stream.ofNullable(load.replicas().get(part.name())))
                .filter(replica -> replica.ready() && replica.voters().stream().noneMatch(map.removed()::contains))
                .count();
        return map.removed().equals(current.removed())
                && caughtUp >= current.redundancy().safeCopies();
    }

    /** Worked out once for each map, since every node's status asks for it. */
    List<String> missingReplicas(ClusterMap current) {
        if (missingAtVersion != current.version()) {
            missingAtVersion = current.version();
            missing = Stream.of(shortOfNodes(current), lackingCopies(current), votesAndCopies(current))
                    .flatMap(List::stream)
                    .toList();
        }
        return missing;
    }

    /** A line if some parts have too few nodes. A removed node stays in their placements until the next survey. */
    static List<String> shortOfNodes(ClusterMap map) {
        long parts = Part.allOf(map).stream()
                .filter(part -> part.placement().replicas().size() < part.wantedCopies(map.redundancy())
                        || part.placement().replicas().stream().anyMatch(map.removed()::contains))
                .count();
        boolean tooFew = map.nodes().size() < map.redundancy().voters();
        return parts == 0
                ? List.of()
                : List.of(parts + " parts have too few replicas" + (tooFew ? "; add a node" : ""));
    }

    /** A line while some copy is to vote before it is whole. Each counts by its own word. */
    private List<String> votesAndCopies(ClusterMap current) {
        int wanted = 0;
        int voting = 0;
        int whole = 0;
        boolean seated = false;
        for (Part part : Part.allOf(current)) {
            if (part.kind() == Part.Kind.PARTITION && part.started()) {
                wanted += part.wantedCopies(current.redundancy());
                seated |= !part.placement().voters().equals(part.placement().replicas());
                for (String node : part.placement().voters()) {
                    NodeLoad load = loads.get(node);
                    NodeLoad.Replica copy =
                            load == null ? null : load.replicas().get(part.name());
                    voting += copy != null && copy.voters().contains(node) ? 1 : 0;
                    whole += copy != null && copy.ready() ? 1 : 0;
                }
            }
        }
        return seated
                ? List.of("of the partitions' " + wanted + " copies, " + voting + " vote and " + whole + " are whole")
                : List.of();
    }

    /** A line for each node that lacks copies. One that has been given a part since the survey has yet to fill it. */
    private List<String> lackingCopies(ClusterMap current) {
        Set<FeedId> surveyed = new HashSet<>(map.feeds());
        Map<String, List<FeedId>> lacking = new TreeMap<>();
        for (FeedId feed : current.feeds().stream().filter(surveyed::contains).toList()) {
            for (String node : current.replicasOf(feed)) {
                Holding holding = held(feed).get(node);
                if (holding == null || !holding.whole()) {
                    lacking.computeIfAbsent(node, _ -> new ArrayList<>()).add(feed);
                }
            }
        }
        List<String> lines = new ArrayList<>();
        lacking.forEach((node, feeds) ->
                lines.add(node + " lacks a whole copy of " + feeds.size() + " feeds, such as " + feeds.getFirst()));
        return lines;
    }

    private Map<String, Holding> held(FeedId feed) {
        return holdings.getOrDefault(feed, Map.of());
    }
}
