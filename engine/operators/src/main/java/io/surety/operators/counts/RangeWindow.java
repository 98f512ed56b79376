package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The prefix counts of one value range over a sliding window. It moves either way, by adding and subtracting the
 * per-slide counts in the range's ring. A {@link MissingSlidesException} leaves it consistent, to be tried again.
 * It answers only where {@link #seek} last arrived, and not once a later seek has begun to move it.
 */
public final class RangeWindow {
    /** Version 1 is the same, but has no {@link PlaneLeaf}. */
    private static final int CHECKPOINT_VERSION = 2;

    // Work is counted in pairs, which take about 4 ns each.
    private static final long WORK_PER_SEEK = 750_000;
    private static final long WORK_PER_READ = 750;
    private static final long MAX_PAIRS_AHEAD = 4_000_000;

    /**
     * Totals for (after, through]. Each holds from its slide until the next one's; the first is for after + 1. Every
     * slide at which counts enter or leave has one, even if equal to the last, since ranks may have changed.
     */
    public record Totals(long after, long through, List<WindowTotal> changes) {}

    private final WindowedRing ring;
    private @Nullable CountTree tree;

    /** Its slide is where seek last arrived. */
    private WindowTotal total;

    // The tree and the total count exactly the ring's slides (low, high], also part-way through a seek.
    private long low;
    private long high;
    private long workLeft;
    private boolean damaged;
    private int lastCheckpointBytes;

    /**
     * Starts empty.
     *
     * @param origin slides up to this one count as empty, and are never read
     * @param ranks false if only totals are needed, which spares the tree
     */
    public RangeWindow(SlideLog ring, long origin, long windowSeconds, boolean ranks) {
        this.ring = new WindowedRing(ring, origin, windowSeconds);
        this.tree = ranks ? new CountTree() : null;
        this.total = WindowTotal.empty(origin);
        this.low = origin;
        this.high = origin;
    }

    /**
     * Does a few milliseconds of work towards the window that ends at {@code slide}, and says whether it is there.
     * Starts afresh where that is cheaper, or where the ring no longer holds the slides on the way.
     */
    public boolean seek(long slide) {
        boolean there = moveEdges(ring.after(slide), ring.through(slide));
        if (there) {
            total = total.at(slide);
        }
        return there;
    }

    /** Like {@link #seek}, for any run of slides. */
    boolean moveEdges(long targetLow, long targetHigh) {
        requireUndamaged();
        if (shouldStartAfresh(targetLow, targetHigh)) {
            if (tree != null && total.count() > 0) {
                tree = new CountTree();
            }
            total = WindowTotal.empty(total.slide());
            low = targetLow;
            high = targetLow;
        }
        workLeft = WORK_PER_SEEK;
        // Subtracting first keeps the tree within one window's size.
        while (workLeft > 0 && low < targetLow) {
            low = stepUp(low, targetLow, -1);
        }
        while (workLeft > 0 && high > targetHigh) {
            high = stepDown(high, targetHigh, -1);
        }
        while (workLeft > 0 && low > targetLow) {
            low = stepDown(low, targetLow, 1);
        }
        while (workLeft > 0 && high < targetHigh) {
            high = stepUp(high, targetHigh, 1);
        }
        return holdsJust(targetLow, targetHigh);
    }

    boolean holdsJust(long after, long through) {
        return low == after && high == through;
    }

    /** What lies between its edges, wherever those are. */
    WindowTotal counted() {
        return total;
    }

    /** Moving reads the slides to subtract; starting afresh reads the slides to keep. Both read those to add. */
    private boolean shouldStartAfresh(long targetLow, long targetHigh) {
        long keptLow = Math.max(low, targetLow);
        long keptHigh = Math.min(high, targetHigh);
        if (keptLow >= keptHigh) {
            return low != targetLow || high != targetHigh;
        }
        boolean canMove = ring.holds(low, keptLow) && ring.holds(keptHigh, high);
        if (canMove && (keptLow - low) + (high - keptHigh) <= keptHigh - keptLow) {
            return false;
        }
        if (!canMove) {
            ring.require(keptLow, keptHigh);
            return true;
        }
        return ring.holds(keptLow, keptHigh)
                && (hasFewerItems(keptLow, keptHigh, low, keptLow) || hasFewerItems(keptLow, keptHigh, keptHigh, high));
    }

    private boolean hasFewerItems(long after, long through, long otherAfter, long otherThrough) {
        long item = ring.log().nextItem(after);
        long otherItem = ring.log().nextItem(otherAfter);
        while (item <= through && otherItem <= otherThrough) {
            item = ring.log().nextItem(item);
            otherItem = ring.log().nextItem(otherItem);
        }
        return otherItem <= otherThrough;
    }

    /** Moves an edge up over one slide with counts at most, and returns where it stops. */
    private long stepUp(long edge, long target, int sign) {
        long item = ring.log().nextItem(edge);
        long stop = Math.min(item, target);
        ring.require(edge, stop);
        if (item == stop) {
            apply(item, sign);
        }
        return stop;
    }

    private long stepDown(long edge, long target, int sign) {
        long item = ring.log().previousItem(edge);
        long stop = item > target ? item - 1 : target;
        ring.require(stop, edge);
        if (item > target) {
            apply(item, sign);
        }
        return stop;
    }

    private void apply(long slide, int sign) {
        workLeft -= WORK_PER_READ;
        if (tree == null) {
            total = total.plus(ring.header(slide), sign);
            return;
        }
        CountsReader counts = ring.counts(slide);
        // Stays set if the slide is applied only in part.
        damaged = true;
        total = total.plus(counts.header(), sign);
        workLeft -= tree.apply(counts, sign);
        damaged = false;
    }

    /** About how much heap its tree takes. */
    public long heapBytes() {
        return tree == null ? 0 : tree.heapBytes();
    }

    public boolean keepsRanks() {
        return tree != null;
    }

    /** What the window holds where {@link #seek} arrived. */
    public WindowTotal total() {
        requireArrived();
        return total;
    }

    /**
     * Looks ahead from where {@link #seek} arrived, without moving, by one slide or more but not past {@code limit}.
     * Stops before a hole in the ring, and throws if that leaves no slide.
     */
    public Totals totals(long limit) {
        if (limit <= total().slide()) {
            throw new IllegalArgumentException("limit " + limit + " is not past slide " + total.slide());
        }
        return ring.totalsAfter(total, limit, tree == null ? Long.MAX_VALUE : MAX_PAIRS_AHEAD);
    }

    /** The value at a rank, from 1, within this range. */
    public long valueAtRank(long rank) {
        return arrivedTree().valueAtRank(rank);
    }

    /** The readings in this range that are at most {@code value}. */
    public long countAtMost(long value) {
        return arrivedTree().countAtMost(value);
    }

    /**
     * A view of the window that ends at a later slide, which leaves this one as it is. It lasts until this one moves.
     *
     * @param open the counts saved so far of the slides after this window's and up to {@code slide}, sliced to this
     *     range, in any order. A slide may have any number of items, such as one for each partition.
     */
    public WindowOverlay overlay(long slide, List<Span.Item> open) {
        return new WindowOverlay(this, ring, null, slide, open);
    }

    /** It starts with nothing counted. */
    public Lookahead lookahead(long slide) {
        return new Lookahead(this, ring, slide);
    }

    /** The state where {@link #seek} arrived. */
    public byte[] checkpoint() {
        ByteWriter out = new ByteWriter(lastCheckpointBytes + lastCheckpointBytes / 8 + 64);
        out.putByte(CHECKPOINT_VERSION).putBoolean(tree != null).putSigned(low).putSigned(high);
        total().write(out);
        if (tree != null) {
            tree.write(out);
        }
        lastCheckpointBytes = out.size();
        return out.toBytes();
    }

    /** The newest slide that a checkpoint has counted. */
    public static long slideOf(byte[] checkpoint) {
        ByteReader in = new ByteReader(checkpoint);
        // The version, whether it keeps ranks, and the window's two ends come first.
        in.skip(2);
        var _ = in.getSigned();
        var _ = in.getSigned();
        return WindowTotal.read(in).slide();
    }

    /** Takes the state from a checkpoint of the same ring, and returns its slide. A refused one changes nothing. */
    public long restore(byte[] checkpoint) {
        ByteReader in = new ByteReader(checkpoint);
        int version = in.getByte();
        if (version < 1 || version > CHECKPOINT_VERSION) {
            throw new MalformedBytesException("a checkpoint has format " + version + ", not " + CHECKPOINT_VERSION);
        }
        if (in.getBoolean() != (tree != null)) {
            throw new IllegalArgumentException("the checkpoint and the window differ in whether they keep ranks");
        }
        long savedLow = in.getSigned();
        long savedHigh = in.getSigned();
        WindowTotal savedTotal = WindowTotal.read(in);
        CountTree savedTree = tree == null ? null : CountTree.read(in);
        if (in.remaining() > 0 || (savedTree != null && savedTree.total() != savedTotal.count())) {
            throw new MalformedBytesException("a checkpoint's counts do not match its total");
        }
        low = savedLow;
        high = savedHigh;
        total = savedTotal;
        tree = savedTree;
        damaged = false;
        return total.slide();
    }

    CountTree arrivedTree() {
        requireArrived();
        return tree();
    }

    CountTree tree() {
        if (tree == null) {
            throw new IllegalStateException("this window keeps no ranks");
        }
        return tree;
    }

    private void requireArrived() {
        requireUndamaged();
        if (low != ring.after(total.slide()) || high != ring.through(total.slide())) {
            throw new IllegalStateException("the window is part-way through a seek");
        }
    }

    private void requireUndamaged() {
        if (damaged) {
            throw new IllegalStateException("the window's counts are damaged");
        }
    }
}
