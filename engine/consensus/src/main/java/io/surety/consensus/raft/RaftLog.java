package io.surety.consensus.raft;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a group's log that is in memory. Only the {@link RaftCore} adds to it. Committed commands are kept for
 * seconds and seldom read, so they are moved to a shelf, and their arrays die before the collector has to copy them.
 */
public final class RaftLog {
    private static final int LEAST_SHELVED_BYTES = 128;

    private final Shelf shelf;
    private final List<Entry> entries;
    private Position base;

    RaftLog(Position base, List<Entry> entries, Pages pages) {
        this.shelf = new Shelf(pages);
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

    /** A committed command may be {@link Entry.Shelved}. */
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
        List<Entry> found = new ArrayList<>(end - start);
        for (Entry entry : entries.subList(start, end)) {
            found.add(
                    entry.content() instanceof Entry.Shelved(long at, int length)
                            ? new Entry(entry.position(), new Entry.Command(shelf.copy(at, length)))
                            : entry);
        }
        return found;
    }

    /** Drops entries up to an index, which a snapshot must cover. */
    public void trim(long index) {
        if (index > base.index()) {
            Position next = entry(index).position();
            List<Entry> dropped = entries.subList(0, countThrough(index));
            for (Entry entry : dropped) {
                if (entry.content() instanceof Entry.Shelved(long start, int length)) {
                    shelf.dropBefore(start + length);
                }
            }
            dropped.clear();
            base = next;
        }
    }

    public boolean holds(Position position) {
        return positionOrStart(position.index()).equals(position);
    }

    void add(Entry entry) {
        entries.add(entry);
    }

    /** Called in order, for entries that are committed and so are never cut. */
    void shelve(Entry entry) {
        if (entry.content() instanceof Entry.Command(byte[] bytes) && bytes.length >= LEAST_SHELVED_BYTES) {
            Entry.Shelved shelved = new Entry.Shelved(shelf.add(bytes), bytes.length);
            entries.set(countThrough(entry.index()) - 1, new Entry(entry.position(), shelved));
        }
    }

    void cutAfter(long index) {
        entries.subList(countThrough(index), entries.size()).clear();
    }

    void restartAt(Position position) {
        entries.clear();
        shelf.dropBefore(Long.MAX_VALUE);
        base = position;
    }

    private int countThrough(long index) {
        return Math.toIntExact(index - base.index());
    }
}
