package io.surety.dataflow.host;

import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Start;
import io.surety.platform.Loop;
import io.surety.protocol.bytes.ByteReader;
import io.surety.query.graph.History;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An operator that runs beside a partition and writes a feed. Its replicas write the same bytes, so one that cannot go on
 * from where it is starts afresh at the slide that its peers are known to hold, and copies what lies between.
 */
public final class FeedPart
        implements Site<Operator>, Feed.Owner, OutputCopier.Producer, Pacer.Producer, Examination.Subject {
    /** A restart then replays about a twentieth of what a load would read. */
    private static final int CHECKPOINTS_PER_WINDOW = 24;

    private final Hosting node;
    private final Job job;
    private final LocalBlocks partition;
    private final Wiring wiring;
    private final Feed feed;
    private final Pacer pacer;
    private final OutputCopier copier;
    private final OutputGate gate;
    private final CheckpointFile checkpoints;
    private final OperatorHost<Operator> host;
    private final Examination examination;
    private final Lacks.Note dispute;
    private volatile Duty duty;
    private Copiers copiers = new Copiers();
    private long startedAt;
    private long lastSafe = Long.MIN_VALUE;
    private boolean caughtUp;
    private boolean drewLevel;
    private boolean restoring;
    private boolean metHole;
    private boolean deleted;

    /** The only replica that computed in an overload, until this one has loaded again or that one has failed. */
    private @Nullable String soleSource;

    private boolean standsIn;

    /** Why it computes no more in this run. */
    private @Nullable String outvoted;

    /** Why it computes nothing for now. */
    private @Nullable String disputed;

    /** Nothing runs before the first {@link #update}. */
    public FeedPart(
            Hosting node, PartLoop loop, FeedId id, Job job, LocalBlocks partition, Wiring wiring, Duty firstDuty) {
        this.node = node;
        this.job = job;
        this.partition = partition;
        this.wiring = wiring;
        this.duty = firstDuty;
        this.pacer = new Pacer(loop, job.ownerId(), this);
        this.host = new OperatorHost<>(node, loop, pacer::queue, job, claim(), this);
        // A replica that is slow to answer its copiers passes for stuck, and they would all compute again.
        Loop feedLoop = loop.forWorkWhile(new Work.Task(job.ownerId()), () -> !duty.lightened());
        this.feed = node.feeds().open(id, feedLoop, loop.upkeep(), loop.history(), this);
        this.copier = new OutputCopier(node, feedLoop, id, this);
        this.gate = new OutputGate(node, feedLoop, feed, this::wake);
        this.checkpoints = CheckpointFile.beside(
                feed,
                "operators",
                node.links().platform(),
                loop.upkeep(),
                history().slides() / CHECKPOINTS_PER_WINDOW,
                saved -> new ByteReader(saved).getSigned());
        host.keepCheckpointsIn(checkpoints);
        this.examination = new Examination(node.links().platform(), loop.upkeep(), id, job.work(), this);
        this.dispute = node.lacks().note(job.ownerId());
        node.crossCheck().add(examination);
        startAt(resumePoint());
    }

    public Feed feed() {
        return feed;
    }

    /** Takes its duty, and the copiers of all parts at this replica. */
    public void update(Duty ordered, Copiers beside) {
        Duty newer = outvoted == null ? ordered : ordered.storing(peers());
        copiers = beside;
        boolean promoted = duty.pending() && !newer.pending();
        duty = newer;
        if (promoted) {
            host.moveTo(claim());
        }
        restoring = !newer.lightened() && (copier.copying() || (restoring && !caughtUp));
        watchSoleSource();
        followSafeMark();
        copier.update(newer, finished() ? List.of() : newer.copiesFrom(), beside);
        if (copier.copying()) {
            gate.idle();
            startAt(Math.max(position(), resumePoint()));
        }
        pacer.review();
        host.update(job.work(), newer.pending() ? Integer.MIN_VALUE : newer.priority());
        wake();
    }

    /** For when the partition's key table has been replaced. */
    public void restart() {
        examination.forget();
        startAt(resumePoint());
        wake();
    }

    /** A restart from the checkpoint must expire the blocks that it counts, until it is too old to be of use. */
    public long blocksKeptAfter() {
        long saved = Math.min(position(), checkpoints.slide());
        return finished()
                        || wiring.local() == null
                        || position() - saved > history().slides() / 2
                ? blocksNeededAfter()
                : history().readsAfter(saved);
    }

    public @Nullable String shortage() {
        return duty.pending() || finished() ? null : host.shortage();
    }

    /** Why this replica is not yet current, or null. */
    public @Nullable String waitingFor(String name) {
        if (outvoted != null || disputed != null) {
            return outvoted != null ? outvoted : disputed;
        }
        if (duty.pending()) {
            return null;
        }
        if (copier.copying() || host.isStopped() || gate.isShut()) {
            return feed.waitingFor();
        }
        // Results that withhold rows go on through a hold, and leave this partition behind. A child may start later.
        boolean held = position() >= partition.closedThrough() && partition.isCurrent() && !peersAreAhead();
        // It may begin at the newest slide with nothing loaded: after a restart, after copying, or ahead of a hold.
        boolean loading = (restoring || isLoading() || position() > partition.closedThrough()) && host.isBusy();
        caughtUp |= finished()
                || (!loading
                        && host.edges()
                                .filter(edges -> held || edges.endAt(position()))
                                .isPresent());
        if (isWarming()) {
            return null;
        }
        return caughtUp ? feed.waitingFor() : "loading the window of " + name + " at " + feed.id();
    }

    /** Whether it is outvoted or disputed, which no wait mends. */
    public boolean isInDispute() {
        return outvoted != null || disputed != null;
    }

    /** Whether it has been as far as its peers, whatever is still before them all. */
    public boolean hasDrawnLevel() {
        Mark mark = node.directory().mark(feed.id());
        // A restart begins at the safe mark, with its window yet to load.
        drewLevel |= mark != null && (mark.safe() <= job.first() || (!isLoading() && !peersAreAhead()));
        return drewLevel;
    }

    /** Whether it has stopped copying, and could not yet stand in for its peers. Its node serves meanwhile. */
    public boolean isWarming() {
        return restoring && !caughtUp && !copier.copying() && !host.isStopped() && !duty.pending();
    }

    public void delete() {
        host.delete();
        copier.stop();
        gate.idle();
        deleted = true;
        node.crossCheck().remove(examination);
        dispute.set(null);
        feed.delete();
    }

    @Override
    public void outvoted(long agreedThrough, @Nullable String why) {
        if (!deleted) {
            outvoted = outvoted == null ? why : outvoted;
            feed.log().cutAfter(agreedThrough);
            checkpoints.clear();
            startAt(resumePoint());
            update(duty, copiers);
        }
    }

    @Override
    public void disputed(@Nullable String why) {
        if (!deleted) {
            disputed = why;
            dispute.set(
                    why == null
                            ? null
                            : "two replicas that differ on " + feed.id() + "; their nodes' status says more");
            wake();
        }
    }

    @Override
    public void differs(Difference difference) {
        node.crossCheck().differs(feed.id(), difference);
    }

    /** Whether what it has computed is to be forgotten. */
    public boolean isOutvoted() {
        return outvoted != null;
    }

    @Override
    public void wake() {
        if (!copier.copying()) {
            pacer.review();
            host.wake();
        }
    }

    @Override
    public long position() {
        return host.position();
    }

    @Override
    public boolean caughtUp() {
        return caughtUp;
    }

    @Override
    public boolean isLoadedFor(long after) {
        return !copier.copying() && (caughtUp || (!isLoading() && position() >= after));
    }

    @Override
    public void copied(Span copy) {
        startAt(copy.through());
        feed.append(copy);
        examine(copy, false);
    }

    @Override
    public long writtenThrough() {
        // A task can start after the last slide of a partition that is being split.
        return Math.min(position(), duty.through());
    }

    /** No result waits for a child that is being prepared, a replica in transit, or one that had only been copying. */
    @Override
    public boolean isSpare() {
        return duty.pending() || (((restoring && !standsIn) || duty.inTransit()) && !caughtUp);
    }

    @Override
    public boolean isLoading() {
        return position() == startedAt;
    }

    /** The work that no reader waits for gives way, even if it has slipped past one close, but not so far as to fall further behind. */
    @Override
    public boolean standsBy() {
        boolean awaited =
                duty.first() && host.running().map(Operator::isAwaited).orElse(true);
        return !awaited && partition.closedThrough() <= position() + 2;
    }

    @Override
    public boolean isAhead() {
        return wiring.local() != null && partition.closedThrough() == position() && !partition.hasClosedEarly();
    }

    @Override
    public Operator start(Start start) {
        return wiring.operator().apply(start);
    }

    @Override
    public Inlet open(int edge, Start start, Runnable onInput) {
        return wiring.inlets().open(edge, start, onInput);
    }

    @Override
    public BlockSource blocks() {
        return partition.blocks();
    }

    @Override
    public long closedThrough() {
        return partition.closedThrough();
    }

    @Override
    public void emit(Span slides) {
        caughtUp = caughtUp
                || (slides.through() >= partition.closedThrough()
                        && !host.edges().orElseThrow().allReachPast(slides.through()));
        drewLevel = drewLevel || hasDrawnLevel();
        feed.append(slides);
        examine(slides, true);
        Milestone.ROWS_MADE.passed(node.links(), feed.id(), slides.through());
    }

    @Override
    public boolean mayRun() {
        if (copier.copying() || disputed != null) {
            return false;
        }
        if (finished()) {
            gate.idle();
            host.restartAt(position());
            return false;
        }
        if (metHole && partition.isRefilling()) {
            // It would load its window again for each piece that came.
            return false;
        }
        metHole = false;
        if (peersAreAhead()
                && (keysMayBeRecycled()
                        || host.edges().filter(Edges::areBelowAFloor).isPresent())) {
            startAt(resumePoint());
        }
        if (olderBlocks().orElse(Long.MAX_VALUE) < partition.floor()) {
            restart();
            host.ignoreCheckpoint();
        }
        // If so, this node's marks are older than its partition. Newer ones will wake this, and move it on.
        return !keysMayBeRecycled() && gate.admits(position(), partition.closedThrough());
    }

    @Override
    public boolean isNeeded() {
        return !duty.pending() && !finished();
    }

    /** A hole above the floor is being repaired, and the repair wakes this again. */
    @Override
    public void metHole() {
        metHole = true;
        if (peersAreAhead()) {
            restart();
        } else if (olderBlocks().isPresent()) {
            restart();
            host.ignoreCheckpoint();
        }
    }

    @Override
    public void stopped() {
        startAt(resumePoint());
    }

    /** Nobody reads the rows of a child that is being prepared. */
    private void examine(Span slides, boolean computed) {
        if (!duty.pending()) {
            examination.note(slides, computed);
        }
    }

    private List<String> peers() {
        return node.directory().replicas(feed.id()).stream()
                .filter(peer -> !peer.equals(node.links().self()))
                .toList();
    }

    /** Loading in the background can take minutes on a busy node, and without that replica results wait for it. */
    private void watchSoleSource() {
        if (!restoring) {
            boolean sole =
                    duty.lightened() && !duty.stores() && !duty.copiesFrom().isEmpty();
            soleSource = sole ? duty.copiesFrom().getFirst() : null;
            standsIn = false;
        } else if (soleSource != null && !node.links().peers().reachable(soleSource)) {
            soleSource = null;
            standsIn = true;
        }
    }

    /** A mark goes back only where no disk has those slides. */
    private void followSafeMark() {
        Mark mark = node.directory().mark(feed.id());
        if (mark != null) {
            if (mark.safe() < lastSafe && resumePoint() < writtenThrough()) {
                startAt(resumePoint());
                checkpoints.clear();
                examination.forget();
            }
            lastSafe = mark.safe();
        }
    }

    private OptionalLong olderBlocks() {
        return host.running().map(Operator::readsOlderBlocksAfter).orElseGet(OptionalLong::empty);
    }

    private boolean peersAreAhead() {
        Mark mark = node.directory().mark(feed.id());
        return mark != null && position() < mark.safe();
    }

    private boolean keysMayBeRecycled() {
        return Math.max(partition.origin(), blocksNeededAfter()) < partition.floor();
    }

    /** The first slide follows no other, and the blocks of the window before it may be gone. */
    private long blocksNeededAfter() {
        return finished() || wiring.local() == null
                ? Long.MAX_VALUE
                : Math.min(position(), history().readsAfter(Math.max(position(), job.first() + 1)));
    }

    private History history() {
        return Objects.requireNonNullElse(wiring.local(), History.NONE);
    }

    /** Whether the partition was split, and has made all the slides that are its to make. */
    private boolean finished() {
        return position() >= duty.through();
    }

    private long resumePoint() {
        Mark mark = node.directory().mark(feed.id());
        return feed.log().heldThrough(mark == null ? job.first() : mark.safe());
    }

    /** A child that is being prepared has a claim of its own, which gives way to all that is running. */
    private String claim() {
        return job.ownerId() + (duty.pending() ? " pending" : "");
    }

    private void startAt(long slide) {
        host.restartAt(slide);
        startedAt = slide;
        caughtUp = false;
    }
}
