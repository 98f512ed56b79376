package io.surety.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's level, and what its members run.
 *
 * @param obstacle why an upgrade could not be finalized just now; null if it could, or if there is none to finalize
 */
public record UpgradeStatus(
        int level, List<Member> nodes, @Nullable String obstacle) {
    /** A node, with no release if it did not answer. */
    public record Member(String id, @Nullable Release release) {}
}
