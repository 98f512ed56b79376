package io.surety.protocol;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The verdict of every row of a batch. Runs are in row order, and rows that no run covers were saved. */
public record Verdicts(int rows, List<Run> runs) {
    /** How the detail of a forgotten row ends. */
    public static final String MAY_HAVE_COUNTED = "so an earlier send may have counted";

    /** Ends the detail of an overload that came once a batch's rows had been judged. Any other saves nothing. */
    public static final String PARTLY_SAVED = "some of the batch's rows may have been saved";

    private static final int FORMAT_VERSION = 1;
    private static final Verdict[] BY_ORDINAL = Verdict.values();

    /** Rows first..last, from 0, that share a verdict other than SAVED, and its detail. */
    public record Run(int first, int last, Verdict verdict, String detail) {
        public int size() {
            return last - first + 1;
        }

        /** Different details are different causes, except that those of future rows merely show different dates. */
        public boolean hasCauseOf(Run other) {
            return verdict == other.verdict && (verdict == Verdict.FUTURE || detail.equals(other.detail));
        }

        /** Whether the rows are late by more than the stream remembers, so that it cannot tell if they are saved. */
        public boolean forgotten() {
            return verdict == Verdict.LATE && detail.endsWith(MAY_HAVE_COUNTED);
        }

        /** Whether an earlier attempt that got no answer may have saved these refused rows, or may yet. */
        public boolean doubtfulAfterResend() {
            return verdict == Verdict.FUTURE || forgotten();
        }
    }

    public static Verdicts allSaved(int rows) {
        return new Verdicts(rows, List.of());
    }

    public int count(Verdict verdict) {
        int count = 0;
        for (Run run : runs) {
            count += verdict == Verdict.SAVED || run.verdict == verdict ? run.size() : 0;
        }
        return verdict == Verdict.SAVED ? rows - count : count;
    }

    /** How many rows were neither saved nor duplicates. */
    public int refused() {
        return runs.stream()
                .filter(run -> run.verdict.refused())
                .mapToInt(Run::size)
                .sum();
    }

    public Verdict of(int row) {
        Objects.checkIndex(row, rows);
        int found = Collections.binarySearch(
                runs, new Run(row, row, Verdict.SAVED, ""), Comparator.comparingInt(Run::first));
        int index = found >= 0 ? found : -found - 2;
        return index >= 0 && row <= runs.get(index).last ? runs.get(index).verdict : Verdict.SAVED;
    }

    /** A detail that repeats the last one of its verdict is not written again. */
    public byte[] encode() {
        ByteWriter out =
                new ByteWriter().putByte(FORMAT_VERSION).putVarint(rows).putVarint(runs.size());
        String[] lastDetails = emptyDetails();
        int next = 0;
        for (Run run : runs) {
            int code = run.verdict.ordinal();
            boolean newDetail = !run.detail.equals(lastDetails[code]);
            out.putVarint(run.first - next)
                    .putVarint(run.last - run.first)
                    .putVarint(code)
                    .putBoolean(newDetail);
            if (newDetail) {
                out.putString(run.detail);
                lastDetails[code] = run.detail;
            }
            next = run.last + 1;
        }
        return out.toBytes();
    }

    public static Verdicts decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        int version = in.getByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedBytesException("verdicts have format version " + version + ", not " + FORMAT_VERSION);
        }
        int rows = in.getCount(Integer.MAX_VALUE);
        List<Run> runs = new ArrayList<>();
        String[] lastDetails = emptyDetails();
        int next = 0;
        for (int left = in.getCount(rows); left > 0; left--) {
            int first = next + in.getCount(rows - 1 - next);
            int last = first + in.getCount(rows - 1 - first);
            int code = in.getCount(BY_ORDINAL.length - 1);
            if (BY_ORDINAL[code] == Verdict.SAVED) {
                throw new MalformedBytesException("saved rows have no run");
            }
            if (in.getBoolean()) {
                lastDetails[code] = in.getString();
            }
            runs.add(new Run(first, last, BY_ORDINAL[code], lastDetails[code]));
            next = last + 1;
        }
        return new Verdicts(rows, runs);
    }

    private static String[] emptyDetails() {
        String[] details = new String[BY_ORDINAL.length];
        Arrays.fill(details, "");
        return details;
    }

    /** Collects verdicts in any order, and joins neighbouring rows into runs. Rows that it is not told of were saved. */
    public static final class Builder {
        /** Only the verdict and detail of these runs matter. */
        private @Nullable Run[] byRow = new Run[0];

        private int end;

        /** Shared by the rows that follow with the same verdict and detail. */
        private Run latest = new Run(0, 0, Verdict.SAVED, "");

        public Builder add(int row, Verdict verdict, String detail) {
            if (verdict != Verdict.SAVED) {
                if (latest.verdict != verdict || !latest.detail.equals(detail)) {
                    latest = new Run(row, row, verdict, detail);
                }
                cover(row);
                byRow[row] = latest;
            }
            return this;
        }

        public Builder add(int first, int last, Verdict verdict, String detail) {
            for (int row = first; row <= last; row++) {
                add(row, verdict, detail);
            }
            return this;
        }

        /** Adds the verdicts of a sub-batch, whose row i was row {@code sourceRows[i]} of the request. */
        public Builder scatter(Verdicts part, int[] sourceRows) {
            for (Run run : part.runs) {
                for (int i = run.first; i <= run.last; i++) {
                    cover(sourceRows[i]);
                    byRow[sourceRows[i]] = run;
                }
            }
            return this;
        }

        public Verdicts build(int rows) {
            Objects.checkIndex(end, rows + 1);
            List<Run> runs = new ArrayList<>();
            int row = 0;
            while (row < end) {
                int first = row++;
                Run run = byRow[first];
                if (run != null) {
                    while (row < end && continues(run, byRow[row])) {
                        row++;
                    }
                    runs.add(new Run(first, row - 1, run.verdict, run.detail));
                }
            }
            return new Verdicts(rows, runs);
        }

        private static boolean continues(Run run, @Nullable Run next) {
            return next != null && run.verdict == next.verdict && run.detail.equals(next.detail);
        }

        private void cover(int row) {
            if (row >= byRow.length) {
                byRow = Arrays.copyOf(byRow, Math.max(row + 1, byRow.length * 2));
            }
            end = Math.max(end, row + 1);
        }
    }
}
