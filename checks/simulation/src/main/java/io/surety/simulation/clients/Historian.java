package io.surety.simulation.clients;

import io.surety.api.GoneException;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.simulation.history.History;
import io.surety.simulation.history.ReadBack;
import io.surety.simulation.setup.Dice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the stream's past back, slowly enough for faults to strike within a reply. In the end it reads all that is retained. */
final class Historian {
    private final Calls calls;
    private final Dice dice;
    private final History history;
    private final StreamClock clock;
    private long oldestMs;
    private @Nullable Long endMs;
    private boolean done;
    private String lastError = "none";

    Historian(Calls calls, History history, StreamClock clock) {
        this.calls = calls;
        this.dice = calls.dice();
        this.history = history;
        this.clock = clock;
    }

    void finishAt(long slide) {
        endMs = slide * 1000;
    }

    List<String> unread() {
        return done ? List.of() : List.of("the past has not been read back (last error: " + lastError + ")");
    }

    void start() {
        boolean last = endMs != null;
        long fromMs = last ? oldestMs : clock.nowMs() - dice.roughlyBetween(1_000, 200_000);
        Long untilMs = last ? endMs : dice.chance(0.5) ? null : Long.valueOf(fromMs + dice.roughlyBetween(1, 20_000));
        Long home = last || history.attempts.isEmpty() || dice.chance(0.5)
                ? null
                : (Long) history.attempts.getLast().reading().key().getFirst();
        PastQuery query = new PastQuery.Readings(fromMs, untilMs, home == null ? List.of() : List.of(home.toString()));
        calls.once(
                calls.cluster()
                        .gateway(calls.anyNode())
                        .read(history.setup.stream().name(), query),
                past -> read(past, new ReadBack(fromMs, past.untilMs(), home, new ArrayList<>(), false), last),
                this::failed);
    }

    private void read(PastLines past, ReadBack soFar, boolean last) {
        calls.once(
                past.lines().next(),
                bytes -> {
                    if (bytes.length > 0) {
                        new String(bytes, StandardCharsets.UTF_8).lines().forEach(soFar.lines()::add);
                        calls.after(endMs == null ? dice.roughlyBetween(1, 3_000) : 0, () -> read(past, soFar, last));
                        return;
                    }
                    history.readBacks.add(
                            new ReadBack(soFar.fromMs(), soFar.untilMs(), soFar.home(), soFar.lines(), true));
                    done = last;
                    if (!done) {
                        calls.afterBackoff(this::start);
                    }
                },
                failure -> {
                    past.lines().close();
                    history.readBacks.add(soFar);
                    failed(failure);
                });
    }

    private void failed(SuretyException failure) {
        lastError = failure.detail();
        if (failure instanceof GoneException gone) {
            // The floor may move on before the next read begins.
            oldestMs = (gone.oldest() + (clock.live() ? 5 : 0)) * 1000;
            history.readsGoneBefore.putIfAbsent(gone.oldest(), clock.latestMs());
        } else if (!failure.code().retryable() && failure.code() != ErrorCode.CONFLICT) {
            throw Calls.unexpected(failure);
        }
        calls.afterBackoff(this::start);
    }
}
