package io.surety.text;

import java.util.BitSet;

/**
 * What a stream finds in a message.
 *
 * @param needTime the rows whose time is still to be set
 */
public record MessageRows(Chunk chunk, BitSet needTime) {
    /** With the same rows, of which more may be invalid. */
    public MessageRows keeping(Chunk judged) {
        if (judged.invalid().size() == chunk.invalid().size()) {
            return this;
        }
        BitSet timeless = (BitSet) needTime.clone();
        judged.invalid().forEach(run -> timeless.clear(run.first()));
        return new MessageRows(judged, timeless);
    }
}
