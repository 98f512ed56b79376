package io.surety.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private static final int ROOM = 1600;
    private static final int MESSAGE = 100;

    private final List<String> read = new ArrayList<>();
    private final List<String> heldOpen = new ArrayList<>();
    private final List<Runnable> due = new ArrayList<>();
    private long nowMs;
    private final Turns turns = new Turns(ROOM, (_, task) -> due.add(task), () -> nowMs * 1_000_000, heldOpen::add);

    private static StreamDefinition stream(String more) {
        String manifest =
                "streams: {s: {columns: {ts: TIMESTAMP, k: BIGINT, v: BIGINT}, time: ts, key: [k], lateness: 6s%s}}";
        return ManifestCompiler.compile(manifest.replace("%s", more), new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
    }

    private Turns.Turn join(String name, StreamDefinition stream, long lagMs) {
        Turns.Turn turn = new Turns.Turn(() -> {
            read.add(name);
            turns.take(MESSAGE);
        });
        turn.note(stream, lagMs, 0);
        turns.join(turn);
        return turn;
    }

    private void tickAfterReleasing(int bytes) {
        turns.release(bytes);
        List<Runnable> tasks = List.copyOf(due);
        due.clear();
        tasks.forEach(Runnable::run);
    }

    @Test
    void onlyAFreshMessageOfASlowConnectionMayWait() {
        StreamDefinition stream = stream("");
        Turns.Turn turn = new Turns.Turn(() -> {});
        long firstNs = System.nanoTime();
        long secondNs = 1_000_000_000;
        assertThat(turn.mayWait(stream, firstNs, 100_500, 100_400)).isTrue();
        assertThat(turn.mayWait(stream, firstNs, 100_500, 100_400))
                .as("in the same read")
                .isTrue();
        assertThat(turn.mayWait(stream, firstNs, 105_901, 100_400))
                .as("closes at 107 s")
                .isFalse();
        assertThat(turn.mayWait(stream(", clock: manual"), firstNs, 100_500, 100_400))
                .isFalse();
        assertThat(turn.mayWait(stream, firstNs + secondNs / 10, 100_600, 100_500))
                .isFalse();
        assertThat(turn.mayWait(stream, firstNs + secondNs, 101_500, 101_400)).isTrue();
    }

    @Test
    void theNewestGoFirstAndThoseBehindGetLittleUnlessLittleIsInHand() {
        StreamDefinition stream = stream("");
        turns.take(ROOM);
        join("waited long", stream, 0);
        nowMs += 4500;
        Turns.Turn behind = join("far behind", stream, 60_000);
        join("further behind", stream, 70_000);
        Turns.Turn older = join("older", stream, 900);
        join("newest", stream, 100);
        turns.leave(join("gone", stream, 0));

        tickAfterReleasing(MESSAGE);
        assertThat(read).containsExactly("newest");
        tickAfterReleasing(ROOM / 2);
        assertThat(read).containsExactly("newest", "older", "waited long");

        tickAfterReleasing(ROOM / 2 + MESSAGE);
        assertThat(read).containsExactly("newest", "older", "waited long", "far behind", "further behind");
        assertThat(turns.admits(older)).isTrue();
        assertThat(turns.admits(behind)).isFalse();
        assertThat(heldOpen).isEmpty();
    }

    @Test
    void whileSomeAreLeftBehindTheOthersAreReadLessOften() {
        StreamDefinition stream = stream("");
        turns.take(ROOM / 2);
        for (int count = 0; count < 4; count++) {
            join("behind", stream, 60_000);
        }
        tickAfterReleasing(0);
        join("on time", stream, 0);
        tickAfterReleasing(0);
        nowMs += 200;
        tickAfterReleasing(0);
        assertThat(read).containsExactly("behind", "behind", "on time", "behind");
    }

    @Test
    void aStreamThatWaitsForItsBacklogIsServedInOrderAndHeldOpen() {
        StreamDefinition waiting = stream(", outage: {below: 0.95, lateness: 15m}");
        turns.take(ROOM);
        join("first", waiting, 5000);
        join("second", waiting, 0);
        join("other", stream(""), 3000);

        tickAfterReleasing(MESSAGE);
        assertThat(heldOpen).isEmpty();
        tickAfterReleasing(MESSAGE);
        nowMs += 4500;
        tickAfterReleasing(0);
        assertThat(heldOpen).containsExactly("s");
        tickAfterReleasing(MESSAGE);
        assertThat(read).containsExactly("first", "other", "second");
    }
}
