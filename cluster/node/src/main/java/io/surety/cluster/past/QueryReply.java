package io.surety.cluster.past;

import io.surety.api.Subscription;
import io.surety.cluster.services.NodeServices;
import io.surety.control.QueryCalls;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A one-off query's lines. It renews the query's lease while they are read, and ends the query after them. Used on the main loop. */
final class QueryReply implements Subscription {
    private static final long RENEW_MS = QueryCalls.LEASE_MS / 5;
    private static final long LONGEST_UNREAD_MS = 60_000;

    /** The lease does the same later, so a whole reply waits no longer for its query to be freed. */
    private static final long CLOSE_PATIENCE_MS = 1_000;

    private final ControlView control;
    private final Clock clock;
    private final Loop loop;
    private final String name;
    private final List<Long> inputIds;
    private volatile @Nullable Subscription lines;
    private @Nullable CompletableFuture<Long> freed;
    private boolean abandoned;
    private boolean asking;
    private long answeredAtMs;

    QueryReply(NodeServices services, String name, List<Long> inputIds) {
        this.control = services.control();
        this.clock = services.links().platform().clock();
        this.loop = services.links().platform().mainLoop();
        this.name = name;
        this.inputIds = inputIds;
        this.answeredAtMs = clock.monotonicMs();
        loop.schedule(RENEW_MS, this::renew);
    }

    private static SuretyException ended() {
        return SuretyException.unavailable(
                "the cluster has ended the query, as it does when a disk is nearly full, its input is deleted,"
                        + " or its node is long out of reach");
    }

    /** Ends the query, and fails with the cause. If its task is gone, the controller may know why. */
    <T> CompletableFuture<T> fail(SuretyException failure) {
        var _ = free();
        if (failure.code() != ErrorCode.NOT_FOUND) {
            return CompletableFuture.failedFuture(failure);
        }
        return Async.recover(
                loop,
                Async.map(loop, control.ask(QueryCalls.RENEW, name, RENEW_MS), _ -> {
                    throw ended();
                }),
                refusal -> {
                    throw refusal.code() == ErrorCode.TOO_LARGE ? refusal : ended();
                });
    }

    Subscription of(Subscription results) {
        lines = results;
        return this;
    }

    @Override
    public CompletableFuture<byte[]> next() {
        return Async.call(loop, () -> {
            if (abandoned) {
                throw SuretyException.unavailable("the query has ended, since its reply was not read for a minute");
            }
            asking = true;
            return Async.recover(
                    loop, Async.then(loop, Objects.requireNonNull(lines).next(), this::pass), this::fail);
        });
    }

    @Override
    public CompletableFuture<Boolean> dropped() {
        return Objects.requireNonNull(lines).dropped();
    }

    @Override
    public List<Long> inputIds() {
        return inputIds;
    }

    @Override
    public void close() {
        loop.execute(() -> {
            var _ = free();
        });
    }

    /** The end comes once the query is freed, so that the caller's next one finds room. */
    private CompletableFuture<byte[]> pass(byte[] some) {
        asking = false;
        answeredAtMs = clock.monotonicMs();
        return some.length > 0
                ? CompletableFuture.completedFuture(some)
                : Async.orElse(
                        Async.within(loop, CLOSE_PATIENCE_MS, "the controller", free().thenApply(_ -> some)), some);
    }

    private void renew() {
        if (freed != null) {
            return;
        }
        if (!asking && clock.monotonicMs() - answeredAtMs > LONGEST_UNREAD_MS) {
            abandoned = true;
            var _ = free();
            return;
        }
        loop.when(control.ask(QueryCalls.RENEW, name, RENEW_MS), _ -> {}, Async::expected);
        loop.schedule(RENEW_MS, this::renew);
    }

    private CompletableFuture<Long> free() {
        if (freed == null) {
            Subscription open = lines;
            if (open != null) {
                open.close();
            }
            freed = control.ask(QueryCalls.CLOSE, name, ControlView.PATIENCE_MS);
        }
        return freed;
    }
}
