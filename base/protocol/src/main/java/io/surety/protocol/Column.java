package io.surety.protocol;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** A named, typed column. */
public record Column(String name, ColumnType type) {
    public static void writeAll(ByteWriter out, List<Column> columns) {
        out.putVarint(columns.size());
        columns.forEach(column -> out.putString(column.name)
                .putByte(column.type.kind().ordinal())
                .putByte(column.type.precision())
                .putByte(column.type.scale()));
    }

    public static List<Column> readAll(ByteReader in) {
        ColumnType.Kind[] kinds = ColumnType.Kind.values();
        return Stream.generate(() -> new Column(
                        in.getString(),
                        new ColumnType(kinds[in.getCount(kinds.length - 1)], in.getByte(), in.getByte())))
                .limit(in.getCount(in.remaining()))
                .toList();
    }
}
