package io.surety.operators.graph;

import io.surety.operators.expression.Evaluator;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Vector;
import io.surety.protocol.ReadingBatch;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Partial;
import io.surety.query.plan.Expression;
import io.surety.storage.block.KeyOfRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Folds each batch's readings into a row of partial aggregates for each group, so that a busy group sends few rows. */
final class Combine extends SlideBySlide {

    private static final int NONE = -1;

    /** A batch of values up to this size has a sum that fits. */
    private static final long LARGEST_SUMMED = Long.MAX_VALUE / ReadingBatch.MAX_ROWS;

    private final OperatorSpec.Combine spec;
    private final KeyOfRows key;

    Combine(OperatorSpec.Combine spec, Start start) {
        super(start, spec.output());
        this.spec = spec;
        key = new KeyOfRows(spec.keys());
    }

    @Override
    @Nullable
    Slide next(Inputs in) {
        return nextOf(in, spec.local(), spec.input(), Long.MAX_VALUE, this::fold);
    }

    private ReadingBatch fold(ReadingBatch readings) {
        Evaluator evaluator = new Evaluator(readings.size(), input -> columnOf(readings, input));
        List<Vector> arguments =
                spec.arguments().stream().map(evaluator::evaluate).toList();
        IntArrayList firsts = new IntArrayList();
        int[] groups = groupsOf(readings, arguments, firsts);

        ReadingBatch rows = new ReadingBatch(spec.output(), firsts.size());
        rows.resize(firsts.size());
        // Any time in the slide will do, and equal ones take no room.
        Arrays.fill(rows.longs(FlatRows.TIME), readings.longs(FlatRows.TIME)[0]);
        int column = 1;
        for (int from : spec.keys()) {
            rows.fillColumn(column++, readings, from, firsts.elements());
        }
        for (Partial partial : spec.partials()) {
            fold(partial.fold(), arguments.get(partial.argument()), groups, rows.longs(column++));
        }
        return rows;
    }

    /** Each reading's row of the output. {@code firsts} gains each such row's first reading. */
    private int[] groupsOf(ReadingBatch readings, List<Vector> arguments, IntArrayList firsts) {
        Vector kept = arguments.getFirst();
        boolean[] alone = new boolean[readings.size()];
        for (Partial partial : spec.partials()) {
            markUnfoldable(partial.fold(), arguments.get(partial.argument()), alone);
        }
        Object2IntOpenHashMap<Object> numbers = new Object2IntOpenHashMap<>();
        numbers.defaultReturnValue(NONE);
        IntArrayList starts = key.startsOfRuns(readings);
        int[] groups = new int[readings.size()];
        int leftOut = NONE;
        for (int run = 1; run < starts.size(); run++) {
            int shared = NONE;
            for (int row = starts.getInt(run - 1), end = starts.getInt(run); row < end; row++) {
                if (!kept.hasValue(row) && kept.failure(row) == null) {
                    leftOut = leftOut == NONE ? firsts.size() : leftOut;
                    groups[row] = leftOut;
                } else if (alone[row]) {
                    groups[row] = firsts.size();
                } else {
                    if (shared == NONE) {
                        shared = numbers.computeIfAbsent(key.of(readings, row), (Object _) -> firsts.size());
                    }
                    groups[row] = shared;
                }
                if (groups[row] == firsts.size()) {
                    firsts.add(row);
                }
            }
        }
        return groups;
    }

    /** A reading that fails, or might make a sum overflow, gets a row to itself. Its task then judges it as any other. */
    private static void markUnfoldable(Partial.Fold fold, Vector values, boolean[] alone) {
        long[] numbers = values.numbers();
        for (int row = 0; fold == Partial.Fold.SUM && row < alone.length; row++) {
            alone[row] |= values.hasValue(row) && (numbers[row] > LARGEST_SUMMED || numbers[row] < -LARGEST_SUMMED);
        }
        for (int row = 0; fold == Partial.Fold.DIVISOR && row < alone.length; row++) {
            alone[row] |= values.failure(row) != null;
        }
    }

    private static void fold(Partial.Fold fold, Vector values, int[] groups, long[] into) {
        boolean[] begun = new boolean[into.length];
        long[] numbers = values.numbers();
        for (int row = 0; row < groups.length; row++) {
            int group = groups[row];
            if (values.hasValue(row) || fold == Partial.Fold.DIVISOR) {
                into[group] = switch (fold) {
                    case COUNT -> into[group] + 1;
                    case SUM -> into[group] + numbers[row];
                    case MIN -> begun[group] ? Math.min(into[group], numbers[row]) : numbers[row];
                    case MAX -> begun[group] ? Math.max(into[group], numbers[row]) : numbers[row];
                    case DIVISOR -> divisorFor(values.failure(row));
                };
                begun[group] = true;
            }
        }
    }

    private static long divisorFor(@Nullable Failure failure) {
        return switch (failure) {
            case null -> 1;
            case OVERFLOW -> -1;
            case DIVISION_BY_ZERO -> 0;
        };
    }

    private static Vector columnOf(ReadingBatch readings, Expression.Input input) {
        String[] texts = readings.strings(input.index());
        if (texts.length == 0) {
            return Vector.of(readings.longs(input.index()), readings.size());
        }
        Vector column = Vector.allocate(input.type(), readings.size());
        System.arraycopy(texts, 0, column.texts(), 0, readings.size());
        return column;
    }
}
