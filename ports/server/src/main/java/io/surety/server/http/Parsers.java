package io.surety.server.http;

import java.util.concurrent.Executor;

/** The threads that parse readings. Small bodies have their own, so that they never wait for large ones. */
public record Parsers(Executor small, Executor large) {
    Executor of(Body body) {
        return body.isLarge() ? large : small;
    }
}
