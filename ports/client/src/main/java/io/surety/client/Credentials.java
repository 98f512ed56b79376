package io.surety.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Whom a client trusts, and the token that it shows them. With any but {@link #NONE}, every connection uses TLS. */
public final class Credentials {
    /** For a cluster with no TLS and no tokens. */
    public static final Credentials NONE = new Credentials(null, "", null);

    private final @Nullable SSLContext tls;
    private final String token;
    private final @Nullable Path authorityFile;

    private Credentials(@Nullable SSLContext tls, String token, @Nullable Path authorityFile) {
        this.tls = tls;
        this.authorityFile = authorityFile;
        this.token = token;
    }

    public static Credentials of(SSLContext tls, String token) {
        return new Credentials(tls, checked(token), null);
    }

    private static String checked(String token) {
        if (!token.matches("[\\w.~+/=-]{1,128}")) {
            throw new IllegalArgumentException(
                    "that is not a token: give one of the .token files that `surety init` made");
        }
        return token;
    }

    /** Reads the cluster's ca.pem and one of its .token files. */
    public static Credentials read(Path authorityFile, Path tokenFile) throws IOException {
        try (InputStream in = Files.newInputStream(authorityFile)) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                trusted.setCertificateEntry("authority-" + trusted.size(), authority);
            }
            if (trusted.size() == 0) {
                throw new IOException(authorityFile + " holds no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted);
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, trust.getTrustManagers(), null);
            return new Credentials(tls, checked(Files.readString(tokenFile).strip()), authorityFile);
        } catch (GeneralSecurityException e) {
            throw new IOException(authorityFile + " is not a certificate in PEM form", e);
        }
    }

    public Optional<SSLContext> tls() {
        return Optional.ofNullable(tls);
    }

    /** The file that {@link #read} was given, for connections made with another library. */
    public Optional<Path> authorityFile() {
        return Optional.ofNullable(authorityFile);
    }

    /** Empty for {@link #NONE}. */
    public String token() {
        return token;
    }

    /** Checks nodes' URLs, so that a token is never sent in the clear. */
    List<URI> nodes(List<String> urls) {
        if (urls.isEmpty() || !urls.stream().allMatch(url -> url.matches("https?://[^/@]+/?"))) {
            throw new IllegalArgumentException(
                    "a node's URL looks like http://127.0.0.1:7400, not " + String.join(",", urls));
        }
        if (tls != null && urls.stream().anyMatch(url -> url.startsWith("http:"))) {
            throw new IllegalArgumentException(
                    "a token is sent only to https:// URLs, not to " + String.join(",", urls));
        }
        return urls.stream().map(NodeUrl::parse).toList();
    }
}
