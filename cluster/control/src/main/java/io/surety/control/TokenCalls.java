package io.surety.control;

import io.surety.api.Tokens;
import io.surety.control.catalog.requests.Request;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;

/** What nodes ask of the controller about tokens. Each replies with a version of the control state that has the change. */
public final class TokenCalls {
    /** A token to add. */
    public record Issue(Tokens.Order order, Request request) {}

    public static final Method<Issue, Long> ISSUE =
            new Method<>("tokens.issue", Network.Lane.URGENT, Codec.json(Issue.class), Codec.LONG);

    public static final Method<ControlCalls.Delete, Long> REVOKE =
            new Method<>("tokens.revoke", Network.Lane.URGENT, Codec.json(ControlCalls.Delete.class), Codec.LONG);

    private TokenCalls() {}
}
