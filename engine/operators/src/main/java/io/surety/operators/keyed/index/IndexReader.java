package io.surety.operators.keyed.index;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** One threshold's use of a shared index. Whichever reader first needs a part of the index builds it, for all. */
public final class IndexReader {
    private static final int RANKED_VALUES = 1024;
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private final ValueIndex index;
    private final WindowReadings window;
    private final List<PeriodView> views = new ArrayList<>();
    private long cursorBytes;

    IndexReader(ValueIndex index, WindowReadings window) {
        this.index = index;
        this.window = window;
        index.join(this);
        window.tap((slide, from, slice) -> {
            Period period = index.periodOf(slide);
            if (from.through() <= period.after && !from.isPartway()) {
                index.dropUnused();
            }
            return period.feed(slide, from.atLeast(period.after), window, slice);
        });
    }

    /** The sink takes the key id of each reading found, in an array that it may change */
    public Search newSearch(ObjIntConsumer<int[]> sink) {
        return new Search(this, window, new Finds(sink));
    }

    /** Samples the next stretch of the newest slides, and says whether there was one. */
    public boolean sampleNext(Slice slice) {
        List<PeriodView> all = views();
        return !all.isEmpty() && all.getLast().period.readNext(window, slice);
    }

    /** Takes a step towards an index of all that a pivot may soon cross, and says whether there was one to take. */
    public boolean extend(long pivot, Aim aim, Slice slice) {
        // The newest go first, since they will be of use for longest.
        for (PeriodView view : views().reversed()) {
            if (view.isSettled(pivot, aim, index.losses())) {
                continue;
            }
            Period period = view.period;
            if (!period.load(slice)
                    || period.readNext(window, slice)
                    || (view.review(pivot, aim, window) && period.readNext(window, slice))) {
                return true;
            }
            view.settle(window);
        }
        return false;
    }

    /** How the window's values lie, as far as they have been sampled. */
    public Ranking ranking() {
        List<Sample> samples =
                views().stream().map(view -> view.period.sample()).toList();
        double total = Math.max(1, samples.stream().mapToDouble(Sample::seen).sum());
        LongArrayList values = new LongArrayList();
        double phase = 0;
        for (Sample sample : samples) {
            Ranking ranking = sample.ranking();
            double step = Math.max(1, ranking.size() * total / RANKED_VALUES / (double) Math.max(1, sample.seen()));
            phase = (phase + GOLDEN_RATIO) % 1;
            for (double place = phase * step; place < ranking.size(); place += step) {
                values.add(ranking.get((int) place));
            }
        }
        return new Ranking(values.elements(), values.size());
    }

    public long heapBytes() {
        return index.sharedBytes() + cursorBytes;
    }

    int losses() {
        return index.losses();
    }

    /** Where the index's runs lie. They are not copied. */
    public void write(ByteWriter out) {
        ByteWriter catalog = new ByteWriter();
        index.write(catalog);
        out.putBytes(catalog.toBytes());
    }

    public void restore(ByteReader in) {
        index.restore(new ByteReader(in.getBytes()));
    }

    public void close() {
        index.leave(this);
    }

    long after() {
        return window.after();
    }

    Workspace workspace() {
        return index.workspace;
    }

    /** The periods in which the window has blocks, oldest first. */
    List<PeriodView> views() {
        boolean changed = false;
        while (!views.isEmpty() && views.getFirst().period.through <= window.after()) {
            cursorBytes -= views.removeFirst().heapBytes();
            changed = true;
        }
        long listed = views.isEmpty() ? window.after() : views.getLast().period.through;
        for (long slide = window.nextBlock(listed); slide <= window.through(); slide = window.nextBlock(listed)) {
            views.add(new PeriodView(index.periodOf(slide), bytes -> cursorBytes += bytes));
            listed = views.getLast().period.through;
        }
        if (changed) {
            index.dropUnused();
        }
        return views;
    }
}
