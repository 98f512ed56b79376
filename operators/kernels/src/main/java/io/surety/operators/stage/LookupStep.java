package io.surety.operators.stage;

import io.surety.operators.counts.GroupKey;
import io.surety.operators.counts.GroupTable;
import io.surety.operators.expression.Scalars;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Stage;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gives each group's row its number from a table of the slide's, and changes the rows when that table does. */
final class LookupStep implements Step {
    /** A map entry and a key. */
    private static final int ENTRY_BYTES = 48 + 16 + HeapSize.ARRAY_HEADER;

    private final Stage.Lookup lookup;
    private final Map<GroupKey, Row> outputs = new LinkedHashMap<>();
    private final Object2LongOpenHashMap<GroupKey> numbers = new Object2LongOpenHashMap<>();
    private GroupTable table = GroupTable.EMPTY;
    private long rowBytes;

    LookupStep(Stage.Lookup lookup) {
        this.lookup = lookup;
    }

    @Override
    public Changes apply(Changes input, Scalars scalars) {
        Changes output = new Changes();
        GroupTable next = scalars.tables().getOrDefault(lookup.global(), GroupTable.EMPTY);
        boolean differs = !next.equals(table);
        if (differs) {
            table = next;
            numbers.clear();
            numbers.trim(next.size());
            next.forEach(numbers::put);
        }
        for (int index = 0; index < input.size(); index++) {
            Row row = input.row(index);
            GroupKey key = keyOf(row);
            if (input.sign(index) > 0) {
                Row joined = joined(key, row, row.width());
                output.replace(outputs.put(key, joined), joined);
                rowBytes = joined.heapBytes();
            } else if (index + 1 == input.size() || !key.equals(keyOf(input.row(index + 1)))) {
                output.replace(outputs.remove(key), null);
            }
        }
        if (differs) {
            outputs.replaceAll((key, before) -> {
                Row after = joined(key, before, before.width() - 1);
                output.replace(before, after);
                return after;
            });
        }
        return output;
    }

    private Row joined(GroupKey key, Row row, int columns) {
        Row joined = row.prefix(columns, columns + 1);
        return numbers.containsKey(key) ? joined.set(columns, numbers.getLong(key)) : joined.setNull(columns);
    }

    private GroupKey keyOf(Row row) {
        ByteWriter key = new ByteWriter(16);
        for (int column = 0; column < lookup.keyCount(); column++) {
            GroupKey.append(key, row.number(column), row.textOrNull(column));
        }
        return new GroupKey(key.toBytes());
    }

    @Override
    public long heapBytes() {
        return outputs.size() * (ENTRY_BYTES + rowBytes)
                + (long) numbers.size() * ENTRY_BYTES
                + 3L * table.bytes().length;
    }
}
