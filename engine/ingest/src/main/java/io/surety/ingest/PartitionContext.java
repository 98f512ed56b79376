package io.surety.ingest;

import io.surety.ingest.hold.Backlog;
import io.surety.ingest.hold.RollCall;
import io.surety.protocol.Column;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a partition's leader learns from the rest of the cluster, and writes into its log. Called on the partition's loop. */
public interface PartitionContext {
    /** The stream's clock in epoch milliseconds, or Long.MIN_VALUE while this node cannot tell. */
    long clockMs();

    /** Whether the clock moves by itself. If not, {@code Partition#sync} is called when it has moved. */
    boolean wallClock();

    /** A restore has given up the slides up to this one, so none of them is held, and no key owes what it did before. */
    default long givenUpThrough() {
        return Long.MIN_VALUE;
    }

    /** Whether a slide lies in a stop of all nodes whose doubt will be dropped if its seconds close before their deadlines. */
    default boolean isAwaitedAfterStop(long slide) {
        return false;
    }

    /** Whether a crowd of devices is coming back with a slide. Under {@code outage} it then stays open while it may lack some. */
    default boolean expectsLatecomers(long slide) {
        return false;
    }

    /**
     * Whether some readings of a slide are known to be held up on their way. Under {@code outage} it then stays open.
     *
     * @param takesBacklog whether those count too that their sender was offered once the slide was due
     */
    default boolean isHeldUp(long slide, boolean takesBacklog) {
        return false;
    }

    /**
     * Whether this node has lately failed to read its messages, so that {@link #isHeldUp} may be false only for that.
     *
     * @param ripeForMs for how long the slide has had no other reason to stay open
     */
    default boolean mayHaveUnreadNotice(long slide, boolean takesBacklog, long ripeForMs) {
        return false;
    }

    /** Under {@code outage} a slide stays open while an enrolled sender is behind it. */
    default SenderProgress senders() {
        return SenderProgress.NONE;
    }

    /** Called often by the leader, to keep {@link #senders} up to date. The task runs when that, or {@link #isHeldUp}, may have changed. */
    default void followSenders(Runnable onChange) {}

    /** Whether a sender has said, or been seen, to have readings of a slide that are yet to come. */
    default boolean mayHaveMore(long slide, Backlog backlog) {
        return isHeldUp(slide, backlog.isAwaitedIn(slide)) || senders().behind(slide) != null;
    }

    /** The newest of the {@link Formats} that the cluster's level allows. */
    default int entryVersion() {
        return Formats.VERSION;
    }

    /** Called when a batch is pushed back because the partition's heap is full. */
    default void refusedForRoom() {}

    /** The slides up to this one are to close, whatever a manual clock says. {@code Partition#sync} is called when it has grown. */
    default long sealedThrough() {
        return Long.MIN_VALUE;
    }

    /** In slide order. Terms are added or settled, and forgotten once long past. Tentative ones may come after their first slide has taken readings. */
    List<Terms> terms();

    /** The stream's columns that may be null. More may be appended. */
    default List<Column> nullable() {
        return List.of();
    }

    /** Nothing needs the blocks up to this slide any more. */
    long floor();

    /** What the heap allows a partition that has so many keys. */
    default Room room(int keys) {
        return Room.MOST;
    }

    /** The heap that this partition can take now, even if all others take as much. */
    default long shareOfFreeBytes() {
        return Long.MAX_VALUE;
    }

    /** Told often by the leader what it holds, or null for nothing. */
    default void holds(@Nullable Hold hold) {}

    /** The numbers of the partitions that answer for some slide past this one. */
    List<Integer> partitionsAfter(long slide);

    /** Calls {@code Partition#lend} at the leader of another partition of the stream. May fail, or run twice. */
    CompletableFuture<byte[]> borrow(int partition, byte[] request);

    /** Calls {@code Partition#answer} at the leader of another partition of the stream. May fail. */
    default CompletableFuture<RollCall.Answer> callRoll(int partition, RollCall call) {
        return CompletableFuture.failedFuture(SuretyException.unavailable("partition " + partition + " is unknown"));
    }

    /** Every partition is known to have closed the slides up to this one. */
    default long closedEverywhere() {
        return floor();
    }

    /** The slide past which its children answer for its keys, or Long.MAX_VALUE. A log that has lost its end may not say so. */
    default long fence() {
        return Long.MAX_VALUE;
    }

    /** The numbers of the partitions that this one's keys have been split into. */
    default List<Integer> heirs() {
        return List.of();
    }
}
