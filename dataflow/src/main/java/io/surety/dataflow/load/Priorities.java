package io.surety.dataflow.load;

import java.util.Map;

/** The priority of each piece of work, by one version of the catalog. */
public record Priorities(Map<Work, Integer> byWork) {
    static final Priorities NONE = new Priorities(Map.of());

    /** Work that is not known was deleted or has yet to start. Its steps only refuse, so they need not wait. */
    int of(Work work) {
        return work instanceof Work.Spare ? Integer.MIN_VALUE : byWork.getOrDefault(work, Integer.MAX_VALUE);
    }
}
