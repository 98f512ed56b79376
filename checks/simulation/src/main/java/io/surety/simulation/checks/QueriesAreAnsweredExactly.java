package io.surety.simulation.checks;

import io.surety.simulation.history.History;
import io.surety.simulation.history.Session;
import io.surety.simulation.history.Sighting;
import java.util.List;
import java.util.Objects;

/** A one-off query gives the true result of each of its windows, in order and exactly, or it ends in an error. */
final class QueriesAreAnsweredExactly {
    private static final Check CHECK = new Check(QueriesAreAnsweredExactly.class);
    private static final int LONGEST_WINDOW_AND_SLIDE_SECONDS = 22;

    private QueriesAreAnsweredExactly() {}

    static void check(Evidence evidence) {
        History history = evidence.history;
        long firstOpen = Objects.requireNonNull(
                history.firstResults.get(history.setup.ledger().name()));
        for (Session session : history.queries) {
            long until = Objects.requireNonNull(session.query.until());
            long next = session.task.resultFrom(Math.max(firstOpen, Objects.requireNonNull(session.query.from())));
            List<Result> results = Result.allOf(session, _ -> {});
            for (Result result : results) {
                CHECK.require(
                        result.windowEnd() == next && next <= until,
                        "%s got %s when %s was due",
                        session,
                        result,
                        next);
                CHECK.require(
                        result.label().equals(new Result.Label("exact", 0, true, 1, false, false, "")),
                        "%s got %s",
                        session,
                        result);
                ResultsAreInOrderAndTrue.checkContent(evidence, session.task, result);
                Sighting.QUERIED.countIn(evidence.sightings);
                next += session.task.slideSeconds();
            }
            CHECK.require(!session.completed || next > until, "%s ended before %s", session, next);
        }
        long rememberMs = Math.min(
                history.schema.before().rememberMs(), history.schema.after().rememberMs());
        history.queriesGoneBefore.forEach((oldest, clockMs) -> CHECK.require(
                (oldest - LONGEST_WINDOW_AND_SLIDE_SECONDS) * 1000 + rememberMs <= clockMs,
                "windows before %d were gone at %d",
                oldest,
                clockMs));
    }
}
