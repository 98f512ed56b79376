package io.surety.ingest;

import io.surety.consensus.Group;
import io.surety.consensus.ReplicatedMachine;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.storage.SlideLog;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one partition of a stream. Constructed on the main loop, then used only on its own loop. Futures fail
 * with a retryable {@link SuretyException} when the outcome is unknown or this replica does not lead.
 */
public final class Partition {
    /** Hears of changes to the replicated state, on every replica. */
    public interface Listener {
        /** {@link Partition#closedThrough} has grown, and the blocks are in the log. */
        void slidesClosed();

        /** A snapshot has replaced the state, so the key table is new and the block log may have a hole. */
        void restored();
    }

    /** Starts a replica. {@code blocks} is called only on the partition's loop, and gives the log for closed slides. */
    public Partition(
            Platform platform,
            Loop loop,
            PartitionSpec spec,
            PartitionContext context,
            Supplier<SlideLog> blocks,
            Listener listener,
            Function<ReplicatedMachine<Object>, Group<Object>> openGroup) {
        throw new UnsupportedOperationException();
    }

    /** Safe on any loop. */
    public Group<?> group() {
        throw new UnsupportedOperationException();
    }

    /** Gives every reading of an encoded {@link ReadingBatch} its verdict. The bytes come straight from a client. */
    public CompletableFuture<Verdicts> ingest(byte[] batch) {
        throw new UnsupportedOperationException();
    }

    /** Completes once the context's present clock and rate limits are committed. */
    public CompletableFuture<Void> sync() {
        throw new UnsupportedOperationException();
    }

    /** Answers another partition's {@link PartitionContext#borrow}. */
    public CompletableFuture<byte[]> lend(byte[] request) {
        throw new UnsupportedOperationException();
    }

    public long closedThrough() {
        throw new UnsupportedOperationException();
    }

    /** The committed floor: key ids in blocks up to it may have been reused. */
    public long floor() {
        throw new UnsupportedOperationException();
    }

    public BlockSource blocks() {
        throw new UnsupportedOperationException();
    }

    /** The readings saved so far in an open slide, or null if it has none. */
    public @Nullable Block openSlide(long slide) {
        throw new UnsupportedOperationException();
    }

    /** Stops timers and fails what is waiting. The caller deletes the group and the block log. */
    public void stop() {
        throw new UnsupportedOperationException();
    }
}
