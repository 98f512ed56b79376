package io.surety.simulation.checks;

import io.surety.simulation.history.History;

/** While two nodes are out of a cluster that said it could lose two, readings get verdicts and exact results go on. */
final class TwoFaultsStopNothing {
    private static final Check CHECK = new Check(TwoFaultsStopNothing.class);

    /** Enough for a reader to give up on two silent replicas in turn, at each stage. */
    private static final long LONGEST_DELAY_MS = 5_000;

    private TwoFaultsStopNothing() {}

    static void check(Evidence evidence) {
        History history = evidence.history;
        for (History.Survivable spell : history.survivable) {
            CHECK.require(
                    history.replies.stream()
                            .anyMatch(reply ->
                                    reply.atMs() > spell.fromMs() + History.CUT_OFF_MS && reply.atMs() < spell.toMs()),
                    "no verdict came late in %s",
                    spell);
            // A manual clock closes a slide at no set time, and a hold may keep one open.
            if (history.liveConfirmedMs == 0 && history.setup.meters() == 0) {
                history.setup
                        .tasks()
                        .forEach(task -> evidence.resultsOf(task)
                                .values()
                                .forEach(result -> checkDelay(result, spell, history)));
            }
        }
    }

    /** The ledger has no fallback, so each of its results is exact. */
    private static void checkDelay(Result result, History.Survivable spell, History history) {
        long closeMs = result.windowEnd() * 1000 + history.longestLatenessMs();
        long dueMs = closeMs + LONGEST_DELAY_MS;
        CHECK.require(
                closeMs < spell.fromMs()
                        || dueMs > spell.toMs()
                        || result.heading().decidedAtMs() <= dueMs,
                "%s waited during %s",
                result.heading(),
                spell);
    }
}
