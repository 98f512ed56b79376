package io.surety.server.mqtt;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.surety.cluster.api.Gateway;
import io.surety.server.access.Access;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;

/** What a node's MQTT connections share. */
public final class MqttPort {
    private static final int MAX_CONNECTIONS = 100_000;
    private static final int MAX_CLIENT_ID_CHARS = 256;
    /** Small reads, so that little arrives after a connection is told to wait. */
    private static final int MAX_READ_BYTES = 4096;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 10, 8 << 10);

    final Access access;
    final MemoryBudget budget;
    final Publisher publisher;
    final Devices devices = new Devices();
    private final AtomicInteger connections = new AtomicInteger();

    public MqttPort(
            Gateway gateway, Merger merger, ScheduledExecutorService timer, Access access, MemoryBudget budget) {
        this.access = access;
        this.budget = budget;
        this.publisher = new Publisher(gateway, merger, timer);
    }

    public void serve(ChannelPipeline pipeline) {
        Channel channel = pipeline.channel();
        var _ = channel.closeFuture().addListener(_ -> connections.decrementAndGet());
        if (connections.incrementAndGet() > MAX_CONNECTIONS) {
            var _ = channel.close();
            return;
        }
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 512, MAX_READ_BYTES))
                .setWriteBufferWaterMark(UNSENT_BYTES)
                .setOption(ChannelOption.SO_KEEPALIVE, true);
        PartialPacket partial = new PartialPacket(budget);
        pipeline.addLast(
                partial,
                new MqttDecoder(Device.MAX_PACKET_BYTES, MAX_CLIENT_ID_CHARS),
                MqttEncoder.INSTANCE,
                new MqttConnection(this, partial));
    }
}
