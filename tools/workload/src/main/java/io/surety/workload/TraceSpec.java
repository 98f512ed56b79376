package io.surety.workload;

/**
 * Everything that a trace depends on.
 *
 * @param startSecond the epoch second at which it starts; changing it only shifts the trace in time
 * @param shortIds whether home ids stay below 2^53, past which jq and JavaScript round them
 */
public record TraceSpec(long seed, Profile profile, int homes, int plugs, long startSecond, boolean shortIds) {
    /** With home ids of all 64 bits, the hardest case for tests and benchmarks. */
    public TraceSpec(long seed, Profile profile, int homes, int plugs, long startSecond) {
        this(seed, profile, homes, plugs, startSecond, false);
    }

    public TraceSpec {
        if (homes < 1 || plugs < homes) {
            throw new IllegalArgumentException(
                    "a fleet needs a home, and a plug in every home: got " + homes + " homes and " + plugs + " plugs");
        }
    }
}
