package io.surety.postgres.node;

import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.surety.server.Server;
import io.surety.server.access.Gatekeeper;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's port for PostgreSQL's clients. Until one comes, it is only a listening socket. */
public final class PostgresPort {
    private static final Logger LOG = LoggerFactory.getLogger(PostgresPort.class);

    private final Gatekeeper keeper;
    private final Passes passes = new Passes();
    private @Nullable Launcher launcher;

    private PostgresPort(Gatekeeper keeper) {
        this.keeper = keeper;
    }

    /** A port that is taken is only logged, since earlier releases left it to others. */
    public static void open(Server server, int port) {
        try {
            server.listenInClear("PostgreSQL", port, new PostgresPort(server.gatekeeper())::serve);
        } catch (UncheckedIOException | IllegalArgumentException e) {
            LOG.warn("This node does not serve PostgreSQL's protocol: {}", e.getMessage());
        }
    }

    /** Runs on the port's one thread. */
    private void serve(ChannelPipeline pipeline) {
        if (launcher == null) {
            launcher = new Launcher(passes::sourceOf);
        }
        pipeline.channel().config().setOption(ChannelOption.SO_KEEPALIVE, true);
        pipeline.addLast(new Login(keeper, passes, launcher));
    }
}
