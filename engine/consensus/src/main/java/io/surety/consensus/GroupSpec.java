package io.surety.consensus;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Names a replica's group.
 *
 * @param name unique for all time, and safe as a file name
 * @param founders the node ids that the group began with. A replica added later is not among them.
 * @param brandNew true only if no earlier run of this node can have taken part, so that it has forgotten nothing
 * @param holders the nodes that hold the group now, as far as the caller knows. If it has moved and its founders have
 *     deleted their copies, only this stops them from founding it again when it moves back.
 * @param mayFound false if the group is older than this node's disk. An empty log then does not show that nothing
 *     has happened, so this replica does not begin one. Asked on the main loop, while the replica waits.
 */
public record GroupSpec(
        String name, List<String> founders, boolean brandNew, List<String> holders, BooleanSupplier mayFound) {
    public GroupSpec(String name, List<String> founders, boolean brandNew, List<String> holders) {
        this(name, founders, brandNew, holders, () -> true);
    }

    /** For a group that at least one founder has held all along. */
    public GroupSpec(String name, List<String> founders, boolean brandNew) {
        this(name, founders, brandNew, founders);
    }
}
