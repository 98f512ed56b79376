package io.surety.ingest.leader;

import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Receipt;
import io.surety.ingest.Stamp;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.Loop;
import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Admits clients' batches at the leader, and bounds how many await their verdicts. */
public final class Intake {
    public static final int MAX_BATCH_BYTES = 8 << 20;
    public static final int MAX_WAITING_ROWS = 1 << 20;
    static final int MAX_WAITING_BYTES = 16 << 20;
    static final int MAX_WAITING_BATCHES = 1 << 15;

    private final PartitionSpec spec;
    private Submission.Desk desk;
    private int waitingRows;
    private int waitingBytes;
    private int waitingBatches;

    public Intake(Loop loop, PartitionMachine machine, Proposer proposer, Borrower borrower) {
        spec = machine.spec();
        desk = Submission.Desk.of(loop, machine, proposer, borrower, List.of());
    }

    /** The reply is completed only on the partition's loop. */
    public void accept(
            byte[] batch,
            List<Column> nullable,
            Stamp stamp,
            long arrivalMs,
            boolean teaches,
            CompletableFuture<Receipt> reply) {
        try {
            int rows = admit(batch);
            desk = desk.current(nullable);
            int bytes = batch.length;
            count(1, rows, bytes);
            var _ = reply.whenComplete((_, _) -> count(-1, -rows, -bytes));
            new Submission(desk, rows, stamp, arrivalMs, teaches ? batch : null, reply).start(batch);
        } catch (MalformedBytesException malformed) {
            reply.completeExceptionally(
                    new SuretyException(ErrorCode.BAD_REQUEST, "the batch is malformed: " + malformed.getMessage()));
        } catch (SuretyException refusal) {
            reply.completeExceptionally(refusal);
        }
    }

    private int admit(byte[] batch) {
        if (batch.length > MAX_BATCH_BYTES) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE,
                    "a batch may have " + MAX_BATCH_BYTES + " bytes, but this has " + batch.length);
        }
        int rows = ReadingBatch.rowCount(batch);
        if (waitingRows + rows > MAX_WAITING_ROWS
                || waitingBytes + batch.length > MAX_WAITING_BYTES
                || waitingBatches == MAX_WAITING_BATCHES) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED,
                    "partition " + spec.partition() + " has " + waitingRows + " readings waiting");
        }
        return rows;
    }

    private void count(int batches, int rows, int bytes) {
        waitingBatches += batches;
        waitingRows += rows;
        waitingBytes += bytes;
    }
}
