package io.surety.operators.keyed.aggregate;

import java.util.Arrays;

/** Groups that need another look. It may hold more than were added, where looking at all is cheaper than tracking. */
public final class GroupSet {
    public static final int BYTES_PER_GROUP = 1 + Integer.BYTES;

    /** Tracking a reading costs about as much as looking at this many groups. */
    private static final int GROUPS_PER_READING = 4;

    private boolean[] member = new boolean[0];
    private int[] members = new int[0];
    private int tracked;
    private int groupLimit;
    private boolean everything;

    public void grow(int newGroupLimit) {
        if (newGroupLimit > groupLimit) {
            groupLimit = newGroupLimit;
            member = Arrays.copyOf(member, groupLimit);
            members = Arrays.copyOf(members, groupLimit);
        }
    }

    public void add(int group) {
        if (!everything && !member[group]) {
            member[group] = true;
            members[tracked++] = group;
        }
    }

    /** Gives up tracking if so many more would make that dearer than looking at all. */
    public void expect(long count) {
        everything |= tracked + count >= groupLimit / GROUPS_PER_READING;
    }

    public void addAll(int[] groups, int count) {
        expect(count);
        for (int i = 0; i < count && !everything; i++) {
            add(groups[i]);
        }
    }

    public void addAll(GroupSet other) {
        everything |= other.everything;
        addAll(other.members, other.tracked);
    }

    public void addEverything() {
        everything = true;
    }

    public int size() {
        return everything ? groupLimit : tracked;
    }

    public int get(int index) {
        return everything ? index : members[index];
    }

    public void clear() {
        for (int i = 0; i < tracked; i++) {
            member[members[i]] = false;
        }
        tracked = 0;
        everything = false;
    }
}
