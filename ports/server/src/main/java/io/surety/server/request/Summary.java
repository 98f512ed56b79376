package io.surety.server.request;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;

/**
 * A request's verdicts as its sender is told them, with rows numbered from 1.
 *
 * @param unlisted the refused rows that come after the last rejection
 */
public record Summary(
        int saved,
        int duplicate,
        int refused,
        List<Rejection> rejections,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int unlisted) {
    /** A few bytes of a compressed request can stand for millions of runs. */
    public static final int MAX_REJECTIONS = 100_000;

    private static final int MAX_DETAILS = 10_000;

    /** A run of rows with one reason. */
    public record Rejection(int first, int last, String reason, String detail) {}

    public static Summary of(Verdicts verdicts, int maxRejections) {
        return new Builder(maxRejections).add(verdicts).build();
    }

    /** Takes a request's verdicts in order, a part at a time. It counts every row, but lists only the first so many runs. */
    public static final class Builder {
        /** A rejection in the heap, and as JSON, without its detail. */
        private static final int REJECTION_BYTES = 160;

        private final int maxRejections;
        private final List<Rejection> rejections = new ArrayList<>();
        private Verdicts.Run lastListed = new Verdicts.Run(0, 0, Verdict.SAVED, "");
        private int rows;
        private int duplicate;
        private int refused;
        private int unlisted;
        private long bytes;

        public Builder(int maxRejections) {
            this.maxRejections = maxRejections;
        }

        public Builder add(Verdicts part) {
            for (Verdicts.Run run : part.runs()) {
                if (run.verdict().refused()) {
                    refused += run.size();
                    list(run);
                } else {
                    duplicate += run.size();
                }
            }
            rows += part.rows();
            return this;
        }

        private void list(Verdicts.Run run) {
            int first = rows + run.first() + 1;
            int last = rows + run.last() + 1;
            if (lastListed.hasCauseOf(run) && rejections.getLast().last == first - 1) {
                Rejection begun = rejections.removeLast();
                rejections.add(new Rejection(begun.first, last, begun.reason, begun.detail));
            } else if (rejections.size() < maxRejections) {
                String detail = rejections.size() < MAX_DETAILS ? run.detail() : "";
                rejections.add(new Rejection(first, last, run.verdict().wireName(), detail));
                lastListed = run;
                bytes += REJECTION_BYTES + 3L * detail.length();
            } else {
                unlisted += run.size();
            }
        }

        /** About how much memory the summary takes until it has been written out. */
        public long bytes() {
            return bytes;
        }

        public Summary build() {
            return new Summary(rows - duplicate - refused, duplicate, refused, rejections, unlisted);
        }
    }
}
