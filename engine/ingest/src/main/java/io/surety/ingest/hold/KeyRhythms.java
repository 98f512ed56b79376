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

    // A cell, from the lowest bit: the proof, the shortest gap, the longest's excess over that, and the slide.
    private static final int SHORTEST_BITS = 13;
    private static final int EXCESS_BITS = 9;
    private static final int EXCESS_AT = Rhythm.PROOF_BITS + SHORTEST_BITS;
    private static final int RHYTHM_BITS = EXCESS_AT + EXCESS_BITS;
    private static final long RHYTHM_MASK = (1L << RHYTHM_BITS) - 1;

    /** In place of a rhythm that is among the {@link #slow} ones, whose gaps pass 85 minutes. No proof has so many gaps. */
    private static final long SLOW = 7;

    /** Slides count from the era before the present one, so a key is forgotten after 34 years at least. */
    private static final long ERA = 1L << (Long.SIZE - RHYTHM_BITS - 1);

    private static final int KEYS_A_STEP = 128;
    private static final int MOST_STEPS = 1024;

    /** A cell's high bits are its slide less this, or 0 for never. */
    private long base;

    private long[] cells = {};
    private Int2LongOpenHashMap slow = new Int2LongOpenHashMap(0);

    /** Pairs of a rhythm with a gap, and what that makes of it. Keys take the same few steps. They only save work. */
    private long[] steps = new long[2];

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
        fitSteps();
        slow.keySet().removeIf((int id) -> id >= ids);
    }

    private void fitSteps() {
        steps = new long[Integer.highestOneBit(Math.clamp(cells.length / KEYS_A_STEP, 1, MOST_STEPS)) * 2];
    }

    boolean isPastEra(long slide) {
        return baseAt(slide) > base;
    }

    /** Lets it take the slides of a later era. */
    void reach(long slide) {
        long shift = baseAt(slide) - base;
        for (int id = 0; id < cells.length; id++) {
            cells[id] = Math.max(0, (cells[id] >>> RHYTHM_BITS) - shift) << RHYTHM_BITS | (cells[id] & RHYTHM_MASK);
        }
        base += shift;
    }

    private static long baseAt(long slide) {
        return (Math.floorDiv(slide, ERA) - 1) * ERA;
    }

    long lastSlide(int id) {
        long since = cells[id] >>> RHYTHM_BITS;
        return since == 0 ? NEVER : base + since;
    }

    void setLastSlide(int id, long slide) {
        cells[id] = (slide <= base ? 0 : slide - base) << RHYTHM_BITS | (cells[id] & RHYTHM_MASK);
    }

    /** Whether a gap leaves a key's rhythm as it is, as nearly all do. It may miss that of a slow one. */
    boolean expects(int id, long gap) {
        long cell = cells[id];
        return proofIn(cell) == Rhythm.FULL_PROOF && Long.compareUnsigned(gap - shortestIn(cell), excessIn(cell)) <= 0;
    }

    long rhythm(int id) {
        long cell = cells[id];
        return proofIn(cell) == SLOW
                ? slow.get(id)
                : Rhythm.of(shortestIn(cell), shortestIn(cell) + excessIn(cell), proofIn(cell));
    }

    void setRhythm(int id, long rhythm) {
        long shortest = Rhythm.shortest(rhythm);
        long excess = Rhythm.longest(rhythm) - shortest;
        long bits = Rhythm.proof(rhythm) | shortest << Rhythm.PROOF_BITS | excess << EXCESS_AT;
        if (((shortest >>> SHORTEST_BITS) | (excess >>> EXCESS_BITS)) != 0) {
            slow.put(id, rhythm);
            bits = SLOW;
        } else if (proofIn(cells[id]) == SLOW) {
            slow.remove(id);
        }
        cells[id] = (cells[id] & ~RHYTHM_MASK) | bits;
    }

    /** Takes a key's rhythm through a gap that it tolerates. */
    void step(int id, long gap) {
        long from = cells[id] & RHYTHM_MASK;
        setRhythm(id, Rhythm.after(rhythm(id), gap));
        if (from != SLOW && proofIn(cells[id]) != SLOW) {
            long step = gap << RHYTHM_BITS | from;
            steps[placeOf(step)] = step;
            steps[placeOf(step) + 1] = cells[id] & RHYTHM_MASK;
        }
    }

    /** If it remembers a key's step through a gap, which is not 0, it takes it, and says so. */
    boolean repeatsStep(int id, long gap) {
        long cell = cells[id];
        long step = gap << RHYTHM_BITS | (cell & RHYTHM_MASK);
        int place = placeOf(step);
        if (steps[place] != step) {
            return false;
        }
        cells[id] = (cell & ~RHYTHM_MASK) | steps[place + 1];
        return true;
    }

    private int placeOf(long step) {
        return (int) ((step * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (steps.length - 2);
    }

    private static int proofIn(long cell) {
        return (int) cell & ((1 << Rhythm.PROOF_BITS) - 1);
    }

    private static int shortestIn(long cell) {
        return (int) (cell >>> Rhythm.PROOF_BITS) & ((1 << SHORTEST_BITS) - 1);
    }

    private static int excessIn(long cell) {
        return (int) (cell >>> EXCESS_AT) & ((1 << EXCESS_BITS) - 1);
    }

    long heapBytes() {
        return HeapSize.of(cells) + HeapSize.of(steps) + HeapSize.ofHashTable(slow.size(), Integer.BYTES + Long.BYTES);
    }

    void write(ByteWriter out) {
        PackedLongs.write(out.putVarint(cells.length), cells, 0, cells.length);
        for (int id = slow.isEmpty() ? cells.length : 0; id < cells.length; id++) {
            if (proofIn(cells[id]) == SLOW) {
                out.putVarint(slow.get(id));
            }
        }
    }

    /** Into one that is empty, and was made for the slide that the writer had reached. */
    void restore(ByteReader in, int version) {
        cells = new long[PackedLongs.readCount(in)];
        PackedLongs.read(in, cells, 0, cells.length);
        fitSteps();
        if (version < Formats.SMALL_RHYTHMS) {
            restoreOld(in);
            return;
        }
        for (int id = 0; id < cells.length; id++) {
            if (proofIn(cells[id]) == SLOW) {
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
            setRhythm(id, Rhythm.ofOld(rhythms[id]));
        }
    }
}
