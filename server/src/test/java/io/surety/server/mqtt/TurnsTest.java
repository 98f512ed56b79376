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
    private long nowMs;
    private final Turns turns = new Turns(ROOM, Runnable::run, () -> nowMs * 1_000_000, heldOpen::add);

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

    @Test
    void theNewestGoFirstAndThoseBehindOnlyWhenLittleIsInHand() {
        StreamDefinition stream = stream("");
        turns.take(ROOM);
        join("waited long", stream, 0);
        nowMs += 4500;
        join("far behind", stream, 60_000);
        join("older", stream, 900);
        join("newest", stream, 100);
        turns.leave(join("gone", stream, 0));

        turns.release(MESSAGE);
        assertThat(read).containsExactly("newest");
        turns.release(ROOM / 2);
        assertThat(read).containsExactly("newest", "older");
        turns.release(ROOM / 2 + MESSAGE);
        turns.release(MESSAGE);
        assertThat(read).containsExactly("newest", "older", "waited long", "far behind");
        assertThat(heldOpen).isEmpty();
    }

    @Test
    void aStreamThatWaitsForItsBacklogIsServedInOrderAndHeldOpen() {
        StreamDefinition waiting = stream(", outage: {below: 0.95, lateness: 15m}");
        turns.take(ROOM);
        join("first", waiting, 5000);
        join("second", waiting, 0);
        join("other", stream(""), 0);

        turns.release(MESSAGE);
        assertThat(heldOpen).isEmpty();
        turns.release(MESSAGE);
        nowMs += 4500;
        turns.release(0);
        assertThat(heldOpen).containsExactly("s");
        turns.release(MESSAGE);
        assertThat(read).containsExactly("first", "other", "second");
    }
}
