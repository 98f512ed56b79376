package io.surety.operators.keyed.aggregate;

import io.surety.operators.Slice;

/**
 * Every group's state for one aggregate. A slide comes in pieces. Slides are removed in the order of adding, in the same
 * pieces.
 */
public interface Accumulator {
    /** Makes room for the groups below {@code groupLimit}. */
    void grow(int groupLimit);

    void add(long slide, GroupedValues readings);

    void remove(long slide, GroupedValues readings);

    /** Continues adds or removes that are too slow for one slice, and says whether more may follow. */
    default boolean digest(Slice slice) {
        return true;
    }

    /** Does what is still needed before groups are looked at, and says whether that is done. */
    default boolean catchUp(Slice slice) {
        return true;
    }

    boolean isEmpty(int group);

    /** The heap that {@link #grow} takes for each group. */
    int bytesPerGroup();

    /** About how much heap it takes beyond that. */
    default long growingBytes() {
        return 0;
    }

    /** The most that adding these could take at one stroke, where that can be far more than their own size. */
    default long suddenBytes(GroupedValues readings) {
        return 0;
    }

    default long heapBytes(int groupLimit) {
        return (long) bytesPerGroup() * groupLimit + growingBytes();
    }

    /** Adds the touched groups that may differ, in value or emptiness, from the last time this was called. */
    default void findChanged(GroupSet touched, GroupSet changed) {
        changed.addAll(touched);
    }
}
