package io.surety.dataflow.host;

import io.surety.mesh.Nudge;
import io.surety.operators.graph.Grant;
import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Start;
import io.surety.operators.keyed.OutOfRoomException;
import io.surety.operators.rows.ViewTooLargeException;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one operator at one replica: starts it, gives it turns, pulls its inputs, charges its heap and saves its
 * checkpoints. All its state is derived. So when it throws or outgrows the heap, it is dropped, and another is started
 * later. Used on its loop.
 */
public final class OperatorHost<O extends Operator> {
    private final Hosting node;
    private final Loop loop;
    private final Job job;
    private final Site<O> site;
    private final Nudge turn;
    private final Lacks.Note lack;
    private volatile OperatorHeap.Part heap;
    private volatile Guards.Guard guard;
    private @Nullable CheckpointFile checkpoints;
    private @Nullable Run<O> run;
    private long position;
    private boolean ignoresCheckpoint;
    private boolean busy;
    private boolean deleted;

    private record Run<O>(O operator, Edges edges) {}

    /**
     * Nothing runs until it is woken. Any loop may call.
     *
     * @param turns queues a turn on the loop. At most one is ever queued.
     * @param claim the parts on this node that have the same one stop and start together for want of heap
     */
    public OperatorHost(Hosting node, Loop loop, Executor turns, Job job, String claim, Site<O> site) {
        this.node = node;
        this.loop = loop;
        this.job = job;
        this.site = site;
        this.position = job.first();
        this.turn = new Nudge(
                task -> {
                    busy = true;
                    turns.execute(task);
                },
                this::takeTurn);
        this.lack = node.lacks().note(job.ownerId());
        this.guard = node.guards().guard(job.ownerId(), job.work());
        this.heap = node.heap().join(claim, loop, this::heapChanged);
    }

    public void keepCheckpointsIn(CheckpointFile file) {
        checkpoints = file;
    }

    /**
     * Called with each new control state. An operator that has thrown is tried again when it is next woken.
     *
     * @param state what a shortage of heap calls the operator's state
     */
    public void update(String state, int priority) {
        if (guard.mayRetry()) {
            dropIfStopped();
            guard = node.guards().guard(job.ownerId(), job.work());
            ignoreCheckpoint();
        }
        heap.describe(state, priority);
    }

    /** Charges the operator to another claim from now on. */
    public void moveTo(String claim) {
        heap.leave();
        heap = node.heap().join(claim, loop, this::heapChanged);
        heapChanged();
    }

    public void wake() {
        turn.run();
    }

    /** Drops the operator. The next one makes the slides past this one. */
    public void restartAt(long slide) {
        drop();
        position = slide;
    }

    /** The next operator loads its state from its inputs. */
    public void ignoreCheckpoint() {
        ignoresCheckpoint = true;
    }

    public long position() {
        return run == null ? position : run.operator.position();
    }

    /** Puts a question to the operator. While that is stopped, the caller is told to try another replica. */
    public <T> T ask(Function<O, T> question) {
        return guard.answer(() -> {
            if (deleted || heap.isStopped()) {
                throw SuretyException.unavailable(deleted ? job.work() + " left this node" : heap.shortage());
            }
            return question.apply(started().operator);
        });
    }

    /** Gives the operator news and a turn, unless it is stopped. */
    public void tell(Consumer<O> news) {
        if (!deleted && !heap.isStopped()) {
            guard.run(() -> news.accept(started().operator));
            wake();
        }
    }

    /** For the timers and replies of an operator that is being started, so that an exception in those stops only it. */
    public Loop guarded(Loop own) {
        return guard.over(own);
    }

    public Optional<O> running() {
        return isStopped() ? Optional.empty() : Optional.ofNullable(run).map(Run::operator);
    }

    public boolean isStopped() {
        return guard.isStopped() || heap.isStopped();
    }

    /** Null unless it is stopped for want of heap. Any loop may call. */
    public @Nullable String shortage() {
        return heap.isStopped() ? heap.shortage() : null;
    }

    /** What it holds, or what it held when it was stopped. */
    public long wantedBytes() {
        return heap.wantedBytes();
    }

    public void delete() {
        deleted = true;
        lack.set(null);
        drop();
        heap.leave();
        if (checkpoints != null) {
            checkpoints.delete();
        }
    }

    /** Whether it waits for a turn. */
    boolean isBusy() {
        return busy;
    }

    Optional<Edges> edges() {
        return Optional.ofNullable(run).map(Run::edges);
    }

    private void takeTurn() {
        busy = false;
        boolean more = !deleted && !heap.isStopped() && guard.step(this::step);
        dropIfStopped();
        if (more) {
            wake();
        }
    }

    private boolean step() {
        if (!site.mayRun()) {
            return false;
        }
        try {
            // Not in the turn that made a slide, which goes before other operators' slides.
            running().ifPresent(this::maybeSave);
            Run<O> current = started();
            O operator = current.operator;

            boolean more = operator.advance(current.edges, site::emit);
            if (!heap.hold(operator.heapBytes() + current.edges.heapBytes())) {
                return false;
            }
            if (!more) {
                maybeSave(operator);
            }
            return more;
        } catch (OutOfRoomException | ViewTooLargeException refused) {
            return false;
        } catch (MissingSlidesException hole) {
            site.metHole();
            return false;
        }
    }

    private void maybeSave(O operator) {
        if (checkpoints != null) {
            checkpoints.maybeSave(operator);
        }
    }

    private Run<O> started() {
        if (run == null) {
            byte[] checkpoint = checkpoints == null || ignoresCheckpoint ? null : checkpoints.read();
            ignoresCheckpoint = false;
            Grant forEdges = bytes -> heap.hold(bytes + (run == null ? 0 : run.operator.heapBytes()));
            // Without the checkpoint, which would stay on the heap.
            Edges edges = new Edges(site, new Start(job.first(), position, job.keys(), null, forEdges), turn);
            Grant forOperator = bytes -> heap.hold(bytes + edges.heapBytes());
            run = new Run<>(site.start(new Start(job.first(), position, job.keys(), checkpoint, forOperator)), edges);
        }
        return run;
    }

    private void heapChanged() {
        String shortage = deleted || !site.isNeeded() ? null : shortage();
        lack.set(shortage == null ? null : Lacks.HEAP + shortage);
        dropIfStopped();
        wake();
    }

    private void dropIfStopped() {
        if (!deleted && isStopped()) {
            drop();
            site.stopped();
        }
    }

    private void drop() {
        Run<O> dropped = run;
        position = position();
        run = null;
        if (dropped != null) {
            dropped.edges.close();
            dropped.operator.stop();
        }
        heap.hold(0);
    }
}
