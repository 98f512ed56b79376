package io.surety.cli;

import io.surety.workload.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a generated fleet. */
final class FleetOptions {
    private static final int VOLTLINE_PLUGS = 400_000;
    private static final int VOLTLINE_HOMES = 60_000;

    @Option(names = "--plugs", paramLabel = "N", description = "Plugs in the fleet. Default: ${DEFAULT-VALUE}.")
    int plugs = VOLTLINE_PLUGS;

    @Option(names = "--homes", paramLabel = "N", description = "Homes in the fleet. Default: 3 for every 20 plugs.")
    private @Nullable Integer homes;

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description = "One of ${COMPLETION-CANDIDATES}. Default: moving, but wild for bench's main scenarios.")
    private @Nullable Profile profile;

    @Option(
            names = "--batch",
            paramLabel = "N",
            description = "Plugs whose readings are sent together. Default: ${DEFAULT-VALUE}.")
    int batchPlugs = 2000;

    Profile profileOr(Profile usual) {
        return profile != null ? profile : usual;
    }

    int homes() {
        return homes != null ? homes : (int) Math.ceilDiv((long) plugs * VOLTLINE_HOMES, VOLTLINE_PLUGS);
    }
}
