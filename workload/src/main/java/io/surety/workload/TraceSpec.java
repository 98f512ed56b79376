package io.surety.workload;

/**
 * Everything that a trace depends on.
 *
 * @param startSecond the epoch second at which it starts; changing it only shifts the trace in time
 */
public record TraceSpec(long seed, Profile profile, int homes, int plugs, long startSecond) {
    public TraceSpec {
        if (homes < 1 || plugs < homes) {
            throw new IllegalArgumentException(
                    "a fleet needs a home, and a plug in every home: got " + homes + " homes and " + plugs + " plugs");
        }
    }
}
