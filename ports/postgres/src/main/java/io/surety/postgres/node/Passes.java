package io.surety.postgres.node;

import io.netty.channel.Channel;
import io.surety.postgres.link.ResultSource;
import io.surety.postgres.wire.SqlState;
import io.surety.server.access.Caller;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Whose each open session is. The query process knows only its pass, and so reads nothing that its token may not. Thread-safe. */
final class Passes {
    /** For a connection that reads nothing. */
    static final long NONE = 0;

    private final Map<Long, Caller> callers = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();

    /** It lasts as long as the client's connection. */
    long issue(Caller caller, Channel client) {
        long pass = random.nextLong() | 1;
        callers.put(pass, caller);
        client.closeFuture().addListener(_ -> callers.remove(pass));
        return pass;
    }

    ResultSource sourceOf(long pass) {
        Caller caller = callers.get(pass);
        if (caller == null) {
            throw SqlState.CANCELLED.because("the session has ended");
        }
        return new GatewayResults(caller.gateway(), caller::mayAskFor);
    }
}
