package io.surety.consensus;

import java.util.List;

/**
 * Names a replica's group.
 *
 * @param name unique for all time, and safe as a file name
 * @param founders the node ids that the group began with. A replica added later is not among them.
 * @param brandNew true only if no earlier run of this node can have taken part, so that it has forgotten nothing
 */
public record GroupSpec(String name, List<String> founders, boolean brandNew) {}
