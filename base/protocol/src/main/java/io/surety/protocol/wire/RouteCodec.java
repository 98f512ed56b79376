package io.surety.protocol.wire;

import io.surety.protocol.Column;
import io.surety.protocol.HashRange;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A {@link StreamRoute} as bytes. */
final class RouteCodec {
    private RouteCodec() {}

    static void write(ByteWriter out, StreamRoute route) {
        StreamSchema schema = route.schema().withNullable(List.of());
        out.putVarint(route.id());
        Column.writeAll(out, schema.columns());
        // A client that knows no tables finds this out of range, and so cannot send rows without their nulls.
        out.putVarint(schema.timeColumn()
                + (schema.ofTable() ? (long) schema.columns().size() : 0));
        writeList(out, schema.keyColumns(), column -> out.putVarint(column));
        out.putVarint(schema.sequenceColumn() + 1L)
                .putVarint(schema.timeUnitNanos())
                .putString(Objects.requireNonNullElse(schema.timeZone(), ""))
                .putVarint(schema.latenessMs())
                .putVarint(schema.aheadMs())
                .putVarint(schema.rememberMs());
        writeList(
                out,
                route.partitions(),
                target -> out.putVarint(target.number())
                        .putVarint(target.keys().width())
                        .putString(target.leader()));
        writeList(out, route.nodes(), out::putString);
    }

    static StreamRoute read(ByteReader in) {
        long id = in.getVarint();
        return new StreamRoute(id, readSchema(in), readTargets(in), readList(in, in::getString));
    }

    /** They end the frame. A client that does not read them sends the other columns, which is enough. */
    static void writeNullable(ByteWriter out, StreamRoute route) {
        if (!route.schema().nullable().isEmpty()) {
            Column.writeAll(out, route.schema().nullable());
        }
    }

    static StreamRoute readNullable(ByteReader in, StreamRoute route) {
        return in.remaining() == 0
                ? route
                : new StreamRoute(
                        route.id(), route.schema().withNullable(Column.readAll(in)), route.partitions(), route.nodes());
    }

    private static List<StreamRoute.Target> readTargets(ByteReader in) {
        List<StreamRoute.Target> targets = new ArrayList<>();
        long from = 0;
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            int number = in.getCount(Integer.MAX_VALUE);
            long width = in.getVarint();
            if (width < 1 || width > HashRange.ALL.to() - from) {
                throw new MalformedBytesException("a route's range has the width " + width);
            }
            targets.add(new StreamRoute.Target(number, new HashRange(from, from + width), in.getString()));
            from += width;
        }
        if (from != HashRange.ALL.to()) {
            throw new MalformedBytesException("a route does not cover every key");
        }
        return targets;
    }

    private static StreamSchema readSchema(ByteReader in) {
        List<Column> columns = Column.readAll(in);
        int timeAndKind = in.getCount(2 * columns.size() - 1);
        List<Integer> keyColumns = readList(in, () -> in.getCount(columns.size() - 1));
        int sequenceColumn = in.getCount(columns.size()) - 1;
        long timeUnitNanos = in.getVarint();
        String zone = in.getString();
        return new StreamSchema(
                columns,
                timeAndKind % columns.size(),
                keyColumns,
                sequenceColumn,
                timeUnitNanos,
                zone.isEmpty() ? null : zone,
                in.getVarint(),
                in.getVarint(),
                in.getVarint(),
                timeAndKind < columns.size() ? StreamSchema.Kind.STREAM : StreamSchema.Kind.TABLE);
    }

    static <T> void writeList(ByteWriter out, List<T> list, Consumer<T> writeOne) {
        out.putVarint(list.size());
        list.forEach(writeOne);
    }

    static <T> List<T> readList(ByteReader in, Supplier<T> readOne) {
        return Stream.generate(readOne).limit(in.getCount(in.remaining())).toList();
    }
}
