package io.surety.simulation.checks;

import io.surety.simulation.history.History;
import io.surety.simulation.history.Session;
import io.surety.simulation.history.Sighting;

/** Promise 5: within two seconds, a node that is cut off from the majority stops serving and ends its subscriptions. */
final class CutOffNodesFallSilent {
    private static final Check CHECK = new Check(CutOffNodesFallSilent.class);

    /** The time that a refusal may take to reach a subscriber who has only just asked. */
    private static final long ANSWER_MS = 100;

    private CutOffNodesFallSilent() {}

    static void check(Evidence evidence) {
        for (History.CutOff cut : evidence.history.cutOffs) {

            Sighting.CUT_OFF.countIn(evidence.sightings);
            for (History.Reply reply : evidence.history.replies) {
                CHECK.require(
                        reply.node() != cut.node() || reply.atMs() <= cut.fromMs() || reply.atMs() > cut.toMs(),
                        "%s came during %s",
                        reply,
                        cut);
            }
            evidence.history.sessions.stream()
                    .filter(session -> session.node == cut.node())
                    .forEach(session -> checkSession(session, cut));
        }
    }

    private static void checkSession(Session session, History.CutOff cut) {
        for (Session.Line line : session.lines) {
            CHECK.require(
                    line.atMs() <= cut.fromMs() || line.atMs() > cut.toMs(), "%s got %s during %s", session, line, cut);
        }
        for (Session.Wait wait : session.waits) {
            CHECK.require(
                    Math.max(wait.fromMs() + ANSWER_MS, cut.fromMs()) >= Math.min(wait.toMs(), cut.toMs()),
                    "%s was still open for %s during %s",
                    session,
                    wait,
                    cut);
        }
    }
}
