package io.surety.platform.sim;

/**
 * How the network treats each message. Loss, duplication and reordering are probabilities. A message that is not
 * reordered keeps its place in its lane, as on a connection.
 */
public record NetworkConditions(long minDelayUs, long maxDelayUs, double loss, double duplication, double reordering) {
    public static final NetworkConditions HEALTHY = new NetworkConditions(50, 500, 0, 0, 0);
    public static final NetworkConditions FLAKY = new NetworkConditions(50, 5_000, 0.03, 0.03, 0.05);
}
