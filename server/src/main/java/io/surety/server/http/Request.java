package io.surety.server.http;

import io.netty.handler.codec.http.HttpRequest;

/**
 * A call of an endpoint.
 *
 * @param name the stream, task or node in its path; empty if there is none
 */
record Request(HttpRequest head, String name, Parameters parameters, Body body) {}
