package io.surety.bench;

/** Waiting by this machine's clock. */
public final class WallClock {
    private WallClock() {}

    public static void sleepUntil(long epochSecond) throws InterruptedException {
        Thread.sleep(Math.max(0, epochSecond * 1000 - System.currentTimeMillis()));
    }
}
