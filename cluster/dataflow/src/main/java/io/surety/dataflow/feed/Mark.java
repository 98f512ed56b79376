package io.surety.dataflow.feed;

/**
 * What the controller has committed about a family of feeds. Both only grow, unless a removal has lost slides.
 *
 * @param floor nothing needs the slides up to this one
 * @param safe slides up to this one are on more disks than may be lost, and are copied from a peer; later ones can still be computed
 */
public record Mark(long floor, long safe) {
    public Mark advance(long newFloor, long newSafe) {
        return new Mark(Math.max(floor, newFloor), Math.max(safe, newSafe));
    }

    /** This mark for a feed that ends at a slide. */
    public Mark upTo(long slide) {
        return new Mark(Math.min(floor, slide), Math.min(safe, slide));
    }
}
