package io.surety.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.surety.server.access.Role;
import org.jspecify.annotations.Nullable;

/**
 * A call of an endpoint.
 *
 * @param name the stream, task or node in its path; empty if there is none
 * @param role its token's; null if the endpoint needs no token
 */
record Request(
        HttpRequest head,
        String name,
        Parameters parameters,
        Body body,
        @Nullable Role role) {}
