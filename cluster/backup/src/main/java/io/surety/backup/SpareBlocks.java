package io.surety.backup;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Resumption;
import io.surety.control.removal.MapFile;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.Arrays;

/** Fills the holes in one copy of a partition's blocks from another. */
final class SpareBlocks {
    private static final int READ_BYTES = 4 << 20;

    private SpareBlocks() {}

    /**
     * Whether two directories cannot have closed a slide differently. A history is given up only by a removal, or when the
     * control group starts again.
     */
    static boolean shareAHistory(Salvage.Copy one, Salvage.Copy other) {
        ControlState ours = MapFile.storedOn(one.disk());
        ControlState theirs = MapFile.storedOn(other.disk());
        return ours != null
                && theirs != null
                && ours.map().removed().equals(theirs.map().removed())
                && Resumption.lastOf(ours.map().resumptions())
                        .equals(Resumption.lastOf(theirs.map().resumptions()));
    }

    /** Adds what is missing of (after, through], unless the two differ in a block. Their key ids may then differ too. */
    static void fill(SlideLog blocks, SlideLog spare, long after, long through) {
        if (contradicts(blocks, spare, after, through) || contradicts(spare, blocks, after, through)) {
            return;
        }
        for (long slide = spare.holeEnd(blocks.heldThrough(after)); slide < through; ) {
            Span span = spare.read(slide, through, READ_BYTES);
            blocks.append(span);
            slide = spare.holeEnd(blocks.heldThrough(span.through()));
        }
    }

    private static boolean contradicts(SlideLog one, SlideLog other, long after, long through) {
        for (long slide = one.nextItem(after); slide <= through; slide = one.nextItem(slide)) {
            if (other.heldThrough(slide - 1) >= slide && !Arrays.equals(one.get(slide), other.get(slide))) {
                return true;
            }
        }
        return false;
    }
}
