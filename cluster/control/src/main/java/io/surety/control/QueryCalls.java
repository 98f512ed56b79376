package io.surety.control;

import io.surety.control.catalog.requests.Queries;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import org.jspecify.annotations.Nullable;

/** What the node that serves a one-off query asks of the controller. */
public final class QueryCalls {
    /** A query that is not renewed for so long has been abandoned. */
    public static final long LEASE_MS = 15_000;

    /**
     * The answer to a question.
     *
     * @param version of a state that has its task, if it has any results
     * @param oldest the oldest window_end that can be answered, if the question reaches further back
     */
    public record Admission(
            long version, boolean hasResults, @Nullable Long oldest) {}

    public static final Method<Queries.Question, Admission> OPEN = new Method<>(
            "query.open", Network.Lane.URGENT, Codec.json(Queries.Question.class), Codec.json(Admission.class));

    // These take the question's name.
    public static final Method<String, Boolean> RENEW =
            new Method<>("query.renew", Network.Lane.URGENT, Codec.STRING, Codec.BOOLEAN);
    public static final Method<String, Long> CLOSE =
            new Method<>("query.close", Network.Lane.URGENT, Codec.STRING, Codec.LONG);

    private QueryCalls() {}
}
