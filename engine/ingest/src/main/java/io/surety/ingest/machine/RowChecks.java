package io.surety.ingest.machine;

import io.surety.ingest.log.NumberedBatch;
import io.surety.kernels.Kernels;
import io.surety.protocol.Column;
import io.surety.protocol.NullCodes;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Spaces;
import io.surety.protocol.StreamSchema;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds values that their column's type cannot hold. */
public final class RowChecks {
    /** Wide, so that a time sent in the wrong unit is refused with its date, yet leaving room for arithmetic. */
    private static final long MAX_TIME_MS = 1L << 62;

    private static final int MAX_LONG_DIGITS = 18;

    /** A number must lie in [min, max], and text within max bytes. */
    private record Check(int column, boolean text, long min, long max, String detail) {
        boolean passes(ReadingBatch batch, int row) {
            if (text) {
                String value = batch.strings(column)[row];
                return value.length() <= max / 3 || value.getBytes(StandardCharsets.UTF_8).length <= max;
            }
            long value = batch.longs(column)[row];
            return (value >= min && value <= max) || batch.isNull(row, column);
        }

        boolean passesAll(ReadingBatch batch) {
            if (text || batch.schema().ofTable()) {
                return IntStream.range(0, batch.size()).allMatch(row -> passes(batch, row));
            }
            long[] extremes = new long[2];
            Kernels.best().extremes(batch.longs(column), 0, batch.size(), extremes);
            return extremes[0] >= min && extremes[1] <= max;
        }
    }

    private final List<Check> checks = new ArrayList<>();
    private final int[] textColumns;

    public RowChecks(StreamSchema schema) {
        textColumns = schema.textColumns();
        for (int index = 0; index < schema.columns().size(); index++) {
            Column column = schema.columns().get(index);
            String name = column.name();
            int precision = column.type().precision();
            switch (column.type().kind()) {
                case TIMESTAMP ->
                    checks.add(new Check(index, false, -MAX_TIME_MS, MAX_TIME_MS, name + ": the time is out of range"));
                case VARCHAR ->
                    checks.add(new Check(
                            index,
                            true,
                            0,
                            ReadingBatch.MAX_TEXT_BYTES,
                            name + ": the text is longer than " + ReadingBatch.MAX_TEXT_BYTES + " bytes"));
                case DECIMAL -> {
                    if (precision <= MAX_LONG_DIGITS) {
                        long max = BigInteger.TEN.pow(precision).longValueExact() - 1;
                        long min = index < schema.requiredColumns() ? -max : NullCodes.codeOf(-max);
                        checks.add(
                                new Check(index, false, min, max, name + ": the value does not fit " + column.type()));
                    }
                }
                case BIGINT, DOUBLE, BOOLEAN -> {}
            }
        }
    }

    public boolean allValid(ReadingBatch batch) {
        return checks.stream().allMatch(check -> check.passesAll(batch));
    }

    /** A key that has an id was checked when it got that. */
    public boolean allValid(NumberedBatch batch) {
        List<Integer> keyColumns = batch.readings().schema().keyColumns();
        for (Check check : checks) {
            if (!check.passesAll(keyColumns.contains(check.column) ? batch.strangers() : batch.readings())) {
                return false;
            }
        }
        return true;
    }

    public boolean hasText() {
        return textColumns.length > 0;
    }

    /**
     * Why a row has a key that no reader of text would give, or null. This is for new batches alone: a stored log may hold
     * such keys, and must replay to the verdicts that it gave.
     */
    public @Nullable String problemWithKey(ReadingBatch batch, int row) {
        for (int column : textColumns) {
            String text = batch.strings(column)[row];
            if (text.isEmpty() ? !batch.schema().mayBeNull(column) : Spaces.surround(text)) {
                return batch.schema().columns().get(column).name()
                        + (text.isEmpty() ? ": the text is empty" : ": the text has outer spaces");
            }
        }
        return null;
    }

    /** The first thing wrong with a row, or null. */
    public @Nullable String problem(ReadingBatch batch, int row) {
        for (Check check : checks) {
            if (!check.passes(batch, row)) {
                return check.detail;
            }
        }
        return null;
    }
}
