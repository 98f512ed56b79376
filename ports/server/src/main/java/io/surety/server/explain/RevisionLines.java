package io.surety.server.explain;

import io.surety.api.Applied;
import io.surety.api.Redundancy;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** When a revision would take over, and what the nodes need meanwhile. */
public final class RevisionLines {
    private RevisionLines() {}

    /** None unless the task would be revised. */
    public static List<String> of(TaskDefinition task, Applied.Change outcome, Manifest current, Redundancy copies) {
        List<String> lines = new ArrayList<>();
        for (TaskDefinition old : current.tasks()) {
            if (old.name().equals(task.name()) && old.revision() < task.revision()) {
                lines.add("revision " + task.revision() + " takes over " + switchOf(outcome));
                lines.add("until then both run, so the nodes need its own state, and that of revision " + old.revision()
                        + ":");
                Explanation.of(old, current, current, copies).state().forEach(line -> lines.add("  " + line));
                if (!task.upstream().vertices().containsAll(old.upstream().vertices())) {
                    lines.add("the joins and shuffles of revision " + old.revision()
                            + " run on until its results expire, and until the tasks that read it are revised too");
                }
            }
        }
        return lines;
    }

    private static String switchOf(Applied.Change outcome) {
        Long fixed = outcome.fromSlide();
        Long earliest = outcome.notBefore();
        if (fixed != null) {
            return "at window_end " + fixed + " (" + Instant.ofEpochSecond(fixed) + ")";
        }
        return earliest == null
                ? "once the clocks of what it reads have started"
                : "once it keeps up, and no sooner than window_end " + earliest + " (" + Instant.ofEpochSecond(earliest)
                        + "), the first that it can answer in full";
    }
}
