package io.surety.control.lineage;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.Token;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A node asks the controller whether its directory will do, then to list it under a new token, and last to list that as whole. */
public final class JoinCalls {
    public static final Method<Request, Reply> JOIN =
            new Method<>("join", Network.Lane.URGENT, Codec.json(Request.class), Codec.json(Reply.class));

    /**
     * Any of the three.
     *
     * @param directory null if it is empty, or its lineage is damaged
     * @param firstProcess whether the node believes that it has never joined
     * @param offer the token to list. Null in the first request.
     * @param whole whether the directory has caught up
     */
    public record Request(
            NodeAddress node,
            @Nullable Lineage directory,
            boolean firstProcess,
            @Nullable Token offer,
            boolean whole) {}

    /** What the node is to do. */
    public enum Verdict {
        GO_ON,
        /** It has joined before. */
        NOT_NEW,
        /** Its directory is an old one of this history. */
        REFILL,
        /** Its directory is of another history, and the cluster does without it. */
        SET_ASIDE,
        STAY_OUT
    }

    /** A verdict, and the token of the node's last whole directory. */
    public record Reply(
            Verdict verdict, Token listed, @Nullable Admission admission) {}

    /**
     * What a node that has been listed must know before it acts.
     *
     * @param version of a control state that lists the process
     * @param firstVersion see {@link Lineage}
     * @param sawMore whether the directory has seen states that were given up
     * @param shared by their owner's id, the slide up to which its counts and rows are of this history. If none is given, all are.
     * @param closed by task id, a slide that every partition has closed
     * @param previous the token of the last process to join before it. Null if the control state may have gone back since.
     */
    public record Admission(
            long version,
            long firstVersion,
            Lineage.Seen seen,
            boolean sawMore,
            SortedMap<Long, Long> shared,
            SortedMap<Long, Long> closed,
            @Nullable Token previous) {}

    private JoinCalls() {}
}
