package io.surety.operators.rows;

import io.surety.operators.stage.Rows;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the order of their keys, packed in pages, with no index. Each search goes on from the last, so changes that come
 * in order pass through memory once, forwards. Others are only slower. See journal/decisions/rows-by-column.md.
 */
final class SortedRows {
    /**
     * What became of some rows that were put in.
     *
     * @param altered the indexes of those that took the place of a different row, or of none
     * @param isNew by index, whether a row's key was absent
     * @param before by index, the row that each of the others took the place of, if that was asked for
     */
    record Outcome(int[] altered, int alteredCount, boolean[] isNew, Rows before) {}

    private static final int PAGES_A_FETCH = 16;
    private static final int MOST_FETCHED_BYTES = 4096;

    private final int keyCount;
    /** None is empty. */
    private final List<RowPage> pages = new ArrayList<>();

    private RowLayout layout = RowLayout.NONE;
    private int size;
    private long pageBytes;

    /** Only stops the compiler from dropping a fetch. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private int fetched;

    // Where the last search ended: at the key, or at the place where it belongs.
    private int pageAt;
    private int slotAt;

    SortedRows(int keyCount) {
        this.keyCount = keyCount;
    }

    int size() {
        return size;
    }

    /** Without the texts themselves. */
    long heapBytes() {
        return pageBytes + HeapSize.ofArray(pages.size(), 2 * HeapSize.REFERENCE);
    }

    /** The most that all its rows take as {@link Rows}. */
    long unpackedBytes() {
        return (long) size * layout.width() * (1 + Long.BYTES + HeapSize.REFERENCE);
    }

    boolean hasKeyOf(Rows rows, int row) {
        return seek(rows, row);
    }

    Outcome put(Rows rows, boolean wantsBefore) {
        layout = rows.isEmpty() ? layout : layout.fitting(rows);
        Rows before = wantsBefore ? Rows.blank(rows.size(), rows.width()) : Rows.NONE;
        boolean[] isNew = new boolean[rows.size()];
        int[] altered = new int[rows.size()];
        int count = 0;
        RowPage open = null;
        for (int row = 0, firstPage = 0, fetchedTo = 0; row < rows.size(); row++) {
            isNew[row] = !seek(rows, row);
            firstPage = row == 0 ? pageAt : firstPage;
            // It pays only if most pages are visited.
            if (row >= PAGES_A_FETCH && pageAt + 2 >= fetchedTo && pageAt - firstPage <= 2 * row) {
                fetchedTo = fetchFrom(Math.max(fetchedTo, pageAt + 1));
            }
            if (isNew[row] && (pages.isEmpty() || pages.get(pageAt).size() == RowPage.MOST_ROWS)) {
                open = turnTo(null, open);
                makeRoom(rows.size() - row);
            }
            RowPage page = pages.get(pageAt);
            open = turnTo(page, open);
            altered[count] = row;
            if (isNew[row]) {
                page.insert(slotAt, rows, row);
                size++;
                count++;
            } else {
                if (wantsBefore) {
                    page.read(slotAt, before, row);
                }
                count += page.write(slotAt, rows, row) ? 1 : 0;
            }
        }
        var _ = turnTo(null, open);
        return new Outcome(altered, count, isNew, before);
    }

    /** A search would wait for each of a page's cache misses in turn. Returns the first page that it has left. */
    private int fetchFrom(int first) {
        int end = Math.min(pages.size(), first + PAGES_A_FETCH);
        int sum = 0;
        for (int page = first; page < end; page++) {
            sum += pages.get(page).fetch(1);
        }
        for (int page = first; page < end; page++) {
            sum += pages.get(page).fetch(MOST_FETCHED_BYTES);
        }
        fetched = sum;
        return first + PAGES_A_FETCH;
    }

    /** Removes the rows that have the keys of these, and returns them. */
    Rows remove(Rows keys) {
        Rows removed = Rows.blank(keys.size(), layout.width());
        int count = 0;
        for (int row = 0; row < keys.size(); row++) {
            if (seek(keys, row)) {
                RowPage page = pages.get(pageAt);
                page.read(slotAt, removed, count++);
                pageBytes -= page.heapBytes();
                page.remove(slotAt);
                pageBytes += page.size() == 0 ? 0 : page.heapBytes();
                size--;
                if (page.size() == 0) {
                    pages.remove(pageAt);
                    pageAt = Math.max(0, pageAt - 1);
                }
                slotAt = 0;
            }
        }
        return removed.subList(0, count);
    }

    /** Every row, a few at a time, made as they are read. That must be before anything changes. */
    Stream<Rows> pieces() {
        return pages.stream().map(page -> page.read(0, page.size()));
    }

    /** The same for the rows that start with the columns of one. */
    Stream<Rows> piecesStartingWith(Rows prefix) {
        int width = prefix.width();
        int first = pages.isEmpty() ? 0 : lastPageBelow(prefix, 0, width, 0, 0, pages.size());
        return pages.subList(first, pages.size()).stream()
                .takeWhile(page -> page.compare(0, prefix, 0, width) <= 0)
                .map(page -> {
                    int from = 0;
                    while (from < page.size() && page.compare(from, prefix, 0, width) < 0) {
                        from++;
                    }
                    int to = from;
                    while (to < page.size() && page.compare(to, prefix, 0, width) == 0) {
                        to++;
                    }
                    return page.read(from, to);
                })
                .filter(piece -> !piece.isEmpty());
    }

    /** So many rows, each from another part of it. */
    Rows sample(int count) {
        Rows sample = Rows.blank(count, layout.width());
        for (int row = 0; row < count; row++) {
            pages.get((int) ((long) pages.size() * row / count)).read(0, sample, row);
        }
        return sample;
    }

    /** A page's bytes are left out of the total while it is being written to. */
    private @Nullable RowPage turnTo(@Nullable RowPage page, @Nullable RowPage open) {
        if (open != null && !open.equals(page)) {
            open.trim();
            pageBytes += open.heapBytes();
        }
        if (page != null && !page.equals(open)) {
            pageBytes -= page.heapBytes();
            if (!page.has(layout)) {
                page.widen(layout);
            }
        }
        return page;
    }

    /** Rows that come after all others fill their pages, as those of a base do. */
    private void makeRoom(int rowsToCome) {
        RowPage added;
        if (pages.isEmpty() || (pageAt == pages.size() - 1 && slotAt == RowPage.MOST_ROWS)) {
            added = new RowPage(layout, Math.min(rowsToCome, RowPage.MOST_ROWS));
            pageAt = pages.size();
            slotAt = 0;
            pages.add(added);
        } else {
            RowPage full = pages.get(pageAt);
            pageBytes -= full.heapBytes();
            added = full.split(RowPage.MOST_ROWS / 2);
            pageBytes += full.heapBytes();
            pages.add(pageAt + 1, added);
            if (slotAt > full.size()) {
                pageAt++;
                slotAt -= full.size();
            }
        }
        pageBytes += added.heapBytes();
    }

    /** Moves to a row's key, and says whether it is there. */
    private boolean seek(Rows rows, int row) {
        if (pages.isEmpty()) {
            return false;
        }
        RowPage page = pages.get(pageAt);
        int slot = Math.min(slotAt + 1, page.size() - 1);
        int order = page.compare(slot, rows, row, keyCount);
        if (order == 0) {
            slotAt = slot;
            return true;
        }
        if (order > 0) {
            if (slot > 0 && page.compare(slot - 1, rows, row, keyCount) < 0) {
                slotAt = slot;
                return false;
            }
            if (page.compare(0, rows, row, keyCount) > 0) {
                pageAt = lastPageBelow(rows, row, keyCount, 1, 0, pageAt);
            }
            return scan(0, rows, row);
        }
        int step = 1;
        for (;
                pageAt + step < pages.size() && pages.get(pageAt + step).compare(0, rows, row, keyCount) <= 0;
                step *= 2) {
            pageAt += step;
        }
        pageAt = lastPageBelow(rows, row, keyCount, 1, pageAt, Math.min(pages.size(), pageAt + step));
        return scan(step == 1 ? slot + 1 : 0, rows, row);
    }

    private boolean scan(int from, Rows rows, int row) {
        RowPage page = pages.get(pageAt);
        int slot = page.skipBelow(from, rows, row);
        int order = slot < page.size() ? page.compare(slot, rows, row, keyCount) : 1;
        while (order < 0
                && slot + RowPage.STRIDE < page.size()
                && page.compare(slot + RowPage.STRIDE, rows, row, keyCount) < 0) {
            slot += RowPage.STRIDE;
        }
        while (order < 0) {
            order = ++slot < page.size() ? page.compare(slot, rows, row, keyCount) : 1;
        }
        slotAt = slot;
        return order == 0;
    }

    /** Of the pages [from, to), the last whose first row compares as less than {@code bound}, or else the first. */
    private int lastPageBelow(Rows rows, int row, int columns, int bound, int from, int to) {
        int low = from;
        for (int high = to; high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (pages.get(middle).compare(0, rows, row, columns) < bound) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
