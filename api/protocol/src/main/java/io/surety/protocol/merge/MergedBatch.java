package io.surety.protocol.merge;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One partition's rows from any number of sends, and the way back from its verdicts to theirs. */
public final class MergedBatch {
    /** A send's rows in this batch, which start at {@code first}. */
    private record Piece(Send send, int first) {}

    public final ReadingBatch readings;
    public final CompletableFuture<Void> answered = new CompletableFuture<>();

    /** Whether it holds later rows of a send than the batch before it, and so must not overtake that one. */
    public final boolean continuation;

    private final List<Piece> pieces = new ArrayList<>();
    private int[] rowsInSend;
    private boolean sealed;

    public MergedBatch(StreamSchema schema, int expectedRows, boolean continuation) {
        this(new ReadingBatch(schema, expectedRows), expectedRows, continuation);
    }

    /** Fills a batch that is empty. */
    public MergedBatch(ReadingBatch readings, int expectedRows, boolean continuation) {
        this.readings = readings;
        this.rowsInSend = new int[expectedRows];
        this.continuation = continuation;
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

    public boolean endsWith(Send send) {
        return !pieces.isEmpty() && pieces.getLast().send() == send;
    }

    public void add(Send send, ReadingBatch from, int row) {
        int index = size();
        if (!endsWith(send)) {
            pieces.add(new Piece(send, index));
        }
        if (index == rowsInSend.length) {
            rowsInSend = Arrays.copyOf(rowsInSend, 2 * index);
        }
        rowsInSend[index] = row;
        readings.addRow(from, row);
    }

    /** Adds the rows {@code rows[from, to)} of a send. */
    public void addAll(Send send, ReadingBatch source, int[] rows, int from, int to) {
        int index = size();
        if (!endsWith(send)) {
            pieces.add(new Piece(send, index));
        }
        if (index + to - from > rowsInSend.length) {
            rowsInSend = Arrays.copyOf(rowsInSend, Math.max(index + to - from, 2 * index));
        }
        System.arraycopy(rows, from, rowsInSend, index, to - from);
        readings.addRows(source, rows, from, to);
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
        for (int index = 0; index < pieces.size(); index++) {
            pieces.get(index).send().answered(end(index) - pieces.get(index).first());
        }
        answered.complete(null);
    }

    /** Fails the sends that have a row in this run. The others can still be completed. */
    public void failSendsIn(Verdicts.Run run, SuretyException failure) {
        int found = Collections.binarySearch(
                pieces, new Piece(pieces.getFirst().send(), run.first()), Comparator.comparingInt(Piece::first));
        for (int piece = found >= 0 ? found : -found - 2;
                piece < pieces.size() && pieces.get(piece).first() <= run.last();
                piece++) {
            pieces.get(piece).send().future.completeExceptionally(failure);
        }
    }

    public void fail(SuretyException failure) {
        pieces.forEach(piece -> piece.send().future.completeExceptionally(failure));
        answered.completeExceptionally(failure);
    }

    private int end(int piece) {
        return piece + 1 < pieces.size() ? pieces.get(piece + 1).first() : size();
    }
}
