package io.surety.ingest.leader;

import io.surety.ingest.Receipt;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Ruling;
import io.surety.ingest.machine.Ruling.Finding;
import io.surety.protocol.FutureDetails;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a ruling into verdicts, at the leader that replies. Here {@code i} numbers the ruling's unsaved rows. */
final class RulingReader {
    private final PartitionMachine machine;
    private final Details details;
    private final Ruling.Judged ruling;
    private final IntUnaryOperator requestRow;
    private final Receipt.Builder receipt;
    private final ReadingBatch unsaved;
    private final long[] timesMs;
    private final IntArrayList closed = new IntArrayList();
    private final IntArrayList deferred = new IntArrayList();
    private @Nullable FutureDetails future;

    /** Gives every verdict that needs neither a block nor a loan. */
    RulingReader(
            PartitionMachine machine,
            Details details,
            Ruling.Judged ruling,
            IntUnaryOperator requestRow,
            Receipt.Builder receipt) {
        this.machine = machine;
        this.details = details;
        this.ruling = ruling;
        this.requestRow = requestRow;
        this.receipt = receipt;
        unsaved = ruling.unsaved();
        timesMs = unsaved.longs(unsaved.schema().timeColumn());
        for (int first = 0, end = 0; first < unsaved.size(); first = end) {
            do {
                end++;
            } while (end < unsaved.size() && sharesWording(end));
            takeRun(first, end);
        }
    }

    /** The unsaved rows whose slides had closed. */
    int[] closed() {
        return closed.toIntArray();
    }

    /** The unsaved rows that wait for a loan. */
    int[] deferred() {
        return deferred.toIntArray();
    }

    private boolean sharesWording(int i) {
        Finding finding = ruling.findings().get(i);
        return finding == ruling.findings().get(i - 1)
                && switch (finding) {
                    case BAD_VALUE -> false;
                    case FUTURE -> timesMs[i] == timesMs[i - 1];
                    case OVER_RATE -> slideOf(i) == slideOf(i - 1);
                    case LATE -> latenessMsOf(i) == latenessMsOf(i - 1);
                    default -> true;
                };
    }

    private void takeRun(int first, int end) {
        switch (ruling.findings().get(first)) {
            case DUPLICATE -> give(first, end, Verdict.DUPLICATE, "");
            case CONFLICT -> give(first, end, Verdict.CONFLICT, details.conflict);
            case OUTRANKED -> give(first, end, Verdict.CONFLICT, Details.OUTRANKED);
            case FUTURE -> {
                future = future != null ? future : details.future(ruling.clockMs());
                give(first, end, Verdict.FUTURE, future.of(timesMs[first]));
            }
            case OVER_RATE ->
                give(
                        first,
                        end,
                        Verdict.OVER_RATE,
                        details.overRate(machine.allowances().limit(slideOf(first))));
            case BAD_VALUE -> give(first, end, Verdict.INVALID, details.badValue(unsaved, first));
            case WRONG_PARTITION -> give(first, end, Verdict.INVALID, details.wrongPartition);
            case TOO_MANY_KEYS -> give(first, end, Verdict.INVALID, details.tooManyKeys);
            case CLOSED -> IntStream.range(first, end).forEach(closed::add);
            case LATE -> give(first, end, Verdict.LATE, details.late(latenessMsOf(first)));
            case ELSEWHERE ->
                IntStream.range(first, end).map(this::requestRowOf).forEach(receipt::handBack);
            case SENT_BACK ->
                IntStream.range(first, end).map(this::requestRowOf).forEach(receipt::sendBack);
            case DEFERRED -> IntStream.range(first, end).forEach(deferred::add);
            case NO_ROOM, NO_LEASE -> throw new IllegalStateException("rows with no room have no verdict");
        }
    }

    private void give(int first, int end, Verdict verdict, String detail) {
        for (int i = first; i < end; i++) {
            receipt.give(requestRowOf(i), verdict, detail);
        }
    }

    int requestRowOf(int i) {
        return requestRow.applyAsInt(ruling.rows()[i]);
    }

    private long latenessMsOf(int i) {
        return machine.timetable().latenessMs(slideOf(i));
    }

    private long slideOf(int i) {
        return StreamSchema.slideOf(timesMs[i]);
    }
}
