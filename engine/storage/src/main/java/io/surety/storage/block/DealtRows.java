package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Readings of one slide, dealt into a pile for each stripe of key ids. Putting each at its key's place would cost a cache miss,
 * and the tops of the piles stay in the cache.
 *
 * <p>A pile is a list of chunks. A chunk has its rows' stamps, then each column's low halves, and if wide their high halves.
 */
final class DealtRows {
    private static final int CHUNK_ROWS = 256;
    private static final int FEWEST_ROWS_A_RUN = 8;
    private static final int PILE_BYTES = 64;

    private final BlockColumns layout;
    private final Spares spares;
    private final int positions;
    private final boolean wide;
    private final List<List<int[]>> piles = new ArrayList<>();
    private final long[] marks = new long[CHUNK_ROWS / Long.SIZE];

    // By stripe.
    private int[][] tops = {};
    private int[] heights = {};

    private int size;
    private int chunks;
    /** Only keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int fetched;

    private int chunkLastFound;

    /** @param wide whether its values may need more than an int */
    DealtRows(BlockColumns layout, Spares spares, boolean wide) {
        this.layout = layout;
        this.spares = spares;
        this.wide = wide;
        positions = layout.stored().length;
    }

    static int bytesOfRow(BlockColumns layout, boolean wide) {
        return Integer.BYTES * (1 + (wide ? 2 : 1) * layout.stored().length);
    }

    /** The most that a pile takes beyond {@link #bytesOfRow} for each of its rows, apart from its chunks' headers. */
    static long bytesOfPile(BlockColumns layout, boolean wide) {
        return PILE_BYTES + (long) CHUNK_ROWS * bytesOfRow(layout, wide);
    }

    int size() {
        return size;
    }

    /** All later piles are empty. */
    int stripes() {
        return heights.length;
    }

    int rowsIn(int stripe) {
        return stripe < heights.length ? heights[stripe] : 0;
    }

    long heapBytes() {
        return (long) PILE_BYTES * heights.length + chunks * HeapSize.ofArray(chunkLength(), Integer.BYTES);
    }

    /** Adds the first rows of some planes, which are wide only if it is. It is quickest if those of a stripe are adjacent. */
    void add(RowPlanes rows, int count) {
        int[] stamps = rows.stamps();
        if (!wide && count > 0 && runsAreShort(stamps, count)) {
            addEach(rows, count);
            return;
        }
        fetchTops(stamps, count);
        for (int row = 0, end; row < count; row = end) {
            int stripe = StripeOrder.stripeOf(stamps[row]);
            int at = rowsIn(stripe) & (CHUNK_ROWS - 1);
            int[] chunk = at == 0 ? newTop(stripe) : tops[stripe];
            end = endOfStripe(stamps, row, Math.min(count, row + CHUNK_ROWS - at));
            // Whole vectors are stored, so the processor goes on to the next piles while this one's lines are fetched.
            System.arraycopy(stamps, row, chunk, at, end - row);
            for (int position = 0; position < positions; position++) {
                System.arraycopy(rows.lows(position), row, chunk, lowsAt(position) + at, end - row);
                if (wide) {
                    System.arraycopy(rows.highs(position), row, chunk, highsAt(position) + at, end - row);
                }
            }
            heights[stripe] += end - row;
        }
        size += count;
    }

    /** As in a batch of one of many gateways, or one in no order. */
    private static boolean runsAreShort(int[] stamps, int count) {
        int stripes = Math.abs(StripeOrder.stripeOf(stamps[count - 1]) - StripeOrder.stripeOf(stamps[0]));
        return count < FEWEST_ROWS_A_RUN * (1 + stripes);
    }

    /** No branch depends on where a run ends. */
    private void addEach(RowPlanes rows, int count) {
        int[] stamps = rows.stamps();
        for (int row = 0; row < count; row++) {
            int stripe = StripeOrder.stripeOf(stamps[row]);
            int at = rowsIn(stripe) & (CHUNK_ROWS - 1);
            int[] chunk = at == 0 ? newTop(stripe) : tops[stripe];
            heights[stripe]++;
            chunk[at] = stamps[row];
            for (int position = 0; position < positions; position++) {
                chunk[lowsAt(position) + at] = rows.lows(position)[row];
            }
        }
        size += count;
    }

    /** Has the cache misses of the piles between the first and the last row's overlap. */
    private void fetchTops(int[] stamps, int count) {
        if (count > 1) {
            int first = StripeOrder.stripeOf(stamps[0]);
            int last = Math.min(StripeOrder.stripeOf(stamps[count - 1]), Math.min(first + count, heights.length) - 1);
            int sum = 0;
            for (int stripe = first; stripe <= last; stripe++) {
                int at = heights[stripe] & (CHUNK_ROWS - 1);
                sum += at == 0 ? 0 : tops[stripe][at] + tops[stripe][positions * CHUNK_ROWS + at];
            }
            fetched = sum;
        }
    }

    private static int endOfStripe(int[] stamps, int from, int to) {
        int first = stamps[from];
        int end = from + 1;
        while (end < to && StripeOrder.stripeOf(stamps[end] ^ first) == 0) {
            end++;
        }
        return end;
    }

    private int[] newTop(int stripe) {
        if (stripe >= heights.length) {
            heights = Arrays.copyOf(heights, stripe + 1);
            tops = Arrays.copyOf(tops, stripe + 1);
            while (piles.size() <= stripe) {
                piles.add(new ArrayList<>());
            }
        }
        tops[stripe] = spares.takeChunk(chunkLength());
        piles.get(stripe).add(tops[stripe]);
        chunks++;
        return tops[stripe];
    }

    /** DUPLICATE or CONFLICT if it holds the identity of a row, otherwise null. It scans the key's pile. */
    @Nullable
    Verdict compare(int keyId, ReadingBatch batch, int row) {
        int stripe = keyId >>> StripeOrder.KEY_BITS;
        int stamp = ListedRows.stampOf(keyId, layout.millisecondOf(batch, row));
        int count = Math.ceilDiv(rowsIn(stripe), CHUNK_ROWS);
        // Rows that are sent again together came together, and so lie at about the same height in their piles.
        int first = Math.min(chunkLastFound, count - 1);
        for (int turn = 0; turn < count; turn++) {
            int number = Math.floorMod(first + (turn % 2 == 0 ? turn / 2 : -(turn + 1) / 2), count);
            int[] chunk = piles.get(stripe).get(number);
            int matches = IntKernels.best().markBetween(chunk, rowsIn(stripe, number), stamp, stamp, marks);
            for (int word = 0; matches > 0; word++) {
                for (long bits = marks[word]; bits != 0; bits &= bits - 1, matches--) {
                    int at = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                    if (!layout.sequenced() || valueAt(chunk, layout.valueCount(), at) == batch.sequenceOf(row)) {
                        chunkLastFound = number;
                        return layout.compareValues(position -> valueAt(chunk, position, at), batch, row);
                    }
                }
            }
        }
        return null;
    }

    void copyTo(RowPlanes rows, int stripe) {
        if (wide) {
            rows.widen();
        }
        for (int number = 0; number * CHUNK_ROWS < rowsIn(stripe); number++) {
            int[] chunk = piles.get(stripe).get(number);
            int count = rowsIn(stripe, number);
            int at = rows.add(count);
            System.arraycopy(chunk, 0, rows.stamps(), at, count);
            for (int position = 0; position < positions; position++) {
                System.arraycopy(chunk, lowsAt(position), rows.lows(position), at, count);
                if (wide) {
                    System.arraycopy(chunk, highsAt(position), rows.highs(position), at, count);
                }
            }
            if (!wide) {
                rows.extendSigns(at, at + count);
            }
        }
    }

    /** It must not be wide. */
    void copyTo(KeyCells cells, int stripe) {
        for (int number = 0; number * CHUNK_ROWS < rowsIn(stripe); number++) {
            int[] chunk = piles.get(stripe).get(number);
            cells.put(positions, chunk, 0, rowsIn(stripe, number));
            for (int position = 0; position < positions; position++) {
                cells.put(position, chunk, lowsAt(position), rowsIn(stripe, number));
            }
        }
    }

    /** Tells a key table of a pile's readings, which have no sequence. */
    void noteIn(NewestTimes times, int stripe, long startMs) {
        for (int number = 0; number * CHUNK_ROWS < rowsIn(stripe); number++) {
            times.noteAll(piles.get(stripe).get(number), rowsIn(stripe, number), startMs);
        }
    }

    /** Hands its chunks on. Nothing may use it afterwards. */
    void retire() {
        piles.forEach(spares::takeOver);
    }

    private int rowsIn(int stripe, int chunk) {
        return Math.min(CHUNK_ROWS, heights[stripe] - chunk * CHUNK_ROWS);
    }

    private long valueAt(int[] chunk, int position, int at) {
        int low = chunk[lowsAt(position) + at];
        return wide ? RowPlanes.join(chunk[highsAt(position) + at], low) : low;
    }

    private static int lowsAt(int position) {
        return (1 + position) * CHUNK_ROWS;
    }

    private int highsAt(int position) {
        return lowsAt(positions + position);
    }

    private int chunkLength() {
        return Math.max(CHUNK_ROWS + IntKernels.SPARE, CHUNK_ROWS * bytesOfRow(layout, wide) / Integer.BYTES);
    }
}
