package io.surety.consensus.replica;

import io.surety.platform.Platform;

/**
 * One timer for all of a node's replicas, so that their heartbeats travel together. Its time leaves out the node's own
 * pauses: a peer is not silent just because nobody was listening.
 */
public final class Ticker {
    static final int TICK_MS = 20;
    static final int BEAT_MS = 40;
    private static final int MAX_STEP_MS = 2 * TICK_MS;
    private static final int PAUSE_MS = 100;

    /** Called on every tick. Returns whether more ticks are wanted. */
    public interface Listener {
        boolean tick(boolean beat);
    }

    private final Platform platform;
    private final Listener listener;
    private boolean running;
    private long nowMs;
    private long lastTickRealMs;
    private long lastBeatRealMs;
    private long settledAtMs;

    public Ticker(Platform platform, Listener listener) {
        this.platform = platform;
        this.listener = listener;
    }

    public void start() {
        if (!running) {
            running = true;
            lastTickRealMs = platform.clock().monotonicMs();
            lastBeatRealMs = lastTickRealMs;
            platform.mainLoop().schedule(TICK_MS, this::tick);
        }
    }

    long nowMs() {
        return nowMs + Math.min(sinceTickMs(), MAX_STEP_MS);
    }

    /** Whether the node has just been paused, so that the messages that it is reading may be old. */
    boolean justResumed() {
        return sinceTickMs() > PAUSE_MS || nowMs < settledAtMs;
    }

    private long sinceTickMs() {
        return platform.clock().monotonicMs() - lastTickRealMs;
    }

    private void tick() {
        long elapsedMs = sinceTickMs();
        lastTickRealMs += elapsedMs;
        nowMs += Math.min(elapsedMs, MAX_STEP_MS);
        if (elapsedMs > PAUSE_MS) {
            settledAtMs = nowMs + PAUSE_MS;
        }
        boolean beat = lastTickRealMs - lastBeatRealMs > BEAT_MS - TICK_MS / 2;
        if (beat) {
            lastBeatRealMs = lastTickRealMs;
        }
        running = listener.tick(beat);
        if (running) {
            platform.mainLoop().schedule(TICK_MS, this::tick);
        }
    }
}
