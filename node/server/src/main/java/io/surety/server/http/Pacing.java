package io.surety.server.http;

import io.netty.channel.EventLoop;
import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Arrival;
import io.surety.server.request.Standing;
import io.surety.server.request.Throttle;
import io.surety.server.request.Throttles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request with readings from being read and parsed before its turn at the stream's throttle. Used on the
 * connection's loop.
 */
final class Pacing {
    /** A body that pauses for this long, or takes a few times as long, gives up its turn until it is whole. */
    private static final long PAUSE_MS = 50;

    private static final int MOST_PAUSES = 5;

    private final Gateway gateway;
    private final StreamsView.Stream stream;
    private final Throttle throttle;
    private final EventLoop loop;
    private Throttle.@Nullable Turn turn;
    private @Nullable Arrival waitBegan;
    private boolean waiting;
    private boolean lapsed;

    private Pacing(Gateway gateway, StreamsView.Stream stream, Throttle throttle, EventLoop loop) {
        this.gateway = gateway;
        this.stream = stream;
        this.throttle = throttle;
        this.loop = loop;
    }

    /** Null if this node knows no such stream. */
    static @Nullable Pacing of(String name, Gateway gateway, Throttles throttles, EventLoop loop) {
        return gateway.streams().streams().stream()
                .filter(stream -> stream.name().equals(name))
                .findFirst()
                .map(stream -> new Pacing(gateway, stream, throttles.of(stream.id()), loop))
                .orElse(null);
    }

    boolean waiting() {
        return waiting;
    }

    /** When the request was whole, or would have been if the node had not made it wait. */
    Arrival arrival() {
        return waitBegan == null ? Arrival.now(gateway) : waitBegan;
    }

    /**
     * Called as each piece of the body has arrived, and may start a wait.
     *
     * @param onDecided told when a wait ends whether the request may go on
     */
    void ask(Request request, Consumer<Boolean> onDecided) {
        Body body = request.body();
        if (body.whole() ? turn != null && body.sizeWasDeclared() : turn != null || lapsed) {
            return;
        }
        leave();
        if (throttle.isOpen()) {
            turn = throttle.take(body.weight());
            watch(body, MOST_PAUSES);
            return;
        }
        Arrival began = Arrival.now(gateway);
        waiting = true;
        turn = throttle.await(
                body.weight(),
                body.bytes(),
                standing(request, began.streams()),
                granted -> loop.execute(() -> {
                    if (waiting) {
                        waiting = false;
                        waitBegan = waitBegan == null && began.heldUp() ? began : waitBegan;
                        watch(body, MOST_PAUSES);
                        onDecided.accept(granted);
                    }
                }));
    }

    /** Lets others go first, between the parts of a large request. Any thread may call it. */
    CompletableFuture<Boolean> nextTurn(long bytes) {
        CompletableFuture<Boolean> granted = new CompletableFuture<>();
        loop.execute(() -> {
            end();
            turn = throttle.await(bytes, 0, Standing.NEVER_BEHIND, granted::complete);
        });
        return granted;
    }

    /** When the turn's work is done. */
    void end() {
        if (turn != null) {
            turn.finish();
        }
        leave();
    }

    void leave() {
        waiting = false;
        if (turn != null) {
            turn.leave();
            turn = null;
        }
    }

    private void watch(Body body, int pausesLeft) {
        if (!body.whole()) {
            long bytes = body.bytes();
            var _ = loop.schedule(() -> check(body, bytes, pausesLeft - 1), PAUSE_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void check(Body body, long bytesBefore, int pausesLeft) {
        if (body.bytes() > bytesBefore && pausesLeft > 0) {
            watch(body, pausesLeft);
        } else if (!body.whole()) {
            lapsed = true;
            leave();
        }
    }

    private Standing standing(Request request, StreamsView view) {
        try {
            Long firstMs = ReadingsCall.firstTimeMs(request, stream.definition().schema());
            return firstMs == null ? Standing.NEVER_BEHIND : Standing.of(view, stream, firstMs);
        } catch (SuretyException unreadable) {
            // It will be told why at its turn.
            return Standing.NEVER_BEHIND;
        }
    }
}
