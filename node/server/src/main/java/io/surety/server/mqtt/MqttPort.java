package io.surety.server.mqtt;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.surety.api.Gateway;
import io.surety.api.Refusals;
import io.surety.server.access.Access;
import io.surety.server.kept.Keeper;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.request.Throttles;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/** What a node's MQTT connections share. */
public final class MqttPort {
    /** Small reads, so that little arrives after a connection is told to wait. */
    private static final int MAX_READ_BYTES = 4096;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 10, 8 << 10);

    final Access access;
    final MemoryBudget budget;
    final Refusals refusals;
    final Keeper acknowledged;
    final Keeper others;
    final Devices devices = new Devices();
    private final Gateway gateway;
    private final Function<EventLoop, Publisher> newPublisher;
    private final Map<EventLoop, Publisher> publishers = new ConcurrentHashMap<>();

    /** Refused messages are compressed on a thread of their own, {@code keeping}, so that they hold up no readings. */
    public MqttPort(
            Gateway gateway,
            Merger merger,
            Throttles throttles,
            ScheduledExecutorService keeping,
            Access access,
            MemoryBudget budget) {
        this.access = access;
        this.budget = budget;
        this.gateway = gateway;
        this.newPublisher = loop -> new Publisher(gateway, merger, throttles, loop);
        this.refusals = gateway.refusals();
        this.acknowledged = new Keeper(gateway, Keeper.ACKNOWLEDGED, keeping);
        this.others = new Keeper(gateway, Keeper.OTHERS, keeping);
    }

    Publisher publisherOn(EventLoop loop) {
        return publishers.computeIfAbsent(loop, newPublisher);
    }

    public void serve(ChannelPipeline pipeline) {
        Channel channel = pipeline.channel();
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 512, MAX_READ_BYTES))
                .setWriteBufferWaterMark(UNSENT_BYTES)
                .setOption(ChannelOption.SO_KEEPALIVE, true);
        Packets packets = new Packets(budget);
        Pacer pacer = new Pacer(gateway);
        pipeline.addLast(
                pacer,
                packets,
                new MqttDecoder(Packets.MAX_FIXED_HEADER_BYTES + Packets.MAX_READ_BYTES, Device.MAX_ID_CHARS),
                MqttEncoder.INSTANCE,
                new MqttConnection(this, packets, pacer));
    }
}
