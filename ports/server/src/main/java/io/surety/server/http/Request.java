package io.surety.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.surety.api.Gateway;
import io.surety.server.access.Caller;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call of an endpoint.
 *
 * @param name the stream, task or node in its path; empty if there is none
 * @param admitted null if the endpoint needs no token
 */
record Request(
        HttpRequest head,
        String name,
        Parameters parameters,
        Body body,
        @Nullable Caller admitted) {
    Caller caller() {
        return Objects.requireNonNull(admitted);
    }

    /** The node, as its caller may use it. */
    Gateway gateway() {
        return caller().gateway();
    }
}
