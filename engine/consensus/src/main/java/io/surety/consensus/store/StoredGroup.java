package io.surety.consensus.store;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.model.Vote;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What start-up found for a group: a snapshot, if any, and the entries that chain onto it without a gap. */
public final class StoredGroup {
    private final @Nullable Snapshot snapshot;
    private final boolean snapshotDamaged;
    private final Position base;
    private final List<Entry> entries = new ArrayList<>();
    private Vote vote = Vote.NONE;
    private boolean endsAfterGap;

    StoredGroup(@Nullable Snapshot snapshot, boolean snapshotDamaged) {
        this.snapshot = snapshot;
        this.snapshotDamaged = snapshotDamaged;
        this.base = snapshot == null ? Position.START : snapshot.position();
    }

    public static StoredGroup empty() {
        return new StoredGroup(null, false);
    }

    public @Nullable Snapshot snapshot() {
        return snapshot;
    }

    public List<Entry> entries() {
        return entries;
    }

    /** A snapshot can outlive the record of its term. */
    public Vote vote() {
        return vote.term() >= last().term() ? vote : new Vote(last().term(), null);
    }

    /** Whether something that was once stored is known to be missing. */
    public boolean damaged() {
        return snapshotDamaged || endsAfterGap;
    }

    /** Whether entries are among that. A log that runs from the first one lacks none for want of its snapshot. */
    public boolean lacksEntries() {
        return endsAfterGap || (snapshotDamaged && entries.isEmpty());
    }

    long snapshotIndex() {
        return base.index();
    }

    void replayVote(Vote replayed) {
        vote = replayed;
    }

    void replayEntry(int previousTerm, Entry entry) {
        while (!entries.isEmpty() && entries.getLast().index() >= entry.index()) {
            entries.removeLast();
        }
        boolean chains = last().equals(new Position(previousTerm, entry.index() - 1));
        if (chains) {
            entries.add(entry);
        }
        endsAfterGap = !chains && entry.index() > base.index();
    }

    /** The latest that the log names. Only a snapshot names the founders, so there may be none. */
    public Members members() {
        for (Entry entry : entries.reversed()) {
            if (entry.content() instanceof Members latest) {
                return latest;
            }
        }
        return snapshot == null ? Members.founders(List.of()) : snapshot.members();
    }

    public Position last() {
        return entries.isEmpty() ? base : entries.getLast().position();
    }
}
