package io.surety.consensus.raft;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Vote;

/** What the Raft core decides. These are called in the middle of its work, so they may read it but not change it. */
public interface RaftEvents {
    /** The message may promise something that is not durable yet. */
    void send(String to, Message message);

    void voted(Vote vote);

    /** The entry replaces any at the same index and after it. */
    void appended(int previousTerm, Entry entry);

    void committed(Entry entry);

    /** The follower needs entries that are no longer in memory. It gets none until {@link RaftCore#rewind}. */
    void needsSnapshot(String follower);
}
