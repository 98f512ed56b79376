package io.surety.server.access;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.surety.api.IssuedToken;
import io.surety.api.Tokens;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.watch.MeteredGateway;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells every port who holds a token, and ends what an issued one has left open. Thread-safe. */
public final class Gatekeeper {
    /** It marks an issued token, also for programs that look for leaked secrets. */
    private static final String PREFIX = "surety_";

    private static final int SECRET_BYTES = 32;
    private static final long SWEEP_MS = 250;

    /** A new token's secret, and what is stored of it. */
    public record Secret(String text, String hash) {
        @Override
        public String toString() {
            return "Secret";
        }
    }

    private record Index(List<IssuedToken> issued, Map<String, IssuedToken> byHash) {}

    private final Access access;
    private final MeteredGateway node;
    private final Map<Consumer<SuretyException>, ScopedCaller> open = new ConcurrentHashMap<>();
    private volatile Index index = new Index(List.of(), Map.of());

    public Gatekeeper(Access access, MeteredGateway node) {
        this.access = access;
        this.node = node;
    }

    public Access access() {
        return access;
    }

    public static Secret newSecret() {
        byte[] random = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(random);
        String text = PREFIX + HexFormat.of().formatHex(random);
        return new Secret(text, Access.hash(text));
    }

    /**
     * The holder of a token, which this node may have yet to hear is revoked: see {@link Caller#ifInForce}.
     *
     * @throws SuretyException {@code unauthorized}, or {@code unavailable} if it may be too new for this node
     */
    public Caller admit(String token) {
        String hash = access.holderOf(token);
        if (!token.startsWith(PREFIX) || access.has(hash)) {
            return new RoleCaller(access.roleOf(token), hash, node);
        }
        Tokens.Known known = node.tokens().known();
        IssuedToken issued = known == null ? null : find(known, hash);
        if (known == null || (issued == null && !known.isCurrent())) {
            throw unsure();
        } else if (issued == null) {
            throw new SuretyException(
                    ErrorCode.UNAUTHORIZED, "the token has been revoked, has expired, or is not one of this cluster's");
        }
        ScopedCaller caller = new ScopedCaller(this, node, issued);
        SuretyException lapse = caller.lapseIn(known);
        if (lapse != null) {
            throw lapse;
        }
        return caller;
    }

    static SuretyException unsure() {
        return SuretyException.unavailable("this node cannot tell just now whether the token stands; try another");
    }

    @SuppressWarnings("ReferenceEquality")
    @Nullable
    IssuedToken find(Tokens.Known known, String hash) {
        Index last = index;
        if (last.issued != known.issued()) {
            last = new Index(
                    known.issued(),
                    known.issued().stream().collect(Collectors.toMap(IssuedToken::hash, token -> token)));
            index = last;
        }
        return last.byHash.get(hash);
    }

    /** Has something ended, on its channel's loop, once a token has. Returns what calls that off, as closing the channel does. */
    public Runnable watch(Caller caller, Channel channel, Consumer<SuretyException> end) {
        if (!(caller instanceof ScopedCaller scoped)) {
            return () -> {};
        }
        Consumer<SuretyException> onLoop = lapse -> channel.eventLoop().execute(() -> end.accept(lapse));
        ChannelFutureListener forget = _ -> open.remove(onLoop);
        open.put(onLoop, scoped);
        channel.closeFuture().addListener(forget);
        return () -> {
            open.remove(onLoop);
            channel.closeFuture().removeListener(forget);
        };
    }

    public void keepSweeping(ScheduledExecutorService timer) {
        var _ = timer.scheduleWithFixedDelay(this::sweep, SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
    }

    /** Each is judged by a state from after it was admitted, or a new token would seem revoked. */
    private void sweep() {
        open.forEach((end, caller) -> {
            SuretyException lapse = caller.lapse();
            if (lapse != null && open.remove(end) != null) {
                end.accept(lapse);
            }
        });
    }
}
