package io.surety.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.api.Gateway;
import io.surety.api.IssuedToken;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.server.watch.MeteredGateway;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class OpenConnectionTest {
    private List<IssuedToken> issued = List.of();

    @Test
    void itsKeyIsConfinedAsSoonAsItHasBeenGivenStreams() {
        Tokens.Known known = answering(Tokens.Known.class, "issued", () -> issued);
        Tokens tokens = answering(Tokens.class, "known", () -> known);
        MeteredGateway node =
                new MeteredGateway(answering(Gateway.class, "tokens", () -> tokens), new PrometheusRegistry());
        TokenScope unbound = new TokenScope(List.of(), List.of("*"), List.of(), "17", null);
        IssuedToken stored = new IssuedToken("home-17", "hash", unbound, 1, null);
        issued = List.of(stored);
        Caller connected = new ScopedCaller(new Gatekeeper(Access.OPEN, node), node, stored);
        assertThat(connected.maySend("sites")).isTrue();

        issued = List.of(stored.withScope(unbound.withKeyOf(List.of("meters"))));

        assertThat(connected.maySend("sites")).isFalse();
        assertThat(connected.maySend("meters")).isTrue();
    }

    private static <T> T answering(Class<T> type, String only, Supplier<Object> answer) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> {
            assertThat(method.getName()).isEqualTo(only);
            return answer.get();
        }));
    }
}
