package io.surety.operators.counts;

import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.storage.block.Block;
import io.surety.storage.block.KeyTable;
import java.util.Arrays;
import java.util.List;

/** A measure's values over a block, in order, in sorted[0, size). */
record MeasuredValues(long[] sorted, int size, long failures) {
    static boolean isInBlockOrder(Measure measure, StreamSchema schema) {
        List<Integer> valueColumns = schema.valueColumns();
        return measure.value() instanceof Expression.Input input
                && !valueColumns.isEmpty()
                && input.index() == valueColumns.getFirst();
    }

    static MeasuredValues of(Measure measure, StreamSchema schema, Block block, KeyTable keys) {
        Vector measured = new Readings(schema, block, keys).measure(measure, null);
        long[] values = new long[block.size()];
        int size = 0;
        long failures = 0;
        for (int row = 0; row < values.length; row++) {
            if (measured.hasValue(row)) {
                values[size++] = measured.numbers()[row];
            } else if (measured.failure(row) != null) {
                failures++;
            }
        }
        if (!isInBlockOrder(measure, schema)) {
            Arrays.sort(values, 0, size);
        }
        return new MeasuredValues(values, size, failures);
    }
}
