package io.surety.mesh;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * When this node was last in touch with each member, itself or through a chain of answered pings. What is passed on is
 * an age, rounded up and counted back from when the ping was sent. So it needs no common clock, and going round in
 * circles never makes it fresher.
 */
final class Hearsay {
    static final long NEVER = Long.MIN_VALUE / 2;

    private static final int AGE_UNIT_MS = 8;
    private static final int TOO_OLD = 0xFF;

    private final String self;
    private final Roster roster;
    private final long[] heardAtMs;
    private final long[] vouchedAtMs;
    private final boolean[] firstHandOnly;

    /** The members that had yet to join when they were last heard of. */
    private final BitSet starting = new BitSet();

    Hearsay(String self, Roster roster) {
        this.self = self;
        this.roster = roster;
        this.heardAtMs = new long[roster.size()];
        this.firstHandOnly = new boolean[roster.size()];
        Arrays.fill(heardAtMs, NEVER);
        this.vouchedAtMs = heardAtMs.clone();
        acceptOnlyFirstHand(List.of());
    }

    /** What is known of those that are still members. */
    Hearsay carriedOverTo(Roster next) {
        Hearsay carried = new Hearsay(self, next);
        for (int number = 0; number < roster.size(); number++) {
            int there = next.numberOf(roster.ids().get(number));
            if (there >= 0) {
                carried.heardAtMs[there] = heardAtMs[number];
                carried.vouchedAtMs[there] = vouchedAtMs[number];
                carried.starting.set(there, starting.get(number));
            }
        }
        return carried;
    }

    Roster roster() {
        return roster;
    }

    long heardAtMs(int number) {
        return heardAtMs[number];
    }

    /** Nobody can vouch for a member that this node pings itself. Replaces the last such list. */
    void acceptOnlyFirstHand(Iterable<String> nodes) {
        Arrays.fill(firstHandOnly, false);
        nodes.forEach(this::acceptOnlyFirstHand);
        acceptOnlyFirstHand(self);
    }

    /** Notes a member's own answer. */
    void note(String node, long askedAtMs, boolean joined) {
        int number = roster.numberOf(node);
        if (number >= 0) {
            hear(number, askedAtMs, joined);
        }
    }

    /** A byte for each member. */
    byte[] ages(long nowMs) {
        byte[] ages = new byte[heardAtMs.length];
        for (int number = 0; number < ages.length; number++) {
            ages[number] = (byte) Math.min(TOO_OLD, (nowMs - heardAtMs[number] + AGE_UNIT_MS - 1) / AGE_UNIT_MS);
        }
        return ages;
    }

    /** A bit for each member. Nearly always there are no bytes. */
    byte[] starting() {
        return starting.toByteArray();
    }

    /** Notes the ages with which a member answered, in the order of its own roster. */
    void note(Roster theirs, byte[] ages, BitSet theirStarting, long askedAtMs) {
        boolean sameRoster = theirs.fingerprint() == roster.fingerprint();
        for (int index = 0; index < ages.length; index++) {
            int number = sameRoster ? index : roster.numberOf(theirs.ids().get(index));
            long age = Byte.toUnsignedInt(ages[index]);
            if (age != TOO_OLD && number >= 0) {
                vouchedAtMs[number] = Math.max(vouchedAtMs[number], askedAtMs - age * AGE_UNIT_MS);
                if (!firstHandOnly[number]) {
                    hear(number, askedAtMs - age * AGE_UNIT_MS, !theirStarting.get(index));
                }
            }
        }
    }

    /** Whether others have heard of a member since some time, and more than {@code marginMs} after this node did. */
    boolean answersOnlyOthers(String member, long marginMs, long sinceMs) {
        int number = roster.numberOf(member);
        return vouchedAtMs[number] > Math.max(sinceMs, heardAtMs[number] + marginMs);
    }

    boolean vouchedSince(String member, long sinceMs) {
        return vouchedAtMs[roster.numberOf(member)] >= sinceMs;
    }

    int others() {
        return roster.numberOf(self) < 0 ? roster.size() : roster.size() - 1;
    }

    /** The latest time since which so many others have been heard of that they make a majority with this node. */
    long majorityHeardAtMs() {
        return majorityOf(heardAtMs.clone());
    }

    /** The same, of members that had joined. */
    long joinedMajorityHeardAtMs() {
        long[] timesMs = heardAtMs.clone();
        starting.stream().forEach(number -> timesMs[number] = NEVER);
        return majorityOf(timesMs);
    }

    private long majorityOf(long[] timesMs) {
        Arrays.sort(timesMs);
        return others() == 0 ? NEVER : timesMs[timesMs.length - (others() + 1) / 2];
    }

    private void hear(int number, long atMs, boolean joined) {
        if (atMs > heardAtMs[number]) {
            heardAtMs[number] = atMs;
            starting.set(number, !joined);
        }
    }

    private void acceptOnlyFirstHand(String node) {
        int number = roster.numberOf(node);
        if (number >= 0) {
            firstHandOnly[number] = true;
        }
    }
}
