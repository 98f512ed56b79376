package io.surety.server.http;

import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.surety.server.access.Gatekeeper;
import io.surety.server.request.MemoryBudget;
import java.net.InetSocketAddress;

/** What a node's HTTP connections share. */
public final class HttpPort {
    /** The most that Netty reads from a socket at once. */
    private static final int READ_BYTES = 1 << 16;

    /** Past this, the codec drops the connection unanswered. Reading stops while requests wait, so one read bounds them. */
    private static final int MAX_PIPELINED = READ_BYTES / "GET / HTTP/1.1\r\n".length();

    /** A sign-in proxy adds cookies and tokens of several KiB each. */
    private static final int MAX_HEADER_BYTES = 64 << 10;

    final Endpoints endpoints;
    final BrowserGuard guard;
    final Gatekeeper keeper;
    final MemoryBudget budget;

    public HttpPort(Endpoints endpoints, InetSocketAddress address, Gatekeeper keeper, MemoryBudget budget) {
        this.endpoints = endpoints;
        this.guard = new BrowserGuard(address, keeper.access().secured());
        this.keeper = keeper;
        this.budget = budget;
    }

    public void serve(ChannelPipeline pipeline) {
        pipeline.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        pipeline.addLast(
                new HttpServerCodec(
                        new HttpDecoderConfig().setMaxChunkSize(READ_BYTES).setMaxHeaderSize(MAX_HEADER_BYTES),
                        MAX_PIPELINED),
                new HttpConnection(this));
    }
}
