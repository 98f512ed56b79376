package io.surety.server;

import io.surety.server.access.Access;
import io.surety.server.webhook.Receivers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Three real servers over fake gateways, each port behind a relay. */
final class FakeCluster implements AutoCloseable {
    final Map<List<Long>, Long> saved = new ConcurrentHashMap<>();
    final List<FakeGateway> gateways = new ArrayList<>();
    final List<Relay> ingest = new ArrayList<>();
    final List<Relay> http = new ArrayList<>();
    private final List<Server> servers = new ArrayList<>();

    FakeCluster(long binaryBudgetBytes) throws IOException {
        for (int node = 0; node < 3; node++) {
            gateways.add(new FakeGateway(saved));
            servers.add(Server.start(
                    gateways.getLast(), Access.OPEN, Receivers.NONE, "127.0.0.1", 0, 0, 0, 1 << 20, binaryBudgetBytes));
            ingest.add(new Relay(servers.getLast().ingestPort()));
            http.add(new Relay(servers.getLast().httpPort()));
        }
        gateways.forEach(gateway -> gateway.nodes = addresses());
    }

    List<String> addresses() {
        return ingest.stream().map(Relay::address).toList();
    }

    List<String> urls() {
        return http.stream().map(relay -> "http://" + relay.address()).toList();
    }

    int batches() {
        return gateways.stream().mapToInt(gateway -> gateway.batches.get()).sum();
    }

    @Override
    public void close() throws IOException {
        for (int node = 0; node < servers.size(); node++) {
            ingest.get(node).close();
            http.get(node).close();
            servers.get(node).close();
        }
    }
}
