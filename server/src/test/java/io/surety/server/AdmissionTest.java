package io.surety.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void closesConnectionsPastTheLimitUntilOneEnds() {
        EmbeddedChannel port = new EmbeddedChannel(new Admission("test", 2, new AtomicInteger()));
        List<EmbeddedChannel> clients =
                List.of(new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel());
        port.writeInbound(clients.get(0), clients.get(1), clients.get(2));
        assertThat(clients.get(2).isOpen()).isFalse();

        var _ = clients.get(0).close();
        port.writeInbound(clients.get(3));
        assertThat(port.inboundMessages()).containsExactly(clients.get(0), clients.get(1), clients.get(3));
    }
}
