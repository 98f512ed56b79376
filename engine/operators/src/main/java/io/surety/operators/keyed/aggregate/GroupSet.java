package io.surety.operators.keyed.aggregate;

import io.surety.storage.HeapSize;
import java.util.Arrays;

/** Groups that need another look. It may hold more than were added, where looking at all is cheaper than tracking. */
public final class GroupSet {
    public static final int END = Integer.MAX_VALUE;

    /** Tracking a reading costs about as much as looking at this many groups. */
    private static final int GROUPS_PER_READING = 4;

    private long[] words = {};
    private int tracked;
    private int groupLimit;
    private boolean everything;

    public void grow(int newGroupLimit) {
        if (newGroupLimit > groupLimit) {
            groupLimit = newGroupLimit;
            words = Arrays.copyOf(words, Math.ceilDiv(groupLimit, Long.SIZE));
        }
    }

    public void add(int group) {
        addWord(group >>> 6, 1L << group);
    }

    /** Adds the marked ones of 64 groups. */
    public void addWord(int word, long marks) {
        tracked += Long.bitCount(marks & ~words[word]);
        words[word] |= marks;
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
        for (int word = 0; !everything && other.tracked > 0 && word < other.words.length; word++) {
            addWord(word, other.words[word]);
        }
    }

    public void addEverything() {
        everything = true;
    }

    public boolean hasEverything() {
        return everything;
    }

    /** The lowest of its groups from this one on, or {@link #END}. */
    public int next(int from) {
        if (from >= groupLimit || (!everything && tracked == 0)) {
            return END;
        }
        int word = from >>> 6;
        long marks = (everything ? -1 : words[word]) & (-1L << from);
        while (marks == 0 && ++word < words.length) {
            marks = words[word];
        }
        return marks == 0 ? END : word * Long.SIZE + Long.numberOfTrailingZeros(marks);
    }

    /** Fills an array with its groups from this one on, as far as there are any, and returns how many those were. */
    public int list(int from, int[] groups) {
        int count = 0;
        for (int group = next(from); group != END && count < groups.length; group = next((group | 63) + 1)) {
            long marks = (everything ? -1 : words[group >>> 6]) & (-1L << group);
            int most = Math.min(groups.length, everything ? count + groupLimit - group : Integer.MAX_VALUE);
            for (; marks != 0 && count < most; marks &= marks - 1) {
                groups[count++] = (group & -Long.SIZE) + Long.numberOfTrailingZeros(marks);
            }
        }
        return count;
    }

    public void clear() {
        if (tracked > 0) {
            Arrays.fill(words, 0);
        }
        tracked = 0;
        everything = false;
    }

    public long heapBytes() {
        return HeapSize.of(words);
    }
}
