package io.surety.workload;

/**
 * One second's readings of the plugs at places [fromPlug, toPlug) of its sending order, which are sent together.
 *
 * @param dueMs when they are sent, in epoch milliseconds
 * @param resend whether another parcel holds the same readings and is due earlier
 */
public record Parcel(long second, int fromPlug, int toPlug, long dueMs, boolean resend) {}
