package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.protocol.keys.KeyedRows;
import io.surety.protocol.keys.Run;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An open slide: a bitmap of the keys that have readings, and those readings as the {@link Run runs} that they came in.
 * Readings that are saved one by one are loose until there are enough for a run.
 */
public final class SlideReadings {
    /** A stamp, in a snapshot, is a key id and a millisecond in one int. */
    private static final int MILLISECOND_BITS = 10;

    private static final int MILLISECOND_MASK = (1 << MILLISECOND_BITS) - 1;

    private static final int MOST_LOOSE_ROWS = 256;
    private static final int OBJECT_BYTES = 320;

    private final BlockColumns layout;
    private final long slide;
    private final Presence presence = new Presence();

    /** A key's readings are in the order that they were saved, through the spills, these and the loose ones. */
    private List<Run> runs = new ArrayList<>();

    private RowSet loose;
    private int size;
    private long runBytes;
    private final LongArrayList spills = new LongArrayList(0);
    private int spilledRows;
    private byte @Nullable [] sealed;
    private int sealedRows;

    SlideReadings(BlockColumns layout, long slide) {
        this.layout = layout;
        this.slide = slide;
        loose = new RowSet(layout, slide);
    }

    public int size() {
        return size;
    }

    public long slide() {
        return slide;
    }

    public int spilledRows() {
        return spilledRows;
    }

    /** The number of its newest spill, or 0. */
    public long lastSpill() {
        return spills.isEmpty() ? 0 : spills.getLong(spills.size() - 1);
    }

    LongList spills() {
        return spills;
    }

    long heapBytes() {
        return OBJECT_BYTES
                + presence.heapBytes()
                + runBytes
                + loose.heapBytes()
                + HeapSize.of(spills)
                + HeapSize.of(sealed);
    }

    public boolean hasKey(int keyId) {
        return presence.has(keyId);
    }

    /** Adds a row of this slide whose identity is new. */
    public void add(int keyId, ReadingBatch batch, int row) {
        loose.add(keyId, batch, row);
        presence.add(keyId >>> 6, 1L << keyId);
        size++;
    }

    /**
     * Takes a run whole and notes its readings, if each is plainly new: the first of its key here, or later than all that its
     * key has. Otherwise nothing changes.
     */
    public boolean addIfNew(Run run, HashKeyTable keys, RowBuffers buffers) {
        int before = presence.size();
        boolean byWords = run.isBitmap() && run.commonMs() != Run.NO_COMMON_MS && !layout.sequenced();
        if (!(byWords ? noteByWords(run, keys) : noteByRows(run, keys, buffers))) {
            return false;
        }
        if (presence.size() - before < run.rows()) {
            packLoose(buffers);
        }
        keep(run);
        size += run.rows();
        return true;
    }

    /** Whether it has taken this very run, and still has it on the heap. */
    public boolean hasCopyOf(Run run) {
        return presence.has(run.firstId()) && runs.stream().anyMatch(run::isCopyOf);
    }

    /** DUPLICATE or CONFLICT if a loose reading has the identity of a row, otherwise null. */
    public @Nullable Verdict compareLoose(int keyId, ReadingBatch batch, int row) {
        return loose.compare(keyId, batch, row);
    }

    /** The readings that some keys have in the runs on the heap. */
    public RowSet pick(BitSet keyIds, RowBuffers buffers) {
        RowSet picked = new RowSet(layout, slide);
        picked.addWanted(runs, keyIds, buffers);
        return picked;
    }

    /** Call it after adding rows. */
    public void tidy(RowBuffers buffers) {
        if (loose.size() >= MOST_LOOSE_ROWS) {
            packLoose(buffers);
        }
    }

    /** Returns what it had on the heap, as runs end to end, for the caller to store under a number. */
    byte[] spill(long number, RowBuffers buffers) {
        packLoose(buffers);
        ByteWriter out = new ByteWriter(Math.toIntExact(runBytes));
        runs.forEach(run -> run.write(out));
        runs = new ArrayList<>();
        runBytes = 0;
        spills.add(number);
        spilledRows = size;
        sealed = null;
        return out.toBytes();
    }

    /** See {@link OpenSlides#seal}. */
    byte[] seal(Supplier<List<Run>> spilled, Buffers buffers) {
        if (sealed != null && sealedRows == size) {
            return sealed;
        }
        RowBuffers rowBuffers = RowBuffers.of(buffers);
        List<Run> all = spilled.get();
        all.addAll(runs);
        all.addAll(loose.pack(rowBuffers));
        SlideRows rows = RunCollector.collect(layout.stored().length, presence, all, rowBuffers);
        byte[] bytes = BlockFormat.encode(layout, slide, rows, buffers);
        sealed = spills.isEmpty() ? bytes : null;
        sealedRows = size;
        return bytes;
    }

    /** The release wrote the loose readings alone. */
    void write(ByteWriter out) {
        KeyedRows rows = loose.rows();
        long[] stamps = new long[rows.size()];
        for (int row = 0; row < stamps.length; row++) {
            int stamp = rows.ids()[row] << MILLISECOND_BITS | (int) rows.milliseconds()[row];
            stamps[row] = stamp;
        }
        PackedLongs.write(out.putVarint(stamps.length), stamps, 0, stamps.length);
        for (int position = 0; position < rows.columnCount(); position++) {
            PackedLongs.write(out, rows.column(position), 0, stamps.length);
        }
        presence.write(out.putVarint(size).putVarint(spilledRows));
        PackedLongs.write(out.putVarint(spills.size()), spills.elements(), 0, spills.size());
        out.putVarint(runs.size());
        runs.forEach(run -> run.write(out));
    }

    void restore(ByteReader in, boolean hasRuns) {
        size = PackedLongs.readCount(in);
        KeyedRows rows = loose.rows().resize(size);
        PackedLongs.read(in, rows.milliseconds(), 0, size);
        for (int row = 0; row < size; row++) {
            int id = (int) rows.milliseconds()[row] >>> MILLISECOND_BITS;
            rows.ids()[row] = id;
            rows.milliseconds()[row] &= MILLISECOND_MASK;
            presence.add(id >>> 6, 1L << id);
        }
        for (int position = 0; position < rows.columnCount(); position++) {
            PackedLongs.read(in, rows.column(position), 0, size);
        }
        if (hasRuns) {
            size = in.getCount(Integer.MAX_VALUE);
            spilledRows = in.getCount(size);
            presence.restore(in);
            spills.size(PackedLongs.readCount(in));
            PackedLongs.read(in, spills.elements(), 0, spills.size());
            for (int left = in.getCount(in.remaining()); left > 0; left--) {
                keep(Run.read(in));
            }
        }
    }

    private boolean noteByWords(Run run, HashKeyTable keys) {
        long timeMs = StreamSchema.startMs(slide) + run.commonMs();
        int firstWord = run.firstId() >>> 6;
        int lastWord = run.lastId() >>> 6;
        for (int word = firstWord; word <= lastWord; word++) {
            long present = run.word(word) & presence.word(word);
            if (present != 0 && keys.reaching(word, present, timeMs) != 0) {
                return false;
            }
        }
        for (int word = firstWord; word <= lastWord; word++) {
            long ids = run.word(word);
            if (ids != 0) {
                presence.add(word, ids);
                keys.noteReadings(word, ids, timeMs);
            }
        }
        return true;
    }

    private boolean noteByRows(Run run, HashKeyTable keys, RowBuffers buffers) {
        KeyedRows rows = buffers.forRun(layout.stored().length);
        var _ = layout.sequenced() ? run.decode(rows) : run.decodeStamps(rows);
        int[] ids = rows.ids();
        long[] milliseconds = rows.milliseconds();
        long startMs = StreamSchema.startMs(slide);
        boolean mayRepeat = mayRepeatAKey(run, ids);
        for (int row = 0; mayRepeat && row < run.rows(); row++) {
            boolean isNew = (row > 0 && ids[row] == ids[row - 1])
                    ? followsLast(rows, row)
                    : !presence.has(ids[row])
                            || keys.isAfterNewest(ids[row], startMs + milliseconds[row], layout.sequenceOf(rows, row));
            if (!isNew) {
                return false;
            }
        }
        if (run.isBitmap()) {
            for (int word = run.firstId() >>> 6; word <= run.lastId() >>> 6; word++) {
                presence.add(word, run.word(word));
            }
        } else {
            presence.addAll(ids, run.rows());
        }
        for (int row = 0; row < run.rows(); row++) {
            keys.noteReading(ids[row], startMs + milliseconds[row], layout.sequenceOf(rows, row));
        }
        return true;
    }

    private boolean mayRepeatAKey(Run run, int[] ids) {
        long repeats = 0;
        if (run.isBitmap()) {
            for (int word = run.firstId() >>> 6; word <= run.lastId() >>> 6; word++) {
                repeats |= run.word(word) & presence.word(word);
            }
        } else {
            for (int row = 0, last = -1; row < run.rows(); last = ids[row++]) {
                repeats |= (presence.word(ids[row] >>> 6) & 1L << ids[row]) | (ids[row] == last ? 1 : 0);
            }
        }
        return repeats != 0;
    }

    private boolean followsLast(KeyedRows rows, int row) {
        long step = rows.milliseconds()[row] - rows.milliseconds()[row - 1];
        return step > 0 || (step == 0 && layout.sequenceOf(rows, row) > layout.sequenceOf(rows, row - 1));
    }

    private void packLoose(RowBuffers buffers) {
        if (loose.size() > 0) {
            loose.pack(buffers).forEach(this::keep);
            loose = new RowSet(layout, slide);
        }
    }

    private void keep(Run run) {
        runs.add(run.copy());
        runBytes += run.heapBytes();
    }
}
