package io.surety.ingest;

import io.surety.ingest.Ruling.Finding;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/** Takes a client's batch from its arrival at the leader to its verdicts. */
final class Intake {
    static final int MAX_BATCH_BYTES = 8 << 20;
    static final int MAX_WAITING_ROWS = 1 << 20;
    static final int MAX_WAITING_BYTES = 16 << 20;
    static final int MAX_WAITING_BATCHES = 1 << 15;

    private final Loop loop;
    private final PartitionMachine machine;
    private final Proposer proposer;
    private final Borrower borrower;
    private final Details details;
    private int waitingRows;
    private int waitingBytes;
    private int waitingBatches;

    Intake(Loop loop, PartitionMachine machine, Proposer proposer, Borrower borrower) {
        this.loop = loop;
        this.machine = machine;
        this.proposer = proposer;
        this.borrower = borrower;
        details = new Details(machine.spec());
    }

    void accept(byte[] batch, long enteredMs, long arrivalMs, CompletableFuture<Receipt> reply) {
        try {
            int rows = admit(batch);
            Command.Ingest command = machine.ingestOf(batch, enteredMs, arrivalMs);
            Request request = new Request(rows, batch.length, reply);
            proposer.offer(command, rows, request::ruled, request::fail);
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
            throw new SuretyException(ErrorCode.OVERLOADED, name() + " has " + waitingRows + " readings waiting");
        }
        return rows;
    }

    private String name() {
        return "partition " + machine.spec().partition();
    }

    private final class Request {
        private final int rows;
        private final int bytes;
        private final CompletableFuture<Receipt> reply;
        private final Verdicts.Builder verdicts = new Verdicts.Builder();
        private final List<Integer> elsewhere = new ArrayList<>();

        /** The request's row for each row that was proposed, which after borrowing are only some. */
        private IntUnaryOperator requestRow = row -> row;

        private int rounds;

        Request(int rows, int bytes, CompletableFuture<Receipt> reply) {
            this.rows = rows;
            this.bytes = bytes;
            this.reply = reply;
            waitingRows += rows;
            waitingBytes += bytes;
            waitingBatches++;
        }

        void ruled(Object ruling) {
            switch ((Ruling) ruling) {
                case Ruling.Outdated _ -> fail(SuretyException.unavailable(name() + " renumbered its keys meanwhile"));
                case Ruling.Judged judged -> {
                    borrower.borrowAhead(judged.lastSlide());
                    if (judged.findings().contains(Finding.NO_ROOM)) {
                        fail(
                                new SuretyException(
                                        ErrorCode.OVERLOADED,
                                        name()
                                                + " holds as many keys, or readings of open seconds, as its share of the heap allows; wait for seconds to close, or give the nodes more memory"));
                    } else {
                        lookUpClosed(new RulingReader(machine, details, judged, requestRow, verdicts));
                    }
                }
            }
        }

        void fail(Throwable failure) {
            release();
            reply.completeExceptionally(failure);
        }

        private void release() {
            waitingRows -= rows;
            waitingBytes -= bytes;
            waitingBatches--;
        }

        /** One slide at a time, so that reading many blocks does not hold up the loop. */
        private void lookUpClosed(RulingReader reader) {
            if (reply.isDone()) {
                return;
            }
            try {
                if (reader.lookUpNextSlide()) {
                    loop.execute(() -> lookUpClosed(reader));
                } else {
                    finish(reader);
                }
            } catch (MissingSlidesException missing) {
                fail(SuretyException.unavailable(name() + " is repairing its history: " + missing.getMessage()));
            }
        }

        private void finish(RulingReader reader) {
            reader.rowsElsewhere().forEach(elsewhere::add);
            int[] deferred = reader.deferredRows();
            if (deferred.length == 0) {
                release();
                Collections.sort(elsewhere);
                reply.complete(new Receipt(verdicts.build(rows), elsewhere));
            } else if (rounds == borrower.maxRounds()) {
                fail(SuretyException.unavailable(
                        name() + " has used its share of max_rate, and cannot reach the partitions that have more"));
            } else {
                requestRow = row -> deferred[row];
                ReadingBatch readings = reader.deferredReadings();
                Map<Long, Long> rowsBySlide = Arrays.stream(
                                readings.longs(readings.schema().timeColumn()))
                        .mapToObj(StreamSchema::slideOf)
                        .collect(Collectors.groupingBy(slide -> slide, TreeMap::new, Collectors.counting()));
                borrower.borrow(
                        rowsBySlide,
                        rounds++,
                        () -> proposer.hurry(
                                machine.ingestOf(readings.encode(), Long.MAX_VALUE, Long.MIN_VALUE),
                                this::ruled,
                                this::fail));
            }
        }
    }
}
