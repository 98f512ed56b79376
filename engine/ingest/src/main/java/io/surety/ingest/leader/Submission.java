package io.surety.ingest.leader;

import io.surety.ingest.Receipt;
import io.surety.ingest.Stamp;
import io.surety.ingest.log.BatchBuffers;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.RowChecks;
import io.surety.ingest.machine.Ruling;
import io.surety.ingest.machine.Ruling.Finding;
import io.surety.platform.Loop;
import io.surety.protocol.Column;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.MissingSlidesException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One client's batch at the leader, until every row has its verdict. Rows that are on time go through the log, and again
 * if they must wait for a loan. Late rows change nothing, and so are taken out unless they are few.
 */
final class Submission {
    /** What all the submissions of a partition share. */
    record Desk(
            Loop loop,
            PartitionMachine machine,
            Proposer proposer,
            Borrower borrower,
            StreamSchema schema,
            RowChecks checks,
            Details details) {
        static Desk of(
                Loop loop, PartitionMachine machine, Proposer proposer, Borrower borrower, List<Column> nullable) {
            StreamSchema schema = machine.spec().schema().withCoded(nullable);
            return new Desk(
                    loop,
                    machine,
                    proposer,
                    borrower,
                    schema,
                    new RowChecks(schema),
                    new Details(machine.spec(), machine.timing(), nullable));
        }

        /** With the words for the timing that the partition has now, and the columns that its next entry will give it. */
        Desk current(List<Column> nullable) {
            return details.timing.equals(machine.timing())
                            && nullable.size() == schema.nullableColumns().size()
                    ? this
                    : of(loop, machine, proposer, borrower, nullable);
        }
    }

    /** With fewer late rows than one in so many, taking them out costs more than the replicas spend passing over them. */
    private static final int ROWS_TO_A_LATE_ONE = 32;

    private record Deferred(ReadingBatch readings, int[] requestRows) {}

    private final Desk desk;
    private final PartitionMachine machine;
    private final int requestSize;
    private final Stamp stamp;
    private final long arrivalMs;

    /** The client's bytes, if it learns ids. */
    private final byte @Nullable [] taught;

    private final CompletableFuture<Receipt> reply;
    private final Receipt.Builder receipt;
    private final Queue<LateRows> late = new ArrayDeque<>();
    /** The client's row for each row that was last proposed. */
    private IntUnaryOperator requestRow = row -> row;

    private int rounds;
    private long searchedSpills;

    /** Rows that wait for loans, and have yet to have their turn. */
    private final Queue<Deferred> queued = new ArrayDeque<>();

    Submission(
            Desk desk,
            int rows,
            Stamp stamp,
            long arrivalMs,
            byte @Nullable [] taught,
            CompletableFuture<Receipt> reply) {
        this.desk = desk;
        this.machine = desk.machine;
        this.requestSize = rows;
        this.stamp = stamp;
        this.arrivalMs = arrivalMs;
        this.taught = taught;
        this.reply = reply;
        receipt = new Receipt.Builder(rows);
    }

    void start(byte[] batch) {
        SentBatch sent = BatchBuffers.of(desk.loop.buffers(), desk.schema)
                .sent()
                .load(batch, machine.activeIds(), machine.activeAfter(arrivalMs));
        if (desk.checks.hasText()) {
            refuseMalformedKeys(sent);
        }
        searchedSpills = machine.spills().needed().through();
        if (machine.spills().oldestSlide() == Long.MAX_VALUE) {
            propose(sent);
        } else if (!searchSpillsAtOnce(sent)) {
            sent.dropIds(machine.store().keys());
            // The loop's buffers serve other batches meanwhile.
            ReadingBatch readings =
                    ReadingBatch.decode(desk.schema, sent.readings().encode());
            searchSpills(
                    new SpillSearch(machine, readings, null, row -> desk.checks.problem(readings, row) == null),
                    readings);
        }
    }

    /** Says whether it could. The batch then keeps its ids, which hold only within one task of the loop. */
    private boolean searchSpillsAtOnce(SentBatch sent) {
        boolean allValid = desk.checks.allValid(sent.decoded());
        if (!allValid || desk.schema.ofTable()) {
            sent.dropIds(machine.store().keys());
        }
        ReadingBatch readings = sent.readings();
        SpillSearch search = new SpillSearch(
                machine, readings, sent.decoded().ids(), row -> allValid || desk.checks.problem(readings, row) == null);
        if (!search.isShort()) {
            return false;
        }
        while (!search.done() && !reply.isDone()) {
            searchNextSlide(search, readings);
        }
        if (!reply.isDone()) {
            if (search.foundAny()) {
                keepOnly(sent, search.rowsNotFound(readings));
            }
            propose(sent);
        }
        return true;
    }

    private void searchSpills(SpillSearch search, ReadingBatch readings) {
        if (reply.isDone()) {
            return;
        }
        if (search.done()) {
            SentBatch sent = load(readings.schema(), readings.encode());
            keepOnly(sent, search.rowsNotFound(readings));
            propose(sent);
        } else {
            searchNextSlide(search, readings);
            desk.loop.execute(() -> searchSpills(search, readings));
        }
    }

    private void searchNextSlide(SpillSearch search, ReadingBatch readings) {
        try {
            search.searchNextSlide(
                    readings,
                    (verdict, row) -> receipt.give(
                            requestRow.applyAsInt(row),
                            verdict,
                            verdict == Verdict.CONFLICT ? desk.details.conflict : ""));
        } catch (MissingSlidesException missing) {
            fail(ErrorCode.UNAVAILABLE, "is repairing its held readings: " + missing.getMessage());
        }
    }

    private void propose(SentBatch sent) {
        ReadingBatch readings = sent.readings();
        long[] timesMs = readings.longs(readings.schema().timeColumn());
        long openFromMs = machine.closedOrDueThrough(arrivalMs) * 1000;
        int lateCount = countBefore(openFromMs, timesMs, readings.size());
        int fewRows = readings.size() / ROWS_TO_A_LATE_ONE;
        int cut = sent.mostToCut(openFromMs);
        if (cut > 0 && lateCount - cut <= fewRows && desk.checks.allValid(sent.decoded())) {
            takeLate(sent, IntStream.range(0, cut).toArray());
            sent.cut(cut);
        } else if (lateCount > fewRows && desk.checks.allValid(sent.decoded())) {
            Verdicts allLate = LateRows.ifAllLate(machine, desk.details, sent, Math.max(arrivalMs, machine.clockMs()));
            if (allLate != null && allLate.rows() == requestSize) {
                reply.complete(new Receipt(allLate, List.of(), List.of()));
                return;
            }
            IntArrayList lateRows = new IntArrayList(lateCount);
            IntArrayList openRows = new IntArrayList(readings.size() - lateCount);
            for (int row = 0; row < readings.size(); row++) {
                (timesMs[row] < openFromMs ? lateRows : openRows).add(row);
            }
            takeLate(sent, lateRows.toIntArray());
            if (openRows.isEmpty()
                    && late.element().newestSlide() <= machine.store().closedThrough()) {
                judgeLateThen(this::finish);
                return;
            }
            // Even with no rows, this commits the clock, and so closes what is due.
            keepOnly(sent, openRows.toIntArray());
        }
        desk.proposer.keepOpenFor(arrivalMs, reply);
        desk.proposer.offer(
                commandOf(sent, arrivalMs), sent.readings().size(), this::ruled, reply::completeExceptionally);
    }

    private void takeLate(SentBatch sent, int[] rows) {
        ReadingBatch readings = sent.readings();
        late.add(new LateRows(
                machine,
                desk.details,
                readings.longs(readings.schema().timeColumn()),
                rows,
                requestRow,
                some -> sent.decoded().select(some, machine.store().keys())));
    }

    /** The log has the rows in another order. */
    private Command.Ingest commandOf(SentBatch sent, long arrivedMs) {
        Command.Ingest command = machine.ingestOf(sent, stamp, arrivedMs, searchedSpills);
        requestRow = requestRow.compose(sent.rowOfLogged());
        return command;
    }

    private void refuseMalformedKeys(SentBatch sent) {
        ReadingBatch readings = sent.readings();
        BitSet malformed = new BitSet();
        for (int row = sent.decoded().numbered(); row < readings.size(); row++) {
            String problem = desk.checks.problemWithKey(readings, row);
            if (problem != null) {
                malformed.set(row);
                receipt.give(row, Verdict.INVALID, problem);
            }
        }
        if (!malformed.isEmpty()) {
            malformed.flip(0, readings.size());
            keepOnly(sent, malformed.stream().toArray());
        }
    }

    private void keepOnly(SentBatch sent, int[] rows) {
        requestRow = requestRow.compose(row -> rows[row]);
        sent.keep(rows);
    }

    /** Rows that have been through the log may have gained columns. */
    private SentBatch load(StreamSchema schema, byte[] batch) {
        return BatchBuffers.of(desk.loop.buffers(), schema).sent().load(batch);
    }

    private static int countBefore(long limitMs, long[] timesMs, int rows) {
        int count = 0;
        for (int row = 0; row < rows; row++) {
            count += timesMs[row] < limitMs ? 1 : 0;
        }
        return count;
    }

    private void ruled(Object ruling) {
        switch ((Ruling) ruling) {
            case Ruling.Outdated _ -> fail(ErrorCode.UNAVAILABLE, "renumbered its keys meanwhile");
            case Ruling.Judged judged -> {
                desk.borrower.borrowAhead(judged.lastSlide());
                if (judged.findings().contains(Finding.NO_ROOM)) {
                    desk.proposer.refusedForRoom();
                    overflow(
                            machine.table() != null
                                    ? "holds as much of the table as the heap allows; delete rows, wait for replaced ones to be forgotten, or give the nodes more memory"
                                    : "holds as many keys, or readings of open seconds, as the heap allows;"
                                            + " wait for seconds to close, or give the nodes more memory");
                } else if (judged.findings().contains(Finding.NO_LEASE)) {
                    overflow(
                            "is part of a split, and can take no more new keys just now; if this lasts, let the seconds before the split close");
                } else if (judged.rows().length == 0) {
                    goOnWith(List.of());
                } else {
                    read(judged);
                }
            }
        }
    }

    private void read(Ruling.Judged ruling) {
        RulingReader reader = new RulingReader(machine, desk.details, ruling, requestRow, receipt);
        int[] closed = reader.closed();
        if (closed.length > 0) {
            ReadingBatch unsaved = ruling.unsaved();
            late.add(new LateRows(
                    machine,
                    desk.details,
                    unsaved.longs(unsaved.schema().timeColumn()),
                    closed,
                    reader::requestRowOf,
                    unsaved::select));
        }
        int[] deferred = reader.deferred();
        goOnWith(deferred.length == 0 ? List.of() : inParts(ruling.unsaved(), deferred, reader::requestRowOf));
    }

    private void goOnWith(List<Deferred> parts) {
        judgeLateThen(() -> {
            if (!parts.isEmpty()) {
                queued.addAll(parts.subList(1, parts.size()));
                borrowFor(parts.getFirst());
            } else if (!queued.isEmpty()) {
                rounds = 0;
                borrowFor(queued.remove());
            } else {
                finish();
            }
        });
    }

    /** Each part has the rows of as many slides as one round may ask for, oldest first. */
    private static List<Deferred> inParts(ReadingBatch batch, int[] rows, IntUnaryOperator requestRow) {
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        long[] slides = Arrays.stream(rows)
                .mapToLong(row -> StreamSchema.slideOf(timesMs[row]))
                .sorted()
                .distinct()
                .toArray();
        Map<Integer, IntArrayList> parts = new TreeMap<>();
        for (int row : rows) {
            int part = Arrays.binarySearch(slides, StreamSchema.slideOf(timesMs[row])) / Borrower.SLIDES_A_ROUND;
            parts.computeIfAbsent(part, _ -> new IntArrayList()).add(row);
        }
        return parts.values().stream()
                .map(part -> new Deferred(
                        batch.select(part.toIntArray()),
                        part.intStream().map(requestRow).toArray()))
                .toList();
    }

    /** One slide at a time, so that reading many blocks does not hold up the loop. */
    private void judgeLateThen(Runnable next) {
        if (reply.isDone()) {
            return;
        }
        try {
            if (!late.isEmpty()) {
                late.element().judgeNextSlide(Math.max(arrivalMs, machine.clockMs()), receipt);
                late.removeIf(LateRows::done);
            }
        } catch (MissingSlidesException missing) {
            fail(ErrorCode.UNAVAILABLE, "is repairing its history: " + missing.getMessage());
            return;
        }
        if (late.isEmpty()) {
            next.run();
        } else {
            desk.loop.execute(() -> judgeLateThen(next));
        }
    }

    private void borrowFor(Deferred deferred) {
        ReadingBatch readings = deferred.readings;
        if (rounds == desk.borrower.maxRounds()) {
            fail(
                    ErrorCode.UNAVAILABLE,
                    "has used its share of max_rate, and cannot reach the partitions that have more");
            return;
        }
        requestRow = row -> deferred.requestRows[row];
        Map<Long, Long> rowsBySlide = Arrays.stream(
                        readings.longs(readings.schema().timeColumn()))
                .mapToObj(StreamSchema::slideOf)
                .collect(Collectors.groupingBy(slide -> slide, TreeMap::new, Collectors.counting()));
        desk.borrower.borrow(rowsBySlide, rounds++, () -> {
            // The partition may have stopped meanwhile, and its log may be gone.
            if (!reply.isDone()) {
                desk.proposer.hurry(
                        commandOf(load(readings.schema(), readings.encode()), Command.Ingest.AFTER_LOAN),
                        this::ruled,
                        this::failAfterRuling);
            }
        });
    }

    private void overflow(String why) {
        fail(ErrorCode.OVERLOADED, why + "; " + Verdicts.PARTLY_SAVED);
    }

    private void failAfterRuling(Throwable failure) {
        if (failure instanceof SuretyException known && known.code() == ErrorCode.OVERLOADED) {
            overflow("is overloaded: " + known.detail());
        } else {
            reply.completeExceptionally(failure);
        }
    }

    private void finish() {
        Receipt built = receipt.build();
        try {
            reply.complete(
                    taught == null
                            ? built
                            : built.with(Lessons.of(taught, built, machine, desk.schema, desk.loop.buffers())));
        } catch (SuretyException _) {
            fail(ErrorCode.UNAVAILABLE, "renumbered its keys meanwhile");
        }
    }

    private void fail(ErrorCode code, String why) {
        reply.completeExceptionally(
                new SuretyException(code, "partition " + machine.spec().partition() + " " + why));
    }
}
