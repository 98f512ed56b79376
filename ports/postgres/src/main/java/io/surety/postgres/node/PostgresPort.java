package io.surety.postgres.node;

import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.surety.api.Gateway;
import io.surety.server.Server;
import io.surety.server.access.Access;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's port for PostgreSQL's clients. Until one comes, it is only a listening socket. */
public final class PostgresPort {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresPort.class);

    private final Gateway gateway;
    private final Access access;
    private @Nullable Launcher launcher;

    private PostgresPort(Gateway gateway, Access access) {
        this.gateway = gateway;
        this.access = access;
    }

    /** A port that is taken is only logged, since earlier releases left it to others. */
    public static void open(Server server, Gateway gateway, Access access, int port) {
        try {
            server.listenInClear("PostgreSQL", port, new PostgresPort(gateway, access)::serve);
        } catch (UncheckedIOException | IllegalArgumentException e) {
            LOG.warn("This node does not serve PostgreSQL's protocol: {}", e.getMessage());
        }
    }

    /** Runs on the port's one thread. */
    private void serve(ChannelPipeline pipeline) {
        if (launcher == null) {
            launcher = new Launcher(new GatewayResults(gateway));
        }
        pipeline.channel().config().setOption(ChannelOption.SO_KEEPALIVE, true);
        pipeline.addLast(new Login(access, launcher));
    }
}
