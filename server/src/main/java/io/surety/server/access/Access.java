package io.surety.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a node's client ports are guarded. A node knows only the tokens' hashes, so its files do not give them away. */
public final class Access {
    /** No TLS, and everyone is an administrator. */
    public static final Access OPEN = new Access(null, Map.of());

    private static final Pattern TOKEN_LINE = Pattern.compile("(ingest|read|admin)\\s+([0-9a-f]{64})");
    /** When a whole fleet reconnects, handshakes queue. Giving up on them early would waste the work done. */
    private static final long HANDSHAKE_SECONDS = 60;

    private final @Nullable SslContext tls;
    private final Map<String, Role> rolesByHash;

    private Access(@Nullable SslContext tls, Map<String, Role> rolesByHash) {
        this.tls = tls;
        this.rolesByHash = rolesByHash;
    }

    /** @param untried whether the certificate and key came from a user, and not from `init` */
    static Access read(Path certificate, Path key, boolean untried, Path tokenHashes) throws IOException {
        Map<String, Role> roles = new HashMap<>();
        for (String line : Files.readAllLines(tokenHashes)) {
            Matcher entry = TOKEN_LINE.matcher(line.strip());
            if (entry.matches()) {
                roles.put(entry.group(2), Role.valueOf(entry.group(1).toUpperCase(Locale.ROOT)));
            } else if (!line.isBlank() && !line.startsWith("#")) {
                throw new IOException(
                        "each line of " + tokenHashes + " must be ingest, read or admin, then a token's SHA-256");
            }
        }
        SslContext tls = SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .protocols("TLSv1.3", "TLSv1.2")
                // The default gives each connection a finalizer, though its handler frees it. The context is never
                // freed.
                .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                // A handshake is too short to be worth stopping and resuming.
                .option(OpenSslContextOption.USE_TASKS, false)
                .build();
        if (untried) {
            requireHandshake(tls, certificate, key);
        }
        return new Access(tls, roles);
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

    public boolean secured() {
        return tls != null;
    }

    /** Puts TLS on a new connection, if there is any. */
    public void secure(Channel channel) {
        if (tls != null) {
            SslHandler handler = tls.newHandler(channel.alloc());
            handler.setHandshakeTimeout(HANDSHAKE_SECONDS, TimeUnit.SECONDS);
            channel.pipeline().addLast(handler);
        }
    }

    /** Throws if the token is not one of the cluster's. The time that a lookup takes tells only of hashes. */
    public Role roleOf(String token) {
        Role role = tls == null ? Role.ADMIN : rolesByHash.get(hash(token));
        if (role == null) {
            throw new SuretyException(
                    ErrorCode.UNAUTHORIZED,
                    token.isEmpty() ? "this node needs a token" : "the token is not one of this cluster's");
        }
        return role;
    }

    /** Tells the holders of different tokens apart. With no tokens, everyone is the same. */
    public String holderOf(String token) {
        return tls == null ? "" : hash(token);
    }

    static String hash(String token) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
