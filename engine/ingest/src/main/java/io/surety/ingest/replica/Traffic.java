package io.surety.ingest.replica;

import io.surety.ingest.Extract;
import io.surety.storage.block.Block;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.Tiles;
import java.util.HashMap;
import java.util.Map;

/**
 * What a partition's newest closed slides held, in readings a slide.
 *
 * @param heaviestKey those of the busiest value of the first key column, which no split can divide
 */
public record Traffic(long readings, long heaviestKey) {
    private static final int SLIDES = 4;
    private static final int SAMPLES_PER_SLIDE = 512;

    /** Estimates from a sample of each block. Those up to the floor may be gone. */
    public static Traffic of(BlockSource source, long floor, long closedThrough) {
        Map<Long, Long> byHash = new HashMap<>();
        long readings = 0;
        for (long slide = source.nextBlock(Math.max(floor, closedThrough - SLIDES));
                slide <= closedThrough;
                slide = source.nextBlock(slide)) {
            Block block = source.read(slide);
            readings += block.size();
            int stride = Math.ceilDiv(block.size(), SAMPLES_PER_SLIDE);
            Tiles tile = block.tiles();
            for (int before = 0, row = 0; tile.next(); before += tile.size()) {
                for (; row < before + tile.size(); row += stride) {
                    byHash.merge(
                            Extract.hashOf(source, tile.keyIds()[row - before]),
                            (long) Math.min(stride, block.size() - row),
                            Long::sum);
                }
            }
        }
        return new Traffic(readings / SLIDES, byHash.values().stream().reduce(0L, Math::max) / SLIDES);
    }

    /** What a split could take away from the busiest key. */
    public long separable() {
        return readings - heaviestKey;
    }
}
