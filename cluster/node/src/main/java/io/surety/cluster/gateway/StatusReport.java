package io.surety.cluster.gateway;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Seconds;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.requests.Queries;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Identity;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds what a node says of itself and of its cluster. */
public final class StatusReport {
    public static final String NO_CONTROLLER = "the controller does not answer";

    private static final int MAX_REASONS = 20;
    private static final long REPORT_PATIENCE_MS = 500;

    private static final Pattern INNER_NAME = Pattern.compile("\\$\\w+");

    private StatusReport() {}

    public static ClusterStatus unformed(NodeAddress self, String reason, long diskFreeBytes) {
        List<String> reasons = List.of(reason);
        return new ClusterStatus(
                self,
                false,
                false,
                reasons,
                null,
                false,
                0,
                0,
                0,
                0,
                null,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                diskFreeBytes);
    }

    /** Called on the main loop. {@code harmless} has the local reasons that need not keep clients away. */
    public static CompletableFuture<ClusterStatus> of(
            NodeServices services,
            NodeAddress self,
            Identity identity,
            CompletableFuture<List<String>> localReasons,
            Set<String> harmless) {
        Links links = services.links();
        Loop loop = links.platform().mainLoop();
        CompletableFuture<Optional<ControlCalls.Report>> asked = services.control()
                .ask(ControlCalls.REPORT, true, REPORT_PATIENCE_MS)
                .thenApply(Optional::of);
        CompletableFuture<Optional<ControlCalls.Report>> answer =
                Async.orElse(Async.within(loop, REPORT_PATIENCE_MS, "the controller", asked), Optional.empty());
        return Async.then(
                loop,
                answer,
                report -> Async.map(loop, localReasons, local -> {
                    List<String> reasons = new ArrayList<>();
                    if (!links.peers().hasMajority()) {
                        reasons.add(links.peers().cutOffError().detail());
                    }
                    if (report.isEmpty()) {
                        reasons.add(NO_CONTROLLER);
                    }
                    reasons.addAll(local);
                    ControlState state = Queries.without(services.control().state());
                    return new ClusterStatus(
                            self,
                            reasons.isEmpty(),
                            harmless.containsAll(reasons),
                            reasons.stream()
                                    .limit(MAX_REASONS)
                                    .map(reason -> withOwners(reason, state.map()))
                                    .toList(),
                            Long.toHexString(identity.clusterId()),
                            identity.singleMachine(),
                            state.map().redundancy().survive(),
                            state.map().redundancy().computing(),
                            state.map().redundancy().waitSeconds(),
                            report.map(ControlCalls.Report::canLose).orElse(0),
                            report.map(ControlCalls.Report::controller).orElse(null),
                            nodes(
                                    links,
                                    identity,
                                    state.map(),
                                    report.<Map<String, Double>>map(ControlCalls.Report::busy)
                                            .orElse(Map.of())),
                            state.map().streams().stream()
                                    .map(stream -> stream(
                                            links,
                                            state,
                                            stream,
                                            report.map(ControlCalls.Report::rangeLoads)
                                                    .orElse(List.of()),
                                            report.map(answered ->
                                                            answered.refused().get(stream.id()))
                                                    .orElse(null),
                                            report.map(answered ->
                                                            answered.held().get(stream.name()))
                                                    .orElse(null),
                                            report.map(answered ->
                                                            answered.senders().getOrDefault(stream.id(), List.of()))
                                                    .orElse(null)))
                                    .toList(),
                            TaskInputs.under(
                                    report.map(ControlCalls.Report::tasks).orElse(List.of()),
                                    state,
                                    links.clock().nowMs()),
                            state.webhooks().stream()
                                    .map(webhook -> WebhookRequests.statusOf(webhook, state))
                                    .toList(),
                            report.map(ControlCalls.Report::missingReplicas).orElse(List.of()),
                            state.map().decisions(),
                            links.platform().disk().freeBytes());
                }));
    }

    /** An inner step's name is of no use to someone who looks for a task to delete. */
    private static String withOwners(String reason, ClusterMap map) {
        return INNER_NAME.matcher(reason).replaceAll(name -> {
            List<String> owners = new Graph(map).ownersOf(name.group());
            return Matcher.quoteReplacement(
                    owners.isEmpty() ? name.group() : String.join(", ", owners) + " (step " + name.group() + ")");
        });
    }

    private static List<ClusterStatus.NodeStatus> nodes(
            Links links, Identity identity, ClusterMap map, Map<String, Double> busy) {
        Set<String> hosts = map.draining().isEmpty()
                ? Set.of()
                : Part.allOf(map).stream()
                        .flatMap(part -> part.placement().hosts().stream())
                        .collect(Collectors.toSet());
        Set<String> unconfirmed = Set.copyOf(identity.unconfirmed());
        return Stream.concat(
                        identity.nodes().stream()
                                .map(node -> new ClusterStatus.NodeStatus(
                                        node.id(),
                                        unconfirmed.contains(node.id()) ? "" : node.url(),
                                        node.zone(),
                                        stateOf(links, map, hosts, node.id()),
                                        busy.get(node.id()),
                                        isDrained(map, hosts, node.id()))),
                        identity.removed().stream()
                                .map(id -> new ClusterStatus.NodeStatus(id, "", "", "removed", null, false)))
                .toList();
    }

    private static String stateOf(Links links, ClusterMap map, Set<String> hosts, String node) {
        if (!links.peers().reachable(node)) {
            return "unreachable";
        }
        if (isDrained(map, hosts, node)) {
            return "drained";
        }
        return map.draining().contains(node) ? "draining" : "up";
    }

    private static boolean isDrained(ClusterMap map, Set<String> hosts, String node) {
        return map.draining().contains(node) && !hosts.contains(node);
    }

    private static String stateOf(PartitionEntry partition) {
        if (partition.pending()) {
            return "preparing";
        }
        return partition.current() ? "current" : "retired";
    }

    private static ClusterStatus.StreamStatus stream(
            Links links,
            ControlState state,
            StreamEntry stream,
            List<ControlCalls.RangeLoad> loads,
            ClusterStatus.@Nullable Refused refused,
            ClusterStatus.@Nullable Held held,
            @Nullable List<ClusterStatus.SenderStatus> senders) {
        List<ClusterStatus.PartitionStatus> partitions = new ArrayList<>();
        for (PartitionEntry partition : stream.partitions()) {
            partitions.add(new ClusterStatus.PartitionStatus(
                    partition.number(),
                    stateOf(partition),
                    partition.keys(),
                    partition.parent() == null || partition.pending() ? null : partition.after(),
                    partition.through() == PartitionEntry.UNDECIDED ? null : partition.through(),
                    partition.placement().replicas(),
                    partition.placement().replicas().stream()
                            .filter(partition.placement().storing()::contains)
                            .toList(),
                    links.leaders().known(stream.groupOf(partition.number()))));
        }
        List<ClusterStatus.RangeStatus> ranges = new ArrayList<>();
        for (CountsEntry counts : stream.counts()) {
            Map<Integer, ClusterStatus.RangeLoad> measured = loads.stream()
                    .filter(load -> load.countsId() == counts.id())
                    .collect(Collectors.toMap(ControlCalls.RangeLoad::range, ControlCalls.RangeLoad::load));
            for (int index = 0; index < counts.ranges().size(); index++) {
                CountsEntry.Range range = counts.ranges().get(index);
                ranges.add(new ClusterStatus.RangeStatus(
                        counts.id(),
                        range.values().lowestValue(),
                        range.values().highestValue(),
                        counts.movedAfter() + 1,
                        range.placement().replicas(),
                        measured.get(index)));
            }
        }
        long clockMs = state.clockMs(stream, links.clock().nowMs());
        return new ClusterStatus.StreamStatus(
                stream.name(),
                stream.definition().wallClock() ? "wall" : "manual",
                clockMs == ClusterClock.UNKNOWN ? null : Seconds.of(clockMs),
                refused,
                held,
                senders,
                state.map().backups().doubts(stream),
                partitions,
                ranges);
    }
}
