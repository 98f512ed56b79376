package io.surety.cluster.results;

import io.surety.operators.rows.RowView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.ResultShape;
import java.util.List;

/**
 * What the subscribers who can share views have in common.
 *
 * @param wantsRows whether their lines depend on the rows, even of a revision whose globals do not
 * @param sharedBy the key column by whose hash the rows were shared out as they subscribed
 * @param byKey whether the share only saves work, since they all pick their rows by a key in it
 */
record ViewKind(long taskId, boolean wantsRows, HashRange share, int sharedBy, boolean byKey, boolean background) {
    /** For those who have asked for no share. */
    static final int NOT_SHARED = -1;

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
        if (sharedBy != NOT_SHARED && sharedBy != ResultShape.sharingKey(plan)) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "a revision of this task shares its rows out by another key column; have every share start again from its first result");
        }
        return share;
    }
}
