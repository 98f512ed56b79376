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
import io.surety.server.access.Gatekeeper;
import io.surety.server.kept.Keeping;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;

/** What a node's MQTT connections share. */
public final class MqttPort {
    /** Small reads, so that little arrives after a connection is told to wait. */
    static final int MAX_READ_BYTES = 4096;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(4 << 10, 8 << 10);

    final Gatekeeper keeper;
    final MemoryBudget budget;
    final Publisher publisher;
    final Refusals refusals;
    final Keeping keeping;
    final Devices devices = new Devices();
    private final Map<EventLoop, Desk> desks = new ConcurrentHashMap<>();
    private final long roomBytes;

    /**
     * @param keeping compresses refused messages, on a thread of its own so that they hold up no readings
     * @param roomBytes how much of the budget each loop's messages may take before its connections wait
     */
    public MqttPort(
            Gateway gateway,
            Merger merger,
            ScheduledExecutorService keeping,
            Gatekeeper keeper,
            MemoryBudget budget,
            long roomBytes) {
        this.roomBytes = roomBytes;
        this.keeper = keeper;
        this.budget = budget;
        this.publisher = new Publisher(gateway, merger);
        this.refusals = gateway.refusals();
        this.keeping = new Keeping(gateway, keeping);
    }

    /** Whether devices are connecting faster than they can be greeted. Safe on any thread. */
    public boolean isCrowded() {
        return desks.values().stream().anyMatch(desk -> desk.handshakes.isCrowded());
    }

    public void serve(ChannelPipeline pipeline) {
        Channel channel = pipeline.channel();
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64, 512, MAX_READ_BYTES))
                .setWriteBufferWaterMark(UNSENT_BYTES)
                .setOption(ChannelOption.SO_KEEPALIVE, true);
        Packets packets = new Packets(
                channel, desks.computeIfAbsent(channel.eventLoop(), loop -> new Desk(this, loop, roomBytes)));
        pipeline.addLast(
                packets,
                new MqttDecoder(Packets.MAX_FIXED_HEADER_BYTES + Packets.MAX_READ_BYTES, Device.MAX_ID_CHARS),
                MqttEncoder.INSTANCE,
                packets.connection);
        if (keeper.access().secured() && channel instanceof DeviceChannel socket) {
            socket.shakeHandsInTurn(packets.desk.handshakes);
        }
    }
}
