package io.surety.server.http;

import io.netty.channel.ChannelPipeline;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.surety.api.Gateway;
import io.surety.server.access.Access;
import io.surety.server.request.MemoryBudget;
import io.surety.server.request.Throttles;
import java.net.InetSocketAddress;

/** What a node's HTTP connections share. */
public final class HttpPort {
    /** The most that Netty reads from a socket at once. */
    private static final int READ_BYTES = 1 << 16;

    private static final int FIRST_READ_BYTES = 1 << 12;

    /** Past this, the codec drops the connection unanswered. Reading stops while requests wait, so one read bounds them. */
    private static final int MAX_PIPELINED = READ_BYTES / "GET / HTTP/1.1\r\n".length();

    final Endpoints endpoints;
    final BrowserGuard guard;
    final Access access;
    final MemoryBudget budget;
    final Gateway gateway;
    final Throttles throttles;

    public HttpPort(
            Endpoints endpoints,
            InetSocketAddress address,
            Access access,
            MemoryBudget budget,
            Gateway gateway,
            Throttles throttles) {
        this.gateway = gateway;
        this.throttles = throttles;
        this.endpoints = endpoints;
        this.guard = new BrowserGuard(address, access.secured());
        this.access = access;
        this.budget = budget;
    }

    public void serve(ChannelPipeline pipeline) {
        HttpConnection connection = new HttpConnection(this);
        pipeline.channel().config().setRecvByteBufAllocator(new Reads(connection));
        pipeline.addLast(
                new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(READ_BYTES), MAX_PIPELINED), connection);
    }

    /** A request's first read is small, since the request may have to wait, and thousands with it. */
    private static final class Reads extends DefaultMaxMessagesRecvByteBufAllocator {
        private final HttpConnection connection;

        Reads(HttpConnection connection) {
            this.connection = connection;
        }

        @Override
        @SuppressWarnings("deprecation") // Netty's own allocators return it too.
        public Handle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    return connection.expectsBody() ? READ_BYTES : FIRST_READ_BYTES;
                }
            };
        }
    }
}
