package io.surety.dataflow.host;

import java.util.List;

/**
 * What the controller wants of one replica of a {@link FeedPart}.
 *
 * @param through the last slide that is its to make, if its partition has been split
 * @param pending whether its partition is a child that is being prepared
 * @param inTransit whether the replica is moving in or out
 * @param first whether readers wait at this replica
 * @param lightened whether an overload has some replicas copy the output instead of computing it
 * @param stores whether it never computes, even if those that it copies from fail
 * @param copiesFrom none if it is to compute
 */
public record Duty(
        int priority,
        long through,
        boolean pending,
        boolean inTransit,
        boolean first,
        boolean lightened,
        boolean stores,
        List<String> copiesFrom) {
    /** For a replica that may no longer compute. */
    Duty storing(List<String> peers) {
        return new Duty(priority, through, pending, inTransit, false, lightened, true, peers);
    }
}
