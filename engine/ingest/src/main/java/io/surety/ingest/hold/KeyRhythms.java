package io.surety.ingest.hold;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;

/** A {@link Rhythm} and a last slide for each key id, which share a long. */
final class KeyRhythms {
    static final long NEVER = Long.MIN_VALUE;

    private static final long RHYTHM_MASK = (1L << Rhythm.USUAL_BITS) - 1;

    /** In place of a rhythm that is among the {@link #slow} ones. No rhythm has so many gaps. */
    private static final long SLOW = 7;

    /** Slides count from the era before the present one, so a key is forgotten after 34 years at least. */
    private static final long ERA = 1L << (Long.SIZE - Rhythm.USUAL_BITS - 1);

    /** A cell's high bits are its slide less this, or 0 for never. */
    private long base;

    private long[] cells = {};
    private Int2LongOpenHashMap slow = new Int2LongOpenHashMap(0);

    KeyRhythms(long slide) {
        base = baseAt(slide);
    }

    KeyRhythms copy() {
        KeyRhythms copy = new KeyRhythms(0);
        copy.base = base;
        copy.cells = cells.clone();
        copy.slow = slow.clone();
        return copy;
    }

    int size() {
        return cells.length;
    }

    void resize(int ids) {
        cells = Arrays.copyOf(cells, ids);
        slow.keySet().removeIf((int id) -> id >= ids);
    }

    boolean isPastEra(long slide) {
        return baseAt(slide) > base;
    }

    /** Lets it take the slides of a later era. */
    void reach(long slide) {
        long shift = baseAt(slide) - base;
        for (int id = 0; id < cells.length; id++) {
            cells[id] = Math.max(0, (cells[id] >>> Rhythm.USUAL_BITS) - shift) << Rhythm.USUAL_BITS
                    | (cells[id] & RHYTHM_MASK);
        }
        base += shift;
    }

    private static long baseAt(long slide) {
        return (Math.floorDiv(slide, ERA) - 1) * ERA;
    }

    long lastSlide(int id) {
        long since = cells[id] >>> Rhythm.USUAL_BITS;
        return since == 0 ? NEVER : base + since;
    }

    void setLastSlide(int id, long slide) {
        cells[id] = (slide <= base ? 0 : slide - base) << Rhythm.USUAL_BITS | (cells[id] & RHYTHM_MASK);
    }

    /** As {@link Rhythm#expects}, but false of a slow rhythm. */
    boolean expects(int id, long gap) {
        return Rhythm.expects(cells[id], gap);
    }

    long rhythmBits(int id) {
        long bits = cells[id] & RHYTHM_MASK;
        return bits == SLOW ? slow.get(id) : bits;
    }

    void setRhythmBits(int id, long bits) {
        if (bits > RHYTHM_MASK) {
            slow.put(id, bits);
        } else if ((cells[id] & RHYTHM_MASK) == SLOW) {
            slow.remove(id);
        }
        cells[id] = (cells[id] & ~RHYTHM_MASK) | (bits > RHYTHM_MASK ? SLOW : bits);
    }

    long heapBytes() {
        return HeapSize.of(cells) + HeapSize.ofHashTable(slow.size(), Integer.BYTES + Long.BYTES);
    }

    void write(ByteWriter out) {
        PackedLongs.write(out.putVarint(cells.length), cells, 0, cells.length);
        for (int id = slow.isEmpty() ? cells.length : 0; id < cells.length; id++) {
            if ((cells[id] & RHYTHM_MASK) == SLOW) {
                out.putVarint(slow.get(id));
            }
        }
    }

    /** Into one that is empty, and was made for the slide that the writer had reached. */
    void restore(ByteReader in, int version) {
        cells = new long[PackedLongs.readCount(in)];
        PackedLongs.read(in, cells, 0, cells.length);
        if (version < Formats.SMALL_RHYTHMS) {
            restoreOld(in);
            return;
        }
        for (int id = 0; id < cells.length; id++) {
            if ((cells[id] & RHYTHM_MASK) == SLOW) {
                slow.put(id, in.getVarint());
            }
        }
    }

    /** The cells have the last slides, and the rhythms follow. */
    private void restoreOld(ByteReader in) {
        long[] rhythms = new long[cells.length];
        PackedLongs.read(in, rhythms, 0, rhythms.length);
        for (int id = 0; id < cells.length; id++) {
            long slide = cells[id];
            cells[id] = 0;
            setLastSlide(id, slide);
            setRhythmBits(id, Rhythm.ofOld(rhythms[id]).bits());
        }
    }
}
