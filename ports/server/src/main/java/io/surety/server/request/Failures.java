package io.surety.server.request;

import io.surety.api.Gateway;
import io.surety.api.GoneException;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Turns whatever went wrong into what a client is told. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    private Failures() {}

    /** Makes a call fail through its future only. */
    public static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Anything but a {@link SuretyException} is a bug, and is logged. */
    public static SuretyException explain(Throwable failure) {
        Throwable cause = causeOf(failure);
        if (cause instanceof SuretyException known) {
            return known;
        }
        LOG.error("A request failed unexpectedly", cause);
        return new SuretyException(ErrorCode.INTERNAL, cause.toString());
    }

    public static boolean isOverload(Throwable failure) {
        return causeOf(failure) instanceof SuretyException known && known.code() == ErrorCode.OVERLOADED;
    }

    private static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** After a bug, it is not known what was saved. */
    public static SuretyException explainIngest(Throwable thrown) {
        SuretyException failure = explain(thrown);
        return failure.code() == ErrorCode.INTERNAL ? SuretyException.unavailable(failure.detail()) : failure;
    }

    /** Counts a failed request of a text protocol. Its sender cannot say which seconds an overload holds it up with. */
    public static void noteRefused(Gateway gateway, String stream, SuretyException failure) {
        gateway.refusals().countRequest(stream, failure);
        if (isOverload(failure)) {
            var _ = gateway.senderTurnedAway(stream);
        }
    }

    public static ObjectNode document(SuretyException failure) {
        ObjectNode error = Json.MAPPER
                .createObjectNode()
                .put("error", failure.code().wireName())
                .put("detail", failure.detail());
        return failure instanceof GoneException gone ? error.put("oldest", gone.oldest()) : error;
    }

    /** Logs why a connection is being closed, unless its client merely went away. */
    public static void logClosing(Throwable failure) {
        if (failure.getCause() instanceof SSLException tls) {
            // Only the kind of failure: its message may quote what the client sent.
            LOG.debug("Closing a client's connection: {}", tls.getClass().getSimpleName());
        } else if (!(failure instanceof IOException)) {
            LOG.warn("Closing a client's connection", failure);
        }
    }
}
