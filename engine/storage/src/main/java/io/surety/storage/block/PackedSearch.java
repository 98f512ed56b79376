package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Looks many rows up among open slides' packed readings on the heap, and decodes each page once for all of them. A backlog
 * that came out of order leaves pages that each span most keys. Nothing may be packed or spilled while it is in use.
 */
public final class PackedSearch {
    private final BitSet keyIds;
    private final Long2ObjectMap<PickedRows> pickedBySlide = new Long2ObjectOpenHashMap<>();

    /** Any other key may be asked for too, but has the pages decoded again. */
    public PackedSearch(BitSet expectedKeyIds) {
        keyIds = expectedKeyIds;
    }

    /** DUPLICATE or CONFLICT if they hold the identity of a row, otherwise null. */
    public @Nullable Verdict compare(SlideReadings readings, int keyId, ReadingBatch batch, int row) {
        if (!keyIds.get(keyId)) {
            keyIds.set(keyId);
            pickedBySlide.clear();
        }
        PickedRows picked = pickedBySlide.get(readings.slide());
        if (picked == null) {
            picked = readings.pick(readings.packed().pagesWithAnyOf(keyIds), keyIds::get);
            pickedBySlide.put(readings.slide(), picked);
        }
        return picked.compare(keyId, batch, row);
    }
}
