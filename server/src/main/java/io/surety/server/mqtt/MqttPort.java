package io.surety.server.mqtt;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.surety.api.Gateway;
import io.surety.api.Refusals;
import io.surety.server.access.Access;
import io.surety.server.kept.Keeping;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import java.util.concurrent.ScheduledExecutorService;

/** What a node's MQTT connections share. */
public final class MqttPort {
    /** Small reads, so that little arrives after a connection is told to wait. */
    private static final int MAX_READ_BYTES = 4096;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 10, 8 << 10);

    final Access access;
    final MemoryBudget budget;
    final Publisher publisher;
    final Refusals refusals;
    final Keeping keeping;
    final Devices devices = new Devices();

    /** Refused messages are compressed on a thread of their own, {@code keeping}, so that they hold up no readings. */
    public MqttPort(
            Gateway gateway, Merger merger, ScheduledExecutorService keeping, Access access, MemoryBudget budget) {
        this.access = access;
        this.budget = budget;
        this.publisher = new Publisher(gateway, merger);
        this.refusals = gateway.refusals();
        this.keeping = new Keeping(gateway, keeping);
    }

    public void serve(ChannelPipeline pipeline) {
        Channel channel = pipeline.channel();
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 512, MAX_READ_BYTES))
                .setWriteBufferWaterMark(UNSENT_BYTES)
                .setOption(ChannelOption.SO_KEEPALIVE, true);
        Packets packets = new Packets(budget);
        pipeline.addLast(
                // A client with a backlog gets its acknowledgements in one write, so catching up is cheaper than
                // keeping up.
                new FlushConsolidationHandler(Device.MAX_UNANSWERED, true),
                packets,
                new MqttDecoder(Packets.MAX_FIXED_HEADER_BYTES + Packets.MAX_READ_BYTES, Device.MAX_ID_CHARS),
                MqttEncoder.INSTANCE,
                new MqttConnection(this, packets));
    }
}
