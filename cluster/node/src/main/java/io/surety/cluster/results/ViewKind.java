package io.surety.cluster.results;

import io.surety.operators.rows.RowView;
import io.surety.protocol.HashRange;
import io.surety.query.plan.QueryPlan;
import java.util.List;

/**
 * What the subscribers who can share views have in common.
 *
 * @param wantsRows whether their lines depend on the rows, even of a revision whose globals do not
 * @param byKey whether the share only saves work, since they all pick their rows by a key in it
 */
record ViewKind(long taskId, boolean wantsRows, HashRange share, boolean byKey, boolean background) {
    /** Globals may be aggregates of the rows. */
    boolean readsRowsOf(QueryPlan plan) {
        return plan.keyed() != null && (wantsRows || !plan.gather().summaries().isEmpty());
    }

    /** Throws if a revision's rows cannot be shared out as the subscribers asked. */
    HashRange shareOf(QueryPlan plan) {
        if (byKey) {
            return plan.rowsCanBeShared() && plan.keyPositionOf(0) == 0 ? share : HashRange.ALL;
        }
        RowView.requireFit(plan, List.of(), share);
        return share;
    }
}
