package io.surety.operators.rows;

import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.QueryPlan;
import java.util.List;

/** A subscriber's copy of a task's rows, kept from the partitions' changes and written as JSON. */
public final class RowView {
    /**
     * Starts with no rows.
     *
     * @param key the only row wanted, as text for each key column; empty for all rows
     * @throws SuretyException if the key does not fit the task
     */
    public RowView(QueryPlan plan, int partitionCount, List<String> key) {
        throw new UnsupportedOperationException();
    }

    /** Applies one item that {@link KeyedOperators} made. Each partition's items come in order, from a base slide on. */
    public void apply(int partition, byte[] changes) {
        throw new UnsupportedOperationException();
    }

    /**
     * Fixes the rows of a result, once every partition's items up to it are applied.
     *
     * @return the number of rows
     * @throws SuretyException if the query failed at this slide
     */
    public int settle(long windowEnd, Globals globals) {
        throw new UnsupportedOperationException();
    }

    /** Writes {@code "globals":{...},"columns":[...]} for the settled result. */
    public void writeHeading(ByteWriter json) {
        throw new UnsupportedOperationException();
    }

    /** Writes {@code "rows":[...]}, with every row. */
    public void writeAll(ByteWriter json) {
        throw new UnsupportedOperationException();
    }

    /** Writes {@code "rows":[...],"removed":[...]}: the difference from the result that was last written. */
    public void writeChanges(ByteWriter json) {
        throw new UnsupportedOperationException();
    }
}
