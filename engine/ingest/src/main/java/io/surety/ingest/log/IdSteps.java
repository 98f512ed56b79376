package io.surety.ingest.log;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.block.HashKeyTable;
import java.util.stream.IntStream;

/**
 * A column of key ids in {@link PackedLongs}, each as how far it is past the one after the last. A row with no id passes for
 * that one. It works a page at a time, and most pages are a run of ids, which needs no arithmetic.
 */
final class IdSteps {
    private static final int PAGE = PackedLongs.PAGE;
    private static final int[] PLACES = IntStream.range(0, PAGE).toArray();
    private static final long[] EVERY_PLACE = {-1, -1};

    /** A page of equal values has the same bytes however many they are. */
    private static final long[] ZEROS = {0};

    /** Looking for a pattern in steps below this takes longer than their bits do. */
    private static final int SMALL_STEPS = 8;

    private final long[] steps = new long[PAGE];

    void write(ByteWriter out, int[] ids, int rows) {
        long previous = 0;
        for (int from = 0, expected = 0; from < rows; from += PAGE) {
            int size = Math.min(PAGE, rows - from);
            if (ids[from] == expected && Kernels.best().endOfConsecutive(ids, from, from + size) == from + size) {
                PackedLongs.writePage(out, ZEROS, 0, 1, previous);
                expected += size;
                previous = 0;
                continue;
            }
            long anyBits = 0;
            for (int i = 0; i < size; i++) {
                int id = ids[from + i] == HashKeyTable.ABSENT ? expected : ids[from + i];
                steps[i] = (long) id - expected;
                anyBits |= steps[i];
                expected = id + 1;
            }
            if (anyBits >= 0 && anyBits < SMALL_STEPS) {
                PackedLongs.writePlainPage(out, steps, 0, size, previous);
            } else {
                PackedLongs.writePage(out, steps, 0, size, previous);
            }
            previous = steps[size - 1];
        }
    }

    /** The ids need {@link IntKernels#SPARE} places. */
    void read(ByteReader in, int[] ids, int rows) {
        long previous = 0;
        for (int from = 0, id = -1; from < rows; from += PAGE) {
            int size = Math.min(PAGE, rows - from);
            if (PackedLongs.readPage(in, steps, 0, size, previous) && steps[0] == 0 && size == PAGE) {
                var _ = IntKernels.best().compress(PLACES, PAGE, EVERY_PLACE, id + 1, ids, from);
                id += PAGE;
            } else {
                for (int i = 0; i < size; i++) {
                    id += (int) steps[i] + 1;
                    ids[from + i] = id;
                }
            }
            previous = steps[size - 1];
        }
    }
}
