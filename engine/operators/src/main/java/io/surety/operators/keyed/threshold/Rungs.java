package io.surety.operators.keyed.threshold;

import io.surety.operators.Slice;
import io.surety.operators.keyed.aggregate.Bookmark;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Fixed values at which each group's readings are counted too. The pivot can jump to one for the price of a copy, however
 * many readings lie between. New rungs are first counted from the blocks, oldest first, while the window moves on.
 */
final class Rungs {
    private final WindowReadings window;
    private final LongConsumer beforeGrowth;
    private final NavigableMap<Long, Tally> ready = new TreeMap<>();
    private final NavigableMap<Long, Tally> filling = new TreeMap<>();
    private Bookmark filled = Bookmark.after(0);
    private int groupLimit;

    Rungs(WindowReadings window, LongConsumer beforeGrowth) {
        this.window = window;
        this.beforeGrowth = beforeGrowth;
    }

    void grow(int newGroupLimit) {
        groupLimit = newGroupLimit;
        ready.values().forEach(tally -> tally.grow(groupLimit));
        filling.values().forEach(tally -> tally.grow(groupLimit));
    }

    int bytesPerGroup() {
        return (ready.size() + filling.size()) * Tally.BYTES_PER_GROUP;
    }

    long growingBytes() {
        long bytes = 0;
        for (Tally tally : ready.values()) {
            bytes += tally.extraBytes(groupLimit);
        }
        return bytes;
    }

    NavigableSet<Long> values() {
        return ready.navigableKeySet();
    }

    Tally at(long value) {
        return Objects.requireNonNull(ready.get(value));
    }

    boolean isFilling() {
        return !filling.isEmpty();
    }

    /** The window must not move while this holds. */
    boolean isPartway() {
        return filled.isPartway();
    }

    void add(GroupedValues readings) {
        count(ready, readings, 1);
    }

    void remove(long slide, GroupedValues readings) {
        count(ready, readings, -1);
        if (slide <= filled.through()) {
            count(filling, readings, -1);
        }
    }

    /** Drops the others, and starts on those that are new. None may be filling. */
    void keep(Set<Long> wanted) {
        ready.keySet().retainAll(wanted);
        beforeGrowth.accept((long) (wanted.size() - ready.size()) * Tally.BYTES_PER_GROUP * groupLimit);
        for (long value : wanted) {
            if (!ready.containsKey(value)) {
                filling.put(value, newTally());
            }
        }
        filled = Bookmark.after(window.after());
    }

    /** Counts another stretch for the new rungs, and says whether there was one. */
    boolean fillNext(Slice slice) {
        if (filling.isEmpty()) {
            return false;
        }
        long slide = window.nextBlock(filled.through());
        if (slide > window.through()) {
            ready.putAll(filling);
            filling.clear();
            return false;
        }
        filled = window.read(slide, filled, slice, readings -> count(filling, readings, 1));
        return true;
    }

    void write(ByteWriter out) {
        out.putVarint(ready.size());
        ready.forEach((value, tally) -> tally.write(out.putSigned(value)));
    }

    void restore(ByteReader in) {
        int count = in.getCount(RungPlan.MOST_RUNGS);
        beforeGrowth.accept((long) count * Tally.BYTES_PER_GROUP * groupLimit);
        for (int i = 0; i < count; i++) {
            Tally tally = newTally();
            ready.put(in.getSigned(), tally);
            tally.restore(in);
        }
    }

    private Tally newTally() {
        Tally tally = new Tally();
        tally.grow(groupLimit);
        return tally;
    }

    private static void count(NavigableMap<Long, Tally> rungs, GroupedValues readings, int delta) {
        rungs.forEach((value, tally) -> tally.count(readings, value, delta));
    }
}
