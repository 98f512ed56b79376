package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompilerThreadTest {
    @AutoClose("shutdownNow")
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @AutoClose
    private final CompilerThread compiler = new CompilerThread("compile", timer, Duration.ofMillis(200));

    @Test
    void anEndlessCompilationIsInterruptedAndTheNextIsNot() {
        compiler.execute(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                Thread.onSpinWait();
            }
        });

        assertThat(CompletableFuture.supplyAsync(Thread::interrupted, compiler).join())
                .isFalse();
    }

    @Test
    void onlySoManyMayWait() {
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        compiler.execute(gate::join);
        for (int waiting = 0; waiting < CompilerThread.MAX_WAITING; waiting++) {
            compiler.execute(() -> {});
        }

        assertThatThrownBy(() -> compiler.execute(() -> {})).hasMessageContaining("waiting to be compiled");
        gate.complete(true);
    }
}
