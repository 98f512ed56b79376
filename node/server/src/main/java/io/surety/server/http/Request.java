package io.surety.server.http;

import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * A call of an endpoint.
 *
 * @param name the stream, task or node in its path; empty if there is none
 * @param pacing null unless it brings readings for a stream that this node knows
 */
record Request(
        HttpRequest head,
        String name,
        Parameters parameters,
        Body body,
        @Nullable Pacing pacing) {}
