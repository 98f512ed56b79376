package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.platform.HeapBudget;
import io.surety.server.access.Access;
import io.surety.server.access.Gatekeeper;
import io.surety.server.http.Compilers;
import io.surety.server.http.Endpoints;
import io.surety.server.http.HttpPort;
import io.surety.server.http.Parsers;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.watch.MeteredGateway;
import io.surety.server.webhook.Receivers;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An HTTP client that never reads. */
class UnreadReplyTest {
    private static final int BUDGET_BYTES = 1 << 20;

    private final FakeGateway node = new FakeGateway();
    private final MemoryBudget budget = new MemoryBudget(new HeapBudget(1 << 30), BUDGET_BYTES);
    private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
        @Override
        public void flush(ChannelHandlerContext context) {}
    });

    private void get(String path) {
        PrometheusRegistry registry = new PrometheusRegistry();
        MeteredGateway gateway = new MeteredGateway(node, registry);
        Endpoints endpoints = new Endpoints(
                gateway,
                new Merger(gateway, channel.eventLoop()),
                registry,
                new Parsers(Runnable::run, Runnable::run),
                Runnable::run,
                new Compilers(Runnable::run, Runnable::run),
                Receivers.NONE);
        new HttpPort(
                        endpoints,
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        new Gatekeeper(Access.OPEN, gateway),
                        budget)
                .serve(channel.pipeline());
        channel.writeInbound(Unpooled.copiedBuffer("GET " + path + " HTTP/1.1\r\n\r\n", UTF_8));
    }

    @AfterEach
    void close() {
        channel.finishAndReleaseAll();
    }

    @Test
    void isChargedForItsReplyAndThenClosed() {
        get("/v1/status");
        channel.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_ALL_IDLE_STATE_EVENT);
        assertThat(channel.isOpen()).isTrue();
        assertThat(budget.lease().tryTake(BUDGET_BYTES)).isFalse();

        channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
        assertThat(channel.isOpen()).isFalse();
        assertThat(budget.lease().tryTake(BUDGET_BYTES)).isTrue();
    }

    @Test
    void keepsItsSubscription() {
        get("/v1/tasks/t/results?until=100");
        channel.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
        assertThat(node.resultsRead).hasValue(1);
        assertThat(channel.isOpen()).isTrue();
    }
}
