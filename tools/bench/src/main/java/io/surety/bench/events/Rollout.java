package io.surety.bench.events;

import io.surety.bench.cluster.LocalCluster;
import io.surety.client.ClusterApi;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Moves nodes between two releases, by the steps of the manual. */
final class Rollout {
    private final LocalCluster cluster;
    private final ClusterApi api;
    private final Grounds grounds;
    private final Events.Recovery recovery;
    private final Deque<Integer> upgraded = new ArrayDeque<>();

    Rollout(LocalCluster cluster, ClusterApi api, Grounds grounds, Events.Recovery recovery) {
        this.cluster = cluster;
        this.api = api;
        this.grounds = grounds;
        this.recovery = recovery;
    }

    /** The nodes that an event would restart. One that finds them all upgraded restarts them all again. */
    List<Integer> nodesOf(Kind kind, int preferred) {
        List<Integer> all = IntStream.range(0, cluster.urls().size()).boxed().toList();
        List<Integer> behind =
                all.stream().filter(node -> !upgraded.contains(node)).toList();
        if (kind == Kind.UPGRADE) {
            return behind.isEmpty() ? all : behind;
        }
        if (kind == Kind.STEP_BACK ? upgraded.isEmpty() : behind.isEmpty()) {
            throw new IllegalArgumentException("no node is left for " + kind);
        }
        if (kind == Kind.STEP_BACK) {
            return List.of(upgraded.getFirst());
        }
        return List.of(behind.contains(preferred) ? preferred : behind.getFirst());
    }

    void forward(int node) throws IOException, InterruptedException {
        upgraded.remove(node);
        upgraded.add(node);
        cluster.restartOn(node, grounds.nextRelease());
        awaitWhole();
        if (upgraded.size() < cluster.urls().size()) {
            requireRefusal();
        }
    }

    void back(int node) throws IOException, InterruptedException {
        upgraded.remove(node);
        cluster.restartOn(node, null);
        awaitWhole();
    }

    void finish(List<Integer> nodes) throws IOException, InterruptedException {
        for (int node : nodes) {
            forward(node);
        }
        finalizeUpgrade();
    }

    private void awaitWhole() throws IOException, InterruptedException {
        cluster.awaitServing();
        recovery.await(api);
    }

    private void requireRefusal() throws InterruptedException {
        try {
            finalizeUpgrade();
        } catch (SuretyException refusal) {
            if (refusal.code() == ErrorCode.CONFLICT) {
                return;
            }
            throw refusal;
        }
        throw new IllegalStateException("the upgrade was finalized too soon, or both launchers are of one release");
    }

    private void finalizeUpgrade() throws InterruptedException {
        var _ = api.post("/v1/upgrade/finalize", "application/json", "{}");
    }
}
