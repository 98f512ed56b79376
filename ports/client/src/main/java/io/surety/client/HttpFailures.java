package io.surety.client;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.security.cert.CertificateException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns what went wrong with an HTTP call into an exception that says whether to try again. */
final class HttpFailures {
    // The client depends on no JSON library, and a node always writes these two members first.
    private static final Pattern ERROR =
            Pattern.compile("\\{\"error\":\"(\\w+)\",\"detail\":\"((?:[^\"\\\\]++|\\\\.)*+)\"");
    private static final Pattern OLDEST = Pattern.compile(",\"oldest\":(-?\\d{1,18})");
    private static final Pattern ESCAPE = Pattern.compile("\\\\[\"\\\\nrt]");

    /** A call that no node can have acted on. */
    static final class NotConnected extends SuretyException {
        private NotConnected(String detail) {
            super(ErrorCode.UNAVAILABLE, detail);
        }
    }

    private HttpFailures() {}

    static SuretyException ofReply(String json) {
        Matcher error = ERROR.matcher(json);
        if (!error.lookingAt()) {
            return SuretyException.unavailable(
                    "the reply is not a Surety node's: " + json.substring(0, Math.min(200, json.length())));
        }
        String detail = ESCAPE.matcher(error.group(2))
                .replaceAll(escape -> Matcher.quoteReplacement(escape.group().translateEscapes()));
        Matcher oldest = OLDEST.matcher(json).region(error.end(), json.length());
        return oldest.lookingAt()
                ? new ExpiredException(detail, Long.parseLong(oldest.group(1)))
                : new SuretyException(ErrorCode.ofWireName(error.group(1)), detail);
    }

    static SuretyException unreachable(URI node, IOException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return new SuretyException(
                        ErrorCode.UNAUTHORIZED,
                        "the certificate of " + node
                                + " is not trusted; give the cluster's ca.pem, and the host that the certificate names ("
                                + cause.getMessage() + ")");
            }
        }
        String detail = "cannot reach a node at " + node + " (" + failure + ")";
        return failure instanceof ConnectException || failure instanceof HttpConnectTimeoutException
                ? new NotConnected(detail)
                : SuretyException.unavailable(detail);
    }
}
