package io.surety.cluster.partition;

import io.surety.api.Release;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.services.PartitionHeap;
import io.surety.control.ControlCalls;
import io.surety.control.HeldSlides;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.BatchQueue;
import io.surety.ingest.Formats;
import io.surety.ingest.Hold;
import io.surety.ingest.PartitionContext;
import io.surety.ingest.Room;
import io.surety.ingest.SenderProgress;
import io.surety.ingest.Terms;
import io.surety.ingest.hold.RollCall;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.protocol.Column;
import io.surety.query.plan.KeyedPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a partition needs of the control state. The clock and the terms always come from the same version. */
final class ClusterContext implements PartitionContext {
    private static final long PEER_PATIENCE_MS = 600;

    private final Links links;
    private final PartitionHeap.Account heap;
    private final Supplier<List<String>> waitingForHeap;
    private final int number;
    private final BatchQueue batches;
    private final AwaitedSlides awaited;
    private final SenderWatch senders;
    private final LongSupplier closedThrough;
    private final LongSupplier finalThrough;
    private final Map<Long, Long> closedBeforeJoin;
    private final long closedAtStart;
    private ControlState state;
    private StreamEntry stream;
    private List<Terms> terms;
    private long blocksFloor;
    private long knownClosed;
    private long followedVersion = -1;
    private List<String> hosts = List.of();
    private long holdSlides;
    private int bytesPerKey;
    private int priority;
    private boolean toldOfHold;
    private long unreadUntilMs = Long.MIN_VALUE;
    private long nextNoticeMs = Long.MIN_VALUE;

    ClusterContext(
            Links links,
            PartitionHeap.Account heap,
            Supplier<List<String>> waitingForHeap,
            ControlState state,
            StreamEntry stream,
            int number,
            BatchQueue batches,
            SenderWatch senders,
            LongSupplier closedThrough,
            LongSupplier finalThrough,
            Map<Long, Long> closedBeforeJoin) {
        this.closedBeforeJoin = closedBeforeJoin;
        this.closedThrough = closedThrough;
        this.finalThrough = finalThrough;
        this.batches = batches;
        this.awaited = new AwaitedSlides(links.platform().clock(), links.peers()::heardThroughMs);
        this.senders = senders;
        this.heap = heap;
        this.waitingForHeap = waitingForHeap;
        this.number = number;
        this.links = links;
        this.state = state;
        this.stream = stream;
        this.terms = stream.terms();
        this.blocksFloor = state.startedStream(stream.id())
                .map(started -> started.blocks().floor())
                .orElse(Objects.requireNonNull(stream.start()).origin());
        this.knownClosed = knownClosed();
        this.closedAtStart = knownClosed;
    }

    void update(ControlState newer) {
        if (newer.version() > state.version()) {
            newer.startedStream(stream.id()).ifPresent(current -> {
                state = newer;
                stream = current.entry();
                terms = stream.terms();
                blocksFloor = current.blocks().floor();
                knownClosed = knownClosed();
            });
        }
    }

    long blocksFloor() {
        return blocksFloor;
    }

    StreamEntry stream() {
        return stream;
    }

    /** Whether the replica has yet to close a slide that was closed before it started. */
    boolean isBehindItsStart() {
        return closedThrough.getAsLong() < Math.min(closedAtStart, knownClosed);
    }

    /** Whether the replica could still change a slide that was closed before. True of a leader only if every disk went back. */
    boolean hasLostSlides() {
        return closedThrough.getAsLong() < knownClosed && finalThrough.getAsLong() < knownClosed;
    }

    /**
     * A wall clock does not overtake the batches that wait, or a busy leader would call them late. With no clock a partition
     * decides nothing, so it cannot close a lost slide again with fewer readings.
     */
    @Override
    public long clockMs() {
        return hasLostSlides()
                ? ClusterClock.UNKNOWN
                : state.clockMs(stream, links.clock().atMs(batches.takenBeforeMs()));
    }

    AwaitedSlides awaited() {
        return awaited;
    }

    @Override
    public boolean expectsLatecomers(long slide) {
        return awaited.expects(slide);
    }

    @Override
    public boolean isHeldUp(long slide, boolean takesBacklog) {
        return awaited.contains(slide, takesBacklog);
    }

    /** A worker runs on while the main loop is stuck, and that is where notices arrive. */
    @Override
    public boolean mayHaveUnreadNotice(long slide, boolean takesBacklog, long ripeForMs) {
        long nowMs = links.platform().clock().monotonicMs();
        if (!links.peers().isListening()) {
            unreadUntilMs = nowMs + AwaitedSlides.UNREAD_LASTS_MS;
        }
        // One that was paused too, or did not lead, had no chance to note that.
        if (nowMs >= unreadUntilMs && !links.peers().lackedMajorityWithin(AwaitedSlides.UNREAD_LASTS_MS)) {
            return false;
        }
        // A new stall casts no doubt on what was known before it, or repeated ones would stop every close.
        return links.peers().heardThroughMs() < nowMs - ripeForMs || !awaited.hasSurelyLapsed(slide, takesBacklog);
    }

    @Override
    public SenderProgress senders() {
        return senders.progress();
    }

    @Override
    public void followSenders(Runnable onChange) {
        senders.follow(onChange);
        awaited.follow(() -> senders.loop().execute(onChange));
    }

    @Override
    public int entryVersion() {
        return links.peers().level().value() >= Release.SECOND_LEVEL ? Formats.VERSION : Formats.FIRST_LEVELS_VERSION;
    }

    @Override
    public void refusedForRoom() {
        awaited.noteFull();
    }

    @Override
    public long givenUpThrough() {
        return state.map().backups().givenUpThrough(stream.id());
    }

    @Override
    public boolean isAwaitedAfterStop(long slide) {
        return state.map().backups().doubts().stream()
                .anyMatch(doubt -> doubt.subject() == stream.id() && doubt.awaited() && doubt.covers(slide));
    }

    @Override
    public long sealedThrough() {
        return state.manualClock(stream.id()).sealed();
    }

    @Override
    public boolean wallClock() {
        return stream.definition().wallClock();
    }

    @Override
    public List<Terms> terms() {
        return terms;
    }

    @Override
    public List<Column> nullable() {
        return stream.schema().nullable();
    }

    @Override
    public long floor() {
        followMap();
        return blocksFloor - holdSlides;
    }

    @Override
    public Room room(int keys) {
        followMap();
        PartitionHeap.Amount most = heap.allowance(takers());
        Room room = Room.within(stream.schema(), most.bytes(), keys, most.keyBytes() / bytesPerKey);
        OptionalLong toArrive = heap.bytesToArriveAt(hosts);
        return toArrive.isEmpty()
                ? room
                : room.spillingFor(Room.within(stream.schema(), toArrive.getAsLong(), keys, 0));
    }

    @Override
    public long shareOfFreeBytes() {
        followMap();
        return heap.shareOfFreeBytes(takers());
    }

    @Override
    public void holds(@Nullable Hold hold) {
        long nowMs = links.platform().clock().monotonicMs();
        if (toldOfHold != (hold != null) || (toldOfHold && nowMs >= nextNoticeMs)) {
            toldOfHold = hold != null;
            nextNoticeMs = nowMs + HeldSlides.NOTICE_GAP_MS;
            // One that is lost is followed by the next, or lapses.
            links.platform()
                    .mainLoop()
                    .when(
                            links.leaders()
                                    .call(
                                            ControlCalls.GROUP,
                                            state.map().control().replicas(),
                                            HeldSlides.NOTICE_GAP_MS,
                                            HeldSlides.NOTICE,
                                            new HeldSlides.Notice(stream.id(), number, hold)),
                            _ -> {},
                            Async::expected);
        }
    }

    /** Charges the replica's present size. */
    void hold(long bytes, int keys) {
        followMap();
        heap.hold(new PartitionHeap.Amount(bytes, (long) keys * bytesPerKey));
    }

    /** For a derived stream: a node that has no room for so much more of it, or null. */
    @Nullable
    String hostWithoutRoom(long moreBytes) {
        followMap();
        return heap.hostWithoutRoom(takers(), moreBytes, priority);
    }

    long keyBytes() {
        return heap.held().keyBytes();
    }

    void close() {
        heap.close();
    }

    private long knownClosed() {
        return stream.partition(number)
                .map(entry -> state.knownClosed(stream, entry, closedBeforeJoin))
                .orElse(Long.MIN_VALUE);
    }

    private void followMap() {
        ClusterMap map = state.map();
        if (followedVersion == map.version()) {
            return;
        }
        followedVersion = map.version();
        hosts = stream.partition(number)
                .map(entry -> List.copyOf(entry.placement().hosts()))
                .orElse(List.of());
        List<KeyedPlan> keyed = map.tasksOf(stream.id()).stream()
                .filter(task -> !task.retired() && (!task.oneOff() || stream.oneOff()))
                .flatMap(task -> Stream.ofNullable(task.plan().keyed()))
                .toList();
        bytesPerKey = KeyPrice.bytesOf(stream.schema(), keyed);
        priority = map.tasksOf(stream.id()).stream()
                .filter(task -> !task.backfills() || stream.derived())
                .mapToInt(TaskEntry::priority)
                .max()
                .orElse(0);
        // A replica whose operators lag, or start from a checkpoint, holds blocks past the floor, whose key ids should
        // still be good. Half a window behind, it does better to start afresh.
        long longestWindow =
                keyed.stream().mapToLong(KeyedPlan::longestWindowSeconds).max().orElse(0);
        holdSlides = Math.min(Feed.MAX_HOLD_SLIDES, longestWindow / 2);
    }

    @Override
    public List<Integer> partitionsAfter(long slide) {
        return stream.partitions().stream()
                .filter(partition -> !partition.pending() && partition.through() > slide)
                .map(PartitionEntry::number)
                .toList();
    }

    @Override
    public CompletableFuture<byte[]> borrow(int partition, byte[] request) {
        return askLeader(partition, PartitionCalls.LEND, request);
    }

    @Override
    public CompletableFuture<RollCall.Answer> callRoll(int partition, RollCall call) {
        return askLeader(partition, PartitionCalls.ROLL, call);
    }

    @Override
    public long closedEverywhere() {
        return Math.max(blocksFloor, knownClosed);
    }

    @Override
    public long fence() {
        return stream.partition(number).map(PartitionEntry::through).orElse(PartitionEntry.UNDECIDED);
    }

    @Override
    public List<Integer> heirs() {
        return stream.partition(number).stream()
                .flatMap(own -> stream.partitions().stream()
                        .filter(other -> other.number() > number && own.keys().contains(other.keys())))
                .map(PartitionEntry::number)
                .toList();
    }

    private <Q, A> CompletableFuture<A> askLeader(int partition, Method<Q, A> method, Q request) {
        List<String> replicas = state.map().replicasOf(FeedId.blocks(stream.id(), partition));
        if (replicas.isEmpty()) {
            return Async.unavailable("partition " + partition + " is gone");
        }
        return links.leaders()
                .call(stream.groupOf(partition), replicas, PEER_PATIENCE_MS, method, request)
                .thenApply(Leaders.Reply::value);
    }

    /** A replica that takes no entries has no say in their size, like one that is down. */
    private List<String> takers() {
        List<String> waiting = waitingForHeap.get();
        return waiting.isEmpty()
                ? hosts
                : hosts.stream().filter(host -> !waiting.contains(host)).toList();
    }
}
