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

    /**
     * The same readings, for a search that needs little of them. It reads from the disk as it is asked, so its methods may
     * throw too. It must be used at once, and is not cached.
     */
    Block peek(long slide);
}
