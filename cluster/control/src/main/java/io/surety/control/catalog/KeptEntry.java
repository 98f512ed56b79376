package io.surety.control.catalog;

import io.surety.control.catalog.placement.Placer;

/**
 * The group that keeps refused messages. A cluster has none until it must keep one.
 *
 * @param version the control state's version that created it
 */
public record KeptEntry(long version, Placement placement) {
    /** The name of the group, and of its {@link Part}. */
    public static final String NAME = "kept";

    SideGroup group() {
        return new SideGroup(NAME, version, placement);
    }

    public static void create(Draft draft) {
        if (draft.map().kept() == null) {
            draft.put(new KeptEntry(
                    draft.version(), Placer.spread(draft, Part.Kind.CONTROL, 1).getFirst()));
            draft.record("placed the kept messages", "a message was refused");
        }
    }
}
