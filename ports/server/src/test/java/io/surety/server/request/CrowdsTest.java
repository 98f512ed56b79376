package io.surety.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CrowdsTest {
    /** For its loop, whose time and tasks the test drives. */
    private final EmbeddedChannel loop = new EmbeddedChannel();

    private final Crowds crowds = new Crowds(loop.eventLoop());
    private final List<CompletableFuture<Boolean>> begun = new ArrayList<>();

    @BeforeEach
    void freeze() {
        loop.freezeTime();
    }

    @Test
    void loneSendersNeverWait() {
        send(2, 10);
        for (int request = 0; request < 3; request++) {
            send(1, 10);
            assertThat(begun).hasSize(request + 2);
            begun.getLast().complete(true);
        }
    }

    @Test
    void requestsThatOverlapWaitForOneTickEvenIfTheFirstIsStuck() {
        send(1, 10);
        send(1, 10);
        send(1, 10);
        loop.runPendingTasks();
        assertThat(begun).hasSize(1);

        loop.advanceTimeBy(40, TimeUnit.MILLISECONDS);
        loop.runPendingTasks();
        assertThat(begun).hasSize(3);
    }

    @Test
    void enoughRowsNeedNoTick() {
        for (int request = 0; request < 10; request++) {
            send(1, 4000);
        }
        loop.runPendingTasks();
        assertThat(begun).hasSize(10);
    }

    private void send(long streamId, int rows) {
        var _ = crowds.together(streamId, rows, () -> {
            begun.add(new CompletableFuture<>());
            return begun.getLast();
        });
    }
}
