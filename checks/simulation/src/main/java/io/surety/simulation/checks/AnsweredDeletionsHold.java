package io.surety.simulation.checks;

import io.surety.simulation.history.Deletion;
import io.surety.simulation.history.Sighting;

/** Once a deletion is answered, no node saves or serves for what was deleted. */
final class AnsweredDeletionsHold {
    private static final Check CHECK = new Check(AnsweredDeletionsHold.class);

    private AnsweredDeletionsHold() {}

    static void check(Evidence evidence) {
        for (Deletion deletion : evidence.history.deletions) {
            Sighting.DELETED.countIn(evidence.sightings);
            CHECK.require(
                    deletion.usedAfterwards().isEmpty(),
                    "after %s was deleted, %s",
                    deletion.what(),
                    deletion.usedAfterwards());
        }
    }
}
