package io.surety.server.access;

import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why clients fail TLS, since a device has no screen to say it on. Each cause gets a line a minute. Thread-safe. */
final class FailedHandshakes {
    private static final Logger LOG = LoggerFactory.getLogger(FailedHandshakes.class);
    private static final long PERIOD_NS = Duration.ofMinutes(1).toNanos();
    private static final int MAX_CAUSES = 10;
    private static final int MAX_CAUSE_CHARS = 200;

    private final Consumer<String> warn;
    private final Set<String> logged = new HashSet<>();
    private long periodStartNs = System.nanoTime();

    FailedHandshakes() {
        this(LOG::warn);
    }

    FailedHandshakes(Consumer<String> warn) {
        this.warn = warn;
    }

    synchronized void log(Channel channel, Throwable failure) {
        // Any other failure is a connection that just ended, as a load balancer's check does.
        if (!(failure instanceof SSLException tls)) {
            return;
        } else if (System.nanoTime() - periodStartNs > PERIOD_NS) {
            periodStartNs = System.nanoTime();
            logged.clear();
        }
        String cause = causeOf(tls);
        if (logged.size() < MAX_CAUSES && logged.add(cause)) {
            warn.accept("TLS failed for a client from %s to %s: %s"
                    .formatted(channel.remoteAddress(), channel.localAddress(), cause));
        }
    }

    private static String causeOf(SSLException failure) {
        if (failure instanceof NotSslRecordException) {
            // Its message may quote what the client sent, and so its token.
            return "it did not start with TLS, which this port requires";
        }
        String text = String.valueOf(failure.getMessage()).replaceAll("\\P{Print}", "?");
        return text.contains("NO_SHARED_CIPHER")
                ? "it offers no cipher that suits this node's certificates. If it needs RSA, see docs/security.md"
                : text.substring(0, Math.min(text.length(), MAX_CAUSE_CHARS));
    }
}
