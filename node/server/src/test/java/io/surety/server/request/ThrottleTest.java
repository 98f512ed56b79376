package io.surety.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
    private static final int MOST = 8 << 20;
    private static final long MS = 1_000_000;

    private final Throttle throttle = new Throttle(MOST);
    private final List<String> events = new ArrayList<>();
    private final Map<String, Throttle.Turn> turns = new HashMap<>();

    private void await(String name, long bytes, long heldBytes, Standing standing) {
        turns.put(
                name, throttle.await(bytes, heldBytes, standing, granted -> events.add(granted ? name : "no " + name)));
    }

    @Test
    void thoseOnTimeGoFirstAndThenTheLeastBehind() {
        throttle.begin(MOST);
        await("far behind", 100, 0, new Standing(1000, 0));
        await("behind", 100, 0, new Standing(2000, 0));
        await("large", 60 << 20, 0, Standing.NEVER_BEHIND);
        await("first", 100, 0, Standing.NEVER_BEHIND);
        await("gone", 100, 0, Standing.NEVER_BEHIND);
        await("second", 100, 0, Standing.NEVER_BEHIND);
        turns.remove("gone").leave();
        assertThat(events).isEmpty();

        throttle.finish(MOST);
        assertThat(events).containsExactly("first", "second", "large", "behind", "far behind");
        turns.values().forEach(Throttle.Turn::finish);
        assertThat(throttle.isOpen()).isTrue();
    }

    @Test
    void aSenderFallsBehindWhileItWaits() throws InterruptedException {
        throttle.begin(MOST);
        await("doomed", 1, 0, new Standing(1000, 1));
        Thread.sleep(2);
        await("live", 1, 0, new Standing(5000, 60_000));
        throttle.finish(MOST);
        assertThat(events).containsExactly("live", "doomed");
    }

    @Test
    void nobodyWaitsForEver() {
        throttle.begin(MOST);
        await("far behind", 1, 0, new Standing(1000, 0));
        for (int sender = 0; sender < 100; sender++) {
            await("on time", 1, 0, Standing.NEVER_BEHIND);
        }
        throttle.finish(MOST);
        assertThat(events.indexOf("far behind")).isBetween(1, 16);
    }

    @Test
    void theLastInLineMakeRoomForTheFirst() {
        throttle.begin(MOST);
        await("holds nothing", 1, 0, new Standing(0, 0));
        for (int timeMs = 1; timeMs <= 4; timeMs++) {
            await("at " + timeMs, 1, MOST, new Standing(timeMs, 0));
        }
        await("on time", 1, 1, Standing.NEVER_BEHIND);
        assertThat(events).containsExactly("no at 1");
    }

    @Test
    void aBusyClusterIsGivenAShortQueueAndKeptBusy() {
        long bytesPerMs = 5_000;
        Outcome outcome = saturate(inHand -> Math.max(60, inHand / bytesPerMs));
        assertThat(outcome.delayMs).isLessThan(300);
        assertThat(outcome.bytesPerMs).isGreaterThan(bytesPerMs * 9 / 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 250, 400, 600})
    void aDistantClusterIsNotTakenForABusyOne(long delayMs) {
        assertThat(saturate(_ -> delayMs).bytesPerMs).isGreaterThan(MOST / delayMs * 3 / 4);
    }

    private record Outcome(long delayMs, long bytesPerMs) {}

    /** Senders that always wait, and a cluster whose delay depends on what it has in hand. It times the last 10 s of 30. */
    private static Outcome saturate(LongUnaryOperator delayMsOfBytes) {
        int bytes = 10_000;
        Limit limit = new Limit(MOST, 0);
        ArrayDeque<Long> doneAtMs = new ArrayDeque<>();
        long doneBytes = 0;
        long delayMs = 0;
        for (long nowMs = 0; nowMs < 30_000; nowMs++) {
            while (!doneAtMs.isEmpty() && doneAtMs.element() <= nowMs) {
                limit.done(bytes, (long) doneAtMs.size() * bytes, true, nowMs * MS);
                doneAtMs.remove();
                doneBytes += nowMs >= 20_000 ? bytes : 0;
            }
            while ((long) doneAtMs.size() * bytes < limit.bytes()) {
                delayMs = delayMsOfBytes.applyAsLong((doneAtMs.size() + 1L) * bytes);
                doneAtMs.add(nowMs + delayMs);
            }
        }
        return new Outcome(delayMs, doneBytes / 10_000);
    }
}
