package io.surety.operators.keyed.index;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.Bookmark;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.aggregate.WindowReadings.Feeding;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of some slides: a sample of all their values, and layers for the values that thresholds have come near.
 * Tasks may stand at different slides, so each call names the window that it is for, and reads only that one's blocks.
 */
final class Period {
    private static final Logger LOG = LoggerFactory.getLogger(Period.class);
    private static final Bookmark SPOILT = Bookmark.after(Long.MIN_VALUE);
    private static final int WORK_PER_WRITTEN_ENTRY = 4;
    private static final int WORK_PER_DIRECTORY = 10_000;

    /** Senders are slowed down well before this, and what is left is for data that cannot be made again. */
    private static final long LEAST_FREE_BYTES = 64 << 20;

    final long after;
    final long through;

    private final IndexFile file;
    private final ValueIndex index;
    private final List<Layer> layers = new ArrayList<>();
    private Sample sample = new Sample();
    private Bookmark sampled;
    private long heapBytes;
    private boolean loaded = true;

    Period(long after, long through, IndexFile file, ValueIndex index) {
        this.after = after;
        this.through = through;
        this.file = file;
        this.index = index;
        sampled = Bookmark.after(after);
    }

    Sample sample() {
        return sample;
    }

    /** Rises whenever a layer of any period is dropped. */
    int losses() {
        return index.losses();
    }

    long startIn(WindowReadings window) {
        return Math.max(after, window.after());
    }

    long endIn(WindowReadings window) {
        return Math.min(through, window.through());
    }

    /** The layers that hold all of a window's part of this period. */
    List<Layer> wholeLayers(WindowReadings window) {
        long end = endIn(window);
        List<Layer> whole = new ArrayList<>(layers.size());
        for (Layer layer : layers) {
            long reached = layer.bookmark.through();
            if (serves(layer, window) && (reached >= end || window.nextBlock(reached) > end)) {
                whole.add(layer);
            }
        }
        return whole;
    }

    /** Those of some values that no layer holds, or will once it has caught up. */
    ValueSet lacking(ValueSet wanted, WindowReadings window) {
        ValueSet rest = wanted;
        for (Layer layer : layers) {
            rest = serves(layer, window) ? rest.minus(layer.values) : rest;
        }
        return rest;
    }

    /** Starts a layer, unless the disk is nearly full. */
    boolean addLayer(ValueSet values, WindowReadings window) {
        return file.freeBytes() >= 2 * LEAST_FREE_BYTES && layers.add(new Layer(values, startIn(window)));
    }

    void drop(Layer layer, DamagedIndexException damage) {
        if (layers.remove(layer)) {
            LOG.info("{}, so that part of the index will be made again", damage.getMessage());
            index.lostLayer();
        }
    }

    /** Reads the directories of runs that came from a checkpoint, and says whether that is done. */
    boolean load(Slice slice) {
        for (int i = layers.size() - 1; i >= 0 && !loaded; i--) {
            try {
                for (Run run : layers.get(i).runs) {
                    if (slice.isOver()) {
                        return false;
                    }
                    slice.spend(run.load() ? WORK_PER_DIRECTORY : 0);
                }
            } catch (DamagedIndexException damage) {
                drop(layers.get(i), damage);
            }
        }
        loaded = true;
        return true;
    }

    /**
     * Reads a stretch for the sample and the layers that are behind a window, and says whether any was. Those that have
     * got furthest go first, so that a new layer never holds up one that is in use.
     */
    boolean readNext(WindowReadings window, Slice slice) {
        long end = endIn(window);
        sampled = sampled.atLeast(startIn(window));
        for (Bookmark from = furthestBehind(window); from != null; from = furthestBehind(window)) {
            long slide = window.nextBlock(from.through());
            Feeding feeding = feed(slide, from, window, slice);
            feeding.finish(slide > end ? Bookmark.after(end) : window.readByKey(slide, from, slice, feeding));
            if (slide <= end) {
                return true;
            }
        }
        return false;
    }

    /** Takes a slide's next stretch into whatever stands at a bookmark. */
    Feeding feed(long slide, Bookmark from, WindowReadings window, Slice slice) {
        sampled = sampled.atLeast(startIn(window));
        boolean sampling = sampled.equals(from);
        List<Layer> fed = new ArrayList<>(layers);
        fed.removeIf(layer -> !layer.bookmark.equals(from));
        if (!fed.isEmpty() && file.freeBytes() < LEAST_FREE_BYTES) {
            layers.removeAll(fed);
            fed.clear();
            index.lostLayer();
        }
        return new Feeding() {
            @Override
            public void accept(GroupedValues readings) {
                if (sampling) {
                    sample.offer(readings);
                }
                for (Layer layer : fed) {
                    // If this task fails before the stretch is over, the layer must serve no other.
                    layer.bookmark = SPOILT;
                    long written =
                            layer.add(slide, window.idLimit(), readings, index.runEntries, file, index.workspace);
                    slice.spend(WORK_PER_WRITTEN_ENTRY * written);
                }
            }

            @Override
            public void finish(Bookmark next) {
                for (Layer layer : fed) {
                    long written = next.through() == through ? layer.finish(file, index.workspace) : 0;
                    slice.spend(WORK_PER_WRITTEN_ENTRY * written);
                    layer.bookmark = next;
                }
                sampled = sampling ? next : sampled;
                if (sampling && isOver()) {
                    sample.finish();
                }
                weigh();
            }
        };
    }

    private @Nullable Bookmark furthestBehind(WindowReadings window) {
        long end = endIn(window);
        Bookmark furthest = sampled.through() < end ? sampled : null;
        for (Layer layer : layers) {
            if (layer.bookmark.through() < end
                    && serves(layer, window)
                    && (furthest == null || layer.bookmark.compareTo(furthest) > 0)) {
                furthest = layer.bookmark;
            }
        }
        return furthest;
    }

    private boolean serves(Layer layer, WindowReadings window) {
        long start = startIn(window);
        return layer.after <= start && start <= layer.bookmark.through();
    }

    /** As of its last growth. */
    long heapBytes() {
        return heapBytes;
    }

    private void weigh() {
        long bytes = sample.heapBytes();
        for (Layer layer : layers) {
            bytes += layer.heapBytes();
        }
        index.periodGrew(bytes - heapBytes);
        heapBytes = bytes;
    }

    boolean isOver() {
        return sampled.through() == through;
    }

    /** Of a period that is over. */
    void write(ByteWriter out) {
        List<Layer> finished = layers.stream()
                .filter(layer -> layer.bookmark.through() == through)
                .toList();
        sample.write(out);
        out.putVarint(finished.size());
        finished.forEach(layer -> layer.write(out));
    }

    /** Takes what it lacks from a checkpoint. Each task's has the whole index, as it then was. */
    void restore(ByteReader in) {
        Sample saved = Sample.read(in);
        if (!isOver()) {
            sample = saved;
            sampled = Bookmark.after(through);
        }
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            Layer layer = Layer.read(in, file, through);
            if (layers.stream().noneMatch(own -> own.values.equals(layer.values) && own.after <= layer.after)) {
                layers.add(layer);
                loaded = false;
            }
        }
        weigh();
    }
}
