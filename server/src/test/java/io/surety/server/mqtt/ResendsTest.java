package io.surety.server.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.OtherServers;
import io.surety.query.Json;
import io.surety.server.mqtt.Resends.Progress;
import io.surety.server.mqtt.Resends.Sender;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts the steps of a client's connections, which run on different loops, in chosen orders. */
class ResendsTest {
    private static final Devices.Name PLUG = new Devices.Name("plug", "");
    private static final Message MESSAGE = new Message("m/1", new byte[] {'1'}, 8);
    private static final long HOUR_MS = 3_600_000;

    private static final class Peers implements OtherServers {
        UnaryOperator<byte[]> answers = UnaryOperator.identity();
        long nowMs;

        OtherServers meet(UnaryOperator<byte[]> answers) {
            this.answers = answers;
            return this;
        }

        @Override
        public Rank rank() {
            return Rank.ALONE;
        }

        @Override
        public CompletableFuture<List<byte[]>> askAll(byte[] question) {
            return CompletableFuture.completedFuture(List.of());
        }

        @Override
        public long lastDepartureMs() {
            return Long.MIN_VALUE;
        }

        @Override
        public long nowMs() {
            return nowMs;
        }
    }

    private final Peers peers = new Peers();
    private final Resends resends = new Resends(peers::meet, 1 << 20);

    @ParameterizedTest
    @ValueSource(longs = {0, HOUR_MS})
    void aMessageThatItsResendOvertookIsNotSaved(long connectedForMs) {
        Sender first = connectAndStay(connectedForMs);
        Sender second = resends.connected(PLUG, false);
        assertThat(resends.add(second, 1, MESSAGE, true, new CompletableFuture<>()))
                .isCompletedWithValue(Optional.empty());
        assertThat(resends.add(first, 1, MESSAGE, false, new CompletableFuture<>()))
                .isCompletedExceptionally();
        assertThat(resends.answer(second, 1, true)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, HOUR_MS})
    void norIsOneWhoseResendCameToAnotherNode(long connectedForMs) {
        Sender first = connectAndStay(connectedForMs);
        peers.nowMs += 10;
        var _ = peers.answers.apply(Json.MAPPER.writeValueAsBytes(
                List.of(new Resends.Question(PLUG.digest(), 1, MESSAGE.digest(), false, 5))));
        assertThat(resends.add(first, 1, MESSAGE, false, new CompletableFuture<>()))
                .isCompletedExceptionally();
    }

    @Test
    void anAnswerThatComesAfterTheNextConnectionFreesNoId() {
        Sender first = resends.connected(PLUG, false);
        Optional<Progress> saved = Optional.of(new Progress(List.of(), Map.of(), List.of(), first.connection(), 0));
        var _ = resends.add(first, 1, MESSAGE, false, CompletableFuture.completedFuture(saved));
        Sender second = resends.connected(PLUG, false);
        assertThat(resends.answer(first, 1, true)).isFalse();
        assertThat(resends.add(second, 1, MESSAGE, true, new CompletableFuture<>()))
                .isCompletedWithValue(saved);
    }

    /** Another client's connection makes the node forget those that it no longer needs. */
    private Sender connectAndStay(long forMs) {
        Sender sender = resends.connected(PLUG, false);
        peers.nowMs += forMs;
        resends.connected(new Devices.Name("lamp", ""), false);
        return sender;
    }
}
