package io.surety.operators.keyed.index;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.Bookmark;
import io.surety.operators.keyed.aggregate.WindowReadings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Finds a window's readings between two values, a period at a time. It reads the blocks for whatever no layer holds, so
 * its answer never depends on the index. The window must stay as it is until a search is done.
 */
public final class Search {
    private static final int WORK_PER_RUN = 50;
    private static final int WORK_PER_ENTRY = 2;
    private static final int RECENT_ENTRIES_PER_WORK = 8;

    private record Lookup(Layer layer, RunCursor cursor, long low, long high) {}

    private final IndexReader reader;
    private final WindowReadings window;
    private final Finds finds;
    private final Queue<Lookup> lookups = new ArrayDeque<>();
    private final Entries scanned = new Entries();
    private ValueSet unindexed = ValueSet.of(0, -1);
    private Bookmark bookmark = Bookmark.after(0);
    private long low;
    private long high;
    private boolean upwards;
    private int nextView;
    private long stretchesRead;

    Search(IndexReader reader, WindowReadings window, Finds finds) {
        this.reader = reader;
        this.window = window;
        this.finds = finds;
    }

    /** If it is rising, the next search will start near {@code high}, and not near {@code low} */
    public void start(long low, long high, boolean rising) {
        this.low = low;
        this.high = high;
        unindexed = ValueSet.of(0, -1);
        upwards = rising;
        nextView = 0;
        lookups.clear();
        finds.within(window.after(), window.through());
    }

    /**
     * Works on, and says whether it is done.
     *
     * @throws DamagedIndexException after it has handed on an unknown part of the readings
     */
    public boolean advance(Slice slice) {
        List<PeriodView> views = reader.views();
        while (!slice.isOver()) {
            if (!lookups.isEmpty()) {
                look(lookups.remove(), views.get(nextView - 1));
                slice.spend(WORK_PER_RUN);
            } else if (!unindexed.isEmpty()) {
                scan(views.get(nextView - 1).period, slice);
            } else if (nextView == views.size()) {
                return true;
            } else if (beginAsBefore(views.get(nextView))) {
                nextView++;
            } else if (views.get(nextView).period.load(slice)) {
                begin(views.get(nextView), slice);
                nextView++;
            }
            slice.spend(WORK_PER_ENTRY * finds.takeWork());
        }
        return false;
    }

    /** How many stretches of blocks it has had to read since the last call. */
    public long takeStretchesRead() {
        long count = stretchesRead;
        stretchesRead = 0;
        return count;
    }

    /** Says whether the layer that last served a period will do again. */
    private boolean beginAsBefore(PeriodView view) {
        PeriodView.Cover cover = low > high ? null : view.coverOf(low, high, reader.losses());
        for (int run = 0; cover != null && run < cover.cursors().size(); run++) {
            lookups.add(new Lookup(cover.layer(), cover.cursors().get(run), low, high));
        }
        return cover != null;
    }

    private void begin(PeriodView view, Slice slice) {
        Period period = view.period;
        ValueSet rest = ValueSet.of(low, high);
        for (Layer layer : period.wholeLayers(window)) {
            ValueSet outside = rest.minus(layer.values);
            for (ValueSet.Range range : rest.minus(outside).ranges()) {
                // At once, since another task may turn these into a run before this one's next slice.
                slice.spend(layer.findRecent(range, finds, reader.workspace()) / RECENT_ENTRIES_PER_WORK);
                for (Run run : layer.runs) {
                    if (run.overlaps(range.low(), range.high())) {
                        lookups.add(new Lookup(layer, view.cursorOf(run), range.low(), range.high()));
                    }
                }
            }
            rest = outside;
            for (ValueSet.Range held : layer.values.ranges()) {
                if (held.low() <= low
                        && low <= high
                        && high <= held.high()
                        && layer.bookmark.through() == period.through) {
                    view.cover(layer, held);
                }
            }
        }
        unindexed = rest;
        bookmark = Bookmark.after(period.startIn(window));
    }

    private void look(Lookup lookup, PeriodView view) {
        try {
            lookup.cursor.find(lookup.low, lookup.high, upwards, finds, reader.workspace());
        } catch (DamagedIndexException damage) {
            view.period.drop(lookup.layer, damage);
            throw damage;
        }
    }

    private void scan(Period period, Slice slice) {
        long slide = window.nextBlock(bookmark.through());
        if (slide > period.endIn(window)) {
            unindexed = ValueSet.of(0, -1);
            return;
        }
        Workspace workspace = reader.workspace();
        Places places = new Places(slide, Places.BITS);
        bookmark = window.readByKey(slide, bookmark, slice, readings -> {
            for (ValueSet.Range range : unindexed.ranges()) {
                scanned.add(readings, range, 0, workspace);
                scanned.drain(places, finds);
            }
        });
        stretchesRead++;
    }
}
