package io.surety.platform.host;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** Mutual TLS between nodes: each end shows a certificate from the cluster's own authority. */
public record PeerTls(SslContext accepting, SslContext connecting) {
    private static final String PROTOCOL = "TLSv1.3";

    /** Takes files in PEM form. */
    public static PeerTls read(Path authority, Path certificate, Path key) throws SSLException {
        return new PeerTls(
                SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                        .trustManager(authority.toFile())
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(PROTOCOL)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(certificate.toFile(), key.toFile())
                        .trustManager(authority.toFile())
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols(PROTOCOL)
                        .build());
    }
}
