package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.block.BlockStore;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Each key's {@link Rhythm} and newest reading as of some slide, by its id. */
public final class Rhythms {
    private static final long NEVER = Long.MIN_VALUE;

    private static final int LATELY_SECONDS = 300;

    /** A census of a larger fleet looks at about so many keys. Only their shares matter then. */
    private static final int CENSUS_IDS = 4_096;

    private long[] lastSlides = new long[0];
    private long[] rhythms = new long[0];
    private long through;
    private long repeats;

    Rhythms(long through) {
        this.through = through;
    }

    /** For a leader that looks past seconds which have yet to close. */
    public Rhythms copy() {
        Rhythms copy = new Rhythms(through);
        copy.lastSlides = lastSlides.clone();
        copy.rhythms = rhythms.clone();
        copy.repeats = repeats;

        return copy;
    }

    /** Takes in the open slides up to this one, and tells how many keys each has. */
    public void learnThrough(long slide, BlockStore store, ObjIntConsumer<Long> onKeys) {
        int ids = store.keys().idLimit();
        if (ids > rhythms.length || ids < rhythms.length / 2) {
            resize(ids + ids / 8);
        }
        store.forEachOpen(
                through,
                slide,
                (readings, each) -> onKeys.accept(
                        each, learn(each, readings.keyBits(store.keys().idLimit()), store.floor())));
        through = slide;
    }

    long through() {
        return through;
    }

    /** Of the keys with a reading past {@code knownAfter}, as they stood at a slide. */
    public Roll.Fleet census(long knownAfter, long slide) {
        int keys = 0;
        int kept = 0;
        int repeating = 0;
        int left = 0;
        int step = (rhythms.length / CENSUS_IDS) | 1;
        for (int id = 0; id < rhythms.length; id += step) {
            long last = lastSlides[id];
            if (last > knownAfter) {
                Rhythm rhythm = of(id);
                keys += step;
                repeating += step * Integer.signum(rhythm.shortest());
                if (rhythm.isKept() && slide - last > rhythm.tolerated() && slide - last < LATELY_SECONDS) {
                    left += step;
                } else if (rhythm.isSettled()) {
                    kept += step;
                }
            }
        }
        return new Roll.Fleet(keys, repeating, kept, left, repeats);
    }

    int idLimit() {
        return rhythms.length;
    }

    long lastSlide(int id) {
        return lastSlides[id];
    }

    Rhythm of(int id) {
        return Rhythm.of(rhythms[id]);
    }

    long heapBytes() {
        return 2L * Long.BYTES * rhythms.length;
    }

    void write(ByteWriter out) {
        out.putSigned(through).putVarint(repeats).putVarint(rhythms.length);
        PackedLongs.write(out, lastSlides, 0, rhythms.length);
        PackedLongs.write(out, rhythms, 0, rhythms.length);
    }

    static Rhythms read(ByteReader in) {
        Rhythms read = new Rhythms(in.getSigned());
        read.repeats = in.getVarint();
        read.resize(PackedLongs.readCount(in));
        PackedLongs.read(in, read.lastSlides, 0, read.idLimit());
        PackedLongs.read(in, read.rhythms, 0, read.idLimit());
        return read;
    }

    /** Runs at every replica, for every key of every second. Returns how many there are. */
    private int learn(long slide, long[] keyBits, long floor) {
        int keys = 0;
        for (int word = 0; word < keyBits.length; word++) {
            keys += Long.bitCount(keyBits[word]);
            repeats += learnWord(slide, word * Long.SIZE, keyBits[word], floor);
        }
        return keys;
    }

    /** Returns how many of its keys were known. */
    private int learnWord(long slide, int firstId, long keyBits, long floor) {
        int known = Long.bitCount(keyBits);
        for (long bits = keyBits; bits != 0; bits &= bits - 1) {
            int id = firstId + Long.numberOfTrailingZeros(bits);
            long last = lastSlides[id];
            lastSlides[id] = slide;
            if (last <= floor) {
                // The id may have been another key's.
                rhythms[id] = Rhythm.NONE.bits();
                known--;
            } else if (!Rhythm.expects(rhythms[id], slide - last)) {
                rhythms[id] = of(id).after(slide - last).bits();
            }
        }
        return known;
    }

    private void resize(int ids) {
        int known = Math.min(ids, rhythms.length);
        lastSlides = Arrays.copyOf(lastSlides, ids);
        rhythms = Arrays.copyOf(rhythms, ids);
        Arrays.fill(lastSlides, known, ids, NEVER);
    }
}
