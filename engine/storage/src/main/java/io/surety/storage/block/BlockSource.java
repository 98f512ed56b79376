package io.surety.storage.block;

import io.surety.protocol.StreamSchema;
import io.surety.storage.MissingSlidesException;

/**
 * A partition's closed slides, as operators see them, on the partition's loop. Reads throw
 * {@link MissingSlidesException} while a block awaits repair.
 */
public interface BlockSource {
    StreamSchema schema();

    KeyTable keys();

    /** The first closed slide past {@code after} that has readings, or Long.MAX_VALUE. Throws if a hole comes first. */
    long nextBlock(long after);

    /** The readings of a slide that has some. The newest few are cached. */
    Block read(long slide);

    /** How many readings a slide that has some holds. */
    default int sizeOf(long slide) {
        return read(slide).size();
    }

    /** A slide's tiles numbered [from, to), found without reading the rest. They hold until the next read or search. */
    default Tiles readTiles(long slide, int from, int to) {
        return read(slide).tiles(from, to);
    }
}
