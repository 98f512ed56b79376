package io.surety.control.lineage;

import io.surety.platform.Disk;
import java.util.List;

/** An operator's word that a directory has gone back. It is a plain file at the top, which a node can move even if root made it. */
final class Seal {
    private static final String BROKEN = "seal.broken";

    /** 0.3.1 kept a folder of this name. */
    private static final String DISCARDED = "seal";

    private Seal() {}

    static boolean isBroken(Disk disk) {
        return disk.list("").contains(BROKEN);
    }

    static void mend(Disk disk) {
        List<String> names = disk.list("");
        if (names.contains(DISCARDED)) {
            disk.delete(DISCARDED);
        }
        if (names.contains(BROKEN)) {
            // Unlike a deletion, a move outlasts a loss of power.
            disk.move(BROKEN, DISCARDED);
            disk.delete(DISCARDED);
        }
    }
}
