package io.surety.bench.check;

import io.surety.reference.FleetStandings;
import io.surety.reference.SavedLoads;
import io.surety.reference.Standing;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks every label, global median and count from {@code firstEnd} to {@code lastEnd} against the whole fleet. */
public record GlobalCheck(List<? extends Answers> all, long firstEnd, long lastEnd) {
    /** Where each result's median stands in a fleet, or in a part of one. */
    public List<Standing> standingsIn(SavedLoads saved) {
        List<FleetStandings.Claim> claims = new ArrayList<>();
        for (Answers answers : all) {
            for (long end = firstEnd; end <= lastEnd; end++) {
                claims.add(new FleetStandings.Claim(
                        end,
                        answers.task().windowSeconds(),
                        answers.answer(end).median().orElse(0)));
            }
        }
        return FleetStandings.of(saved, claims);
    }

    /** Takes the standings in the whole fleet. */
    public void check(List<Standing> standings, Findings findings) {
        Iterator<Standing> each = standings.iterator();
        for (Answers answers : all) {
            for (long end = firstEnd; end <= lastEnd; end++) {
                Answer answer = answers.answer(end);
                Standing standing = each.next();
                String problem = labelProblem(answers.task(), answer.label());
                problem = problem != null ? problem : medianProblem(answer, standing);
                problem = problem != null ? problem : countProblem(answers.task(), answer, standing);
                if (problem != null) {
                    findings.add(answers.task(), end, problem);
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

    private static @Nullable String medianProblem(Answer answer, Standing standing) {
        if (answer.median().isEmpty() && standing.count() == 0) {
            return null;
        }
        double error = standing.medianRankError();
        if (answer.median().isEmpty()
                || standing.count() == 0
                || (answer.label().exact() && error > 0)) {
            return "the global median is not " + answer.median() + ", which has " + standing;
        }
        return error <= answer.label().rankError()
                ? null
                : "its rank error is " + error + ", over the label's "
                        + answer.label().rankError();
    }

    private static @Nullable String countProblem(Task task, Answer answer, Standing window) {
        if (task.shape() == Task.Shape.MEDIAN_AND_COUNT && answer.count().orElse(0) != window.count()) {
            return "the window has " + window.count() + " readings, not " + answer.count();
        }
        // A result that was made early or degraded may have seen only part of its newest slide.
        boolean sawAll =
                task.exact() && answer.label().exact() && !answer.label().degraded();
        long unseen = window.newest() - answer.slideReadings();
        return unseen == 0 || (unseen > 0 && !sawAll)
                ? null
                : "the slide has " + window.newest() + " readings, not " + answer.slideReadings();
    }
}
