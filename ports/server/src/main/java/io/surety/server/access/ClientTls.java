package io.surety.server.access;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** TLS on the client ports. Some devices know only RSA. Its handshake costs far more, so only they are shown that certificate. */
final class ClientTls {
    /** When a whole fleet reconnects, handshakes queue. Giving up on them early would waste the work done. */
    private static final long HANDSHAKE_SECONDS = 60;

    private static final int MAX_HELLO_BYTES = 1 << 16;

    /** A ClientHello starts with a version and 32 random bytes. */
    private static final int SESSION_ID_OFFSET = 34;

    /** The numbers of the suites that work with an ECDSA certificate here: those of TLS 1.3, and two of 1.2. */
    private static final Set<Integer> ECDSA_SUITES = Set.of(0x1301, 0x1302, 0x1303, 0xC02B, 0xC02C);

    /** The files of a certificate and its key. They are untried if they came from a user, and not from `init`. */
    record Pair(Path certificate, Path key, boolean untried) {}

    private final SslContext usual;
    private final @Nullable SslContext rsa;
    private final FailedHandshakes failures;

    ClientTls(Pair usual, @Nullable Pair rsa, FailedHandshakes failures) throws IOException {
        this.failures = failures;
        this.usual = read(usual);
        this.rsa = rsa == null ? null : read(rsa);
    }

    private static SslContext read(Pair pair) throws IOException {
        SslContext tls = SslContextBuilder.forServer(pair.certificate.toFile(), pair.key.toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                // The default gives each connection a finalizer, though its handler frees it. The context is never
                // freed.
                .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                // A handshake is too short to be worth stopping and resuming.
                .option(OpenSslContextOption.USE_TASKS, false)
                // By default Netty compresses the certificate anew for each client.
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build())
                .build();
        if (pair.untried) {
            requireHandshake(tls, pair.certificate, pair.key);
        }
        return tls;
    }

    /** Netty takes a key that is not the certificate's, and then fails every client. So one is tried, in memory. */
    private static void requireHandshake(SslContext tls, Path certificate, Path key) throws IOException {
        SslHandler client = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificate.toFile())
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
        EmbeddedChannel near = new EmbeddedChannel(client);
        EmbeddedChannel far = new EmbeddedChannel(tls.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!near.outboundMessages().isEmpty() || !far.outboundMessages().isEmpty()) {
                boolean outward = !near.outboundMessages().isEmpty();
                Object message = (outward ? near : far).readOutbound();
                (outward ? far : near).writeInbound(message);
            }
        } catch (DecoderException e) {
            throw new IOException(
                    "clients could not connect with " + certificate + " and " + key + "; check that they are a pair ("
                            + e.getCause() + ")",
                    e);
        } finally {
            near.finishAndReleaseAll();
            far.finishAndReleaseAll();
        }
    }

    void secure(Channel channel) {
        channel.pipeline().addLast(rsa == null ? newHandler(usual, channel) : new Chooser(rsa));
    }

    private SslHandler newHandler(SslContext tls, Channel channel) {
        SslHandler handler = tls.newHandler(channel.alloc());
        handler.setHandshakeTimeout(HANDSHAKE_SECONDS, TimeUnit.SECONDS);
        handler.handshakeFuture().addListener(done -> {
            if (!done.isSuccess()) {
                failures.log(channel, done.cause());
            }
        });
        return handler;
    }

    /** A hello that is cut short fails the handshake with either certificate. */
    private static boolean offersEcdsa(ByteBuf hello) {
        try {
            ByteBuf rest = hello.duplicate().skipBytes(SESSION_ID_OFFSET);
            rest.skipBytes(rest.readUnsignedByte());
            for (int left = rest.readUnsignedShort() / Short.BYTES; left > 0; left--) {
                if (ECDSA_SUITES.contains(rest.readUnsignedShort())) {
                    return true;
                }
            }
            return false;
        } catch (IndexOutOfBoundsException _) {
            return true;
        }
    }

    /** Gives way to a handler with the certificate that suits the client's hello. */
    private final class Chooser extends SslClientHelloHandler<SslContext> {
        private final SslContext other;
        private @Nullable Future<?> deadline;

        Chooser(SslContext other) {
            super(MAX_HELLO_BYTES);
            this.other = other;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            deadline = context.executor().schedule(() -> context.close().isDone(), HANDSHAKE_SECONDS, TimeUnit.SECONDS);
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
            if (deadline != null) {
                deadline.cancel(false);
            }
            super.handlerRemoved0(context);
        }

        @Override
        protected Future<SslContext> lookup(ChannelHandlerContext context, @Nullable ByteBuf hello) {
            return context.executor().newSucceededFuture(hello == null || offersEcdsa(hello) ? usual : other);
        }

        @Override
        protected void onLookupComplete(ChannelHandlerContext context, Future<SslContext> chosen) {
            context.pipeline().replace(this, null, newHandler(chosen.getNow(), context.channel()));
        }
    }
}
