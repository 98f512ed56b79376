package io.surety.control.catalog;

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
}
