package io.surety.cluster.services;

import io.surety.consensus.Group;
import io.surety.consensus.GroupSpec;
import io.surety.consensus.ReplicatedMachine;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.SideGroup;
import io.surety.control.view.ControlView;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** This node's replica of a {@link SideGroup}: how it is founded, moved and recovered, whatever it holds. */
public abstract class SideHost implements Hosted {
    protected final Links links;
    protected final Loop loop;
    private final ControlView control;
    private SideGroup entry;
    private boolean deleted;

    /** Called on the main loop. */
    protected SideHost(NodeServices services, SideGroup entry) {
        this.links = services.links();
        this.loop = loopOf(links.platform());
        this.control = services.control();
        this.entry = entry;
    }

    /** Always the same one, so that a replica which returns cannot overtake its own deletion. */
    protected static Loop loopOf(Platform platform) {
        return platform.workerLoop(0);
    }

    /** What {@link #open} returned. */
    protected abstract Group<?> group();

    /** Gives up what it holds, once it is deleted. */
    protected abstract void release();

    protected final void repeatUntilDeleted(long periodMs, Runnable upkeep) {
        loop.schedule(periodMs, () -> {
            if (!deleted) {
                upkeep.run();
                repeatUntilDeleted(periodMs, upkeep);
            }
        });
    }

    protected final <R> Group<R> open(ReplicatedMachine<R> machine, boolean brandNew) {
        List<String> holders = placement().replicas();
        long created = entry.version();
        // This group cannot be deleted and made again, so if all its disks are gone, removing a holder gives it up.
        BooleanSupplier mayFound = () -> control.predates(created)
                || holders.stream().anyMatch(control.map().removed()::contains);
        return links.consensus()
                .open(new GroupSpec(entry.name(), placement().founders(), brandNew, holders, mayFound), machine, loop);
    }

    protected final Placement placement() {
        return entry.placement();
    }

    protected final long requireClusterTimeMs() {
        long clusterTimeMs = links.clock().nowMs();
        if (clusterTimeMs == ClusterClock.UNKNOWN) {
            throw SuretyException.unavailable("too few nodes agree on the time");
        }
        return clusterTimeMs;
    }

    @Override
    public final Loop loop() {
        return loop;
    }

    @Override
    public final void update(ControlState state) {
        entry = state.map().sideGroups().stream()
                .filter(group -> group.name().equals(entry.name()))
                .findFirst()
                .orElseThrow();
        // Any leader will do, so one that leads stays.
        List<String> replicas = placement().replicas();
        group().steer(
                        replicas,
                        placement().learners(),
                        replicas.contains(links.self()) ? links.self() : replicas.getFirst());
    }

    @Override
    public final List<String> waitingFor() {
        return Stream.ofNullable(placement().waitingFor(links.self(), group().status()))
                .map(reason -> entry.title() + ": " + reason)
                .toList();
    }

    @Override
    public final List<String> voters() {
        return group().status().members();
    }

    @Override
    public final void delete() {
        deleted = true;
        release();
    }

    /** Called on the main loop, before {@link #delete}. */
    public final void leaveGroup() {
        links.leaders().close(entry.name());
        group().delete();
    }
}
