package io.surety.storage.block;

import io.surety.platform.Buffers;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some keys' readings in pages of one slide, searchable by identity. Tiles are searched as they are. Other pages are decoded, once
 * some row is not in the tiles.
 */
public final class PickedRows {
    /** Pages of tiles whose ids ascend. Resent rows mostly do too, so it keeps its place. */
    private final class Run {
        final List<PackedRows.Page> pages = new ArrayList<>();
        int at;

        @Nullable
        Tiles cursor;

        @Nullable
        Verdict compare(int keyId, ReadingBatch batch, int row) {
            if (keyId < pages.get(at).firstId() || keyId > pages.get(at).lastId()) {
                int found = pageOf(keyId);
                if (found < 0) {
                    return null;
                }
                at = found;
                cursor = null;
            }
            cursor = cursor != null
                    ? cursor
                    : new Block(layout, slide, pages.get(at).bytes(), buffers).tiles();
            return cursor.compare(layout, keyId, batch, row);
        }

        private int pageOf(int keyId) {
            for (int low = 0, high = pages.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (pages.get(middle).lastId() < keyId) {
                    low = middle + 1;
                } else if (pages.get(middle).firstId() > keyId) {
                    high = middle;
                } else {
                    return middle;
                }
            }
            return -1;
        }
    }

    private final BlockColumns layout;
    private final long slide;
    private final Buffers buffers;
    private final IntPredicate wantsKey;
    private final List<Run> runs = new ArrayList<>();
    private final List<PackedRows.Page> others = new ArrayList<>();
    private @Nullable ListedRows decoded;

    PickedRows(BlockColumns layout, long slide, Buffers buffers, List<PackedRows.Page> pages, IntPredicate wantsKey) {
        this.layout = layout;
        this.slide = slide;
        this.buffers = buffers;
        this.wantsKey = wantsKey;
        for (PackedRows.Page page : pages) {
            if (page.isTiled()
                    && (runs.isEmpty() || runs.getLast().pages.getLast().lastId() >= page.firstId())) {
                runs.add(new Run());
            }
            (page.isTiled() ? runs.getLast().pages : others).add(page);
        }
    }

    /** DUPLICATE or CONFLICT if they hold the identity of a row, otherwise null. */
    public @Nullable Verdict compare(int keyId, ReadingBatch batch, int row) {
        for (Run run : runs) {
            Verdict verdict = run.compare(keyId, batch, row);
            if (verdict != null) {
                return verdict;
            }
        }
        decoded = decoded != null ? decoded : decodeOthers();
        return decoded.compare(keyId, batch, row);
    }

    private ListedRows decodeOthers() {
        ListedRows picked = new ListedRows(layout);
        for (PackedRows.Page page : others) {
            ListedRows all = ListedRows.ofSize(layout, page.rows());
            page.decode(layout, all.stamps(), all.columns(), 0);
            for (int row = 0; row < all.size(); row++) {
                if (wantsKey.test(all.keyIdAt(row))) {
                    picked.add(all.stamps()[row], all.columns(), row);
                }
            }
        }
        return picked;
    }
}
