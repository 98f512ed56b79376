package io.surety.dataflow.load;

import io.surety.platform.Loop;

/** Finds out from another thread how far behind a loop is. It has one caller. */
final class LagProbe {
    private final Loop loop;
    private final Runnable onAnswer;
    private volatile boolean waiting;
    private long sentAtMs = Long.MIN_VALUE;

    /** {@code onAnswer} runs on that loop. */
    LagProbe(Loop loop, Runnable onAnswer) {
        this.loop = loop;
        this.onAnswer = onAnswer;
    }

    /** Whether a probe has been left waiting for longer than this. Sends one if none waits, and the last is that old. */
    boolean lags(long nowMs, long limitMs) {
        boolean old = sentAtMs < nowMs - limitMs;
        if (waiting) {
            return old;
        }
        if (old) {
            waiting = true;
            sentAtMs = nowMs;
            loop.execute(() -> {
                waiting = false;
                onAnswer.run();
            });
        }
        return false;
    }
}
