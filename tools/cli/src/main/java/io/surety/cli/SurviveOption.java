package io.surety.cli;

import io.surety.api.Redundancy;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that form a cluster. */
final class SurviveOption {
    @Option(
            names = "--survive",
            paramLabel = "N",
            description =
                    "How many machines it may lose at once: 1, or 2 with five nodes or more. Default: 2 from seven nodes on.")
    @Nullable
    Integer losses;

    /** Refuses a setting that so many nodes cannot meet. */
    Redundancy forNodes(int nodes) {
        Redundancy redundancy = Redundancy.usualFor(nodes).unless(losses, null);
        redundancy.requireNodes(nodes);
        return redundancy;
    }
}
