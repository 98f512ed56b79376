package io.surety.protocol.merge;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SentBackException;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** One partition's rows from any number of sends, and the way back from its verdicts to theirs. */
public class MergedBatch {
    // What objects take on the heap, rounded up. A piece is charged for its send's future and verdicts too.
    private static final int BATCH_BYTES = 1024;
    private static final int PIECE_BYTES = 240;
    private static final int STRING_BYTES = 48;

    /** A send's rows in this batch, which start at {@code first}. */
    private record Piece(Sender send, int first) {}

    public final ReadingBatch readings;

    /** Completes after its sends have had its verdicts, and fails if any of them has failed, in whichever batch. */
    public final CompletableFuture<Void> answered = new CompletableFuture<>();

    /** Whether it holds later rows of a send than the batch before it, and so must not overtake that one. */
    public final boolean continuation;

    private final List<Piece> pieces = new ArrayList<>();
    private final int[] textColumns;
    private long otherBytes = BATCH_BYTES;
    private int[] rowsInSend;
    private boolean sealed;
    private volatile int answeredSends;

    public MergedBatch(StreamSchema schema, int expectedRows, boolean continuation) {
        this.readings = new ReadingBatch(schema, expectedRows);
        this.rowsInSend = new int[expectedRows];
        this.continuation = continuation;
        this.textColumns = schema.textColumns();
    }

    /** The least that a batch holds for so many more rows. */
    public static long leastBytes(StreamSchema schema, int rows) {
        return (long) rows * (Integer.BYTES + Long.BYTES * schema.columns().size());
    }

    /** What it holds, with the room that it has not filled. */
    public long heapBytes() {
        return leastBytes(readings.schema(), rowsInSend.length) + otherBytes;
    }

    /** Counts a copy that lives as long as this batch does. */
    public void addHeapBytes(long bytes) {
        otherBytes += bytes;
    }

    public int size() {
        return readings.size();
    }

    /** Takes no more rows, and leaves without waiting for the batch interval. */
    public void seal() {
        sealed = true;
    }

    public boolean sealed() {
        return sealed;
    }

    public boolean endsWith(Sender send) {
        return !pieces.isEmpty() && pieces.getLast().send() == send;
    }

    public void add(Sender send, ReadingBatch from, int row) {
        makeRoom(send, 1);
        chargeTexts(from, row);
        rowsInSend[size()] = row;
        readings.addRow(from, row);
    }

    /** Adds the rows that {@code rows[first, first + count)} name. */
    public void add(Sender send, ReadingBatch from, int[] rows, int first, int count) {
        for (int index = first; textColumns.length > 0 && index < first + count; index++) {
            chargeTexts(from, rows[index]);
        }
        addWithoutTexts(send, from, rows, first, count);
    }

    /** The same, for rows whose texts are yet to be set. */
    protected final void addWithoutTexts(Sender send, ReadingBatch from, int[] rows, int first, int count) {
        makeRoom(send, count);
        System.arraycopy(rows, first, rowsInSend, size(), count);
        readings.addRows(from, rows, first, count);
    }

    /** How many of its rows are of the newest send. */
    public int lastSendsRows() {
        return size() - pieces.getLast().first();
    }

    private void makeRoom(Sender send, int count) {
        if (!endsWith(send)) {
            pieces.add(new Piece(send, size()));
            otherBytes += PIECE_BYTES;
        }
        if (size() + count > rowsInSend.length) {
            rowsInSend = Arrays.copyOf(rowsInSend, Math.max(size() + count, 2 * rowsInSend.length));
        }
    }

    private void chargeTexts(ReadingBatch from, int row) {
        for (int column : textColumns) {
            otherBytes += STRING_BYTES + (long) Character.BYTES * from.strings(column)[row].length();
        }
    }

    public void complete(Verdicts verdicts) {
        int piece = 0;
        for (Verdicts.Run run : verdicts.runs()) {
            for (int row = run.first(); row <= run.last(); row++) {
                while (row >= end(piece)) {
                    piece++;
                }
                pieces.get(piece).send().note(rowsInSend[row], run);
            }
        }
        answerSends();
        pieces.stream()
                .map(each -> each.send().failure())
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresentOrElse(answered::completeExceptionally, () -> answered.complete(null));
    }

    /** Fails the sends that have a row in this run. The others can still be completed. */
    public void failSendsIn(Verdicts.Run run, SuretyException failure) {
        failRows(run.first(), run.last(), failure);
    }

    /** Fails only the sends whose rows were sent back. */
    public void sendBack(SentBackException partly) {
        partly.rows().forEach(row -> failRows(row, row, partly));
        complete(partly.verdicts());
    }

    private void failRows(int first, int last, SuretyException failure) {
        int found = Collections.binarySearch(
                pieces, new Piece(pieces.getFirst().send(), first), Comparator.comparingInt(Piece::first));
        for (int piece = found >= 0 ? found : -found - 2;
                piece < pieces.size() && pieces.get(piece).first() <= last;
                piece++) {
            for (int row = Math.max(first, pieces.get(piece).first()); row <= last && row < end(piece); row++) {
                pieces.get(piece).send().fail(rowsInSend[row], failure);
            }
        }
    }

    public void fail(SuretyException failure) {
        if (size() > 0) {
            failRows(0, size() - 1, failure);
        }
        answerSends();
        answered.completeExceptionally(failure);
    }

    /** How many of its sends have had their answers, and run their callbacks. Safe on any thread. */
    public int answeredSends() {
        return answeredSends;
    }

    private void answerSends() {
        for (int index = 0; index < pieces.size(); index++) {
            pieces.get(index).send().answered(rowsInSend, pieces.get(index).first(), end(index));
            answeredSends = index + 1;
        }
    }

    private int end(int piece) {
        return piece + 1 < pieces.size() ? pieces.get(piece + 1).first() : size();
    }
}
