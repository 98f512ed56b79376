package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.surety.platform.HeapBudget;
import io.surety.server.access.Access;
import io.surety.server.access.Gatekeeper;
import io.surety.server.binary.BinaryConnection;
import io.surety.server.http.Compilers;
import io.surety.server.http.Endpoints;
import io.surety.server.http.HttpPort;
import io.surety.server.http.Parsers;
import io.surety.server.mqtt.MqttPort;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Merger;
import io.surety.server.watch.MeteredGateway;
import io.surety.server.webhook.Receivers;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** A node's three client ports over a simulated cluster, all on the calling thread. */
final class Ports {
    private static final int STEP_MS = 10;
    private static final int STEPS = 12;
    private static final ListAppender<ILoggingEvent> COMPLAINTS = new ListAppender<>();

    static {
        COMPLAINTS.start();
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).addAppender(COMPLAINTS);
    }

    /** Netty's runs its tasks at each flush, even inside another task, as a real loop never does. */
    private static final class LoopChannel extends EmbeddedChannel {
        private boolean running;

        LoopChannel(ChannelHandler... handlers) {
            super(handlers);
        }

        @Override
        public void runPendingTasks() {
            if (!running) {
                running = true;
                try {
                    super.runPendingTasks();
                } finally {
                    running = false;
                }
            }
        }
    }

    final Specimen specimen = new Specimen();

    /** Each has a loop of its own, which must outlive it as a real one does: work that connections share may be queued there. */
    private final List<EmbeddedChannel> channels = new ArrayList<>();

    private final EmbeddedChannel background = new LoopChannel();
    private final ScheduledExecutorService executor = background.eventLoop();
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final MeteredGateway gateway = new MeteredGateway(specimen.gateway, registry);
    private final Merger merger = new Merger(gateway, executor);
    private final MemoryBudget budget = new MemoryBudget(new HeapBudget(1 << 30), 64 << 20);
    private final Endpoints endpoints = new Endpoints(
            gateway,
            merger,
            registry,
            new Parsers(executor, executor),
            executor,
            new Compilers(executor, executor),
            Receivers.NONE);
    private final Gatekeeper keeper = new Gatekeeper(Access.OPEN, gateway);
    private final HttpPort http =
            new HttpPort(endpoints, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), keeper, budget);
    private final MqttPort mqtt = new MqttPort(gateway, merger, executor, keeper, budget, 32 << 20);

    Ports() {
        adopt(background);
    }

    String http(byte[] input) {
        EmbeddedChannel channel = new LoopChannel();
        http.serve(channel.pipeline());
        return talk(channel, input);
    }

    String mqtt(byte[] input) {
        EmbeddedChannel channel = new LoopChannel(new IdleStateHandler(0, 0, 0));
        mqtt.serve(channel.pipeline());
        return talk(channel, input);
    }

    String binary(byte[] input) {
        return talk(new LoopChannel(new BinaryConnection(gateway, keeper, budget)), input);
    }

    /** Gives the reply. Fails if a node halts, or the server logs a warning, as it does for its own bugs. */
    private String talk(EmbeddedChannel channel, byte[] input) {
        COMPLAINTS.list.clear();
        adopt(channel);
        channel.writeInbound(Unpooled.copiedBuffer(input));
        StringBuilder reply = new StringBuilder();
        for (int step = 0; step < STEPS; step++) {
            for (EmbeddedChannel each : channels) {
                each.advanceTimeBy(STEP_MS, TimeUnit.MILLISECONDS);
                each.runPendingTasks();
            }
            specimen.simulation.runFor(STEP_MS);
            for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
                reply.append(bytes.toString(ISO_8859_1));
            }
        }
        channel.finishAndReleaseAll();
        specimen.simulation.requireNoHalt();
        assertThat(COMPLAINTS.list.stream().map(Ports::describe).toList()).isEmpty();
        return reply.toString();
    }

    private void adopt(EmbeddedChannel channel) {
        channel.freezeTime();
        channels.add(channel);
    }

    private static String describe(ILoggingEvent event) {
        return event.getFormattedMessage() + "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy());
    }
}
