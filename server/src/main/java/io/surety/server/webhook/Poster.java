package io.surety.server.webhook;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/** Makes one webhook's requests, one at a time, on a connection that it keeps. */
final class Poster implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    private final Receiver receiver;
    private final HttpClient http;

    Poster(Receiver receiver) throws Undelivered {
        this.receiver = receiver;
        HttpClient.Builder client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER)
                .connectTimeout(CONNECT_TIMEOUT);
        if (!receiver.authorities().isEmpty()) {
            client.sslContext(trusting(receiver.authorities()));
        }
        this.http = client.build();
    }

    Receiver receiver() {
        return receiver;
    }

    /** A request's own time-out would end at the reply's headers, so this one covers the whole exchange. */
    void post(String id, HttpRequest.BodyPublisher body, Duration timeout) throws Undelivered, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(receiver.request(), (_, _) -> true)
                .setHeader("Webhook-Id", id)
                .POST(body)
                .build();
        CompletableFuture<HttpResponse<Void>> reply = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        try {
            int status = reply.get(timeout.toMillis(), TimeUnit.MILLISECONDS).statusCode();
            if (status / 100 != 2) {
                throw new Undelivered("the receiver answered " + status
                        + (status / 100 == 3 ? ", and redirects are not followed" : ""));
            }
        } catch (TimeoutException _) {
            throw new Undelivered("the receiver did not answer in " + timeout.toSeconds() + " s");
        } catch (ExecutionException e) {
            throw new Undelivered(
                    switch (e.getCause()) {
                        case ConnectException _, HttpConnectTimeoutException _ -> "the receiver cannot be reached";
                        case SSLException _ ->
                            "TLS with the receiver failed: its certificate must be trusted, and name its host";
                        case null, default -> "the receiver closed the connection, or did not answer in HTTP";
                    });
        } finally {
            reply.cancel(true);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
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
