package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.LocalPart.Part;
import io.surety.query.plan.LocalCalendar;
import io.surety.query.plan.Schedule;
import io.surety.sql.bind.Relation.Field;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** A query's HOP and TUMBLE windows. */
final class Windows {
    static final Duration LONGEST = Duration.ofDays(366);

    private static final long CHECKED_FROM =
            Instant.parse("1990-01-01T00:00:00Z").getEpochSecond();
    private static final long CHECKED_UNTIL =
            Instant.parse("2060-01-01T00:00:00Z").getEpochSecond();

    private final Relations relations;
    private final Consumed consumed;

    Windows(Relations relations, Consumed consumed) {
        this.consumed = consumed;
        this.relations = relations;
    }

    /** Whether a window puts a column of its own in place of one with this name. */
    static boolean replaces(String column) {
        return column.equalsIgnoreCase("window_start") || column.equalsIgnoreCase("window_end");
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
                            + " DESCRIPTOR(time), size [, offset or zone]); named arguments are not supported");
        }
    }

    Relation window(SqlCall call, Relation input) {
        SqlCall descriptor = call.operand(1);
        consumed.whole(descriptor);
        SqlIdentifier timeName = descriptor.operandCount() == 1 ? descriptor.operand(0) : null;
        boolean ofResults = !(input.source() instanceof Source.Readings)
                && timeName != null
                && Relations.WINDOW_TIME.equals(Scope.of("", input).find(timeName));
        Relation readings = ofResults ? asReadings(input) : input;
        if (!(readings.source() instanceof Source.Readings(Frame frame, long windowSeconds)) || windowSeconds != 0) {
            throw new Refusal(
                    call,
                    "a window is taken over a stream's readings, or over a task's rows by DESCRIPTOR(window_time)");
        }
        if (timeName == null || !timeOf(frame).equals(Scope.of("", readings).find(timeName))) {
            throw new Refusal(descriptor, "the descriptor must name the stream's time column");
        }
        SqlNode last = call.getOperandList().getLast();
        if (last instanceof TimeZones.WindowZone zone) {
            return local(readings, calendarOf(call, zone), call);
        }
        long slide = seconds(call.operand(2));
        long size = seconds(call.operand(sizeOperand(call)));
        if (slide > size) {
            throw new Refusal(call.operand(2), "the slide is longer than the window; HOP takes the slide first");
        }
        long offset = call.operandCount() > sizeOperand(call) + 1 ? Math.floorMod(offset(last), slide) : 0;
        return windowed(
                readings,
                new Frame(frame.origin(), slide, offset),
                size,
                Relations.plusMs(Relations.WINDOW_END, -size * 1000));
    }

    private static Relation windowed(Relation readings, Frame frame, long size, Expression start) {
        List<Field> fields = new ArrayList<>(readings.fields());
        fields.removeIf(field -> replaces(field.name()));
        fields.add(new Field("window_start", start));
        fields.add(new Field("window_end", Relations.WINDOW_END));
        return new Relation(new Source.Readings(frame, size), readings.filter(), readings.guard(), List.of(), fields);
    }

    private static Relation local(Relation readings, LocalCalendar calendar, SqlCall call) {
        Origin origin = readings.frame().origin();
        Schedule given = Panes.scheduleOf(origin);
        // A row stands for its whole window, so none may straddle two periods.
        for (long start = calendar.startAfter(CHECKED_FROM);
                start < CHECKED_UNTIL;
                start = calendar.startAfter(start)) {
            if (!given.isEnd(start)) {
                throw new Refusal(
                        call,
                        "a " + calendar + " begins at " + Instant.ofEpochSecond(start)
                                + ", which is no window_end of rows that come " + given
                                + "; read the stream, or rows that come every 15 minutes");
            }
        }
        Part part = calendar.unit() == LocalCalendar.Unit.DAY ? Part.START_OF_DAY : Part.START_OF_MONTH;
        return windowed(
                readings,
                Frame.of(origin, Schedule.of(calendar)),
                calendar.longestSeconds(),
                new Expression.LocalPart(part, calendar.zone()).of(Relations.WINDOW_TIME));
    }

    private LocalCalendar calendarOf(SqlCall call, TimeZones.WindowZone zone) {
        consumed.node(zone);
        if (!isHop(call)
                && call.operandCount() == 4
                && consumed.node(call.operand(2)) instanceof SqlIntervalLiteral size) {
            SqlIntervalLiteral.IntervalValue value = size.getValueAs(SqlIntervalLiteral.IntervalValue.class);
            for (LocalCalendar.Unit unit : LocalCalendar.Unit.values()) {
                if (value.getSign() > 0
                        && value.getIntervalLiteral().equals("1")
                        && value.getIntervalQualifier().timeFrameName == null
                        && value.getIntervalQualifier().timeUnitRange.name().equals(unit.name())) {
                    return new LocalCalendar(zone.zone, unit);
                }
            }
        }
        throw new Refusal(
                call,
                "a window in a time zone is TUMBLE(TABLE stream, DESCRIPTOR(time), INTERVAL '1' DAY, 'Europe/Berlin'), or the same with MONTH");
    }

    static Expression timeOf(Frame frame) {
        return new Expression.Input(frame.origin().timeColumn(), ColumnType.TIMESTAMP);
    }

    /** The rows of every result, each at its window's last millisecond. */
    private Relation asReadings(Relation input) {
        Scope decided = relations.decided(Scope.of("", input), List.of());
        Relation rows = decided.relation().withFields(decided.fields().toList());
        Expression time = timeOf(rows.frame());
        Expression end = Relations.plusMs(time, 1);
        Map<Expression, Expression> changes = Map.of(Relations.WINDOW_END, end, Relations.plusMs(end, -1), time);
        return rows.over(
                new Source.Readings(new Frame(rows.frame().origin(), 0, 0), 0),
                value -> value.rewrite(part -> changes.getOrDefault(part, part)));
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
