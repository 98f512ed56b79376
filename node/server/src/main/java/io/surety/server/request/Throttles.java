package io.surety.server.request;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Each stream's throttle, which all of a node's ports share. Thread-safe. */
public final class Throttles {
    private final Gateway gateway;
    private final long mostBytes;
    private final Map<Long, Throttle> byStream = new ConcurrentHashMap<>();

    public Throttles(Gateway gateway, long mostBytes) {
        this.gateway = gateway;
        this.mostBytes = mostBytes;
    }

    public Throttle of(long streamId) {
        Throttle known = byStream.get(streamId);
        if (known != null) {
            return known;
        }
        Set<Long> existing =
                gateway.streams().streams().stream().map(StreamsView.Stream::id).collect(Collectors.toSet());
        byStream.keySet().retainAll(existing);
        return byStream.computeIfAbsent(streamId, _ -> new Throttle(mostBytes));
    }
}
