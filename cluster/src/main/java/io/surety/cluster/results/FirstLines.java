package io.surety.cluster.results;

import io.surety.cluster.api.Subscription;
import io.surety.cluster.net.Async;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A subscription whose first lines are asked for before it is granted, since only loading its rows shows whether they fit. */
final class FirstLines implements Subscription {
    /** A subscriber is promised a sign of life each second, so its reply must begin by then. */
    private static final long LONGEST_WAIT_MS = 1_000;

    private final Subscription subscription;
    private final AtomicReference<@Nullable CompletableFuture<byte[]>> unread;

    private FirstLines(Subscription subscription, CompletableFuture<byte[]> lines) {
        this.subscription = subscription;
        this.unread = new AtomicReference<>(lines);
    }

    /** Fails only as overloaded. Any other failure is the subscription's last line. */
    static CompletableFuture<Subscription> await(Loop loop, Subscription subscription) {
        CompletableFuture<Subscription> granted = new CompletableFuture<>();
        CompletableFuture<byte[]> lines = subscription.next();
        Runnable grant = () -> granted.complete(new FirstLines(subscription, lines));
        loop.schedule(LONGEST_WAIT_MS, grant);
        Async.when(loop, lines, _ -> grant.run(), (SuretyException failure) -> {
            if (failure.code() == ErrorCode.OVERLOADED) {
                granted.completeExceptionally(failure);
            } else {
                grant.run();
            }
        });
        return granted;
    }

    @Override
    public CompletableFuture<byte[]> next() {
        CompletableFuture<byte[]> first = unread.getAndSet(null);
        return first == null ? subscription.next() : first;
    }

    @Override
    public CompletableFuture<Boolean> dropped() {
        return subscription.dropped();
    }

    @Override
    public void close() {
        subscription.close();
    }
}
