package io.surety.operators.keyed;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.KeyTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Blocks that are as awkward as their contract allows: ids are recycled at once, and reads fail at random. */
final class SampleBlocks implements BlockSource, KeyTable {
    private final NavigableMap<Long, List<Sample>> slides;
    private final SplittableRandom random;
    private final double missingShare;
    private final NavigableMap<Long, int[]> idsBySlide = new TreeMap<>();
    private final List<Sample> keys = new ArrayList<>();
    private final List<Long> lastSlides = new ArrayList<>();
    private long closedThrough;
    private long floor;
    private long readingsRead;

    /** @param slides each sorted by load */
    SampleBlocks(NavigableMap<Long, List<Sample>> slides, long floor, SplittableRandom random, double missingShare) {
        this.slides = slides;
        this.random = random;
        this.missingShare = missingShare;
        this.floor = floor;
        closedThrough = floor;
    }

    void dropThrough(long slide) {
        floor = Math.max(floor, slide);
    }

    void closeThrough(long slide) {
        if (slide > closedThrough) {
            for (Map.Entry<Long, List<Sample>> entry :
                    slides.subMap(closedThrough, false, slide, true).entrySet()) {
                idsBySlide.put(
                        entry.getKey(),
                        entry.getValue().stream()
                                .mapToInt(sample -> idOf(sample, entry.getKey()))
                                .toArray());
            }
            closedThrough = slide;
        }
    }

    long readingsRead() {
        return readingsRead;
    }

    private int idOf(Sample sample, long slide) {
        int free = keys.size();
        for (int id = 0; id < keys.size(); id++) {
            if (keys.get(id).device() == sample.device() && keys.get(id).site().equals(sample.site())) {
                lastSlides.set(id, slide);
                return id;
            }
            free = lastSlides.get(id) <= floor ? id : free;
        }
        if (free == keys.size()) {
            keys.add(sample);
            lastSlides.add(slide);
        }
        keys.set(free, sample);
        lastSlides.set(free, slide);
        return free;
    }

    @Override
    public StreamSchema schema() {
        return Sample.SCHEMA;
    }

    @Override
    public KeyTable keys() {
        return this;
    }

    @Override
    public long nextBlock(long after) {
        check(after + 1);
        Long next = idsBySlide.higherKey(after);
        return next == null ? Long.MAX_VALUE : next;
    }

    @Override
    public Block read(long slide) {
        check(slide);
        ReadingBatch batch = new ReadingBatch(Sample.SCHEMA, 0);
        for (Sample sample : slides.get(slide)) {
            int row = batch.addRow();
            batch.longs(Sample.TIME)[row] = (slide - 1) * 1000 + Math.floorMod(sample.timeMs(), 1000);
            batch.longs(Sample.LOAD)[row] = sample.load();
            batch.longs(Sample.EXTRA)[row] = sample.extra();
        }
        readingsRead += batch.size();
        return Block.of(slide, batch, idsBySlide.get(slide));
    }

    private void check(long slide) {
        if (slide <= floor) {
            throw new AssertionError("slide " + slide + " is not past the floor " + floor);
        }
        if (random.nextDouble() < missingShare) {
            throw new MissingSlidesException("slide " + slide);
        }
    }

    @Override
    public int idLimit() {
        return keys.size();
    }

    @Override
    public long longPart(int id, int keyPosition) {
        return keys.get(id).device();
    }

    @Override
    public String stringPart(int id, int keyPosition) {
        return keys.get(id).site();
    }
}
