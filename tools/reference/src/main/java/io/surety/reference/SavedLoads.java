package io.surety.reference;

/**
 * The saved readings of a fleet that is too large to hold. Plugs are numbered from 0, home by home. Many threads ask
 * for the same readings, repeatedly and in any order.
 */
public interface SavedLoads {
    /** Is given one reading at a time. */
    @FunctionalInterface
    interface Visitor {
        void visit(int plug, int load);
    }

    int homeCount();

    /** The first plug of a home, or the plug count for the home after the last. */
    int firstPlug(int home);

    /** No second before this one has a reading. */
    long firstSecond();

    /** Loads lie between 0 and this. The checker keeps tables of that length. */
    int maxLoad();

    /** Every reading that plugs [fromPlug, toPlug) have in that second. */
    void visit(long second, int fromPlug, int toPlug, Visitor visitor);
}
