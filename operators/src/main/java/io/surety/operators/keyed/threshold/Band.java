package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.GroupedValues;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The window's readings in one range of values, as adjoining cells that split as they fill. Never without a cell. */
final class Band {
    private final List<Cell> cells = new ArrayList<>();
    // The cells' highs again, so that a search touches no cell.
    private final LongArrayList highs = new LongArrayList();

    /** Starts with no readings. */
    Band(long low, long high) {
        replace(0, 0, List.of(new PostingCell(low, high)));
    }

    long low() {
        return cells.getFirst().low;
    }

    long high() {
        return cells.getLast().high;
    }

    boolean covers(long value) {
        return value >= low() && value <= high();
    }

    int cellCount() {
        return cells.size();
    }

    /** Adds those of the newest slide's readings that lie in this band. */
    void add(GroupedValues readings, int maxPostings, int groupLimit) {
        forEachRun(readings, (index, from, to) -> {
            cells.get(index).add(readings, from, to, groupLimit);
            splitWhileOverfull(index, maxPostings, groupLimit);
        });
    }

    /** Removes those of the oldest slide's readings that lie in this band. */
    void remove(GroupedValues readings) {
        forEachRun(readings, (index, from, to) -> cells.get(index).remove(readings, from, to));
    }

    /** Applies a move within this band, and returns the work. */
    long cross(Move move, Sides sides) {
        long work = 0;
        for (int i = indexOf(move.low()), last = indexOf(move.high()); i <= last; i++) {
            work += cells.get(i).cross(move, sides);
        }
        return work;
    }

    /** Takes the cells of a band that adjoins this one. */
    void join(Band other) {
        int at = other.low() > high() ? cells.size() : 0;
        replace(at, at, other.cells);
    }

    long heapBytes() {
        long bytes = 0;
        for (Cell cell : cells) {
            bytes += cell.memoryBytes();
        }
        return bytes;
    }

    /** The memory of the cells past the one nearest to {@code centre}, upwards for 1 and downwards for -1. */
    long bytesBeyond(long centre, int direction) {
        long bytes = 0;
        for (int i = indexOf(centre) + direction; i >= 0 && i < cells.size(); i += direction) {
            bytes += cells.get(i).memoryBytes();
        }
        return bytes;
    }

    /**
     * Drops the cells in one direction past the first that exceeds {@code maxBytes}. Keeping that one means that a
     * trimmed side is never short, however large a cell is, so the two sides cannot take turns to be loaded for ever.
     */
    void trim(long centre, int direction, long maxBytes) {
        long bytes = 0;
        for (int i = indexOf(centre) + direction; i >= 0 && i < cells.size(); i += direction) {
            bytes += cells.get(i).memoryBytes();
            if (bytes > maxBytes) {
                replace(direction > 0 ? i + 1 : 0, direction > 0 ? cells.size() : i, List.of());
                return;
            }
        }
    }

    /** Replaces each run of empty cells by one. Others cannot merge, since their postings do not name their slides. */
    void mergeEmptyCells() {
        List<Cell> merged = new ArrayList<>(cells.size());
        for (Cell cell : cells) {
            if (cell.isEmpty()) {
                boolean joins = !merged.isEmpty() && merged.getLast().isEmpty();
                merged.add(new PostingCell(joins ? merged.removeLast().low : cell.low, cell.high));
            } else {
                merged.add(cell);
            }
        }
        replace(0, cells.size(), merged);
    }

    private void replace(int from, int to, List<Cell> with) {
        cells.subList(from, to).clear();
        cells.addAll(from, with);
        long[] newHighs = new long[with.size()];
        Arrays.setAll(newHighs, i -> with.get(i).high);
        highs.removeElements(from, to);
        highs.addElements(from, newHighs);
    }

    /** Takes readings[from, to), which all lie in the cell at {@code index}. */
    private interface RunConsumer {
        void accept(int index, int from, int to);
    }

    private void forEachRun(GroupedValues readings, RunConsumer consumer) {
        long low = low();
        long high = high();
        boolean sorted = readings.sorted();
        int from = sorted && low > Long.MIN_VALUE ? readings.firstAbove(low - 1) : 0;
        int end = sorted ? readings.firstAbove(high) : readings.size();
        int index = 0;
        while (from < end) {
            long value = readings.valueAt(from);
            int to = from + 1;
            if (value >= low && value <= high) {
                index = sorted ? indexFrom(index, value) : indexOf(value);
                Cell cell = cells.get(index);
                if (sorted && cell instanceof TieCell) {
                    to = readings.firstAbove(value);
                }
                while (to < end && cell.covers(readings.valueAt(to))) {
                    to++;
                }
                consumer.accept(index, from, to);
            }
            from = to;
        }
    }

    private void splitWhileOverfull(int index, int maxPostings, int groupLimit) {
        for (int at = index, last = index; at <= last; ) {
            if (cells.get(at) instanceof PostingCell cell && cell.isOverfull(maxPostings, groupLimit)) {
                List<Cell> parts = cell.split(groupLimit);
                replace(at, at + 1, parts);
                last += parts.size() - 1;
            } else {
                at++;
            }
        }
    }

    /** The cell nearest to a value. */
    private int indexOf(long value) {
        return search(0, cells.size() - 1, value);
    }

    /** Gallops, since the next of a sorted block's values usually lies in one of the next few cells. */
    private int indexFrom(int start, long value) {
        int from = start;
        int to = start;
        for (int step = 1; highs.getLong(to) < value; step *= 2) {
            from = to + 1;
            to = Math.min(to + step, cells.size() - 1);
        }
        return search(from, to, value);
    }

    private int search(int first, int last, long value) {
        int from = first;
        int to = last;
        while (from < to) {
            int middle = (from + to) >>> 1;
            if (highs.getLong(middle) < value) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }
}
