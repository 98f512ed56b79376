package io.surety.ingest.past;

import io.surety.ingest.machine.TableHistory;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.storage.block.KeyTable;
import java.util.List;
import java.util.OptionalInt;

/** The values of a stream's leading key columns. With none, every key matches. */
public final class KeyPrefix {
    private final int[] columns;
    private final boolean[] isText;
    /** Its only row has the values. */
    private final ReadingBatch values;

    /** Refuses parts that do not fit the stream's key. */
    public KeyPrefix(StreamSchema schema, List<String> parts) {
        if (parts.size() > schema.keyColumns().size()) {
            List<String> names = schema.keyColumns().stream()
                    .map(column -> schema.columns().get(column).name())
                    .toList();
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "the key is " + names + ", but the request gives " + parts);
        }
        columns = new int[parts.size()];
        isText = new boolean[parts.size()];
        values = new ReadingBatch(schema, 1);
        values.resize(1);
        for (int part = 0; part < columns.length; part++) {
            columns[part] = schema.keyColumns().get(part);
            Column column = schema.columns().get(columns[part]);
            isText[part] = column.type().equals(ColumnType.VARCHAR);
            if (isText[part]) {
                values.strings(columns[part])[0] = parts.get(part);
            } else {
                values.longs(columns[part])[0] = numberOf(column, parts.get(part));
            }
        }
    }

    private static long numberOf(Column column, String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "key column " + column.name() + " is " + column.type() + ", which '" + text + "' is not");
        }
    }

    public boolean isEmpty() {
        return columns.length == 0;
    }

    /** The hashes that matching keys can have. */
    public HashRange hashes() {
        return isEmpty() ? HashRange.ALL : new HashRange(values.hashOf(0), values.hashOf(0) + 1);
    }

    /** Where a table keeps the key, if this is a whole one. */
    OptionalInt bucket() {
        return columns.length == values.schema().keyColumns().size()
                ? OptionalInt.of(TableHistory.bucketOf(values, 0))
                : OptionalInt.empty();
    }

    /** The id must be in use. */
    boolean matches(KeyTable keys, int id) {
        for (int part = 0; part < columns.length; part++) {
            if (isText[part]
                    ? !keys.stringPart(id, part).equals(values.strings(columns[part])[0])
                    : keys.longPart(id, part) != values.longs(columns[part])[0]) {
                return false;
            }
        }
        return true;
    }

    boolean matches(ReadingBatch rows, int row) {
        for (int part = 0; part < columns.length; part++) {
            int column = columns[part];
            if (isText[part]
                    ? !rows.strings(column)[row].equals(values.strings(column)[0])
                    : rows.longs(column)[row] != values.longs(column)[0]) {
                return false;
            }
        }
        return true;
    }
}
