package io.surety.cluster.root;

import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ControlMachine;
import io.surety.cluster.feed.FeedId;
import java.util.List;

/**
 * Upgrades the plans that an earlier release stored, from the first slide that it had not decided. Until that commits, no
 * root decides, and no partition or reader runs a plan that will change, so all of them change at the same slide.
 */
final class StoredPlans {
    private StoredPlans() {}

    static boolean areOutdated(List<TaskEntry> tasks) {
        return tasks.stream().anyMatch(task -> task.plan().needsUpgrade());
    }

    static void upgrade(Draft draft, ControlMachine machine) {
        for (TaskEntry task : draft.map().tasks()) {
            if (task.plan().needsUpgrade()) {
                Long decided =
                        task.first() == null ? null : Long.valueOf(machine.decidedThrough(FeedId.globals(task.id())));
                draft.put(new TaskEntry(
                        task.id(),
                        task.definition().upgraded(decided),
                        task.streamId(),
                        task.first(),
                        task.earlierContracts()));
                if (decided != null && task.definition().awaitsUpgrade()) {
                    draft.record(
                            "made AVG exact in task " + task.name() + " from window_end " + task.resultAfter(decided),
                            "an earlier release planned it");
                }
            }
        }
    }
}
