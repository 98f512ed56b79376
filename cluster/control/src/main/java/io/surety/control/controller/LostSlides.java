package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.PartitionOrders;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.recovery.Mending;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Stocks;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** After a removal, finds the slides that no remaining replica has, which would otherwise be waited for without end. */
final class LostSlides {
    /** Time for replicas to fill each other's holes. */
    private static final long LOOK_PERIOD_MS = 3_000;

    private final Links links;
    private final Loop loop;
    private Map<FeedId, Long> lastSeen = Map.of();
    /** For the feeds that lack slides, where the best copy has ended at two looks in a row. */
    private final Map<FeedId, Long> stuck = new LinkedHashMap<>();

    private long nextLookMs = Long.MIN_VALUE;

    LostSlides(Links links, Loop loop) {
        this.links = links;
        this.loop = loop;
    }

    /** Called after every survey, once the marks have moved. */
    void review(Draft draft, Survey survey, ControlMachine machine) {
        if (!stuck.isEmpty()) {
            ControlState before = draft.state();
            stuck.forEach((feed, held) -> Mending.mend(draft, before, feed, held, machine.closedThrough()));
            stuck.clear();
        }
        long nowMs = links.platform().clock().monotonicMs();
        ClusterMap map = draft.map();
        if (nowMs < nextLookMs || map.backups().waived().isEmpty()) {
            return;
        }
        nextLookMs = nowMs + LOOK_PERIOD_MS;
        Set<String> unready = survey.loadsSince(0).values().stream()
                .flatMap(load -> load.replicas().entrySet().stream())
                .filter(replica -> !replica.getValue().ready())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        Map<FeedId, Long> seen = new LinkedHashMap<>();
        Map<FeedId, Long> earlier = lastSeen;
        lastSeen = seen;
        ControlState asked = draft.state();
        Map<Long, Long> decidedClosed = machine.closedThrough();
        for (FeedId feed : map.feeds()) {
            if (isSuspect(draft, map, feed, unready)) {
                Async.when(
                        loop,
                        bestCopy(map, feed),
                        held -> {
                            seen.put(feed, held);
                            if (held.equals(earlier.get(feed))
                                    && Mending.lacksSlides(asked, feed, held, decidedClosed)) {
                                stuck.put(feed, held);
                            }
                        },
                        _ -> {});
            }
        }
    }

    private static boolean isSuspect(Draft draft, ClusterMap map, FeedId feed, Set<String> unready) {
        StreamEntry stream = map.streamOf(feed).orElse(null);
        if (stream == null || stream.start() == null || !(feed.isDerived() || feed.kind() == FeedId.Kind.BLOCKS)) {
            return false;
        }
        FeedId part = feed.kind() == FeedId.Kind.COUNTS ? feed : FeedId.blocks(stream.id(), feed.part());
        // A derived partition that waits for its vertex calls itself ready.
        return (unready.contains(part.toString()) || (stream.derived() && !feed.isDerived()))
                && (feed.kind() == FeedId.Kind.COUNTS
                        || !map.partitionOf(feed).orElseThrow().pending())
                && draft.markOf(feed).floor() < map.backups().waivedThrough(stream.id());
    }

    /** Fails unless every replica answers. */
    private CompletableFuture<Long> bestCopy(ClusterMap map, FeedId feed) {
        List<CompletableFuture<Long>> copies = map.replicasOf(feed).stream()
                .filter(node -> !map.removed().contains(node))
                .map(node -> endOfCopy(map, node, feed))
                .toList();
        return Async.then(
                loop,
                Async.all(loop, copies),
                all -> all.isEmpty() || all.contains(Long.MIN_VALUE)
                        ? Async.unavailable(feed + " is not open everywhere")
                        : CompletableFuture.completedFuture(Collections.max(all)));
    }

    /** No block below the floor is needed, but a table's rows from there still count. */
    private CompletableFuture<Long> endOfCopy(ClusterMap map, String node, FeedId feed) {
        if (feed.isDerived()) {
            return Stocks.wholeThrough(links, node, feed);
        }
        boolean ofTable = map.streamOf(feed).orElseThrow().schema().ofTable();
        return Async.then(
                loop,
                links.rpc().call(node, PartitionOrders.CLOSED, feed),
                closed -> Stocks.wholeThrough(links, node, feed)
                        .thenApply(held -> ofTable ? Math.min(held, closed) : held));
    }
}
