package io.surety.consensus.raft;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import java.util.ArrayList;
import java.util.List;

/** The part of a group's log that is in memory. Only the {@link RaftCore} adds to it. */
public final class RaftLog {
    private final List<Entry> entries;
    private Position base;

    RaftLog(Position base, List<Entry> entries) {
        this.base = base;
        this.entries = new ArrayList<>(entries);
    }

    /** Entries up to here are no longer in memory. */
    public long trimmedIndex() {
        return base.index();
    }

    public Position last() {
        return entries.isEmpty() ? base : entries.getLast().position();
    }

    /** The position at an index, or the start of the log if that is not known. */
    public Position positionOrStart(long index) {
        if (index < base.index() || index > last().index()) {
            return Position.START;
        }
        return index == base.index() ? base : entry(index).position();
    }

    public Entry entry(long index) {
        return entries.get(countThrough(index) - 1);
    }

    /** The entries that follow an index, as far as they fit, but at least one if there is any. */
    public List<Entry> after(long index, int maxBytes) {
        int start = countThrough(index);
        int end = start;
        for (long bytes = 0; end < entries.size(); end++) {
            bytes += entries.get(end).sizeBytes();
            if (bytes > maxBytes && end > start) {
                break;
            }
        }
        return List.copyOf(entries.subList(start, end));
    }

    /** Drops entries up to an index, which a snapshot must cover. */
    public void trim(long index) {
        if (index > base.index()) {
            Position next = entry(index).position();
            entries.subList(0, countThrough(index)).clear();
            base = next;
        }
    }

    public boolean holds(Position position) {
        return positionOrStart(position.index()).equals(position);
    }

    void add(Entry entry) {
        entries.add(entry);
    }

    void cutAfter(long index) {
        entries.subList(countThrough(index), entries.size()).clear();
    }

    void restartAt(Position position) {
        entries.clear();
        base = position;
    }

    private int countThrough(long index) {
        return Math.toIntExact(index - base.index());
    }
}
