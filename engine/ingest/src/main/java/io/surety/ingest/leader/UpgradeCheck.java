package io.surety.ingest.leader;

import io.surety.consensus.Group;
import io.surety.ingest.log.Command;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds batches back until a majority has compared its keys with the leader's, once after an upgrade. An entry is committed when
 * it is on disk, so a leader that release 0.3.0 left with other keys would acknowledge batches that no one else applies.
 */
public final class UpgradeCheck {
    private record Waiting(Runnable resume, Consumer<Throwable> onFailure) {}

    private final Loop loop;
    private final Group<?> group;
    private final PartitionMachine machine;
    private final Proposer proposer;
    private final List<Waiting> waiting = new ArrayList<>();
    private long waitingBytes;

    public UpgradeCheck(Loop loop, Group<?> group, PartitionMachine machine, Proposer proposer) {
        this.loop = loop;
        this.group = group;
        this.machine = machine;
        this.proposer = proposer;
    }

    /** Stays true until the batches that wait have gone on, so that none overtakes them. */
    public boolean isDue() {
        return machine.isUnchecked() || !waiting.isEmpty();
    }

    /** Resumes a batch once the check has passed. If the check fails, the next batch begins another. */
    public void await(int bytes, Runnable resume, Consumer<Throwable> onFailure) {
        if (waitingBytes >= Intake.MAX_WAITING_BYTES || waiting.size() == Intake.MAX_WAITING_BATCHES) {
            onFailure.accept(new SuretyException(
                    ErrorCode.OVERLOADED, "partition " + machine.spec().partition() + " is comparing its replicas"));
            return;
        }
        waitingBytes += bytes;
        waiting.add(new Waiting(resume, onFailure));
        if (waiting.size() == 1) {
            // The first entry has an outcome at every replica, and the second tells them the leader's.
            commit(new Command.Sync(), () -> commit(new Command.Sync(), this::awaitMajority));
        }
    }

    private void awaitMajority() {
        loop.when(
                group.appliedByMajority(),
                _ -> commit(new Command.Agreed(), () -> end(batch -> batch.resume.run())),
                this::fail);
    }

    private void commit(Command command, Runnable next) {
        proposer.hurry(command, _ -> next.run(), this::fail);
    }

    private void fail(Throwable failure) {
        end(batch -> batch.onFailure.accept(failure));
    }

    private void end(Consumer<Waiting> outcome) {
        List<Waiting> batches = List.copyOf(waiting);
        waiting.clear();
        waitingBytes = 0;
        batches.forEach(outcome);
    }
}
