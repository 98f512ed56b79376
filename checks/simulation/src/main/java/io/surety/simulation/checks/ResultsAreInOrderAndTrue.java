package io.surety.simulation.checks;

import io.surety.query.manifest.Contract;
import io.surety.reference.Window;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Session;
import io.surety.simulation.history.Sighting;
import io.surety.simulation.setup.Shape;
import io.surety.simulation.setup.Task;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Promise 2: results come in slide order with no gap or repeat, are the same for everyone, and equal the true answer
 * within the rank error on their label.
 */
final class ResultsAreInOrderAndTrue {
    static final Check CHECK = new Check(ResultsAreInOrderAndTrue.class);

    private final Evidence evidence;
    private final Task task;

    private ResultsAreInOrderAndTrue(Evidence evidence, Task task) {
        this.evidence = evidence;
        this.task = task;
    }

    static void check(Evidence evidence) {
        evidence.sessions.forEach((session, results) ->
                new ResultsAreInOrderAndTrue(evidence, session.task).checkSession(session, results));
        evidence.results.forEach((task, results) ->
                results.values().forEach(new ResultsAreInOrderAndTrue(evidence, task)::checkContent));
    }

    static void checkContent(Evidence evidence, Task task, Result result) {
        new ResultsAreInOrderAndTrue(evidence, task).checkContent(result);
    }

    private void checkSession(Session session, List<Result> results) {
        NavigableMap<Long, Result> known = evidence.resultsOf(task);
        long first = evidence.history.firstResults.getOrDefault(
                task.name(), known.isEmpty() ? Long.MAX_VALUE : known.firstKey());
        Long from = session.query.from();
        Long until = session.query.until();
        if (from == null && results.isEmpty()) {
            return;
        }
        long next = Math.max(first, from == null ? results.getFirst().windowEnd() : task.resultFrom(from));
        for (Result result : results) {
            long slide = result.windowEnd();
            CHECK.require(
                    slide >= next && slide == task.resultFrom(slide) && (until == null || slide <= until),
                    "%s got %s when %s was due",
                    session,
                    slide,
                    next);
            checkSkipped(session, next, slide);
            Result kept = Objects.requireNonNull(known.get(slide));
            CHECK.require(
                    result.rows() == null ? result.heading().equals(kept.heading()) : result.equals(kept),
                    "%s got %s, but another subscriber %s",
                    session,
                    result,
                    kept);
            next = slide + task.slideSeconds();
        }
        if (session.completed) {
            CHECK.require(until != null, "%s ended", session);
            checkSkipped(session, next, Objects.requireNonNull(until) + 1);
        }
        if (session.oldest != null) {
            long newest = Math.floorDiv(session.clockWhenGoneMs, 1000);
            long wanted = evidence.history.firstResults.containsKey(task.name()) || !results.isEmpty()
                    ? next
                    : Objects.requireNonNull(from);
            CHECK.require(
                    session.oldest > wanted && session.oldest - task.slideSeconds() < newest - task.retainSeconds(),
                    "%s wanted %s, and was told at %s that the oldest result is %s",
                    session,
                    wanted,
                    newest,
                    session.oldest);
            long keptAfterMs = session.goneAtMs - task.retainSeconds() * 1000L + 2 * History.CLOCK_ERROR_MS;
            // Nobody may have seen the last that is gone, but it was decided no sooner than any before it.
            long lastGone = session.oldest - task.slideSeconds();
            Map.Entry<Long, Result> seen = known.floorEntry(lastGone);
            CHECK.require(
                    seen == null || seen.getValue().heading().decidedAtMs() <= keptAfterMs,
                    "%s was told at %s ms that %s is gone",
                    session,
                    session.goneAtMs,
                    seen);
            Sighting.GONE.countIn(evidence.sightings);
        }
    }

    private void checkSkipped(Session session, long from, long before) {
        if (from < before) {
            long last = task.resultFrom(before) - task.slideSeconds();
            int seconds = task.shape().keyColumns() > 0 ? task.rowSeconds() : task.fleetSeconds();
            CHECK.require(
                    session.query.skipEmpty()
                            && evidence.truth
                                            .window(last, last - from + seconds)
                                            .count()
                                    == 0,
                    "%s missed results from %s to %s",
                    session,
                    from,
                    last);
        }
    }

    private void checkContent(Result result) {
        long slide = result.windowEnd();
        checkSlideReadings(result);

        Long median = result.heading().fleetMedian();
        if (task.shape() == Shape.OUTLIERS) {
            checkQuantile(result, 0.5, median);
        }
        Map<List<Long>, List<Long>> rows = result.rows();
        if (rows == null) {
            return;
        }
        if (task.shape().keyColumns() == 0) {
            checkGlobalRow(result, rows.get(List.<Long>of()));
            return;
        }
        Map<List<Long>, List<Long>> expected = TrueRows.of(task, evidence.truth, slide, median == null ? 0 : median);
        if (!result.label().complete()) {
            expected.keySet().removeIf(shownWith(rows, slide).negate());
        }
        CHECK.require(rows.equals(expected), "%s: the rows should be %s in %s", task, expected.values(), result);
    }

    /** A result sees all of its slide, or all of it at the partitions that it has. Only lone quantiles may see any part, and only silent homes may be seen in part. */
    private void checkSlideReadings(Result result) {
        long slide = result.windowEnd();
        Window newest = evidence.truth.window(slide, task.slideSeconds());
        long seen = result.heading().slideReadings();
        Map<List<Long>, List<Long>> rows = result.rows();
        boolean possible = seen == newest.count();
        if (!result.label().complete() && rows != null) {
            Predicate<List<Long>> shown = shownWith(rows, slide);
            long ofShown = newest.byKey().entrySet().stream()
                    .filter(plug -> shown.test(TrueRows.keyOf(plug.getKey())))
                    .mapToLong(plug -> plug.getValue().count())
                    .sum();
            possible |= seen == ofShown
                    || (evidence.history.setup.closesEarly() && ofShown < seen && seen < newest.count());
        } else if (!result.label().complete() || (task.shape() == Shape.QUANTILES && mayLackInput(slide))) {
            possible = seen >= 0 && seen <= newest.count();
        }
        CHECK.require(possible, "%s: the slide has %s readings, but %s", task, newest.count(), result);
    }

    /** Passes the keys that cannot be withheld while these rows are shown. */
    private Predicate<List<Long>> shownWith(Map<List<Long>, List<Long>> rows, long slide) {
        Function<List<Long>, Long> unit = key ->
                evidence.history.setup.closesEarly() ? key.getFirst() : Long.valueOf(evidence.partitionOf(key, slide));
        Set<Long> shown = rows.keySet().stream().map(unit).collect(Collectors.toSet());
        return key -> shown.contains(unit.apply(key));
    }

    private boolean mayLackInput(long slide) {
        Contract contract = evidence.history.contractOf(task).at(slide);
        return contract.rankError() > 0 || contract.fallback() != null;
    }

    private void checkGlobalRow(Result result, @Nullable List<Long> row) {
        checkQuantile(result, 0.5, row == null ? null : row.getFirst());
        if (row != null && task.shape() == Shape.QUANTILES) {
            checkQuantile(result, 0.9, row.get(1));
        } else if (row != null) {
            long count = evidence.truth
                    .window(result.windowEnd(), task.fleetSeconds())
                    .count();
            CHECK.require(row.get(1) == count * Result.UNIT, "%s: the count should be %s in %s", task, count, result);
        }
    }

    private void checkQuantile(Result result, double fraction, @Nullable Long value) {
        Window window = evidence.truth.window(result.windowEnd(), task.fleetSeconds());
        boolean holds = value == null
                ? window.count() == 0
                : window.count() > 0
                        && window.rankError(fraction, value) <= result.label().rankError();
        if (!holds) {
            CHECK.require(
                    false,
                    "%s: quantile %s of %s readings is %s, but %s",
                    task,
                    fraction,
                    window.count(),
                    window.quantile(fraction),
                    result);
        }
    }
}
