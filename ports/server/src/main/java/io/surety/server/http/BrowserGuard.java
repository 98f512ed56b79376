package io.surety.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** Keeps web pages from other origins away from a node that their browser can reach. */
final class BrowserGuard {
    private final boolean openOnLoopback;
    private final Pattern ownHosts;

    BrowserGuard(InetSocketAddress bound, boolean secured) {
        // A secured node's certificate says which names are its own, a load balancer's among them.
        openOnLoopback = !secured && !bound.isUnresolved() && bound.getAddress().isLoopbackAddress();
        ownHosts = Pattern.compile(
                "(localhost|127(\\.\\d+){3}|\\[::1]|" + Pattern.quote(bound.getHostString()) + ")(:\\d+)?",
                Pattern.CASE_INSENSITIVE);
    }

    void check(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST);
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        // A page can point its own name at 127.0.0.1, and would then be the same origin.
        if (openOnLoopback && host != null && !ownHosts.matcher(host).matches()) {
            throw new SuretyException(
                    ErrorCode.FORBIDDEN, "this node listens on loopback, and does not answer to that Host");
        }
        if (origin != null
                && !origin.equalsIgnoreCase("http://" + host)
                && !origin.equalsIgnoreCase("https://" + host)) {
            throw new SuretyException(ErrorCode.FORBIDDEN, "pages from another Origin may not call this node");
        }
    }
}
