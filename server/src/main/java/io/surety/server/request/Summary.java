package io.surety.server.request;

import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;

/** A request's verdicts as its sender is told them, with rows numbered from 1. */
public record Summary(int saved, int duplicate, int refused, List<Rejection> rejections) {
    private static final int MAX_DETAILS = 10_000;

    /** A run of rows with one reason. */
    public record Rejection(int first, int last, String reason, String detail) {}

    /** Counts every row, but lists only the first so many runs. */
    public static Summary of(Verdicts verdicts, int maxRejections) {
        List<Rejection> rejections = new ArrayList<>();
        for (Verdicts.Run run : verdicts.runs()) {
            if (run.verdict().refused() && rejections.size() < maxRejections) {
                rejections.add(new Rejection(
                        run.first() + 1,
                        run.last() + 1,
                        run.verdict().wireName(),
                        rejections.size() < MAX_DETAILS ? run.detail() : ""));
            }
        }
        return new Summary(
                verdicts.count(Verdict.SAVED), verdicts.count(Verdict.DUPLICATE), verdicts.refused(), rejections);
    }
}
