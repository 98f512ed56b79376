package io.surety.cluster.partition;

import io.surety.cluster.services.CheckpointFile;
import io.surety.cluster.services.Guards;
import io.surety.cluster.services.Milestone;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.OperatorHeap;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.services.Slices;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import io.surety.ingest.Partition;
import io.surety.mesh.Async;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.OutOfRoomException;
import io.surety.platform.Loop;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task's keyed operators at one replica of a partition: blocks and decided globals in, row changes out. Its
 * state is all derived, so when it cannot go on it starts afresh from the slide that peers are known to hold.
 */
final class RowProducer implements Feed.Owner, RowCopier.Producer, RowPacer.Producer {
    /** A restart then replays about a twentieth of what a load would read. */
    private static final int CHECKPOINTS_PER_WINDOW = 24;

    private final NodeServices services;
    private final PartLoop loop;
    private final Loop taskLoop;
    private final Partition partition;
    private final long origin;
    private final TaskEntry task;
    private final long windowSeconds;
    private final Feed rows;
    private final BasePreview preview;
    private final RowReports reports;
    private final RowPacer pacer;
    private final Slices slices;
    private final CheckpointFile checkpoints;
    private final long start;
    private OperatorHeap.Part heap;
    private PartitionEntry entry;
    private final RowCopier copier;
    private volatile boolean lightened;
    private boolean restoring;
    private RowRun run;
    private Guards.Guard guard;
    private boolean deleted;

    RowProducer(
            NodeServices services,
            PartLoop loop,
            Partition partition,
            StreamEntry stream,
            PartitionEntry entry,
            TaskEntry task) {
        this.services = services;
        this.loop = loop;
        Work work = new Work.Task(task.id());
        this.taskLoop = loop.forWork(work);
        this.partition = partition;
        this.origin = stream.originOf(entry);
        this.entry = entry;
        this.start = entry.rowsStart(task);
        this.task = task;
        this.heap = joinHeap();
        this.guard = newGuard();
        this.windowSeconds = Objects.requireNonNull(task.plan().keyed()).longestWindowSeconds();
        // A replica that is slow to answer its copiers passes for stuck, and they would all compute again.
        Loop rowsLoop = loop.forWorkWhile(work, () -> !lightened);
        this.rows = services.feeds()
                .open(FeedId.rows(task.id(), entry.number()), rowsLoop, loop.upkeep(), loop.history(), this);
        this.run = new RowRun(task, start, resumePoint());
        this.preview = new BasePreview(taskLoop);
        this.reports = new RowReports(rows, partition, task, start);
        this.pacer = new RowPacer(loop, task.id(), this);
        this.slices = new Slices(pacer::queue, this::work);
        this.copier = new RowCopier(services, rowsLoop, rows.id(), this);
        this.checkpoints = new CheckpointFile(
                services.links().platform(),
                loop.upkeep(),
                rows.sideFile("operators"),
                windowSeconds / CHECKPOINTS_PER_WINDOW);
        checkpoints.dropIfPast(rows.inheritedThrough(), KeyedOperators::slideOf);
        byte[] checkpoint = checkpoints.read();
        if (checkpoint != null) {
            checkpoints.restoredAt(KeyedOperators.slideOf(checkpoint));
        }
    }

    void update(PartitionEntry newer, ClusterMap map) {
        boolean promoted = entry.pending() && !newer.pending();
        entry = newer;
        int priority = map.task(task.id()).orElse(task).definition().contract().priority();
        if (promoted) {
            heap.leave();
            heap = joinHeap();
            heapChanged();
        }
        if (guard.mayRetry()) {
            guard = newGuard();
            restart();
            run.ignoresCheckpoint = true;
        }
        heap.describe("the groups of " + task.name(), entry.pending() ? Integer.MIN_VALUE : priority);
        lightened = map.overload().lightens(task.id());
        restoring = !lightened && (copier.copying() || (restoring && !run.caughtUp));
        boolean stores = !entry.placement().computes(services.links().self());
        copier.update(lightened && !finished(), stores && !finished(), entry.placement());
        if (copier.copying()) {
            startRun(Math.max(run.position, resumePoint()));
        }
        pacer.review();
        wake();
    }

    @Override
    public void wake() {
        if (!copier.copying()) {
            slices.wake();
        }
    }

    @Override
    public long position() {
        return run.position;
    }

    @Override
    public boolean caughtUp() {
        return run.caughtUp;
    }

    @Override
    public void copied(Span copy) {
        startRun(copy.through());
        rows.append(copy);
    }

    void restart() {
        startRun(resumePoint());
        wake();
    }

    CompletableFuture<PartitionCalls.RowsReached> reached(long after, long limit) {
        return next(
                after,
                limit,
                changes -> reports.ofChanges(changes, limit),
                () -> rows.whenPast(after, held -> reports.ofFeed(after, held, limit)));
    }

    /** The next rows, for a reader who has all up to a slide. */
    CompletableFuture<Span> follow(long after, long limit) {
        return next(after, limit, Feed::withoutLargeValues, () -> rows.read(after, limit));
    }

    private <T> CompletableFuture<T> next(
            long after, long limit, Function<Span, T> fromChanges, Supplier<CompletableFuture<T>> fromFeed) {
        long result = task.resultAfter(after);
        return result <= limit && KeyedOperators.baseOf(task.plan(), start + 1, result) == result
                ? preview.answer(after, fromChanges, fromFeed)
                : fromFeed.get();
    }

    /** A restart from the checkpoint must expire the blocks that it counts, until it is too old to be of use. */
    long blocksKeptAfter() {
        long age = run.position - Math.min(run.position, checkpoints.slide());
        return finished() || age > windowSeconds / 2
                ? blocksNeededAfter()
                : task.resultThrough(run.position - age) - windowSeconds;
    }

    private long blocksNeededAfter() {
        // The first result follows no other, and the blocks of the window before it may be gone.
        long result = Math.max(task.resultThrough(run.position), task.resultAfter(start));
        return finished() ? Long.MAX_VALUE : result - windowSeconds;
    }

    @Override
    public long writtenThrough() {
        // A task can start after the last slide of a partition that is being split.
        return Math.min(run.position, entry.through());
    }

    @Nullable
    String shortage() {
        return heap.isStopped() && !entry.pending() && !finished() ? heap.shortage() : null;
    }

    @Nullable
    String waitingFor() {
        if (entry.pending()) {
            return null;
        }
        if (copier.copying() || guard.isStopped() || heap.isStopped()) {
            return rows.waitingFor();
        }
        Mark decided = services.control().mark(FeedId.globals(task.id()));
        boolean behind = decided != null && run.position < decided.safe();
        boolean level = !behind && run.position == run.globals.through();
        // Results that withhold rows go on through a hold, and leave this partition behind. A child may start later.
        boolean held = run.position >= partition.closedThrough()
                && partition.group().status().waitingFor() == null;
        run.caughtUp |= finished() || (run.operators != null && (level || held));
        return run.caughtUp ? rows.waitingFor() : "loading the window of " + task.name() + " at " + rows.id();
    }

    void delete() {
        deleted = true;
        heap.leave();
        copier.stop();
        checkpoints.delete();
        rows.delete();
    }

    /** No result waits for a child that is being prepared, a replica in transit, or one that an overload had left idle. */
    @Override
    public boolean isSpare() {
        boolean inTransit = entry.placement().inTransitAt(services.links().self());
        return entry.pending() || ((restoring || inTransit) && !run.caughtUp);
    }

    @Override
    public boolean isLoading() {
        return run.position == run.from;
    }

    /** Readers wait at a partition's first replica, and not for a base. The rest gives way, but not so far as to fall behind. */
    @Override
    public boolean standsBy() {
        boolean first =
                entry.placement().replicas().getFirst().equals(services.links().self());
        return (!first || preview.slide() > run.position) && partition.closedThrough() <= run.position + 1;
    }

    /** Whether the partition was split, and has made all the rows that are its to make. */
    private boolean finished() {
        return run.position >= entry.through();
    }

    private long resumePoint() {
        Mark mark = services.control().mark(rows.id());
        return rows.log().heldThrough(mark == null ? start : mark.safe());
    }

    /** A child that is being prepared has a claim of its own, which gives way to all that is running. */
    private OperatorHeap.Part joinHeap() {
        return services.operatorHeap().join(task.id() + (entry.pending() ? " pending" : ""), loop, this::heapChanged);
    }

    private Guards.Guard newGuard() {
        return services.guards().guard(task.id(), "the groups of " + task.name());
    }

    private void heapChanged() {
        if (!deleted && heap.isStopped()) {
            startRun(run.position);
        }
        wake();
    }

    private void startRun(long position) {
        run = new RowRun(task, start, position);
        heap.hold(0);
    }

    private boolean work() {
        boolean more = guard.step(this::step);
        if (guard.isStopped() && !deleted) {
            startRun(resumePoint());
        }
        return more;
    }

    private boolean step() {
        if (deleted || heap.isStopped() || copier.copying()) {
            return false;
        }
        if (finished()) {
            run.operators = null;
            heap.hold(0);
            return false;
        }
        if (inputsAreGone(false)) {
            startRun(resumePoint());
        }
        if (run.checkpointNeedsKeysBelow(partition.floor())) {
            restart();
            run.ignoresCheckpoint = true;
        }
        if (keysMayBeRecycled()) {
            // This node's marks are older than its partition. Newer ones will wake this, and move it on.
            return false;
        }
        try {
            boolean more = advance(run);
            return heap.hold(run.operators == null ? 0 : run.operators.heapBytes()) && more;
        } catch (OutOfRoomException stopped) {
            startRun(run.position);
            return false;
        } catch (MissingSlidesException hole) {
            // A hole above the floor is being repaired, and the repair wakes this again.
            if (inputsAreGone(true)) {
                restart();
            } else if (run.operators != null && run.operators.needsOlderBlocks()) {
                restart();
                run.ignoresCheckpoint = true;
            }
            return false;
        }
    }

    private boolean inputsAreGone(boolean blockIsMissing) {
        Mark globals = services.control().mark(FeedId.globals(task.id()));
        Mark rowsMark = services.control().mark(rows.id());
        if (globals == null || rowsMark == null || run.position >= rowsMark.safe()) {
            return false;
        }
        return blockIsMissing || run.globalsNeededAfter() < globals.floor() || keysMayBeRecycled();
    }

    private boolean keysMayBeRecycled() {
        return Math.max(origin, blocksNeededAfter()) < partition.floor();
    }

    private boolean advance(RowRun current) {
        KeyedOperators operators = current.operators;
        if (operators == null || current.position == current.globals.through()) {
            pullGlobals(current);
        }
        if (operators == null || partition.closedThrough() < current.position) {
            return false;
        }
        long limit = Math.min(current.globals.through(), partition.closedThrough());
        if (limit == current.position) {
            return operators.prepare();
        }
        Span changes = operators.advance(current.globals.slice(current.position, limit));
        preview.offer(operators.changesAtBase());
        if (changes.through() > current.position) {
            current.position = changes.through();
            current.caughtUp |=
                    current.position == current.globals.through() && current.position == partition.closedThrough();
            rows.append(changes);
            Milestone.ROWS_MADE.passed(services, rows.id(), current.position);
            if (operators.canCheckpoint()) {
                checkpoints.maybeSave(current.position, operators::heapBytes, operators::checkpoint);
            }
        }
        return true;
    }

    private void pullGlobals(RowRun current) {
        if (current.operators == null && task.resultThrough(current.position) <= start) {
            start(current, List.of());
        }
        if (current.pulling) {
            return;
        }
        current.pulling = true;
        long after = current.globalsNeededAfter();
        long through = current.operators == null ? after + 1 : Long.MAX_VALUE;
        Async.insist(
                taskLoop,
                () -> !deleted && run == current && !finished(),
                () -> services.fanIn()
                        .decisions()
                        .readForPartition(
                                task.id(), after, through, entry.keys().from()),
                span -> {
                    current.pulling = false;
                    if (current.operators == null) {
                        guard.run(() -> start(current, span.items()));
                    } else {
                        current.globals = span;
                        Milestone.GLOBALS_RECEIVED.passed(services, rows.id(), span.through());
                    }
                    wake();
                });
    }

    private void start(RowRun current, List<Span.Item> lastGlobals) {
        byte[] checkpoint = current.ignoresCheckpoint ? null : checkpoints.read();
        current.startOperators(partition.blocks(), origin, lastGlobals, checkpoint)
                .growOnlyIf(bytes -> heap.hold(bytes));
    }
}
