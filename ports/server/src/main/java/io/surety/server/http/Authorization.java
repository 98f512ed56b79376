package io.surety.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Base64;
import java.util.List;

/** Finds a request's token: a bearer token or, so that a browser can ask for it, a password with any user name. */
final class Authorization {
    private static final String BEARER = "Bearer realm=\"Surety\"";

    private Authorization() {}

    /** A page's own script has its own sign-in, which the browser's prompt for a password would cover. */
    static List<String> challenges(HttpHeaders headers) {
        return headers.contains(HttpHeaderNames.X_REQUESTED_WITH)
                ? List.of(BEARER)
                : List.of(BEARER, "Basic realm=\"Surety\"");
    }

    /** Empty if there is none. */
    static String token(HttpHeaders headers) {
        String[] parts = headers.get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
        if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
            return parts[1];
        }
        try {
            if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
                String userAndPassword = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
                return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
            }
            return "";
        } catch (IllegalArgumentException _) {
            throw Parameters.bad("the Authorization header is not valid Base64");
        }
    }
}
