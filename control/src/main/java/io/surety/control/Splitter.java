package io.surety.control;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Floors;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Partitioning;
import io.surety.control.catalog.SplitPlan;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.planning.Shortfall;
import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.Traffic;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.KeyedPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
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
        final ImportWatch imports = new ImportWatch();
        long nextLookMs;
        int looksInFavour;
        List<Integer> partitions = List.of();

        @Nullable
        SplitPlan plan;

        Watch(long firstLookMs) {
            nextLookMs = firstLookMs;
        }
    }

    /** The fences that may be ordered once the draft in hand is committed. */
    private final List<Runnable> fences = new ArrayList<>();

    Splitter(Links links, Loop loop) {
        this.links = links;
        this.loop = loop;
    }

    /** Called after every survey, with the nodes whose copies are to be rebuilt. */
    void advance(Draft draft, Survey survey, Shortfall shortfall, Set<String> absent) {
        fences.clear();
        watches.keySet().removeIf(id -> draft.map().stream(id).isEmpty());
        draft.map().startedStreams().forEach(stream -> Partitioning.deleteSpent(draft, stream));
        for (StreamEntry stream : draft.map().startedStreams()) {
            Watch watch = watches.computeIfAbsent(stream.id(), _ -> new Watch(nowMs() + LOOK_PERIOD_MS));
            if (stream.splitting()) {
                watch.nextLookMs = nowMs() + QUIET_AFTER_SPLIT_MS;
                watch.looksInFavour = 0;
                stream.currentPartitions().forEach(parent -> fenceIfReady(draft, survey, stream, parent));
                giveUpSlowImports(draft, survey, stream, watch.imports, absent);
            } else if (stream.currentPartitions().size() < StreamDefinition.MAX_PARTITIONS) {
                watch.imports.reset();
                SplitPlan.toReach(
                                stream.currentPartitions(), stream.definition().partitions())
                        .or(() -> planForLoad(draft.map(), survey, shortfall, stream, watch))
                        .ifPresent(plan -> Partitioning.split(
                                draft, stream.id(), plan, Crowding.of(survey.busy(), survey.cores())));
            }
        }
    }

    /** Called once the draft that {@link #advance} was given is committed, after which its splits cannot be called off. */
    void committed() {
        fences.forEach(Runnable::run);
        fences.clear();
    }

    /** A plan must be found at two looks in a row, so that a burst splits nothing. */
    private Optional<SplitPlan> planForLoad(
            ClusterMap map, Survey survey, Shortfall shortfall, StreamEntry stream, Watch watch) {
        // Unless an overload keeps results late already, a split that would make them so is not worth it.
        boolean unsettled = Part.anyMoving(map) || !survey.missingReplicas(map).isEmpty();
        if (!isOverloaded(map, shortfall) && (unsettled || !Crowding.leavesRoom(survey.busy(), survey.cores()))) {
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

    private static void giveUpSlowImports(
            Draft draft, Survey survey, StreamEntry surveyed, ImportWatch imports, Set<String> absent) {
        // History expires only as the clock moves, which a manual one may never do.
        if (!surveyed.definition().wallClock()) {
            return;
        }
        StreamEntry stream = draft.map().stream(surveyed.id()).orElseThrow();
        long slide = stream.timetable().dueThrough(draft.clockMs(stream));
        SortedMap<Integer, Long> backlogs = new TreeMap<>();
        for (PartitionEntry child : stream.partitions()) {
            // A fault that holds up an import says nothing of how long it will take.
            long imported =
                    child.revocable() && Collections.disjoint(child.placement().replicas(), draft.unreachable())
                            ? survey.onTwoDisks(FeedId.blocks(stream.id(), child.number()))
                            : Long.MIN_VALUE;
            if (imported != Long.MIN_VALUE) {
                // A parent that is held up has nothing newer to give, whatever the clock says.
                int parent = Objects.requireNonNull(child.parent()).number();
                long closed = survey.onTwoDisks(FeedId.blocks(stream.id(), parent));
                if (closed != Long.MIN_VALUE) {
                    backlogs.merge(parent, closed - imported, Math::max);
                }
            }
        }
        long keptSlides = Floors.MARGIN_SLIDES
                + draft.map().tasksOf(stream.id()).stream()
                        .flatMap(task -> Stream.ofNullable(task.plan().keyed()))
                        .mapToLong(KeyedPlan::longestWindowSeconds)
                        .reduce(slide - stream.timetable().forgottenThrough(draft.clockMs(stream)), Math::max);
        SortedMap<Integer, Integer> pieces = new TreeMap<>();
        boolean rebuilding = !absent.isEmpty()
                && Part.allOf(draft.map()).stream()
                        .flatMap(part -> Stream.ofNullable(part.placement().move()))
                        .anyMatch(move -> absent.contains(move.from()));
        (rebuilding ? ImportWatch.farBehind(backlogs, keptSlides) : imports.tooSlow(backlogs, slide, keptSlides))
                .forEach(parent -> pieces.put(parent, stream.childrenOf(parent).size()));
        if (!pieces.isEmpty()) {
            Partitioning.splitWithoutHistory(
                    draft,
                    stream,
                    new SplitPlan(
                            pieces,
                            rebuilding
                                    ? "lost copies need the time that its import would take"
                                    : "its history will expire sooner than it could be imported"),
                    Crowding.of(survey.busy(), survey.cores()));
        }
    }

    private void fenceIfReady(Draft draft, Survey survey, StreamEntry stream, PartitionEntry parent) {
        List<PartitionEntry> children = stream.childrenOf(parent.number());
        if (children.isEmpty()
                || Objects.requireNonNull(children.getFirst().parent()).origin()
                        > draft.markOf(FeedId.blocks(stream.id(), 0)).floor()
                || !children.stream().allMatch(child -> hasCaughtUp(draft.map(), survey, stream, child))) {
            return;
        }
        Partitioning.makeFinal(draft, stream.id(), parent.number());
        long notice = stream.definition().wallClock()
                ? StreamSchema.slideOf(draft.clusterTimeMs()) + NOTICE_SLIDES
                : Long.MIN_VALUE;
        long atLeast = Math.max(
                notice,
                Math.max(
                        parent.after() + 1,
                        Objects.requireNonNull(children.getFirst().parent()).rowsAfter()));
        fences.add(() -> fence(stream, parent, atLeast));
    }

    /** There is no way back from the fence, so each child first proves that it can commit. */
    private void fence(StreamEntry stream, PartitionEntry parent, long atLeast) {
        List<CompletableFuture<Leaders.Reply<Long>>> synced = stream.childrenOf(parent.number()).stream()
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
        if (survey.onTwoDisks(FeedId.blocks(stream.id(), child.number())) < parent.rowsAfter()) {
            return false;
        }
        Stream<FeedId> rows = map.tasksOf(stream.id()).stream()
                .filter(task -> task.plan().keyed() != null)
                .map(task -> FeedId.rows(task.id(), child.number()));
        return !stream.definition().wallClock()
                || Stream.concat(Stream.of(FeedId.blocks(stream.id(), child.number())), rows)
                        .allMatch(feed -> {
                            long ahead = survey.onTwoDisks(new FeedId(feed.kind(), feed.owner(), parent.number()));
                            return ahead != Long.MIN_VALUE && survey.onTwoDisks(feed) >= ahead - MAX_TRAILING_SLIDES;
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
