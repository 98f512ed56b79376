package io.surety.operators.stage;

import io.surety.storage.HeapSize;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one width in densely numbered slots. They are held as numbers in a few arrays, since a million long-lived
 * {@link Row} objects cost more in garbage collection than all the work that is done on them.
 */
public final class RowSlots {
    private static final int PAGE_SLOTS = 256;

    // A slot's cells are whether it has a row, the row's null flags, and its columns.
    private static final int PRESENT = 0;
    private static final int NULLS = 1;
    private static final int COLUMNS = 2;

    private long[][] cells = {};
    private @Nullable String[] @Nullable [] texts = {};
    private int width;
    private int textPages;

    public boolean has(int slot) {
        return slot / PAGE_SLOTS < cells.length && cells[slot / PAGE_SLOTS][startOf(slot) + PRESENT] != 0;
    }

    /** A copy of a slot's row, or null if it has none. */
    public @Nullable Row get(int slot) {
        return has(slot) ? prefix(slot, width, width) : null;
    }

    /** As {@link Row#prefix}, for a slot that has a row. */
    public Row prefix(int slot, int count, int newWidth) {
        long[] page = cells[slot / PAGE_SLOTS];
        @Nullable String[] textPage = texts[slot / PAGE_SLOTS];
        int start = startOf(slot);
        Row row = new Row(newWidth);
        for (int column = 0; column < count; column++) {
            String text = textPage == null ? null : textPage[start + COLUMNS + column];
            row.restore(column, page[start + COLUMNS + column], text, (page[start + NULLS] >>> column & 1) != 0);
        }
        return row;
    }

    /** Whether a slot's row has the same first {@code count} columns as another. */
    public boolean startsLike(int slot, Row row, int count) {
        long[] page = cells[slot / PAGE_SLOTS];
        @Nullable String[] textPage = texts[slot / PAGE_SLOTS];
        int start = startOf(slot);
        for (int column = 0; column < count; column++) {
            String text = textPage == null ? null : textPage[start + COLUMNS + column];
            if (page[start + COLUMNS + column] != row.number(column)
                    || ((page[start + NULLS] >>> column & 1) != 0) != row.isNull(column)
                    || !Objects.equals(text, row.textOrNull(column))) {
                return false;
            }
        }
        return true;
    }

    /** As the first {@code count} columns of two slots' rows compare. */
    int compare(int slot, int other, int count) {
        long[] page = cells[slot / PAGE_SLOTS];
        long[] otherPage = cells[other / PAGE_SLOTS];
        int start = startOf(slot);
        int otherStart = startOf(other);
        int order = 0;
        for (int column = 0; column < count && order == 0; column++) {
            order = Long.compare(page[start + NULLS] >>> column & 1, otherPage[otherStart + NULLS] >>> column & 1);
            if (order == 0 && textPages > 0) {
                order = Row.compareTexts(textAt(slot, column), textAt(other, column));
            }
            if (order == 0) {
                order = Long.compare(page[start + COLUMNS + column], otherPage[otherStart + COLUMNS + column]);
            }
        }
        return order;
    }

    long startOfFirstColumn(int slot) {
        long[] page = cells[slot / PAGE_SLOTS];
        String text = textAt(slot, 0);
        if ((page[startOf(slot) + NULLS] & 1) != 0) {
            return Long.MAX_VALUE;
        } else if (text == null) {
            return page[startOf(slot) + COLUMNS];
        }
        long chars = 0;
        for (int i = 0; i < Long.BYTES / Character.BYTES; i++) {
            chars = (chars << Character.SIZE) | (i < text.length() ? text.charAt(i) : 0);
        }
        return chars + Long.MIN_VALUE;
    }

    private @Nullable String textAt(int slot, int column) {
        @Nullable String[] page = texts[slot / PAGE_SLOTS];
        return page == null ? null : page[startOf(slot) + COLUMNS + column];
    }

    public void set(int slot, Row row) {
        if (cells.length == 0) {
            width = row.width();
        } else if (row.width() != width) {
            throw new IllegalArgumentException(row + " does not have " + width + " columns");
        }
        makeRoom(slot);
        long[] page = cells[slot / PAGE_SLOTS];
        int start = startOf(slot);
        long nulls = 0;
        for (int column = 0; column < width; column++) {
            page[start + COLUMNS + column] = row.number(column);
            nulls |= row.isNull(column) ? 1L << column : 0;
            setText(slot, column, row.textOrNull(column));
        }
        page[start + PRESENT] = 1;
        page[start + NULLS] = nulls;
    }

    public void clear(int slot) {
        if (has(slot)) {
            cells[slot / PAGE_SLOTS][startOf(slot) + PRESENT] = 0;
            for (int column = 0; column < width; column++) {
                setText(slot, column, null);
            }
        }
    }

    /** Without the texts, as for a {@link Row}. */
    public long heapBytes() {
        int pageCells = PAGE_SLOTS * (COLUMNS + width);
        return cells.length * (HeapSize.ofArray(pageCells, Long.BYTES) + 2 * HeapSize.REFERENCE)
                + textPages * HeapSize.ofArray(pageCells, HeapSize.REFERENCE);
    }

    private void setText(int slot, int column, @Nullable String text) {
        @Nullable String[] page = texts[slot / PAGE_SLOTS];
        if (page == null && text != null) {
            page = new String[cells[0].length];
            texts[slot / PAGE_SLOTS] = page;
            textPages++;
        }
        if (page != null) {
            page[startOf(slot) + COLUMNS + column] = text;
        }
    }

    private void makeRoom(int slot) {
        int before = cells.length;
        if (slot / PAGE_SLOTS >= before) {
            int pages = Math.max(slot / PAGE_SLOTS + 1, before + before / 16);
            cells = Arrays.copyOf(cells, pages);
            texts = Arrays.copyOf(texts, pages);
            for (int page = before; page < pages; page++) {
                cells[page] = new long[PAGE_SLOTS * (COLUMNS + width)];
            }
        }
    }

    private int startOf(int slot) {
        return slot % PAGE_SLOTS * (COLUMNS + width);
    }
}
