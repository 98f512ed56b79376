package io.surety.protocol.numbered;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.stream.IntStream;

/** A column of key ids in {@link PackedLongs}, each as how far it is past the one after the last. */
public final class IdSteps {
    private static final int PAGE = PackedLongs.PAGE;
    private static final int[] PLACES = IntStream.range(0, PAGE).toArray();

    /** Looking for a pattern in steps below this takes longer than their bits do. */
    private static final int SMALL_STEPS = 8;

    private IdSteps() {}

    /** All of a batch's, after their number. */
    public static void writeCounted(ByteWriter out, int[] ids) {
        write(out.putVarint(ids.length), ids, 0, ids.length);
    }

    public static int[] readCounted(ByteReader in) {
        int[] ids = new int[in.getCount(Math.min(ReadingBatch.MAX_ROWS, PackedLongs.mostValuesIn(in.remaining())))];
        read(in, ids, 0, ids.length);
        return ids;
    }

    public static void write(ByteWriter out, int[] ids, int first, int rows) {
        long[] steps = new long[Math.min(PAGE, rows)];
        long previous = 0;
        for (int from = first, last = -1; from < first + rows; from += PAGE) {
            int size = Math.min(PAGE, first + rows - from);
            long anyBits = 0;
            for (int i = 0; i < size; i++) {
                steps[i] = (long) ids[from + i] - last - 1;
                anyBits |= steps[i];
                last = ids[from + i];
            }
            if (anyBits >= 0 && anyBits < SMALL_STEPS) {
                PackedLongs.writePlainPage(out, steps, 0, size, previous);
            } else {
                PackedLongs.writePage(out, steps, 0, size, previous);
            }
            previous = steps[size - 1];
        }
    }

    /** The ids may be any ints. */
    public static void read(ByteReader in, int[] ids, int first, int rows) {
        long[] steps = new long[Math.min(PAGE, rows)];
        long previous = 0;
        for (int from = first, id = -1; from < first + rows; from += PAGE) {
            int size = Math.min(PAGE, first + rows - from);
            if (PackedLongs.readPage(in, steps, 0, size, previous) && steps[0] == 0) {
                fillRun(ids, from, size, id + 1);
                id += size;
            } else {
                id = addUp(steps, size, id, ids, from);
            }
            previous = steps[size - 1];
        }
    }

    /** In a form that the compiler makes vector instructions of. */
    private static void fillRun(int[] ids, int from, int size, int first) {
        System.arraycopy(PLACES, 0, ids, from, size);
        for (int i = from; i < from + size; i++) {
            ids[i] += first;
        }
    }

    private static int addUp(long[] steps, int size, int last, int[] ids, int from) {
        int id = last;
        for (int i = 0; i < size; i++) {
            id += (int) steps[i] + 1;
            ids[from + i] = id;
        }
        return id;
    }
}
