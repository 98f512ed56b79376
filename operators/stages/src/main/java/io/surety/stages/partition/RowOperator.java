package io.surety.stages.partition;

import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.Input;
import io.surety.dataflow.Operator;
import io.surety.dataflow.Output;
import io.surety.dataflow.Quality;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.Urgency;
import io.surety.ingest.Partition;
import io.surety.mesh.Async;
import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.OutOfRoomException;
import io.surety.stages.shared.Milestone;
import io.surety.stages.shared.NodeServices;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One task's keyed operators at one replica of a partition: blocks and globals in, row changes out. */
final class RowOperator implements Operator {
    private final Context context;
    private final NodeServices services;
    private final RowStage stage;
    private final Partition partition;
    private final TaskEntry task;
    private final Output rows;
    private final Input globals;
    private final long from;

    private byte @Nullable [] checkpoint;
    private @Nullable KeyedOperators operators;

    /** Restored operators must first expire the blocks that their checkpoint counted, which are those past this slide. */
    private long expiresFrom = Long.MAX_VALUE;

    private long confirming = Long.MIN_VALUE;
    private long confirmed = Long.MIN_VALUE;

    /** What has been made from globals that may yet be replaced. */
    private @Nullable Span unconfirmed;

    private boolean caughtUp;

    RowOperator(Context context, NodeServices services, RowStage stage) {
        this.context = context;
        this.services = services;
        this.stage = stage;
        this.partition = stage.partition;
        this.task = stage.task;
        this.rows = stage.rows;
        this.from = rows.position();
        this.globals = context.input(this::readGlobals);
        this.checkpoint = context.checkpoint();
        if (checkpoint != null) {
            context.restoredAt(KeyedOperators.slideOf(checkpoint));
            expiresFrom = Math.max(stage.origin, KeyedOperators.slideOf(checkpoint) - stage.windowSeconds);
        }
    }

    /** The changes at the next slide, if they only wait for their globals to be decided. */
    @Nullable
    Span unconfirmed() {
        return unconfirmed == null || operators == null || unconfirmed.through() > position()
                ? unconfirmed
                : operators.changesAtBase();
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    @Override
    public long position() {
        return rows.position();
    }

    @Override
    public Urgency urgency() {
        if (stage.isSpare(caughtUp)) {
            // Only the window's load is paced. The slides that follow must be taken faster than they come.
            return position() == from ? Urgency.BACKGROUND : Urgency.SPARE;
        }
        if (!caughtUp) {
            return Urgency.LOADING;
        }
        // Readers wait at the first replica, and not for a base. The rest gives way, but not so far as to fall behind.
        boolean awaited = stage.isFirstReplica() && rows.feed().previewedThrough() <= position();
        return awaited || partition.closedThrough() > position() + 1 ? Urgency.AWAITED : Urgency.STANDBY;
    }

    @Override
    public long heapBytes() {
        return operators == null ? 0 : operators.heapBytes() + globals.heapBytes();
    }

    /** A checkpoint that is half a window old is of no more use. */
    @Override
    public long needsAfter(long saved) {
        boolean useful = saved <= position() && position() - saved <= stage.windowSeconds / 2;
        return useful ? task.resultThrough(saved) - stage.windowSeconds : blocksNeededAfter();
    }

    @Override
    public @Nullable Supplier<byte[]> checkpoint() {
        KeyedOperators current = operators;
        boolean atRest = current != null && position() > from && unconfirmed == null && current.canCheckpoint();
        return atRest && current != null ? current::checkpoint : null;
    }

    @Override
    public boolean advance() {
        if (rows.isFinished() || inputsAreGone(false)) {
            stage.restart();
            return false;
        }
        if (keysMayBeRecycled()) {
            // This node's marks are older than its partition. Newer ones will wake this, and move it on.
            return false;
        }
        KeyedOperators current = operators == null ? start() : operators;
        if (current == null) {
            return false;
        }
        expiresFrom = current.needsOlderBlocks() ? expiresFrom : Long.MAX_VALUE;
        if (expiresFrom < partition.floor()) {
            context.restart(false);
            return false;
        }
        try {
            return advance(current);
        } catch (OutOfRoomException stopped) {
            context.restart(true);
        } catch (MissingSlidesException hole) {
            // A hole above the floor is being repaired, and the repair wakes this again.
            if (inputsAreGone(true) || current.needsOlderBlocks()) {
                context.restart(inputsAreGone(true));
            }
        }
        return false;
    }

    private boolean advance(KeyedOperators current) {
        Span known = globals.past(position());
        if (known.through() > Math.max(position(), globals.quality().through())) {
            confirm(known);
        }
        long closed = partition.closedThrough();
        if (Math.min(known.through(), closed) <= position()) {
            boolean more = closed >= position() && current.prepare();
            Mark decided = services.control().mark(FeedId.globals(task.id()));
            caughtUp |= !more && known.through() == position() && (decided == null || position() >= decided.safe());
            return more;
        }
        if (unconfirmed != null) {
            return false;
        }
        Span changes = current.advance(known.slice(position(), closed));
        if (known.through() <= Math.max(confirmed, globals.quality().through())) {
            publish(current, changes);
        } else if (Math.max(changes.through(), current.changesAtBase().through()) > position()) {
            unconfirmed = changes;
            rows.feed().grown();
        }
        return unconfirmed == null;
    }

    private void publish(KeyedOperators current, Span changes) {
        rows.feed().preview(current.changesAtBase());
        if (changes.through() > position()) {
            rows.append(changes);
            caughtUp |= position() == partition.closedThrough();
            Milestone.ROWS_MADE.passed(services, rows.feed().id(), position());
        }
    }

    /** Operators that start part-way need the globals of the result that they start from. Null until those have come. */
    private @Nullable KeyedOperators start() {
        long last = task.resultThrough(from);
        Span known = last <= stage.start ? Span.empty(last - 1, last) : globals.past(last - 1);
        if (known.through() < last) {
            return null;
        }
        Globals values = known.items().isEmpty()
                ? Globals.ofEmptyWindows(task.plan())
                : Globals.decode(known.items().getFirst().value());
        KeyedOperators fresh =
                new KeyedOperators(task.plan(), partition.blocks(), stage.origin, stage.start + 1, from, values);
        if (checkpoint != null) {
            fresh.restore(checkpoint);
            checkpoint = null;
        }
        fresh.growOnlyIf(context::mayHold);
        operators = fresh;
        return fresh;
    }

    private CompletableFuture<Input.Delivery> readGlobals(long after) {
        boolean started = operators != null;
        return services.fanIn()
                .decisions()
                .readForPartition(task.id(), after, started ? Long.MAX_VALUE : after + 1, started, stage.hash())
                .thenApply(offer -> {
                    Span span = offer.span();
                    Milestone.GLOBALS_RECEIVED.passed(services, rows.feed().id(), span.through());
                    return new Input.Delivery(span, Quality.exact(offer.provisional() ? span.after() : span.through()));
                });
    }

    private void confirm(Span offered) {
        if (confirming < offered.through()) {
            confirming = offered.through();
            Async.insist(
                    context,
                    () -> true,
                    () -> services.fanIn().decisions().confirm(task.id(), offered, stage.hash()),
                    stands -> {
                        if (stands) {
                            confirmed = offered.through();
                            Span made = unconfirmed;
                            unconfirmed = null;
                            if (made != null) {
                                publish(Objects.requireNonNull(operators), made);
                                context.wake();
                            }
                        } else {
                            context.restart(true);
                        }
                    });
        }
    }

    /** Whether only copying from its peers can take it further. */
    private boolean inputsAreGone(boolean blockIsMissing) {
        Mark decided = services.control().mark(FeedId.globals(task.id()));
        Mark made = services.control().mark(rows.feed().id());
        if (decided == null || made == null || position() >= made.safe()) {
            return false;
        }
        long globalsAfter = operators != null ? position() : Math.max(stage.start, task.resultThrough(from) - 1);
        return blockIsMissing || globalsAfter < decided.floor() || keysMayBeRecycled();
    }

    private boolean keysMayBeRecycled() {
        return Math.max(stage.origin, blocksNeededAfter()) < partition.floor();
    }

    /** The first result follows no other, and the blocks of the window before it may be gone. */
    private long blocksNeededAfter() {
        return Math.max(task.resultThrough(position()), task.resultAfter(stage.start)) - stage.windowSeconds;
    }
}
