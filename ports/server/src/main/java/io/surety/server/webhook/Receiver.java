package io.surety.server.webhook;

import java.net.http.HttpRequest;
import java.security.cert.Certificate;
import java.util.List;

/**
 * Where deliveries go.
 *
 * @param request its URL and headers, which are secrets
 * @param authorities those to trust in place of the JDK's, if any
 */
record Receiver(HttpRequest request, List<Certificate> authorities) {
    @Override
    public String toString() {
        return "a receiver";
    }
}
