package io.surety.client;

import java.net.URI;
import java.net.URISyntaxException;

/** Reads a node's HTTP address. */
public final class NodeUrl {
    private NodeUrl() {}

    /**
     * Returns an address whose host and port Java's HTTP client can use.
     *
     * @throws IllegalArgumentException with the reason, if it cannot
     */
    public static URI parse(String url) {
        try {
            return new URI(url).parseServerAuthority();
        } catch (URISyntaxException e) {
            String reason = url.contains("_")
                    ? "a host name in a URL cannot have an underscore. Use the node's IP address, or a name without '_'"
                    : e.getReason();
            throw new IllegalArgumentException("cannot use " + url + ": " + reason, e);
        }
    }
}
