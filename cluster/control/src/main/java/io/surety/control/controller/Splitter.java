package io.surety.control.controller;

import io.surety.control.PartitionOrders;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.edits.Partitioning;
import io.surety.control.catalog.edits.SplitPlan;
import io.surety.control.planning.Shortfall;
import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.replica.Traffic;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The controller's side of splitting partitions: it starts a split, has the parent fenced once the children have caught
 * up, and deletes it when it is spent. Everything that matters is in the map, so the next controller just carries on.
 */
final class Splitter {
    private static final long LOOK_PERIOD_MS = 10_000;
    private static final long QUIET_AFTER_SPLIT_MS = 30_000;
    private static final int LOOKS = 2;
    /** A split costs CPU and holds up moves, so an overload tries those first. But it may be the only cure. */
    private static final int LOOKS_IN_OVERLOAD = 9;

    private static final long PATIENCE_MS = 1_000;
    /** Under the wall clock the fence lies ahead, so that every node has heard of it before readings pass it. */
    private static final long NOTICE_SLIDES = 3;

    private static final long MAX_TRAILING_SLIDES = 1;

    private final Links links;
    private final Loop loop;
    private final Map<Long, Watch> watches = new TreeMap<>();

    /** What recent looks at one stream's traffic have found. */
    private static final class Watch {
        long nextLookMs;
        int looksInFavour;
        boolean lacksRoom;
        List<Integer> partitions = List.of();

        @Nullable
        SplitPlan plan;

        Watch(long firstLookMs) {
            nextLookMs = firstLookMs;
        }
    }

    Splitter(Links links, Loop loop) {
        this.links = links;
        this.loop = loop;
    }

    /** Called after every survey. */
    void advance(Draft draft, Survey survey, Shortfall shortfall) {
        watches.keySet().removeIf(id -> draft.map().stream(id).isEmpty());
        draft.map().startedStreams().forEach(stream -> Partitioning.deleteSpent(draft, stream));
        for (StreamEntry stream : draft.map().startedStreams()) {
            Watch watch = watches.computeIfAbsent(stream.id(), _ -> new Watch(nowMs() + LOOK_PERIOD_MS));
            if (stream.splitting()) {
                watch.nextLookMs = nowMs() + QUIET_AFTER_SPLIT_MS;
                watch.looksInFavour = 0;
                stream.currentPartitions().forEach(parent -> fenceIfReady(draft, survey, stream, parent));
            } else if (stream.currentPartitions().size() < StreamDefinition.MAX_PARTITIONS) {
                SplitPlan.toReach(
                                stream.currentPartitions(), stream.definition().partitions())
                        .or(() -> planForLoad(draft.map(), survey, shortfall, stream, watch))
                        .filter(plan -> fits(draft, survey, stream, plan, watch))
                        .ifPresent(plan -> Partitioning.split(
                                draft,
                                stream.id(),
                                plan,
                                Crowding.of(
                                        survey.busy(),
                                        survey.cores(),
                                        draft.map().redundancy().voters())));
            }
        }
    }

    private static boolean fits(Draft draft, Survey survey, StreamEntry stream, SplitPlan plan, Watch watch) {
        String lack = SplitRoom.lackFor(draft.map(), survey.loadsSince(0), stream, plan);
        if (lack != null && !watch.lacksRoom) {
            draft.record("put off splitting " + stream.name(), lack);
        }
        watch.lacksRoom = lack != null;
        return lack == null;
    }

    /** A plan must be found at two looks in a row, so that a burst splits nothing. */
    private Optional<SplitPlan> planForLoad(
            ClusterMap map, Survey survey, Shortfall shortfall, StreamEntry stream, Watch watch) {
        // Unless an overload keeps results late already, a split that would make them so is not worth it.
        boolean unsettled = Part.anyMoving(map) || !survey.missingReplicas(map).isEmpty();
        if (!isOverloaded(map, shortfall)
                && (unsettled
                        || !Crowding.leavesRoom(
                                survey.busy(), survey.cores(), map.redundancy().voters()))) {
            watch.looksInFavour = 0;
            return Optional.empty();
        }
        List<PartitionEntry> current = stream.currentPartitions();
        List<Integer> numbers = current.stream().map(PartitionEntry::number).toList();
        // Moves wait for less, so they go first, and spread the parents before each must also supply its children.
        double looksNeeded = (isOverloaded(map, shortfall) ? LOOKS_IN_OVERLOAD : LOOKS)
                + Math.floor(survey.paybackSeconds(stream) * 1000 / LOOK_PERIOD_MS);
        if (watch.looksInFavour >= looksNeeded && numbers.equals(watch.partitions)) {
            watch.looksInFavour = 0;
            return Optional.ofNullable(watch.plan);
        }
        if (nowMs() >= watch.nextLookMs) {
            watch.nextLookMs = nowMs() + LOOK_PERIOD_MS;
            List<CompletableFuture<Traffic>> answers = current.stream()
                    .map(partition -> links.rpc()
                            .askAny(
                                    partition.placement().replicas(),
                                    PATIENCE_MS,
                                    PartitionOrders.TRAFFIC,
                                    FeedId.blocks(stream.id(), partition.number()))
                            .thenApply(Answer::value))
                    .toList();
            Async.when(
                    loop,
                    Async.all(loop, answers),
                    traffic -> {
                        Map<Integer, Traffic> byNumber = new HashMap<>();
                        IntStream.range(0, numbers.size())
                                .forEach(index -> byNumber.put(numbers.get(index), traffic.get(index)));
                        watch.plan = SplitPlan.forLoad(
                                        current,
                                        partition -> Objects.requireNonNull(byNumber.get(partition.number())),
                                        map.nodes().size() - map.draining().size())
                                .orElse(null);
                        watch.partitions = numbers;
                        watch.looksInFavour = watch.plan == null ? 0 : watch.looksInFavour + 1;
                    },
                    _ -> watch.looksInFavour = 0);
        }
        return Optional.empty();
    }

    private static boolean isOverloaded(ClusterMap map, Shortfall shortfall) {
        return map.overload().declared() && !shortfall.strained().isEmpty();
    }

    private void fenceIfReady(Draft draft, Survey survey, StreamEntry stream, PartitionEntry parent) {
        List<PartitionEntry> children = stream.childrenOf(parent.number());
        // While its own parent holds seconds it has closed none, so children that are level with it prove nothing.
        boolean hasTakenOver = parent.parent() == null
                || survey.safeThrough(FeedId.blocks(stream.id(), parent.number())) >= parent.after();
        if (children.isEmpty()
                || (stream.definition().wallClock() && !hasTakenOver)
                || !children.stream().allMatch(child -> hasCaughtUp(draft.map(), survey, stream, child))) {
            return;
        }
        long notice = stream.definition().wallClock()
                ? StreamSchema.slideOf(draft.clusterTimeMs()) + NOTICE_SLIDES
                : Long.MIN_VALUE;
        long atLeast = Math.max(
                notice,
                Math.max(
                        parent.after() + 1,
                        Objects.requireNonNull(children.getFirst().parent()).rowsAfter()));
        // There is no way back from the fence, so each child first proves that it can commit.
        List<CompletableFuture<Leaders.Reply<Long>>> synced = children.stream()
                .map(child -> call(stream, child, PartitionOrders.SYNC, child.version()))
                .toList();
        loop.when(
                Async.then(loop, Async.all(loop, synced), _ -> call(stream, parent, PartitionOrders.FENCE, atLeast)),
                _ -> {},
                Async::expected);
    }

    /** A manual clock has no ceilings, and can move faster than any child could follow. */
    private static boolean hasCaughtUp(ClusterMap map, Survey survey, StreamEntry stream, PartitionEntry child) {
        PartitionEntry.Parent parent = Objects.requireNonNull(child.parent());
        if (survey.safeThrough(FeedId.blocks(stream.id(), child.number())) < parent.rowsAfter()) {
            return false;
        }
        Stream<FeedId> outputs = Stream.concat(
                map.verticesBeside(stream.id()).stream().map(vertex -> FeedId.vertex(vertex.id(), child.number())),
                map.tasksOf(stream.id()).stream()
                        .filter(task ->
                                task.plan().keyed() != null && !map.stopped().containsKey(task.id()))
                        .map(task -> FeedId.rows(task.id(), child.number())));
        return !stream.definition().wallClock()
                || Stream.concat(Stream.of(FeedId.blocks(stream.id(), child.number())), outputs)
                        .allMatch(feed -> {
                            long ahead = survey.safeThrough(new FeedId(feed.kind(), feed.owner(), parent.number()));
                            return ahead != Long.MIN_VALUE && survey.safeThrough(feed) >= ahead - MAX_TRAILING_SLIDES;
                        });
    }

    private <A> CompletableFuture<Leaders.Reply<A>> call(
            StreamEntry stream, PartitionEntry partition, Method<Long, A> method, long request) {
        return links.leaders()
                .call(
                        stream.groupOf(partition.number()),
                        partition.placement().replicas(),
                        PATIENCE_MS,
                        method,
                        request);
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
