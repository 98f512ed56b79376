package io.surety.ingest;

import io.surety.consensus.Group;
import io.surety.consensus.GroupStatus;
import io.surety.consensus.ReplicatedMachine;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A group of one, which commits each proposal a moment later and keeps its log for tests to replay. */
final class FakeGroup implements Group<Object> {
    static final int COMMIT_MS = 2;

    final List<byte[]> log = new ArrayList<>();
    final ReplicatedMachine<Object> machine;
    private final Loop loop;
    private final Queue<Runnable> uncommitted = new ArrayDeque<>();
    private Runnable onLeaderChange = () -> {};
    private boolean leads = true;

    FakeGroup(Loop loop, ReplicatedMachine<Object> machine) {
        this.loop = loop;
        this.machine = machine;
    }

    void setLeads(boolean leads) {
        this.leads = leads;
        loop.execute(onLeaderChange);
    }

    @Override
    public CompletableFuture<Object> propose(byte[] command) {
        if (!leads) {
            return CompletableFuture.failedFuture(SuretyException.unavailable("not the leader"));
        }
        CompletableFuture<Object> result = new CompletableFuture<>();
        uncommitted.add(() -> {
            log.add(command);
            result.complete(machine.apply(log.size(), command));
        });
        loop.schedule(COMMIT_MS, () -> uncommitted.remove().run());
        return result;
    }

    @Override
    public CompletableFuture<?> appliedByMajority() {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public boolean leads() {
        return leads;
    }

    @Override
    public GroupStatus status() {
        return new GroupStatus("self", 1, List.of("self"), null, List.of(), List.of());
    }

    @Override
    public void onLeaderChange(Runnable listener) {
        onLeaderChange = listener;
    }

    @Override
    public void steer(List<String> voters, List<String> learners, String preferredLeader) {}

    @Override
    public void setFitToLead(boolean fit) {}

    @Override
    public void delete() {}
}
