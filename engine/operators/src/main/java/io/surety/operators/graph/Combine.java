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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Folds each batch's readings into a row of partial aggregates for each group, so that a busy group sends few rows. */
final class Combine extends SlideBySlide {

    private static final int NONE = -1;

    /** Values up to this size have a sum that fits, if they are no more than {@link ReadingBatch#MAX_ROWS}. */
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
        if (readings.size() > ReadingBatch.MAX_ROWS) {
            splitWhereSumsOverflow(arguments, groups, firsts);
        }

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

    /** A group goes on in a new row from each reading that one of its sums has no room for. */
    private void splitWhereSumsOverflow(List<Vector> arguments, int[] groups, IntArrayList firsts) {
        Vector[] summed = spec.partials().stream()
                .filter(partial -> partial.fold() == Partial.Fold.SUM)
                .map(partial -> arguments.get(partial.argument()))
                .toArray(Vector[]::new);
        long[][] sums = new long[summed.length][firsts.size()];
        int[] newest = IntStream.range(0, firsts.size()).toArray();
        for (int row = 0; row < groups.length; row++) {
            int group = groups[row];
            boolean fits = true;
            for (int sum = 0; sum < summed.length; sum++) {
                long term = termOf(summed[sum], row);
                fits &= term < 0
                        ? sums[sum][group] >= Long.MIN_VALUE - term
                        : sums[sum][group] <= Long.MAX_VALUE - term;
            }
            if (!fits) {
                newest[group] = firsts.size();
                firsts.add(row);
            }
            for (int sum = 0; sum < summed.length; sum++) {
                sums[sum][group] = (fits ? sums[sum][group] : 0) + termOf(summed[sum], row);
            }
            groups[row] = newest[group];
        }
    }

    private static long termOf(Vector values, int row) {
        return values.hasValue(row) ? values.numbers()[row] : 0;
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
                    // Only the row of the readings that WHERE leaves out can wrap, and no task reads its sums.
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
