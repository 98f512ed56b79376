package io.surety.operators.graph;

import io.surety.operators.keyed.OutOfRoomException;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.AlertRule;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.plan.Schedule;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes an alert's state at each result from its query's rows and its state at the result before: a row for each key that
 * fires, or has begun to count. That state is its own output, so it keeps nothing. See journal/decisions/alerts.md.
 */
final class Alerts extends SlideBySlide {
    private static final int NONE = -1;

    /** A boxed key and its place in a map, for each of its values and flags. */
    private static final int BYTES_PER_KEY_CELL = 64;

    private final OperatorSpec.Alert spec;
    private final AlertRule rule;
    private final Schedule schedule;
    private final Grant grant;

    Alerts(OperatorSpec.Alert spec, Start start) {
        super(start, spec.output());
        this.spec = spec;
        rule = spec.rule();
        schedule = rule.schedule();
        grant = start.grant();
    }

    @Override
    @Nullable
    Slide next(Inputs in) {
        long last = schedule.endThrough(position());
        Delivery rows = in.past(0, position());
        Delivery state = in.ahead(OperatorSpec.Alert.STATE_EDGE, last - 1);
        if (rows == null || state == null) {
            return null;
        }
        long slide = batchesOf(state, last).isEmpty()
                ? firstSlideOf(rows)
                : Math.min(firstSlideOf(rows), schedule.endAfter(last));
        if (!schedule.isEnd(slide)) {
            return new Slide(slide, Collections.emptyIterator(), 0, none -> none);
        }
        Turn turn = new Turn(slide);
        readingsOf(state, last, spec.output()).forEach(turn::recall);
        return new Slide(
                slide,
                Stream.concat(readingsOf(rows, slide, spec.input()), Stream.of(turn.before))
                        .iterator(),
                turn.heapBytes,
                batch -> batch.schema().equals(spec.input()) ? turn.judge(batch) : turn.keepAbsent());
    }

    /** The step from one result to the next. */
    private final class Turn {
        private final long windowEnd;
        private final ReadingBatch before = new ReadingBatch(spec.output(), 0);
        private final Map<List<Object>, Integer> places = new HashMap<>();
        private final BitSet judged = new BitSet();
        private long heapBytes;

        Turn(long windowEnd) {
            this.windowEnd = windowEnd;
        }

        /** An earlier revision counted by other conditions, so only its firing keys are taken over. */
        void recall(ReadingBatch state) {
            heapBytes += 2 * ParcelWriter.bytesOf(state)
                    + textBytesOf(state)
                    + (2L * rule.keys() + 1) * BYTES_PER_KEY_CELL * state.size();
            if (!grant.hold(heapBytes)) {
                throw new OutOfRoomException();
            }
            for (int row = 0; row < state.size(); row++) {
                if (state.longs(rule.revisionColumn())[row] != rule.revision()) {
                    state.longs(rule.countColumn())[row] = 0;
                }
                if (fires(state, row) || state.longs(rule.countColumn())[row] > 0) {
                    places.put(keyOf(state, row), before.size());
                    before.addRow(state, row);
                }
            }
        }

        ReadingBatch judge(ReadingBatch rows) {
            ReadingBatch after = new ReadingBatch(spec.output(), 0);
            for (int row = 0; row < rows.size(); row++) {
                int known = places.isEmpty() ? NONE : places.getOrDefault(keyOf(rows, row), NONE);
                long count = 0;
                if (known != NONE) {
                    judged.set(known);
                    count = before.longs(rule.countColumn())[known];
                }
                if (known != NONE && fires(before, known)) {
                    count = counted(count, rows, row, rule.clearColumn());
                    if (count <= rule.clearForSlides()) {
                        keep(after, known, count, windowEnd);
                    }
                } else {
                    count = counted(count, rows, row, rule.whenColumn());
                    if (count > 0) {
                        add(after, rows, row, count);
                    }
                }
            }
            return after;
        }

        /** The keys that had no row, once all rows are judged. */
        ReadingBatch keepAbsent() {
            ReadingBatch after = new ReadingBatch(spec.output(), 0);
            for (int known = judged.nextClearBit(0); known < before.size(); known = judged.nextClearBit(known + 1)) {
                long lastRow = before.longs(rule.lastRowColumn())[known];
                if (windowEnd - lastRow < rule.forgetSeconds()) {
                    keep(after, known, before.longs(rule.countColumn())[known], lastRow);
                }
            }
            return after;
        }

        private void keep(ReadingBatch after, int known, long count, long lastRow) {
            after.addRow(before, known);
            stampLast(after, count, lastRow);
        }

        /** A key that only counts needs none of its other columns. */
        private void add(ReadingBatch after, ReadingBatch rows, int row, long count) {
            boolean fires = count > rule.forSlides();
            int added = after.addRow();
            int copied = FlatRows.valueOf(fires ? rule.width() : rule.keys());
            for (int column = 0; column < rule.sinceColumn(); column++) {
                if (column < copied) {
                    after.copyCell(added, column, rows, row);
                } else if (after.strings(column).length > 0) {
                    after.strings(column)[added] = "";
                }
            }
            after.longs(rule.sinceColumn())[added] = fires ? windowEnd : 0;
            after.longs(rule.sinceColumn() + 1)[added] = fires ? 1 : 0;
            stampLast(after, fires ? 0 : count, windowEnd);
        }

        private void stampLast(ReadingBatch after, long count, long lastRow) {
            int row = after.size() - 1;
            after.longs(FlatRows.TIME)[row] = windowEnd * 1000 - 1;
            after.longs(rule.countColumn())[row] = count;
            after.longs(rule.lastRowColumn())[row] = lastRow;
            after.longs(rule.revisionColumn())[row] = rule.revision();
        }
    }

    /** A null condition counts neither way. */
    private static long counted(long count, ReadingBatch rows, int row, int condition) {
        if (rows.longs(condition + 1)[row] == 0) {
            return count;
        }
        return rows.longs(condition)[row] == 0 ? 0 : count + 1;
    }

    private boolean fires(ReadingBatch state, int row) {
        return state.longs(rule.sinceColumn() + 1)[row] != 0;
    }

    private List<Object> keyOf(ReadingBatch rows, int row) {
        return rows.valuesOf(row, IntStream.range(FlatRows.valueOf(0), FlatRows.valueOf(rule.keys())));
    }

    private static long textBytesOf(ReadingBatch rows) {
        StreamSchema schema = rows.schema();
        return IntStream.of(schema.textColumns())
                .mapToLong(column -> IntStream.range(0, rows.size())
                        .mapToLong(row -> rows.strings(column)[row].length())
                        .sum())
                .sum();
    }
}
