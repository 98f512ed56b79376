package io.surety.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.numbered.IdSteps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A partition's answer to a batch.
 *
 * @param elsewhere the rows, ascending, whose slides are its parent's or its children's. They have no verdict yet,
 *     though {@code verdicts} shows them as saved.
 * @param sentBack likewise, the rows that their sender itself must send again: see {@code Partition#forgetRefusals}
 */
public record Receipt(Verdicts verdicts, List<Integer> elsewhere, List<Integer> sentBack, Lesson lesson) {
    /**
     * What a sender that learns ids is told besides, and what its router is.
     *
     * @param ids one for each row that came with its key, or -1
     * @param rowsToRead of a numbered batch, {@link #rowsToRead} as an encoded batch, if there are any
     */
    public record Lesson(int[] ids, byte[] rowsToRead) {
        public static final Lesson NONE = new Lesson(new int[0], new byte[0]);
    }

    public Receipt(Verdicts verdicts, List<Integer> elsewhere, List<Integer> sentBack) {
        this(verdicts, elsewhere, sentBack, Lesson.NONE);
    }

    public Receipt with(Lesson taught) {
        return new Receipt(verdicts, elsewhere, sentBack, taught);
    }

    /** The rows, ascending, that a router must look at before it can answer. */
    public int[] rowsToRead() {
        if (verdicts.count(Verdict.FUTURE) + verdicts.count(Verdict.INVALID) == 0
                && elsewhere.isEmpty()
                && sentBack.isEmpty()) {
            return new int[0];
        }
        return IntStream.concat(
                        Stream.concat(elsewhere.stream(), sentBack.stream()).mapToInt(Integer::intValue),
                        verdicts.runs().stream()
                                .filter(run -> run.verdict() == Verdict.FUTURE || run.verdict() == Verdict.INVALID)
                                .flatMapToInt(run -> IntStream.rangeClosed(run.first(), run.last())))
                .sorted()
                .toArray();
    }

    public void write(ByteWriter out) {
        Formats.writeList(out.putBytes(verdicts.encode()), elsewhere, row -> out.putVarint(row));
        Formats.writeList(out, sentBack, row -> out.putVarint(row));
        IdSteps.writeCounted(out, lesson.ids);
        out.putBytes(lesson.rowsToRead);
    }

    public static Receipt read(ByteReader in) {
        return new Receipt(
                Verdicts.decode(in.getBytes()),
                readRows(in),
                readRows(in),
                new Lesson(IdSteps.readCounted(in), in.getBytes()));
    }

    private static List<Integer> readRows(ByteReader in) {
        return Formats.readList(in, _ -> in.getCount(ReadingBatch.MAX_ROWS));
    }

    /** With the receipt of a batch that was made of the rows {@code elsewhere}. */
    public Receipt followedBy(Receipt next) {
        Builder both = new Builder(verdicts.rows());
        both.scatter(
                new Receipt(verdicts, List.of(), sentBack),
                IntStream.range(0, verdicts.rows()).toArray());
        both.scatter(next, elsewhere.stream().mapToInt(Integer::intValue).toArray());
        return both.build();
    }

    /** Collects what became of a batch's rows, in any order. Those that it is not told of were saved. */
    public static final class Builder {
        private final int rows;
        private final Verdicts.Builder verdicts = new Verdicts.Builder();
        private final List<Integer> elsewhere = new ArrayList<>();
        private final List<Integer> sentBack = new ArrayList<>();

        public Builder(int rows) {
            this.rows = rows;
        }

        public void give(int row, Verdict verdict, String detail) {
            verdicts.add(row, verdict, detail);
        }

        public void handBack(int row) {
            elsewhere.add(row);
        }

        public void sendBack(int row) {
            sentBack.add(row);
        }

        /** Adds the receipt of a sub-batch, whose row i was row {@code sourceRows[i]} of this one. */
        public void scatter(Receipt part, int[] sourceRows) {
            verdicts.scatter(part.verdicts, sourceRows);
            part.elsewhere.forEach(row -> handBack(sourceRows[row]));
            part.sentBack.forEach(row -> sendBack(sourceRows[row]));
        }

        public Receipt build() {
            Collections.sort(elsewhere);
            Collections.sort(sentBack);
            return new Receipt(verdicts.build(rows), elsewhere, sentBack);
        }
    }
}
