package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.merge.MergedBatch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SendRoomTest {
    private static final long MIB = 1 << 20;

    private final AtomicLong seconds = new AtomicLong();
    private final Callbacks callbacks =
            new Callbacks(Thread::startVirtualThread, () -> TimeUnit.SECONDS.toNanos(seconds.get()));
    private final SendRoom room = new SendRoom(64 * MIB, callbacks);

    @Test
    void callbacksOfTwoSecondsEachLeaveABoundedBacklog() throws InterruptedException {
        assertThat(mebibytesSentDuringACallbackOf(2)).isEqualTo(3 * 64);
        assertThat(mebibytesSentDuringACallbackOf(2)).isZero();
    }

    @Test
    void aCallbackThatWaitsForItsSenderNeverStopsIt() throws InterruptedException {
        assertThat(mebibytesSentDuringACallbackOf(100)).isGreaterThan(100 * 64);
    }

    /** Every send is answered at once. */
    private int mebibytesSentDuringACallbackOf(int lengthS) throws InterruptedException {
        CompletableFuture<Thread> begun = new CompletableFuture<>();
        CompletableFuture<Void> over = new CompletableFuture<>();
        callbacks.run(new MergedBatch(OutboxTest.SCHEMA, 1, false), () -> {
            begun.complete(Thread.currentThread());
            over.join();
        });
        Thread calling = begun.join();
        int sent = 0;
        for (int second = 0; second < lengthS; second++) {
            seconds.incrementAndGet();
            for (int sends = 0; sends < 1_000 && trySend(); sends++) {
                sent++;
            }
        }
        over.complete(null);
        calling.join();
        return sent;
    }

    private boolean trySend() {
        SendRoom.Turn turn = room.join(MIB);
        boolean entered = turn.tryEnter();
        turn.leave();
        if (entered) {
            room.take(MIB);
            room.answered(MIB);
        }
        return entered;
    }
}
