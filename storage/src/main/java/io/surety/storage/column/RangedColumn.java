package io.surety.storage.column;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.column.StoredRange.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column whose rows are divided among a few ranges of values, and keep their order within each. Dividing takes one pass,
 * where sorting takes several, and a search by value still reads little more than it finds.
 */
public final class RangedColumn {
    static final int MAX_RANGES = 32;

    /** Some rows in ascending order, and their values. The arrays may be longer. */
    public record Found(int size, int[] rows, long[] values) {}

    private final Parts parts;
    private final int rows;
    private final StoredRange[] ranges;
    private final @Nullable PackedNumbers sample;

    /** Reads the description of a column whose data starts at an offset. */
    public RangedColumn(ByteReader directory, int rows, Parts parts, int offset) {
        this.parts = parts;
        this.rows = rows;
        long least = directory.getSigned();
        long greatest = least + directory.getVarint();
        ranges = new StoredRange[Math.max(1, directory.getCount(MAX_RANGES))];
        if (ranges.length == 1) {
            ranges[0] = new StoredRange(least, greatest, rows, Form.ALL, offset, 0);
            sample = null;
            return;
        }
        for (int index = 0; index < ranges.length; index++) {
            long low = index == 0 ? least : ranges[index - 1].high() + 1;
            ranges[index] = new StoredRange(
                    low,
                    low + directory.getVarint(),
                    directory.getCount(rows),
                    directory.getBoolean() ? Form.BITMAP : Form.GAPS,
                    index == 0 ? offset : ranges[index - 1].end(),
                    directory.getCount(rows + rows / StoredRange.LONGEST_GAP + Long.BYTES));
        }
        if (ranges[ranges.length - 1].high() != greatest) {
            throw new MalformedBytesException("a column's ranges do not end at " + greatest);
        }
        int sampleBytes = directory.getCount(directory.remaining());
        sample = new PackedNumbers(
                directory.array(), directory.skip(sampleBytes), PackedNumbers.widthOf(least, greatest), least);
    }

    /** The offset past its data. */
    public int end() {
        return ranges[ranges.length - 1].end();
    }

    /** See {@link ValueSample}. */
    public long[] sample(long seed) {
        int size = ValueSample.sizeFor(rows);
        return sample == null
                ? ValueSample.of(valuesOf(ranges[0])::get, rows, seed)
                : sample.copy(size, new long[size]);
    }

    /** The rows whose values lie in [low, high], as a bitmap. */
    public long[] rowsBetween(long low, long high) {
        long inside = 0;
        long outside = 0;
        for (StoredRange range : ranges) {
            inside += range.overlaps(low, high) ? range.listBytes() : 0;
            outside += range.liesIn(low, high) ? 0 : range.listBytes();
        }
        long[] found = Bitmaps.empty(rows);
        if (inside <= outside) {
            addBetween(low, high, found);
            return found;
        }
        if (low > Long.MIN_VALUE) {
            addBetween(Long.MIN_VALUE, low - 1, found);
        }
        if (high < Long.MAX_VALUE) {
            addBetween(high + 1, Long.MAX_VALUE, found);
        }
        Bitmaps.invert(found, rows);
        return found;
    }

    private void addBetween(long low, long high, long[] into) {
        readAhead(low, high);
        for (StoredRange range : ranges) {
            if (range.liesIn(low, high)) {
                range.addAll(range.read(parts), into);
            } else if (range.overlaps(low, high)) {
                Found found = range.find(range.read(parts), low, high);
                for (int i = 0; i < found.size; i++) {
                    into[found.rows[i] >>> 6] |= 1L << found.rows[i];
                }
            }
        }
    }

    /** The rows whose values lie in [low, high], range by range. */
    public List<Found> find(long low, long high) {
        readAhead(low, high);
        List<Found> found = new ArrayList<>();
        for (StoredRange range : ranges) {
            if (range.overlaps(low, high)) {
                found.add(range.find(range.read(parts), low, high));
            }
        }
        return found;
    }

    /** Ranges are in order of value, and each is small enough to be counted within the processor's cache. */
    public void count(ValueCounter counter, ValueCounter.Sink sink) {
        for (StoredRange range : ranges) {
            if (range.low() < range.high()) {
                counter.count(valuesOf(range), range.rows(), range.high(), sink);
            } else if (range.rows() > 0) {
                sink.accept(new long[] {range.low()}, new long[] {range.rows()}, 1);
            }
        }
    }

    /** Every row's value. */
    public long[] decode() {
        long[] values = new long[rows];
        if (ranges.length == 1) {
            return valuesOf(ranges[0]).copy(rows, values);
        }
        readAhead(Long.MIN_VALUE, Long.MAX_VALUE);
        for (StoredRange range : ranges) {
            if (range.low() != 0 || range.high() != 0) {
                ByteReader bytes = range.read(parts);
                range.values(bytes).scatter(range.rows(), range.list(bytes), values);
            }
        }
        return values;
    }

    /** The values of some rows, which are in ascending order. */
    public long[] valuesAt(int[] wanted) {
        long[] values = new long[wanted.length];
        if ((long) wanted.length * ranges.length > rows) {
            long[] all = decode();
            Arrays.setAll(values, i -> all[wanted[i]]);
        } else if (wanted.length > 0) {
            readAhead(Long.MIN_VALUE, Long.MAX_VALUE);
            for (StoredRange range : ranges) {
                range.fillIn(range.read(parts), wanted, values);
            }
        }
        return values;
    }

    /** Ranges adjoin, so those of a search come in one read. */
    private void readAhead(long low, long high) {
        int start = Integer.MAX_VALUE;
        int end = 0;
        for (StoredRange range : ranges) {
            if (range.overlaps(low, high)) {
                start = Math.min(start, range.offset());
                end = range.end();
            }
        }
        if (start < end) {
            var _ = parts.from(start, end - start + PackedNumbers.PADDING);
        }
    }

    private PackedNumbers valuesOf(StoredRange range) {
        return range.values(range.read(parts));
    }
}
