package io.surety.ingest.hold;

import io.surety.protocol.ColumnType;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.SlideReadings;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Finds keys in a store's open slides. It is good until the store changes. */
public final class Sightings {
    private static final int RECENT = 16;

    private final BlockStore store;
    private final LongFunction<@Nullable Block> elsewhere;
    private final BitSet textParts = new BitSet();
    private final Long2ObjectMap<BitSet> bySlide = new Long2ObjectOpenHashMap<>();

    /** The slides that were asked for last, since each key asks for the same few. */
    private final long[] recentSlides = new long[RECENT];

    private final @Nullable BitSet[] recentKeys = new BitSet[RECENT];
    private long @Nullable [] openKeys;

    public Sightings(BlockStore store) {
        this(store, _ -> null);
    }

    /** @param elsewhere the readings of an open slide that the store does not keep, or null */
    Sightings(BlockStore store, LongFunction<@Nullable Block> elsewhere) {
        this.elsewhere = elsewhere;
        this.store = store;
        StreamSchema schema = store.schema();
        for (int part = 0; part < schema.keyColumns().size(); part++) {
            ColumnType partType =
                    schema.columns().get(schema.keyColumns().get(part)).type();
            textParts.set(part, partType.kind() == ColumnType.Kind.VARCHAR);
        }
    }

    /** For an ancestor's {@link Debts#soughtAtHeirs}, each key's first slide past one, or Long.MAX_VALUE. */
    public long[] nextOfEach(long[] fingerprints, long after) {
        long[] next = new long[fingerprints.length];
        Arrays.fill(next, Long.MAX_VALUE);
        Long2IntMap sought = new Long2IntOpenHashMap();
        sought.defaultReturnValue(-1);
        for (int index = 0; index < fingerprints.length; index++) {
            sought.put(fingerprints[index], index);
        }
        for (int id = 0; !sought.isEmpty() && id < store.keys().idLimit(); id++) {
            int index = store.keys().hasReadingPast(id, after) ? sought.remove(fingerprint(id)) : -1;
            if (index >= 0) {
                next[index] = next(id, after, store.newestSlide());
            }
        }
        return next;
    }

    /** A bit for each key with a reading that has not closed. Most of those that a second lacks have none, and need no more look. */
    long[] openKeys() {
        if (openKeys == null) {
            openKeys = store.keysPast(store.closedThrough());
        }
        return openKeys;
    }

    boolean hasReadingPast(int id, long slide) {
        return (slide < store.closedThrough() || (openKeys()[id >>> 6] & 1L << id) != 0)
                && store.keys().hasReadingPast(id, slide);
    }

    BitSet keysIn(long slide) {
        int place = (int) slide & (RECENT - 1);
        BitSet keys = recentKeys[place];
        if (keys == null || recentSlides[place] != slide) {
            keys = findKeysIn(slide);
            recentKeys[place] = keys;
            recentSlides[place] = slide;
        }
        return keys;
    }

    private BitSet findKeysIn(long slide) {
        BitSet keys = bySlide.get(slide);
        if (keys == null) {
            SlideReadings readings = store.open(slide);
            keys = readings == null
                    ? new BitSet()
                    : BitSet.valueOf(readings.keyBits(store.keys().idLimit()));
            Block other = elsewhere.apply(slide);
            if (other != null) {
                Arrays.stream(other.keyIds()).forEach(keys::set);
            }
            bySlide.put(slide, keys);
        }
        return keys;
    }

    /** A key's first slide in (after, through]; else some later slide if it has one past those, or Long.MAX_VALUE. */
    long next(int id, long after, long through) {
        return keysIn(after + 1).get(id) || hasReadingPast(id, after) ? firstIn(id, after, through) : Long.MAX_VALUE;
    }

    /** A key's first slide in (after, through], or else the slide past those. */
    long firstIn(int id, long after, long through) {
        long slide = after + 1;
        while (slide <= through && !keysIn(slide).get(id)) {
            slide++;
        }
        return slide;
    }

    /** A key's last slide in [from, through], or Long.MIN_VALUE. */
    long last(int id, long from, long through) {
        if (from > through || !hasReadingPast(id, from - 1)) {
            return Long.MIN_VALUE;
        }
        for (long slide = through; slide >= from; slide--) {
            if (keysIn(slide).get(id)) {
                return slide;
            }
        }
        return Long.MIN_VALUE;
    }

    /** Unlike its id, the same in every partition. */
    long fingerprint(int id) {
        return fingerprint(id, store.schema().keyColumns().size());
    }

    /** Of a key's first columns. */
    long fingerprint(int id, int parts) {
        long hash = 0;
        for (int part = 0; part < parts; part++) {
            hash = HashCommon.murmurHash3(hash)
                    + (textParts.get(part)
                            ? Routing.digestOf(store.keys().stringPart(id, part))
                            : store.keys().longPart(id, part));
        }
        return hash;
    }
}
