package io.surety.platform;

/** A moving average of about the last ten delays. One long delay moves it little, so it shows only lasting slowness. */
public final class TypicalDelay {
    private static final double WEIGHT = 0.1;
    private static final long MOST_MS = 150;

    private double ms;

    public void add(long delayMs) {
        ms += WEIGHT * ((double) Math.min(delayMs, MOST_MS) - ms);
    }

    public long ms() {
        return Math.round(ms);
    }
}
