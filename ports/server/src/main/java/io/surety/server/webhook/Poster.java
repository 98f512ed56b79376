package io.surety.server.webhook;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.ProxySelector;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.impl.DefaultContentLengthStrategy;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.ssl.SSLContexts;

/**
 * Makes one webhook's requests, one at a time. The status is the whole answer. Each request has its own connection, so no
 * fault in one reply's body or length can touch the next.
 */
final class Poster implements AutoCloseable {
    private static final ConnectionConfig CONNECTIONS =
            ConnectionConfig.custom().setConnectTimeout(10, TimeUnit.SECONDS).build();
    private static final ManagedHttpClientConnectionFactory FACTORY = ManagedHttpClientConnectionFactory.builder()
            .incomingContentLengthStrategy(Poster::lengthOf)
            .build();

    /** A body is read for this long, so that a sound receiver sees no reset. */
    private static final long BODY_MS = 200;

    private final Receiver receiver;
    private final CloseableHttpClient http;

    Poster(Receiver receiver) throws Undelivered {
        this.receiver = receiver;
        SSLContext tls =
                receiver.authorities().isEmpty() ? SSLContexts.createSystemDefault() : trusting(receiver.authorities());
        this.http = HttpClients.custom()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .setDefaultConnectionConfig(CONNECTIONS)
                        .setConnectionFactory(FACTORY)
                        .setTlsSocketStrategy(new DefaultClientTlsStrategy(tls))
                        .build())
                .setConnectionReuseStrategy((_, _, _) -> false)
                .setProxySelector(ProxySelector.getDefault())
                .setDefaultRequestConfig(RequestConfig.custom()
                        .setProtocolUpgradeEnabled(false)
                        .setAuthenticationEnabled(false)
                        .build())
                .disableRedirectHandling()
                .disableAutomaticRetries()
                .disableCookieManagement()
                .disableContentCompression()
                .build();
    }

    Receiver receiver() {
        return receiver;
    }

    /**
     * An interrupt does not end it, so that a webhook's next sender can wait for the answer.
     *
     * @param timeout for the whole exchange
     * @param dropped completes if the body must be let go at once
     */
    void post(String id, InputStream body, long length, Duration timeout, CompletableFuture<?> dropped)
            throws Undelivered {
        HttpPost request = new HttpPost(receiver.request().uri().toASCIIString());
        receiver.request().headers().map().forEach((name, values) -> request.setHeader(name, values.getFirst()));
        request.setHeader("Webhook-Id", id);
        request.setHeader(HttpHeaders.CONNECTION, "close");
        request.setEntity(new InputStreamEntity(body, length, null));
        CompletableFuture<Boolean> late =
                new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS);
        var _ = CompletableFuture.anyOf(late, dropped).thenRunAsync(request::cancel, Thread::startVirtualThread);
        try {
            int status = statusOf(request);
            if (status / 100 != 2) {
                throw new Undelivered("the receiver answered " + status
                        + (status / 100 == 3 ? ", and redirects are not followed" : ""));
            }
        } catch (IOException | IllegalStateException e) {
            if (dropped.isDone()) {
                throw new Undelivered("the receiver is slow, and the node needs the heap that its delivery takes");
            } else if (late.isDone()) {
                throw new Undelivered("the receiver did not answer in " + timeout.toSeconds() + " s");
            }
            throw new Undelivered(
                    switch (e) {
                        case ConnectException _,
                                ConnectTimeoutException _,
                                NoRouteToHostException _,
                                UnknownHostException _ -> "the receiver cannot be reached";
                        case SSLException _ ->
                            "TLS with the receiver failed: its certificate must be trusted, and name its host";
                        default -> "the receiver closed the connection, or did not answer in HTTP";
                    });
        } finally {
            late.cancel(false);
        }
    }

    @Override
    public void close() {
        http.close(CloseMode.IMMEDIATE);
    }

    private int statusOf(HttpPost request) throws IOException {
        ClassicHttpResponse reply = http.executeOpen(null, request, null);
        CompletableFuture.delayedExecutor(BODY_MS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(request::cancel);
        try (reply) {
            EntityUtils.consume(reply.getEntity());
        } catch (IOException | IllegalStateException _) {
            // The body may be cut short, malformed or endless.
        }
        return reply.getCode();
    }

    /** The library would hide the status of a reply whose length is ambiguous. */
    private static long lengthOf(HttpMessage reply) {
        try {
            return DefaultContentLengthStrategy.INSTANCE.determineLength(reply);
        } catch (HttpException _) {
            return 0;
        }
    }

    private static SSLContext trusting(List<Certificate> authorities) throws Undelivered {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate authority : authorities) {
                store.setCertificateEntry("authority-" + store.size(), authority);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext tls = SSLContext.getInstance("TLS");
            tls.init(null, trust.getTrustManagers(), null);
            return tls;
        } catch (GeneralSecurityException | IOException _) {
            throw new Undelivered("the receiver's ca cannot be used");
        }
    }
}
