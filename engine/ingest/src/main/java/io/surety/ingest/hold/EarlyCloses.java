package io.surety.ingest.hold;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.EarlyBlocks;
import io.surety.storage.block.Homes;
import io.surety.storage.block.KeyCensus;
import io.surety.storage.block.Spills;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A partition's {@link SilentHold}s. One is kept after it is over, since a replica may yet have to make its results. Replicated. */
public final class EarlyCloses implements EarlyBlocks {
    /** Before a home's rows return, operators read the held slides again. They get a second for so many readings. */
    private static final long REREAD_A_SECOND = 2_000_000;

    private final BlockStore store;
    private final Spills spills;
    private final LongSupplier fence;
    private final List<SilentHold> holds = new ArrayList<>(0);
    /** At a child, until they are imported for good. */
    private final NavigableMap<Long, EarlySlide> ofParent = new TreeMap<>();

    private record Since(SilentHold hold, long lastReturn, EarlyCloses all) implements Silence {
        @Override
        public boolean withholds(long home, long after, long through) {
            return hold.withholds(home, after, through, lastReturn);
        }

        @Override
        public BlockSource newView() {
            return new EarlyView(
                    all.store, all::heldBlock, hold::through, (home, slide) -> withholds(home, slide - 1, slide));
        }
    }

    public EarlyCloses(BlockStore store, Spills spills, LongSupplier fence) {
        this.store = store;
        this.spills = spills;
        this.fence = fence;
    }

    /** The hold whose slides have not all closed for good, if there is one. */
    public @Nullable SilentHold present() {
        return holds.isEmpty() || holds.getLast().through() <= store.closedThrough() ? null : holds.getLast();
    }

    /** The newest slide that has closed, early or for good. */
    public long through() {
        SilentHold hold = present();
        return hold == null ? store.closedThrough() : hold.through();
    }

    /** Closes the next slide, but for the homes that the last is open for and that are not back, and for those that have fallen silent. */
    public void closeNext(LongList fallen, LongList back, long clockMs) {
        SilentHold hold = presentOrNew();
        hold.closeNext(fallen, back, clockMs);
        long readings = (hold.through() - store.closedThrough()) * store.rowsIn(hold.through());
        hold.announceReturns(store.closedThrough(), 1 + readings / REREAD_A_SECOND);
    }

    /** Closes a child's next slide as its parent has. */
    public void takeIn(EarlySlide slide, long clockMs) {
        presentOrNew().closeNextFor(slide.closedFor(), clockMs);
        ReadingBatch readings = slide.readings(store.schema());
        for (int row = 0; row < readings.size(); row++) {
            var _ = store.noteKey(readings, row);
        }
        ofParent.put(slide.slide(), slide);
    }

    /** Call it for what a child imports for good. */
    public void meetAll(ReadingBatch readings) {
        SilentHold hold = present();
        Homes homes = new Homes(store.schema());
        for (int row = 0; hold != null && row < readings.size(); row++) {
            hold.meet(homes.of(readings, row), hold.through());
        }
    }

    /** Null unless a slide has closed early, and not for good. {@code extract} encodes the readings that the child wants. */
    public @Nullable EarlySlide forChild(long slide, Function<BlockSource, List<byte[]>> extract) {
        SilentHold hold = present();
        if (hold == null || slide <= store.closedThrough() || slide > hold.through()) {
            return null;
        }
        LongList homes = hold.closedFor(slide);
        LongSet closed = new LongOpenHashSet(homes);
        return new EarlySlide(
                slide,
                homes,
                extract.apply(
                        new EarlyView(store, this::heldBlock, hold::through, (home, _) -> !closed.contains(home))));
    }

    /** They take in what a child has of its parent's held slides. */
    public Sightings sightings() {
        return new Sightings(store, this::parentsBlock);
    }

    /** Whether a slide has closed early for every key that it lacks, so that holding it can gain nothing. */
    public boolean refusesAllThatItLacks(long slide) {
        SilentHold hold = present();
        if (hold == null || slide <= store.closedThrough() || slide > hold.through()) {
            return false;
        }
        Homes homes = new Homes(store.schema());
        BitSet here = sightings().keysIn(slide);
        boolean lacks = false;
        for (int id = here.nextClearBit(0); id < store.keys().idLimit(); id = here.nextClearBit(id + 1)) {
            if (store.keys().hasReadingPast(id, store.floor())) {
                if (hold.awaits(homes.of(store.keys(), id), slide)) {
                    return false;
                }
                lacks = true;
            }
        }
        return lacks;
    }

    /** Call it after each entry. */
    public void forgetOld() {
        if (!holds.isEmpty()) {
            ofParent.headMap(store.closedThrough(), true).clear();
            holds.removeIf(hold -> hold.through() < store.floor());
            holds.stream()
                    .filter(hold -> hold.through() <= store.closedThrough())
                    .forEach(SilentHold::end);
        }
    }

    @Override
    public boolean any() {
        return !holds.isEmpty();
    }

    @Override
    public boolean knows(long slide, long asOf) {
        return through() >= Math.max(slide, upToFence(asOf));
    }

    @Override
    public @Nullable Silence silenceAt(long slide, long asOf) {
        return holds.stream()
                .filter(hold -> hold.has(slide) && hold.has(upToFence(asOf)))
                .findFirst()
                .map(hold -> silenceOf(hold, upToFence(asOf)))
                .orElse(null);
    }

    @Override
    public @Nullable Silence newestSilence() {
        SilentHold hold = present();
        return hold == null ? null : silenceOf(hold, fence.getAsLong());
    }

    @Override
    public long readingsIn(long after, long through) {
        long readings = LongStream.rangeClosed(Math.max(after, store.closedThrough()) + 1, through)
                .map(slide -> ofParent.containsKey(slide)
                        ? ofParent.get(slide).batches().stream()
                                .mapToLong(ReadingBatch::rowCount)
                                .sum()
                        : store.rowsIn(slide))
                .sum();
        for (long next = store.nextBlock(after); next <= through; next = store.nextBlock(next)) {
            readings += store.sizeOf(next);
        }
        return readings;
    }

    @Override
    public boolean mayBeUnseenSince(long home, long slide) {
        return holds.stream().anyMatch(hold -> hold.mayHideSince(home, slide));
    }

    @Override
    public KeyCensus countKeys(long windowStart, boolean byHome, LongPredicate withheld, LongPredicate counted) {
        return KeyCensus.of(store, windowStart, byHome, withheld, counted);
    }

    public long heapBytes() {
        return holds.isEmpty()
                ? 0
                : holds.stream().mapToLong(SilentHold::heapBytes).sum()
                        + ofParent.values().stream()
                                .mapToLong(EarlySlide::heapBytes)
                                .sum();
    }

    public void write(ByteWriter out) {
        out.putVarint(holds.size());
        holds.forEach(hold -> hold.write(out));
        out.putVarint(ofParent.size());
        ofParent.values().forEach(slide -> slide.write(out));
    }

    /** Reads nothing unless they are stored, as they are not in older formats. */
    public void restore(ByteReader in, boolean stored) {
        holds.clear();
        for (int left = stored ? in.getCount(in.remaining()) : 0; left > 0; left--) {
            holds.add(SilentHold.read(in));
        }
        ofParent.clear();
        for (int left = stored ? in.getCount(in.remaining()) : 0; left > 0; left--) {
            EarlySlide slide = EarlySlide.read(in);
            ofParent.put(slide.slide(), slide);
        }
    }

    private SilentHold presentOrNew() {
        if (present() == null) {
            holds.add(new SilentHold(store.closedThrough(), knownHomes()));
        }
        return holds.getLast();
    }

    /** Null if it has no readings. */
    private @Nullable Block heldBlock(long slide) {
        return ofParent.containsKey(slide) ? parentsBlock(slide) : spills.preview(slide);
    }

    private @Nullable Block parentsBlock(long slide) {
        EarlySlide early = ofParent.get(slide);
        return early == null ? null : early.asBlock(store);
    }

    private long upToFence(long slide) {
        return Math.min(slide, fence.getAsLong());
    }

    private Silence silenceOf(SilentHold hold, long asOf) {
        return new Since(hold, hold.lastReturn(asOf), this);
    }

    public LongOpenHashSet knownHomes() {
        Homes homes = new Homes(store.schema());
        return LongOpenHashSet.toSet(IntStream.range(0, store.keys().idLimit())
                .filter(id -> store.keys().hasReadingPast(id, store.floor()))
                .mapToLong(id -> homes.of(store.keys(), id)));
    }
}
