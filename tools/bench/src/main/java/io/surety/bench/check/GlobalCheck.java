package io.surety.bench.check;

import io.surety.reference.FleetWindow;
import io.surety.reference.SavedLoads;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks every label, global median and count from {@code firstEnd} to {@code lastEnd} against the whole fleet. */
public record GlobalCheck(SavedLoads saved, long firstEnd, long lastEnd, Findings findings) {
    public void check(List<? extends Answers> all) {
        all.stream()
                .collect(Collectors.groupingBy(answers -> answers.task().windowSeconds()))
                .forEach(this::checkWindow);
    }

    private void checkWindow(long seconds, List<? extends Answers> sharing) {
        FleetWindow window = new FleetWindow(saved, seconds);
        for (long end = firstEnd; end <= lastEnd; end++) {
            window.moveTo(end);
            OptionalLong median = window.median();
            for (Answers record : sharing) {
                Answer answer = record.answer(end);
                String problem = labelProblem(record.task(), answer.label());
                problem = problem != null ? problem : medianProblem(answer, window, median);
                problem = problem != null ? problem : countProblem(record.task(), answer, window);
                if (problem != null) {
                    findings.add(record.task(), end, problem);
                }
            }
        }
    }

    private static @Nullable String labelProblem(Task task, Answer.Label label) {
        boolean allowed = label.degraded()
                ? label.rankError() <= task.fallbackRankError() && label.coverage() >= task.minCoverage()
                : label.rankError() <= task.rankError() && label.complete();
        boolean consistent = !label.exact() || (label.rankError() == 0 && label.complete());
        return allowed && consistent ? null : "its contract does not allow " + label;
    }

    private static @Nullable String medianProblem(Answer answer, FleetWindow window, OptionalLong median) {
        if (answer.median().equals(median)) {
            return null;
        }
        if (answer.label().exact() || answer.median().isEmpty() || median.isEmpty()) {
            return "the global median is " + median + ", not " + answer.median();
        }
        double error = window.medianRankError(answer.median().getAsLong());
        return error <= answer.label().rankError()
                ? null
                : "its rank error is " + error + ", over the label's "
                        + answer.label().rankError();
    }

    private static @Nullable String countProblem(Task task, Answer answer, FleetWindow window) {
        if (task.shape() == Task.Shape.MEDIAN_AND_COUNT && answer.count().orElse(0) != window.count()) {
            return "the window has " + window.count() + " readings, not " + answer.count();
        }
        // A result that was made early or degraded may have seen only part of its newest slide.
        boolean sawAll =
                task.exact() && answer.label().exact() && !answer.label().degraded();
        long unseen = window.newestCount() - answer.slideReadings();
        return unseen == 0 || (unseen > 0 && !sawAll)
                ? null
                : "the slide has " + window.newestCount() + " readings, not " + answer.slideReadings();
    }
}
