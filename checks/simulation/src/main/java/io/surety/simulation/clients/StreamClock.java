package io.surety.simulation.clients;

import io.surety.platform.sim.Simulation;
import io.surety.simulation.history.History;
import io.surety.simulation.setup.Dice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drives a manual clock, and knows between which times the stream's clock must be. */
final class StreamClock {
    /** Room for a few jumps that are long enough for keys to be recycled. */
    private static final long BACKFILL_MS = 12_000_000;

    private final Calls calls;
    private final History history;
    private long confirmedMs;
    private long askedMs;
    private boolean advancing;
    private @Nullable Runnable onStop;

    StreamClock(Calls calls, History history) {
        this.calls = calls;
        this.history = history;
        this.confirmedMs = Simulation.START_MS - BACKFILL_MS + calls.dice().between(0, 300_000);
        this.askedMs = confirmedMs;
    }

    boolean live() {
        return history.liveConfirmedMs != Long.MAX_VALUE;
    }

    /** The time that senders go by. */
    long nowMs() {
        return live() ? calls.nowMs() : confirmedMs;
    }

    long earliestMs() {
        return live() ? calls.nowMs() - History.CLOCK_ERROR_MS : confirmedMs;
    }

    long latestMs() {
        return history.liveAskedMs != Long.MAX_VALUE ? calls.nowMs() + History.CLOCK_ERROR_MS : askedMs;
    }

    void run() {
        advancing = true;
        calls.after(calls.dice().between(200, 700), () -> {
            if (onStop != null) {
                advancing = false;
                onStop.run();
            } else {
                advanceTo(confirmedMs + stepMs(), this::run);
            }
        });
    }

    /** Runs a task once no advance is under way. */
    void stop(Runnable then) {
        onStop = then;
        if (!advancing) {
            then.run();
        }
    }

    void advanceTo(long timeMs, Runnable then) {
        askedMs = Math.max(askedMs, timeMs);
        long targetMs = askedMs;
        calls.insist(gateway -> gateway.advanceClock(history.setup.stream().name(), targetMs), _ -> {
            confirmedMs = targetMs;
            then.run();
        });
    }

    private long stepMs() {
        Dice dice = calls.dice();
        long jumpMs = dice.chance(0.3) ? dice.between(3_700_000, 4_000_000) : dice.roughlyBetween(3_000, 400_000);
        boolean staysPast = confirmedMs + jumpMs < Simulation.START_MS - 600_000;
        return dice.chance(0.12) && staysPast ? jumpMs : dice.pick(List.of(1_000, 1_000, 1_000, 450, 2_000));
    }
}
