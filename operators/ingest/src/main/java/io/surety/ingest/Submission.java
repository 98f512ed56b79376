package io.surety.ingest;

import io.surety.ingest.Ruling.Finding;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.keys.NumberedBatch;
import io.surety.protocol.keys.Run;
import io.surety.protocol.keys.RunPacker;
import io.surety.storage.MissingSlidesException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One client's batch at the leader, until every row has its verdict. Rows that are on time go through the log, and again
 * if they must wait for a loan or be looked for on the disk. Late rows never do, since they change nothing.
 */
final class Submission {
    /** Slides are spilled seconds apart, so a second search is rare already. */
    private static final int MAX_SPILL_SEARCHES = 8;

    /** What all the submissions of a partition share. */
    record Desk(
            Loop loop,
            PartitionMachine machine,
            Proposer proposer,
            Borrower borrower,
            Numbering numbering,
            long tableName,
            Details details) {
        /** With the words for the timing that the partition has now. */
        Desk current() {
            return details.timing.equals(machine.timing())
                    ? this
                    : new Desk(
                            loop,
                            machine,
                            proposer,
                            borrower,
                            numbering,
                            tableName,
                            new Details(machine.spec(), machine.timing()));
        }
    }

    private final Desk desk;
    private final PartitionMachine machine;
    private final Numbering numbering;
    private final NumberedBatch sent;
    private final byte[] sentBytes;
    private final long enteredMs;
    private final long arrivalMs;
    private final CompletableFuture<Receipt> reply;
    private final Receipt.Builder receipt;
    private final Queue<StoredRows> searches = new ArrayDeque<>();

    /** The client's row for each row that was last proposed. */
    private IntUnaryOperator requestRow = row -> row;

    private int loanRounds;
    private int spillSearches;

    Submission(Desk desk, byte[] batch, long enteredMs, long arrivalMs, CompletableFuture<Receipt> reply) {
        this.desk = desk;
        this.enteredMs = enteredMs;
        this.arrivalMs = arrivalMs;
        this.reply = reply;
        machine = desk.machine;
        numbering = desk.numbering;
        sent = NumberedBatch.decode(batch);
        sentBytes = batch;
        receipt = new Receipt.Builder(sent.rows());
    }

    void start() {
        if (!numbering.trusts(sent)) {
            throw numbering.stale();
        }
        Searched closing = machine.spillsAboutToClose(arrivalMs);
        boolean keepsRuns = numbering.verify(sent.runs())
                && (closing.spill() == 0 || sent.runs().stream().noneMatch(run -> closing.includes(run.slide())));
        long lateThrough = machine.closedOrDueThrough(arrivalMs);
        List<Run> runs = keepsRuns ? takeLateRuns(lateThrough) : List.of();
        ReadingBatch keyed = keepsRuns ? numbering.load(sent.strangers()) : numbering.withKeys(sent);
        int firstKeyed = sent.rows() - keyed.size();
        IntUnaryOperator keyedRow = row -> firstKeyed + row;
        boolean allValid = keyed.size() == 0 || numbering.allValid(keyed);
        long[] timesMs = keyed.longs(keyed.schema().timeColumn());
        if (allValid && earliest(timesMs, keyed.size()) < lateThrough * 1000) {
            IntArrayList late = new IntArrayList(keyed.size());
            IntArrayList onTime = new IntArrayList();
            for (int row = 0; row < keyed.size(); row++) {
                (timesMs[row] < lateThrough * 1000 ? late : onTime).add(row);
            }
            // A copy, since the buffer is the loop's.
            searches.add(lateRows(keyed.select(late.toIntArray()), row -> firstKeyed + late.getInt(row)));
            keyed = keyed.select(onTime.toIntArray());
            keyedRow = row -> firstKeyed + onTime.getInt(row);
        }
        if (closing.spill() > 0) {
            int[] rest = withoutSpilled(keyed, keyedRow, closing);
            IntUnaryOperator earlierRow = keyedRow;
            keyed = keyed.select(rest);
            keyedRow = row -> earlierRow.applyAsInt(rest[row]);
        }
        long closedThrough = machine.store().closedThrough();
        if (runs.isEmpty()
                && keyed.size() == 0
                && sent.rows() > 0
                && searches.stream().allMatch(late -> late.newestSlide() <= closedThrough)) {
            searchThen(this::finish);
            return;
        }
        // Even with no rows, this commits the clock, and so closes what is due.
        boolean asItCame =
                firstKeyed == sent.rows() && runs.size() == sent.runs().size() && searches.isEmpty();
        NumberedBatch batch = asItCame ? sent : number(runs, keyed, allValid, keyedRow, arrivalMs);
        desk.proposer.offer(
                new Command.Ingest(
                        enteredMs, arrivalMs, desk.tableName, closing, asItCame ? sentBytes : batch.encode()),
                batch.rows(),
                this::ruled,
                reply::completeExceptionally);
    }

    /** Returns the others. A run is late at once if none of its keys can have been saved before. */
    private List<Run> takeLateRuns(long lateThrough) {
        if (sent.runs().stream().allMatch(run -> run.slide() > lateThrough)) {
            return sent.runs();
        }
        List<Run> onTime = new ArrayList<>();
        IntArrayList onTimeRows = new IntArrayList();
        ReadingBatch doubtful = new ReadingBatch(machine.spec().schema(), 0);
        IntArrayList doubtfulRows = new IntArrayList();
        int first = 0;
        for (Run run : sent.runs()) {
            if (run.slide() > lateThrough) {
                onTime.add(run);
                IntStream.range(first, first + run.rows()).forEach(onTimeRows::add);
            } else if (run.slide() > machine.store().closedThrough() || numbering.mayHaveBeenSaved(run)) {
                numbering.addWithKeys(run, sent.activeAfter(), doubtful);
                IntStream.range(first, first + run.rows()).forEach(doubtfulRows::add);
            } else {
                String detail = desk.details.late(run.slide(), machine.hasForgotten(run.slide(), arrivalMs));
                receipt.give(first, first + run.rows() - 1, Verdict.LATE, detail);
            }
            first += run.rows();
        }
        if (doubtful.size() > 0) {
            searches.add(lateRows(doubtful, doubtfulRows::getInt));
        }
        requestRow = onTimeRows::getInt;
        return onTime;
    }

    /** Gives verdicts to the rows that are in some spills, at once, and returns the others in order. */
    private int[] withoutSpilled(ReadingBatch keyed, IntUnaryOperator keyedRow, Searched spills) {
        long[] timesMs = keyed.longs(keyed.schema().timeColumn());
        IntArrayList sought = new IntArrayList();
        IntArrayList rest = new IntArrayList();
        for (int row = 0; row < keyed.size(); row++) {
            boolean maybe = spills.includes(StreamSchema.slideOf(timesMs[row])) && numbering.isValid(keyed, row);
            (maybe ? sought : rest).add(row);
        }
        StoredRows search = new SpilledRows(machine, desk.details, keyed, sought.toIntArray(), keyedRow, rest::add);
        try {
            while (!search.done()) {
                search.judgeNextSlide(arrivalMs, receipt);
            }
        } catch (MissingSlidesException missing) {
            throw repairing(missing);
        }
        return rest.intStream().sorted().toArray();
    }

    /** The sender's runs, whose rows {@link #requestRow} already maps, and then those of some rows that have keys. */
    private NumberedBatch number(
            List<Run> runs, ReadingBatch keyed, boolean allValid, IntUnaryOperator keyedRow, long atMs) {
        long activeAfter = numbering.activeAfter(atMs);
        RunPacker.Packed packed = numbering.number(keyed, allValid, activeAfter);
        int firstKeyed = runs.stream().mapToInt(Run::rows).sum();
        int[] sourceRows = packed.sourceRows();
        IntUnaryOperator runRow = requestRow;
        requestRow =
                row -> row < firstKeyed ? runRow.applyAsInt(row) : keyedRow.applyAsInt(sourceRows[row - firstKeyed]);
        List<Run> all = new ArrayList<>(runs);
        all.addAll(packed.runs());
        return new NumberedBatch(
                NumberedBatch.NO_TABLE,
                Math.min(
                        runs.isEmpty() ? Long.MAX_VALUE : sent.activeAfter(),
                        packed.runs().isEmpty() ? Long.MAX_VALUE : activeAfter),
                all,
                packed.strangers().encode());
    }

    private LateRows lateRows(ReadingBatch late, IntUnaryOperator lateRow) {
        return new LateRows(
                machine, desk.details, late, IntStream.range(0, late.size()).toArray(), lateRow);
    }

    private static long earliest(long[] timesMs, int rows) {
        long earliestMs = Long.MAX_VALUE;
        for (int row = 0; row < rows; row++) {
            earliestMs = Math.min(earliestMs, timesMs[row]);
        }
        return earliestMs;
    }

    private void ruled(Object ruling) {
        switch ((Ruling) ruling) {
            case Ruling.Outdated _
            when loanRounds + spillSearches == 0 && !numbering.trusts(sent) ->
                reply.completeExceptionally(numbering.stale());
            case Ruling.Outdated _ -> fail(ErrorCode.UNAVAILABLE, "renumbered its keys meanwhile");
            case Ruling.Judged judged -> {
                desk.borrower.borrowAhead(judged.lastSlide());
                if (judged.findings().isEmpty() && judged.duplicates().isEmpty()) {
                    searchThen(this::finish);
                } else if (judged.findings().contains(Finding.NO_ROOM)) {
                    fail(
                            ErrorCode.OVERLOADED,
                            "holds as many keys, or readings of open seconds, as the heap allows;"
                                    + " wait for seconds to close, or give the nodes more memory");
                } else {
                    read(judged);
                }
            }
        }
    }

    private void read(Ruling.Judged ruling) {
        RulingReader reader = new RulingReader(machine, desk.details, ruling, requestRow, receipt);
        int[] closed = reader.rowsThatAre(Finding.CLOSED);
        if (closed.length > 0) {
            searches.add(new LateRows(machine, desk.details, ruling.unsaved(), closed, reader::requestRowOf));
        }
        IntArrayList again = IntArrayList.wrap(reader.rowsThatAre(Finding.DEFERRED));
        boolean needsLoan = !again.isEmpty();
        int[] spilled = reader.rowsThatAre(Finding.SPILLED);
        if (spilled.length > 0) {
            searches.add(new SpilledRows(
                    machine, desk.details, ruling.unsaved(), spilled, reader::requestRowOf, again::add));
        }
        searchThen(() -> {
            if (again.isEmpty()) {
                finish();
                return;
            }
            int[] rows = again.intStream().sorted().toArray();
            ReadingBatch readings = ruling.unsaved().select(rows);
            int[] requestRows = Arrays.stream(rows).map(reader::requestRowOf).toArray();
            Runnable retry = () -> proposeAgain(readings, requestRows, ruling.lastSpill());
            if (needsLoan) {
                borrowFor(readings, retry);
            } else if (++spillSearches > MAX_SPILL_SEARCHES) {
                fail(ErrorCode.UNAVAILABLE, "is spilling held seconds faster than it can search them");
            } else {
                retry.run();
            }
        });
    }

    /** One slide at a time, so that reading many from the disk does not hold up the loop. */
    private void searchThen(Runnable next) {
        if (reply.isDone()) {
            return;
        }
        try {
            if (!searches.isEmpty()) {
                searches.element().judgeNextSlide(arrivalMs, receipt);
                searches.removeIf(StoredRows::done);
            }
        } catch (MissingSlidesException missing) {
            reply.completeExceptionally(repairing(missing));
            return;
        }
        if (searches.isEmpty()) {
            next.run();
        } else {
            desk.loop.execute(() -> searchThen(next));
        }
    }

    private void borrowFor(ReadingBatch readings, Runnable retry) {
        if (loanRounds == desk.borrower.maxRounds()) {
            fail(
                    ErrorCode.UNAVAILABLE,
                    "has used its share of max_rate, and cannot reach the partitions that have more");
            return;
        }
        Map<Long, Long> rowsBySlide = Arrays.stream(
                        readings.longs(readings.schema().timeColumn()))
                .mapToObj(StreamSchema::slideOf)
                .collect(Collectors.groupingBy(slide -> slide, TreeMap::new, Collectors.counting()));
        desk.borrower.borrow(rowsBySlide, loanRounds++, retry);
    }

    private void proposeAgain(ReadingBatch readings, int[] requestRows, long checkedSpill) {
        // The partition may have stopped meanwhile, and its log may be gone.
        if (!reply.isDone()) {
            byte[] batch = number(List.of(), readings, true, row -> requestRows[row], Long.MIN_VALUE)
                    .encode();
            desk.proposer.hurry(
                    new Command.Ingest(
                            enteredMs, Long.MIN_VALUE, desk.tableName, Searched.allSlides(checkedSpill), batch),
                    this::ruled,
                    reply::completeExceptionally);
        }
    }

    private void finish() {
        Receipt built = receipt.build();
        if (built.elsewhere().isEmpty()) {
            reply.complete(
                    NumberedBatch.isOne(sentBytes) && numbering.trusts(sent)
                            ? built.with(numbering.tell(sent))
                            : built);
        } else if (sent.runs().isEmpty()) {
            reply.complete(built);
        } else {
            try {
                reply.complete(built.with(numbering.withKeys(sent)));
            } catch (SuretyException _) {
                // Some rows may be saved, which a reply of stale ids would deny.
                fail(ErrorCode.UNAVAILABLE, "renumbered its keys meanwhile");
            }
        }
    }

    private SuretyException repairing(MissingSlidesException missing) {
        return failure(ErrorCode.UNAVAILABLE, "is repairing its history: " + missing.getMessage());
    }

    private void fail(ErrorCode code, String why) {
        reply.completeExceptionally(failure(code, why));
    }

    private SuretyException failure(ErrorCode code, String why) {
        return new SuretyException(code, "partition " + machine.spec().partition() + " " + why);
    }
}
