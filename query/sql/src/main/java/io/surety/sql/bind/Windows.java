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
    private final Consumed consumed;
    private @Nullable StreamDefinition stream;
    private long slideSeconds;
    private long offsetSeconds;

    Windows(List<StreamDefinition> streams, Consumed consumed) {
        this.consumed = consumed;
        this.streams = streams;
    }

    StreamDefinition stream() {
        return Objects.requireNonNull(stream);
    }

    long slideSeconds() {
        return slideSeconds;
    }

    long offsetSeconds() {
        return offsetSeconds;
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
        if (!isHop(call) && !call.getOperator().getName().equalsIgnoreCase("TUMBLE")) {
            throw new Refusal(call, "the windows are HOP and TUMBLE");
        }
        int afterSize = call.operandCount() - 1 - sizeOperand(call);
        if (afterSize < 0 || afterSize > 1 || call.operand(1).getKind() != SqlKind.DESCRIPTOR) {
            throw new Refusal(
                    call,
                    "write HOP(TABLE stream, DESCRIPTOR(time), slide, size [, offset]) or TUMBLE(TABLE stream,"
                            + " DESCRIPTOR(time), size [, offset]); named arguments are not supported");
        }
    }

    Relation window(SqlCall call, Relation readings) {
        if (!readings.source().equals(new Source.Readings(0))) {
            throw new Refusal(call, "a window is taken over a stream's readings, not over other windows");
        }
        SqlCall descriptor = call.operand(1);
        consumed.whole(descriptor);
        int timeColumn = stream().schema().timeColumn();
        if (descriptor.operandCount() != 1
                || !new Expression.Input(timeColumn, ColumnType.TIMESTAMP)
                        .equals(Scope.of("", readings).find(descriptor.operand(0)))) {
            throw new Refusal(descriptor, "the descriptor must name the stream's time column");
        }
        long slide = seconds(call.operand(2));
        long size = seconds(call.operand(sizeOperand(call)));
        if (slide > size) {
            throw new Refusal(call.operand(2), "the slide is longer than the window; HOP takes the slide first");
        }
        if (slideSeconds != 0 && slide != slideSeconds) {
            throw new Refusal(call.operand(2), "a task's windows share one slide, here " + slideSeconds + " s");
        }
        SqlNode last = call.getOperandList().getLast();
        long offset = call.operandCount() > sizeOperand(call) + 1 ? Math.floorMod(offset(last), slide) : 0;
        if (slideSeconds != 0 && offset != offsetSeconds) {
            throw new Refusal(last, "a task's windows share one offset, here " + offsetSeconds + " s");
        }
        slideSeconds = slide;
        offsetSeconds = offset;
        Expression end = new Expression.WindowEnd();
        Expression length = Expression.Literal.of(size * 1000, ColumnType.BIGINT);
        List<Field> fields = new ArrayList<>(readings.fields());
        fields.add(new Field("window_start", Expression.Call.of(Operator.SUBTRACT, end.type(), end, length)));
        fields.add(new Field("window_end", end));
        return new Relation(new Source.Readings(size), readings.filter(), readings.guard(), List.of(), fields);
    }

    private static boolean isHop(SqlCall call) {
        return call.getOperator().getName().equalsIgnoreCase("HOP");
    }

    private static int sizeOperand(SqlCall call) {
        return isHop(call) ? 3 : 2;
    }

    private long offset(SqlNode interval) {
        long millis = Literals.intervalMs(consumed.node(interval));
        if (millis % 1000 != 0 || Math.abs(millis) > LONGEST.toMillis()) {
            throw new Refusal(interval, "an offset is whole seconds, up to " + LONGEST.toDays() + " days either way");
        }
        return millis / 1000;
    }

    private long seconds(SqlNode interval) {
        long millis = Literals.intervalMs(consumed.node(interval));
        if (millis <= 0 || millis % 1000 != 0 || millis > LONGEST.toMillis()) {
            throw new Refusal(
                    interval, "windows and slides are whole seconds, from 1 second to " + LONGEST.toDays() + " days");
        }
        return millis / 1000;
    }
}
