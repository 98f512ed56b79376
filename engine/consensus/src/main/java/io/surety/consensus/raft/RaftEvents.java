package io.surety.consensus.raft;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Vote;

/** What the Raft core decides. These are called in the middle of its work, so they may read it but not change it. */
public interface RaftEvents {
    void voted(Vote vote);

    /** The entry replaces any at the same index and after it. */
    void appended(int previousTerm, Entry entry);

    void committed(Entry entry);
}
