package io.surety.bench;

import io.surety.bench.check.Answer;
import io.surety.bench.check.Task;

/** How many results had each kind of label, of the exact tasks and of the one that answers early. */
public final class LabelCounts {
    private long notExact;
    private long delayed;
    private long earlyDegraded;
    private long earlyDelayed;

    public void add(Task task, Answer.Label label) {
        if (task.exact()) {
            notExact += label.exact() ? 0 : 1;
            delayed += label.delayed() ? 1 : 0;
        } else {
            earlyDegraded += label.degraded() ? 1 : 0;
            earlyDelayed += label.delayed() ? 1 : 0;
        }
    }

    public long notExact() {
        return notExact;
    }

    public void addFigures(Report report) {
        report.put("not_exact", notExact);
        report.put("delayed", delayed);
        report.put("now_degraded", earlyDegraded);
        report.put("now_delayed", earlyDelayed);
    }
}
