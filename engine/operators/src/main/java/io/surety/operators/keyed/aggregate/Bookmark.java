package io.surety.operators.keyed.aggregate;

import io.surety.storage.block.Tiles;

/** How far a pass over the blocks has got. It goes a stretch of keys at a time, so no step is long in any fleet. */
public record Bookmark(long through, int tile) implements Comparable<Bookmark> {
    public static final int STRETCH_TILES = 64;

    public static Bookmark after(long slide) {
        return new Bookmark(slide, 0);
    }

    public static int stretchesFor(int idLimit) {
        return Math.max(1, Math.ceilDiv(idLimit, STRETCH_TILES * Tiles.KEYS));
    }

    /** Whether the slide that follows {@link #through} has been begun. */
    public boolean isPartway() {
        return tile > 0;
    }

    /** Where the pass stands once it has read its next stretch, which is of this slide. */
    public Bookmark next(long slide, int idLimit) {
        int nextTile = tile + STRETCH_TILES;
        return (long) nextTile * Tiles.KEYS < idLimit ? new Bookmark(slide - 1, nextTile) : after(slide);
    }

    /** This one, unless that is before the end of a slide. */
    public Bookmark atLeast(long slide) {
        return through < slide ? after(slide) : this;
    }

    @Override
    public int compareTo(Bookmark other) {
        return through == other.through ? Integer.compare(tile, other.tile) : Long.compare(through, other.through);
    }
}
