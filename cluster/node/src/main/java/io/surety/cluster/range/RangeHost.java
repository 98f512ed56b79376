package io.surety.cluster.range;

import io.surety.cluster.services.Hosted;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.RangeCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.host.OperatorHost;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Weight;
import io.surety.dataflow.load.Work;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One owner of a value range: its ring of per-slide counts, and a prefix-count tree for each window over it. */
public final class RangeHost implements Hosted, Feed.Owner {
    private final NodeServices services;
    private final PartLoop shared;
    private final CpuAccount cpu;
    private final Loop loop;
    private final long streamId;
    private final long countsId;
    private final long start;

    /** Whether this directory is older than the range. Any other copies the ring's start, as there may be one elsewhere. */
    private final boolean mayBegin;

    private final Feed ring;
    private final RingPart collector;
    private final OpenCounts open;
    private final Map<RangeCalls.Window, WindowPart> windows = new LinkedHashMap<>();
    private final Map<RangeCalls.Window, List<TaskEntry>> usersOfWindows = new LinkedHashMap<>();
    private List<TaskEntry> readers = List.of();
    private long plannedVersion = -1;
    /** The windows that the node's health does not wait for. Any loop may read it. */
    private volatile Set<RangeCalls.Window> backfilling = Set.of();

    private long floor;
    private volatile Weight weight = Weight.NONE;

    /** Called on the main loop. */
    public RangeHost(
            NodeServices services,
            PartLoop shared,
            CatchUpTurns turns,
            StreamEntry stream,
            CountsEntry counts,
            int range) {
        this.services = services;
        this.shared = shared;
        this.cpu = new CpuAccount(services.links().platform().clock());
        this.loop = cpu.over(shared);
        Loop countsLoop = loopFor(new Work.Counts(counts.id()));
        this.streamId = stream.id();
        this.countsId = counts.id();
        this.start = counts.start();
        Long made = counts.ranges().get(range).version();
        this.mayBegin = made == null || services.control().predates(made);
        this.ring =
                services.feeds().open(FeedId.counts(counts.id(), range), countsLoop, cpu.over(shared.upkeep()), this);
        this.collector = new RingPart(services, countsLoop, turns, stream, counts, ring, this::ringGrew);
        this.open = new OpenCounts(services, countsLoop, stream, counts, range);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Loop loopFor(Work work) {
        return cpu.over(shared.forWork(work));
    }

    @Override
    public void update(ControlState state) {
        Mark mark = state.markOfPart(ring.id());
        if (mark == null) {
            return;
        }
        floor = Math.max(start, mark.floor());
        CountsEntry counts = state.map().counts(countsId).orElseThrow();
        long addedAfter = counts.addedAfter().get(ring.id().part());
        if (ring.log().heldThrough(mark.floor()) < addedAfter && (mayBegin || ring.reaches(mark))) {
            ring.append(Span.empty(mark.floor(), addedAfter));
        }
        collector.follow(counts, state.settledThrough(streamId));
        collector.skipTo(Math.max(mark.safe(), addedAfter));
        open.follow(counts);
        if (state.map().version() != plannedVersion) {
            plannedVersion = state.map().version();
            planWindows(state.map().readersOf(streamId, counts), counts);
        }
        usersOfWindows.forEach((id, users) ->
                windows.computeIfAbsent(id, this::newWindow).update(users, floor, decidedThrough(state, users)));
        weight = Weight.ofRange(
                neededWindows().mapToLong(window -> window.host().wantedBytes()).sum());
    }

    private void planWindows(List<TaskEntry> tasks, CountsEntry counts) {
        if (tasks.equals(readers)) {
            return;
        }
        readers = tasks;
        collector.readBy(tasks);
        usersOfWindows.clear();
        for (TaskEntry task : tasks) {
            for (GlobalWindow window : GlobalWindow.over(counts.measure(), List.of(task))) {
                usersOfWindows
                        .computeIfAbsent(
                                new RangeCalls.Window(
                                        ring.id(), window.seconds(), window.isRankedBy(task), task.apartFor()),
                                _ -> new ArrayList<>())
                        .add(task);
            }
        }
        backfilling = usersOfWindows.entrySet().stream()
                .filter(users -> users.getValue().stream().allMatch(TaskEntry::backfills))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        Set<RangeCalls.Window> unwanted = new LinkedHashSet<>(windows.keySet());
        unwanted.removeAll(usersOfWindows.keySet());
        unwanted.forEach(id -> Objects.requireNonNull(windows.remove(id)).host().delete());
    }

    @Override
    public Weight weight() {
        return weight;
    }

    private static long decidedThrough(ControlState state, List<TaskEntry> tasks) {
        return tasks.stream()
                .flatMap(task -> Stream.ofNullable(state.markOfPart(FeedId.globals(task.id()))))
                .mapToLong(Mark::safe)
                .min()
                .orElseThrow();
    }

    public CompletableFuture<RangeCalls.Totals> totals(RangeCalls.Window window, long after) {
        // The future completes on this loop.
        return window(window)
                .ask(operator -> operator.totals(after))
                .thenApply(totals -> new RangeCalls.Totals(totals, collector.lastCollected()));
    }

    public RangeCalls.Load load() {
        return new RangeCalls.Load(
                collector.position(),
                collector.recentCosts(RangeCalls.Load.SLIDES),
                collector.recentCosts(1),
                cpu.cpuNs());
    }

    public CompletableFuture<RangeCalls.Overlay> overlay(RangeCalls.Window window, long slide) {
        return window(window).ask(operator -> operator.overlay(slide, open));
    }

    public CompletableFuture<List<List<RangeCalls.Ranked>>> ranks(RangeCalls.RanksRequest request) {
        return window(request.window()).ask(operator -> operator.values(request.questions()));
    }

    public CompletableFuture<List<List<RangeCalls.Ranked>>> overlayRanks(RangeCalls.OverlayRank request) {
        return CompletableFuture.completedFuture(window(request.window())
                .ask(operator -> operator.overlays().ranked(request.token(), request.questions())));
    }

    private WindowPart newWindow(RangeCalls.Window id) {

        // Its node is not caught up until it has loaded, so no priority may put that off for good.
        AtomicBoolean loaded = new AtomicBoolean();
        Loop windowLoop = cpu.over(shared.forWorkWhile(id.work(), () -> loaded.get() || backfilling.contains(id)))
                .wrapping(step -> {
                    step.run();
                    WindowPart replica = windows.get(id);
                    loaded.set(replica == null || replica.waitingFor() == null);
                });
        return new WindowPart(
                services.hosting(),
                loop,
                windowLoop,
                id,
                ring,
                new Ring(ring.id(), ring.log(), start, collector::position));
    }

    private OperatorHost<WindowOperator> window(RangeCalls.Window window) {
        WindowPart replica = windows.get(window);
        if (replica == null) {
            throw SuretyException.unavailable(window + " is not known here");
        }
        return replica.host();
    }

    @Override
    public long writtenThrough() {
        return collector.position();
    }

    @Override
    public long keepAfter() {
        return windows.values().stream()
                .mapToLong(WindowPart::ringNeededAfter)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public void repaired() {
        ringGrew();
    }

    @Override
    public List<String> shortages() {
        return neededWindows()
                .flatMap(window -> Stream.of(window.host().shortage(), collector.shortage()))
                .distinct()
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public List<String> waitingFor() {
        return Stream.concat(
                        Stream.of(
                                readers.stream().allMatch(TaskEntry::oneOff) && !readers.isEmpty()
                                        ? null
                                        : ring.waitingFor()),
                        neededWindows().map(WindowPart::waitingFor))
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public List<String> lagsItsPeers(boolean settled) {
        if (settled || readers.stream().noneMatch(this::givesLiveResults)) {
            return List.of();
        }
        return Stream.concat(
                        Stream.of(ring.waitingFor()),
                        usersOfWindows.entrySet().stream()
                                .filter(users -> users.getValue().stream().anyMatch(this::givesLiveResults))
                                .map(users -> Objects.requireNonNull(windows.get(users.getKey()))
                                        .waitingFor()))
                .filter(Objects::nonNull)
                .toList();
    }

    private boolean givesLiveResults(TaskEntry task) {
        return !task.warmsUp()
                && !task.backfills()
                && services.control()
                        .state()
                        .startedTask(task.id())
                        .filter(started ->
                                started.results().safe() > started.entry().start())
                        .isPresent();
    }

    @Override
    public void delete() {
        collector.stop();
        open.dropThrough(Long.MAX_VALUE);
        windows.values().forEach(window -> window.host().delete());
        windows.clear();
        ring.delete();
    }

    private Stream<WindowPart> neededWindows() {
        return windows.entrySet().stream()
                .filter(window -> !backfilling.contains(window.getKey()))
                .map(Map.Entry::getValue);
    }

    private void ringGrew() {
        open.dropThrough(collector.position());
        windows.values().forEach(window -> window.host().wake());
    }
}
