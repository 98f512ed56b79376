package io.surety.storage.block;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;

/** A home is a value of a stream's first key column. It goes by its number, or by a 64-bit digest of its text. */
public final class Homes {
    private final int column;
    private final boolean text;

    public Homes(StreamSchema schema) {
        column = schema.keyColumns().getFirst();
        text = schema.columns().get(column).type().kind() == ColumnType.Kind.VARCHAR;
    }

    public long of(KeyTable keys, int id) {
        return text ? Routing.digestOf(keys.stringPart(id, 0)) : keys.longPart(id, 0);
    }

    public long of(ReadingBatch batch, int row) {
        return text ? Routing.digestOf(batch.strings(column)[row]) : batch.longs(column)[row];
    }
}
