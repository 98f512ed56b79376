package io.surety.ingest.hold;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;

/** Each key's {@link Rhythm} and newest reading as of some slide, by its id. */
public final class Rhythms {

    private static final int LATELY_SECONDS = 300;

    /** A census of a larger fleet looks at about so many keys. Only their shares matter then. */
    private static final int CENSUS_IDS = 4_096;

    private KeyRhythms byId;
    private long through;
    private long repeats;
    private Turnover turnover;

    // Most keys report every second, so those are dealt with 64 at a time. These bitmaps only save work, and are not
    // stored.

    /** The keys of the newest slide with readings, whose places in {@link #byId} may be behind. */
    private long[] newestKeys = new long[0];

    private long newestSlide = KeyRhythms.NEVER;

    /** Keys whose rhythm is known to expect a gap of one second. */
    private long[] steadyKeys = new long[0];

    // Of the slide that is being learnt.
    private int newcomers;

    /** By the slide that they stopped in. */
    private final Long2IntOpenHashMap cameBack = new Long2IntOpenHashMap(0);

    Rhythms(long through) {
        this.through = through;
        byId = new KeyRhythms(through);
        turnover = new Turnover(through);
    }

    /** For a leader that looks past seconds which have yet to close. */
    public Rhythms copy() {
        Rhythms copy = new Rhythms(through);
        copy.byId = byId.copy();
        copy.repeats = repeats;
        copy.turnover = turnover.copy();
        copy.newestKeys = newestKeys.clone();
        copy.newestSlide = newestSlide;
        copy.steadyKeys = steadyKeys.clone();
        return copy;
    }

    /** Takes in the open slides up to this one. */
    public void learnThrough(long slide, BlockStore store) {
        while (through < slide) {
            learn(Lesson.after(through, slide, store));
        }
    }

    void learn(Lesson lesson) {
        if (lesson.idLimit() > idLimit() || lesson.idLimit() < idLimit() / 2) {
            resize(lesson.idLimit() + lesson.idLimit() / 8);
        }
        through = lesson.slide();
        if (byId.isPastEra(through)) {
            catchUp();
            Arrays.fill(newestKeys, 0);
            byId.reach(through);
        }
        if (lesson.keyBits().length > 0) {
            learnKeys(through, lesson.keyBits(), lesson.floor());
        }
        turnover.closedThrough(through);
    }

    Turnover turnover() {
        return turnover;
    }

    /** The keys that stopped in the slides up to this one have left. */
    public long writtenOffThrough() {
        return turnover.writtenOffThrough();
    }

    /** Leaves it as a snapshot of a format would. */
    public void forgetWhatIsNewerThan(int version) {
        if (version < Formats.TURNOVER) {
            turnover = new Turnover(through);
        } else if (version < Formats.NEW_KEYS) {
            turnover.newcomers().clear();
        }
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
        int provenLeft = 0;
        int present = 0;
        int step = (idLimit() / CENSUS_IDS) | 1;
        for (int id = 0; id < idLimit(); id += step) {
            long last = lastSlide(id);
            if (last > knownAfter) {
                long rhythm = of(id);
                keys += step;
                present += slide - last <= Rhythm.longest(rhythm) ? step : 0;
                repeating += step * Integer.signum(Rhythm.shortest(rhythm));
                if (Rhythm.isKept(rhythm) && slide - last > Rhythm.tolerated(rhythm) && slide - last < LATELY_SECONDS) {
                    left += step;
                    provenLeft += Rhythm.isPastLuck(rhythm) ? step : 0;
                } else if (Rhythm.isSettled(rhythm)) {
                    kept += step;
                }
            }
        }
        return new Roll.Fleet(keys, present, repeating, kept, left, provenLeft, repeats);
    }

    int idLimit() {
        return byId.size();
    }

    long lastSlide(int id) {
        return (newestKeys[id >>> 6] & 1L << id) != 0 ? newestSlide : byId.lastSlide(id);
    }

    /** Some of the keys that have a reading past a slide, as a word of their bits. */
    long someSeenPast(long slide, int word) {
        return newestSlide > slide && word < newestKeys.length ? newestKeys[word] : 0;
    }

    boolean isKept(int id, long knownAfter) {
        return id < idLimit() && lastSlide(id) > knownAfter && Rhythm.isKept(of(id));
    }

    long of(int id) {
        return byId.rhythm(id);
    }

    long heapBytes() {
        return byId.heapBytes() + 2L * Long.BYTES * steadyKeys.length;
    }

    void write(ByteWriter out) {
        catchUp();
        out.putSigned(through).putVarint(repeats);
        byId.write(out);
        turnover.write(out);
    }

    static Rhythms read(ByteReader in, int version) {
        Rhythms read = new Rhythms(in.getSigned());
        read.repeats = in.getVarint();
        read.byId.restore(in, version);
        read.resizeBitmaps();
        if (version >= Formats.TURNOVER) {
            read.turnover = Turnover.read(in, version);
        }
        return read;
    }

    /** Runs at every replica, for every key of every second. */
    private void learnKeys(long slide, long[] keyBits, long floor) {
        boolean follows = newestSlide == slide - 1 && newestSlide > floor;
        for (int word = 0; word < newestKeys.length; word++) {
            long here = word < keyBits.length ? keyBits[word] : 0;
            long unchanged = follows ? here & newestKeys[word] & steadyKeys[word] : 0;
            catchUp(word, newestKeys[word] & ~unchanged);
            newestKeys[word] = here;
            repeats += Long.bitCount(unchanged)
                    + (here == unchanged ? 0 : learnWord(slide, word, here & ~unchanged, floor));
        }
        newestSlide = slide;
        turnover.cameOn(slide, newcomers, cameBack);
        newcomers = 0;
        cameBack.clear();
    }

    private void catchUp() {
        for (int word = 0; word < newestKeys.length; word++) {
            catchUp(word, newestKeys[word]);
        }
    }

    /** For some of a word's {@link #newestKeys}. */
    private void catchUp(int word, long keyBits) {
        for (long bits = keyBits; bits != 0; bits &= bits - 1) {
            byId.setLastSlide(word * Long.SIZE + Long.numberOfTrailingZeros(bits), newestSlide);
        }
    }

    /** Returns how many of these keys were known. */
    private int learnWord(long slide, int word, long keyBits, long floor) {
        int known = Long.bitCount(keyBits);
        long steady = steadyKeys[word] & ~keyBits;
        for (long bits = keyBits; bits != 0; bits &= bits - 1) {
            int id = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            long last = byId.lastSlide(id);
            if (last <= floor) {
                // The id may have been another key's.
                byId.setRhythm(id, Rhythm.NONE);
                known--;
                newcomers++;
            } else if (!byId.expects(id, slide - last)) {
                if (!byId.repeatsStep(id, slide - last)) {
                    learnGap(id, last, slide);
                }
            } else if (byId.expects(id, 1)) {
                steady |= 1L << id;
            }
        }
        steadyKeys[word] = steady;
        return known;
    }

    private void learnGap(int id, long last, long slide) {
        long rhythm = of(id);
        if (slide - last > Rhythm.tolerated(rhythm) && Rhythm.longest(rhythm) > 0) {
            cameBack.addTo(last + Rhythm.longest(rhythm), 1);
            byId.setRhythm(id, Rhythm.after(rhythm, slide - last));
        } else {
            byId.step(id, slide - last);
        }
    }

    private void resize(int ids) {
        byId.resize(ids);
        resizeBitmaps();
    }

    private void resizeBitmaps() {
        int words = Math.ceilDiv(idLimit(), Long.SIZE);
        newestKeys = Arrays.copyOf(BitSet.valueOf(newestKeys).get(0, idLimit()).toLongArray(), words);
        steadyKeys = new long[words];
    }
}
