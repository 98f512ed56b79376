package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How many machines a cluster may lose at once. Every number of copies follows from it.
 *
 * @param computing how many of a group's voters run operators, while the rest only store. Two, where one loss is to be
 *     survived, spare a third of the operators' CPU and heap. That is off by default, since a fault then leaves results to
 *     one replica with no hedge: choose it where CPU matters more than the worst delay (journal/decisions/storing-replicas.md).
 * @param rebuildAfterSeconds how long a node may be away before its copies are rebuilt; null if nobody has said
 */
public record Redundancy(
        int survive,
        int computing,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer rebuildAfterSeconds) {
    /** A value range has no votes to win, so three owners outlast two losses. */
    public static final int OWNERS = 3;

    private static final int USUAL_COMPUTING = 3;
    private static final int NODES_FOR_TWO_BY_DEFAULT = 7;
    private static final int USUAL_WAIT_SECONDS = 120;

    /** Longer than a restart. */
    public static final int LEAST_WAIT_SECONDS = 30;

    private static final int MOST_WAIT_SECONDS = 86_400;

    public static final Redundancy ONE = new Redundancy(1, USUAL_COMPUTING);
    public static final Redundancy TWO = new Redundancy(2, USUAL_COMPUTING);

    public Redundancy {
        if (survive != 1 && survive != 2) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "survive must be 1 or 2, not " + survive);
        }
        if (computing <= survive || computing > USUAL_COMPUTING) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "computing must be 3, or 2 where survive is 1, not " + computing);
        }
        if (rebuildAfterSeconds != null
                && (rebuildAfterSeconds < LEAST_WAIT_SECONDS || rebuildAfterSeconds > MOST_WAIT_SECONDS)) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "the wait before a rebuild must be from 30 seconds to a day, not " + rebuildAfterSeconds + " s");
        }
    }

    public Redundancy(int survive, int computing) {
        this(survive, computing, null);
    }

    public static Redundancy usualFor(int nodes) {
        return nodes >= NODES_FOR_TWO_BY_DEFAULT ? TWO : ONE;
    }

    /** What a user has asked for, with this in place of what was left out. */
    public Redundancy unless(@Nullable Integer askedSurvive, @Nullable Integer askedComputing) {
        return new Redundancy(
                Objects.requireNonNullElse(askedSurvive, survive),
                Objects.requireNonNullElse(askedComputing, computing),
                rebuildAfterSeconds);
    }

    /** With this wait before a rebuild, unless it has one of its own. */
    public Redundancy orWaiting(@Nullable Integer seconds) {
        return rebuildAfterSeconds == null ? new Redundancy(survive, computing, seconds) : this;
    }

    /** How long a node may be away before its copies are rebuilt. */
    public int waitSeconds() {
        return Objects.requireNonNullElse(rebuildAfterSeconds, USUAL_WAIT_SECONDS);
    }

    /** One copy alone never passes for a majority, however few are left. */
    public static int majorityOf(int members) {
        return Math.max(2, members / 2 + 1);
    }

    /** Of each consensus group, and so the fewest nodes that a cluster may have. */
    public int voters() {
        return 2 * survive + 1;
    }

    /** The disks that a slide must be on before what it was made from may go. */
    public int safeCopies() {
        return survive + 1;
    }

    public void requireNodes(int nodes) {
        if (nodes < voters()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "a cluster needs at least " + voters() + " nodes to survive the loss of " + survive + ", not "
                            + nodes);
        }
    }
}
