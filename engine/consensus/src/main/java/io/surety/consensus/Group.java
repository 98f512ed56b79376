package io.surety.consensus;

import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One replica of a replicated state machine. Any loop may call it; futures complete on any loop. */
public interface Group<R> {
    /**
     * Completes once the command is forced to two disks and applied here. Fails with a retryable {@link SuretyException}
     * if this replica does not lead, is overloaded, or cannot tell what became of the command.
     */
    CompletableFuture<R> propose(byte[] command);

    /** The same, for a command that followers need not apply at once. They hear of its commit with the next append or beat. */
    default CompletableFuture<R> proposeQuietly(byte[] command) {
        return propose(command);
    }

    /**
     * Completes once enough followers for a majority have applied all that is committed now, and have found no {@link
     * ReplicatedMachine#flaw}. Fails with a retryable {@link SuretyException} unless this replica leads until then.
     */
    CompletableFuture<?> appliedByMajority();

    /** Whether this replica leads and has applied every earlier leader's commands. */
    boolean leads();

    GroupStatus status();

    /** Runs the listener on the machine's loop whenever {@link #leads} or the known leader changes. */
    void onLeaderChange(Runnable listener);

    /** While it leads, this replica moves the group's membership, and then its leadership, to those given. A learner
     * gets the log but no vote, and keeps a vote that it has already. */
    void steer(List<String> voters, List<String> learners, String preferredLeader);

    default void steer(List<String> voters, String preferredLeader) {
        steer(voters, List.of(), preferredLeader);
    }

    /**
     * A replica that is not fit to lead, as while it lacks history, still votes. It stands only where its log keeps the others
     * from winning, and then hands over to the first of them that has that log.
     */
    void setFitToLead(boolean fit);

    /** Takes a snapshot if a restart would have much to replay. It may never complete, so the caller must not wait for long. */
    default CompletableFuture<?> shortenLog() {
        return CompletableFuture.completedFuture(true);
    }

    /** Stops this replica and deletes what it stored. */
    void delete();
}
