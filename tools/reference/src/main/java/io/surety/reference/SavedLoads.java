package io.surety.reference;

/**
 * The saved readings of a fleet that is too large to hold: at most one for each plug and second. Plugs are numbered
 * from 0, home by home. Many threads ask for the same readings, repeatedly and in any order.
 */
public interface SavedLoads {
    /** In place of a load: nothing is saved for that plug and second. */
    int NONE = -1;

    int homeCount();

    /** The first plug of a home, or the plug count for the home after the last. */
    int firstPlug(int home);

    /** No second before this one has a reading. */
    long firstSecond();

    /** Loads lie between 0 and this. The checker keeps tables of that length. */
    int maxLoad();

    /** Writes the loads of plugs [fromPlug, toPlug) to the start of {@code into}. */
    void loads(long second, int fromPlug, int toPlug, int[] into);
}
