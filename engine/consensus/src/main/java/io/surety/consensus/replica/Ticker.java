package io.surety.consensus.replica;

import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.Stalls;
import org.jspecify.annotations.Nullable;

/**
 * One timer for all of a node's replicas, so that their heartbeats travel together. Its time leaves out the node's own
 * pauses: a peer is not silent just because nobody was listening. It can also be slowed, and every limit then stretches
 * with the beat.
 */
public final class Ticker {
    static final int BEAT_MS = 40;
    private static final int MAX_STEP_MS = BEAT_MS + 14;
    private static final int NEAR_MS = 16;
    private static final int PAUSE_MS = 100;
    private static final int LATE_MS = 8;

    private final Platform platform;
    private final Runnable onTick;
    private final Runnable onAlarm;
    private final Stalls stalls = new Stalls();
    private Loop.@Nullable Timer timer;
    private long beatMs = BEAT_MS;
    private double nowMs;
    private double settledAtMs;

    // By the monotonic clock.
    private long wokeAtMs;
    private long wakeAtMs;
    private long tickAtMs;
    private long wokeLateAtMs = Long.MIN_VALUE;

    /** @param onAlarm runs in place of {@code onTick} when {@link #wakeWithin} has asked for a time between ticks */
    public Ticker(Platform platform, Runnable onTick, Runnable onAlarm) {
        this.platform = platform;
        this.onTick = onTick;
        this.onAlarm = onAlarm;
    }

    /** Called once. */
    public void start() {
        wokeAtMs = monotonicMs();
        tickAtMs = wokeAtMs + BEAT_MS;
        wakeAt(tickAtMs);
    }

    long nowMs() {
        return (long) (nowMs + stepMs(monotonicMs() - wokeAtMs));
    }

    /** Takes the real time between ticks from now on. */
    void setBeatMs(long realMs) {
        nowMs += stepMs(monotonicMs() - wokeAtMs);
        beatMs = realMs;
        nowMs -= stepMs(monotonicMs() - wokeAtMs);
    }

    boolean isSlowed() {
        return beatMs > BEAT_MS;
    }

    /** So much real time, in this timer's. */
    long fromRealMs(long realMs) {
        return realMs * BEAT_MS / beatMs;
    }

    private double stepMs(long realMs) {
        return Math.min((double) (realMs * BEAT_MS) / (double) beatMs, MAX_STEP_MS);
    }

    /** Brings forward a tick that would come soon. */
    void tickIfNear() {
        if (timer != null && tickAtMs - monotonicMs() <= NEAR_MS) {
            timer.cancel();
            tickAtMs = monotonicMs();
            wake();
        }
    }

    void wakeWithin(long delayMs) {
        long atMs = monotonicMs() + delayMs;
        if (timer != null && atMs < wakeAtMs) {
            timer.cancel();
            wakeAt(atMs);
        }
    }

    /** Whether the node has just been paused, so that the messages that it is reading may be old. */
    boolean justResumed() {
        return fromRealMs(monotonicMs() - wokeAtMs) > PAUSE_MS || nowMs < settledAtMs;
    }

    /** Whether the node was kept from running until just now, if only briefly, so that a message may have waited here. */
    boolean justStalled() {
        return monotonicMs() - LATE_MS > wakeAtMs || monotonicMs() - 1 <= wokeLateAtMs;
    }

    /** How long the node has lately been kept from running, more than once. 0 unless it is badly short of CPU. */
    long stallMs() {
        return stalls.repeatedMs(monotonicMs());
    }

    private void wake() {
        long elapsedMs = monotonicMs() - wokeAtMs;
        wokeAtMs += elapsedMs;
        nowMs += stepMs(elapsedMs);
        if (fromRealMs(elapsedMs) > PAUSE_MS) {
            settledAtMs = nowMs + PAUSE_MS;
        }
        stalls.add(wokeAtMs, wokeAtMs - wakeAtMs);
        wokeLateAtMs = wokeAtMs - wakeAtMs > LATE_MS ? wokeAtMs : wokeLateAtMs;
        boolean due = wokeAtMs >= tickAtMs;
        if (due) {
            tickAtMs = wokeAtMs + beatMs;
        }
        wakeAt(tickAtMs);
        (due ? onTick : onAlarm).run();
    }

    private void wakeAt(long atMs) {
        wakeAtMs = atMs;
        timer = platform.mainLoop().schedule(Math.max(0, atMs - monotonicMs()), this::wake);
    }

    private long monotonicMs() {
        return platform.clock().monotonicMs();
    }
}
