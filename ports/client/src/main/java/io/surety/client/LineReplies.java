package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Objects;
import javax.net.ssl.HttpsURLConnection;

/** Opens the replies that come as lines, over a connection that notices when its node falls silent. */
final class LineReplies {
    private static final int CONNECT_MS = 1000;

    private LineReplies() {}

    /** It connects once it is read. */
    static HttpURLConnection get(URI uri, Credentials credentials, int silenceMs) throws IOException {
        HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        if (http instanceof HttpsURLConnection https) {
            credentials.tls().ifPresent(tls -> {
                https.setSSLSocketFactory(tls.getSocketFactory());
                https.setRequestProperty("Authorization", "Bearer " + credentials.token());
            });
        }
        http.setConnectTimeout(CONNECT_MS);
        http.setReadTimeout(silenceMs);
        return http;
    }

    /** Throws what the node has refused the call with. To reach the end of the lines is a failure too. */
    static BufferedReader linesOf(HttpURLConnection http) throws IOException {
        if (http.getResponseCode() != HttpURLConnection.HTTP_OK) {
            try (InputStream body =
                    Objects.requireNonNullElseGet(http.getErrorStream(), InputStream::nullInputStream)) {
                throw HttpFailures.ofReply(new String(body.readNBytes(1 << 16), UTF_8));
            }
        }
        return new BufferedReader(new EndlessReader(http.getInputStream()), 1 << 16);
    }
}
