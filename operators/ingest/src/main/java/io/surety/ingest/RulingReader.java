package io.surety.ingest;

import io.surety.ingest.Ruling.Finding;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Turns a ruling into verdicts, at the leader that replies. Here {@code i} numbers the ruling's unsaved rows. */
final class RulingReader {
    private final PartitionMachine machine;
    private final Details details;
    private final Ruling.Judged ruling;
    private final IntUnaryOperator requestRow;
    private final Receipt.Builder receipt;
    private final ReadingBatch unsaved;
    private final long[] timesMs;

    /** Gives every verdict that needs neither the disk nor a loan. */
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
        for (Ruling.Rows run : ruling.duplicates()) {
            for (int row = run.last(); row >= run.first(); row--) {
                receipt.give(requestRow.applyAsInt(row), Verdict.DUPLICATE, "");
            }
        }
        for (int first = 0, end = 0; first < unsaved.size(); first = end) {
            do {
                end++;
            } while (end < unsaved.size() && sharesWording(end));
            takeRun(first, end);
        }
    }

    /** The unsaved rows that have one of the findings which give no verdict. */
    int[] rowsThatAre(Finding finding) {
        return IntStream.range(0, unsaved.size())
                .filter(i -> ruling.findings().get(i) == finding)
                .toArray();
    }

    private boolean sharesWording(int i) {
        Finding finding = ruling.findings().get(i);
        return finding == ruling.findings().get(i - 1)
                && switch (finding) {
                    case BAD_VALUE -> false;
                    case FUTURE -> ruling.rows()[i] == ruling.rows()[i - 1] + 1 || timesMs[i] == timesMs[i - 1];
                    case OVER_RATE -> slideOf(i) == slideOf(i - 1);
                    default -> true;
                };
    }

    private void takeRun(int first, int end) {
        switch (ruling.findings().get(first)) {
            case DUPLICATE -> give(first, end, Verdict.DUPLICATE, "");
            case CONFLICT -> give(first, end, Verdict.CONFLICT, details.conflict);
            case FUTURE -> {
                LongSummaryStatistics times = Arrays.stream(timesMs, first, end).summaryStatistics();
                give(first, end, Verdict.FUTURE, details.future(times.getMin(), times.getMax(), ruling.clockMs()));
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
            case LATE -> give(first, end, Verdict.LATE, details.late);
            case ELSEWHERE ->
                IntStream.range(first, end).map(this::requestRowOf).forEach(receipt::handBack);
            case CLOSED, DEFERRED, SPILLED -> {}
            case NO_ROOM -> throw new IllegalStateException("rows with no room have no verdict");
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

    private long slideOf(int i) {
        return StreamSchema.slideOf(timesMs[i]);
    }
}
