package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.sim.SingleMachine;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AsyncTest {
    private final SingleMachine machine = new SingleMachine(1);

    @Test
    void aRefusalIsReplacedHoweverItIsWrapped() {
        CompletableFuture<String> refused = Async.unavailable("no leader");
        assertThat(Async.orElse(refused.thenApply(String::strip), "fallback")).isCompletedWithValue("fallback");
    }

    @Test
    void aDefectIsNotTakenForARefusalAndHaltsTheNode() {
        CompletableFuture<String> broken = CompletableFuture.completedFuture("").thenApply(text -> text.substring(1));
        Async.when(machine.loop(), Async.orElse(broken, "fallback"), _ -> {}, _ -> {});
        assertThatThrownBy(() -> {
                    machine.runFor(1);
                    machine.simulation().requireNoHalt();
                })
                .hasRootCauseInstanceOf(StringIndexOutOfBoundsException.class);
    }
}
