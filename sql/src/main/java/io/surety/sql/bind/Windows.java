package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Operator;
import io.surety.sql.bind.Relation.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The stream that one query reads, and its HOP and TUMBLE windows. */
final class Windows {
    private static final Duration LONGEST = Duration.ofDays(366);

    private final List<StreamDefinition> streams;
    private @Nullable StreamDefinition stream;
    private long slideSeconds;

    Windows(List<StreamDefinition> streams) {
        this.streams = streams;
    }

    StreamDefinition stream() {
        return Objects.requireNonNull(stream);
    }

    long slideSeconds() {
        return slideSeconds;
    }

    Relation read(SqlIdentifier name) {
        StreamDefinition named = streams.stream()
                .filter(candidate -> candidate.name().equalsIgnoreCase(name.names.getLast()))
                .findFirst()
                .orElseThrow(() -> new Refusal(name, "there is no stream called " + name));
        if (stream != null && !stream.equals(named)) {
            throw new Refusal(name, "a task reads one stream, and this one already reads " + stream.name());
        }
        stream = named;
        List<Field> fields = new ArrayList<>();
        named.schema()
                .columns()
                .forEach(column ->
                        fields.add(new Field(column.name(), new Expression.Input(fields.size(), column.type()))));
        return new Relation(new Source.Readings(0), null, null, List.of(), fields);
    }

    /** Refuses table functions other than plain HOP and TUMBLE. */
    static void check(SqlCall call) {
        boolean hop = call.getOperator().getName().equalsIgnoreCase("HOP");
        if (!hop && !call.getOperator().getName().equalsIgnoreCase("TUMBLE")) {
            throw new Refusal(call, "the windows are HOP and TUMBLE");
        }
        if (call.operandCount() != (hop ? 4 : 3) || call.operand(1).getKind() != SqlKind.DESCRIPTOR) {
            throw new Refusal(
                    call,
                    "write HOP(TABLE stream, DESCRIPTOR(time), slide, size) or TUMBLE(TABLE stream, DESCRIPTOR(time),"
                            + " size); offsets and named arguments are not supported");
        }
    }

    Relation window(SqlCall call, Relation readings) {
        if (!readings.source().equals(new Source.Readings(0))) {
            throw new Refusal(call, "a window is taken over a stream's readings, not over other windows");
        }
        SqlCall descriptor = call.operand(1);
        int timeColumn = stream().schema().timeColumn();
        if (descriptor.operandCount() != 1
                || !new Expression.Input(timeColumn, ColumnType.TIMESTAMP)
                        .equals(Scope.of("", readings).find(descriptor.operand(0)))) {
            throw new Refusal(descriptor, "the descriptor must name the stream's time column");
        }
        long slide = seconds(call.operand(2));
        long size = seconds(call.getOperandList().getLast());
        if (slide > size) {
            throw new Refusal(call.operand(2), "the slide is longer than the window; HOP takes the slide first");
        }
        if (slideSeconds != 0 && slide != slideSeconds) {
            throw new Refusal(call.operand(2), "a task's windows share one slide, here " + slideSeconds + " s");
        }
        slideSeconds = slide;
        Expression end = new Expression.WindowEnd();
        Expression length = Expression.Literal.of(size * 1000, ColumnType.BIGINT);
        List<Field> fields = new ArrayList<>(readings.fields());
        fields.add(new Field("window_start", Expression.Call.of(Operator.SUBTRACT, end.type(), end, length)));
        fields.add(new Field("window_end", end));
        return new Relation(new Source.Readings(size), readings.filter(), readings.guard(), List.of(), fields);
    }

    private static long seconds(SqlNode interval) {
        long millis = Literals.intervalMs(interval);
        if (millis <= 0 || millis % 1000 != 0 || millis > LONGEST.toMillis()) {
            throw new Refusal(
                    interval, "windows and slides are whole seconds, from 1 second to " + LONGEST.toDays() + " days");
        }
        return millis / 1000;
    }
}
