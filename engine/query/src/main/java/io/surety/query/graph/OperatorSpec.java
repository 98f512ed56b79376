package io.surety.query.graph;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import java.util.List;

/** An operator's settings. The names are stored, and never change. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
    @JsonSubTypes.Type(value = OperatorSpec.Rekey.class, name = "rekey"),
    @JsonSubTypes.Type(value = OperatorSpec.Combine.class, name = "combine"),
    @JsonSubTypes.Type(value = OperatorSpec.TaskRows.class, name = "task_rows"),
    @JsonSubTypes.Type(value = OperatorSpec.TableJoin.class, name = "table_join"),
    @JsonSubTypes.Type(value = OperatorSpec.KeyJoin.class, name = "key_join"),
    @JsonSubTypes.Type(value = OperatorSpec.Alert.class, name = "alert")
})
public interface OperatorSpec {
    /** Copies a stream's readings, with the columns of the same names in another schema. */
    record Rekey(StreamSchema output) implements OperatorSpec {}

    /**
     * Folds readings into rows of the time, their group's keys and some partial aggregates. A group may have any number of
     * rows in a slide.
     *
     * @param local whether its edge is the partition's own blocks
     * @param arguments expressions over the input. Readings for which the first is null belong to no group. They share
     *     a row whatever their keys, of which only the counts mean anything.
     */
    record Combine(
            StreamSchema input,
            boolean local,
            List<Integer> keys,
            List<Expression> arguments,
            List<Partial> partials,
            StreamSchema output)
            implements OperatorSpec {}

    /**
     * Copies some columns of a task's {@link FlatRows}, all of them at each of its results.
     *
     * @param keepsKey whether a row affects only those of the reading task whose first key column is the same
     */
    record TaskRows(StreamSchema input, List<Integer> columns, StreamSchema output, boolean keepsKey)
            implements OperatorSpec {}

    /**
     * Joins each reading of its first edge to the table of its second, as of the reading's time.
     *
     * @param local whether the first edge is the partition's own blocks
     * @param tableColumns those of the table's {@link FlatRows} that make the right side
     */
    record TableJoin(Join join, boolean local, StreamSchema table, List<Integer> tableColumns)
            implements OperatorSpec {}

    /** Joins the readings that its two edges have in each slide. */
    record KeyJoin(Join join) implements OperatorSpec {}

    /** Makes an alert's whole state at each result, from its query's rows on its first edge. */
    record Alert(AlertRule rule, StreamSchema input, StreamSchema output) implements OperatorSpec {
        /** Its state at an earlier result. That is its own output, so its vertex does not list this edge. */
        public static final int STATE_EDGE = 1;
    }
}
