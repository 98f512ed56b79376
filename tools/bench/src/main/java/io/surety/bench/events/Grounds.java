package io.surety.bench.events;

import io.surety.bench.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The machines that the nodes seem to run on: each with its own network and disk, as far as this one allows. */
public final class Grounds {
    /**
     * How the nodes are spread.
     *
     * @param roundTrip between zones
     * @param diskMib what each disk writes in a second; 0 for no limit
     */
    public record Plan(int nodes, int zones, Duration roundTrip, int diskMib) {
        private static final int MOST_NODES = 250;

        public Plan {
            if (nodes < 3 || nodes > MOST_NODES || (zones != 1 && (zones < 3 || zones > nodes))) {
                throw new IllegalArgumentException(
                        "events needs 3 to " + MOST_NODES + " nodes, in one zone or in three or more");
            }
            if (roundTrip.isNegative() || diskMib < 0 || (roundTrip.isPositive() && zones == 1)) {
                throw new IllegalArgumentException("a round trip needs zones, and no limit can be negative");
            }
        }

        int zoneOf(int node) {
            return node % zones;
        }
    }

    private static final int PORTS_PER_NODE = 10;

    private final Plan plan;
    private final boolean hasCompiler;
    private final @Nullable Path nextLauncher;
    private @Nullable Network network;
    private @Nullable Disks disks;

    public Grounds(Plan plan) throws InterruptedException {
        this(plan, null);
    }

    /** With the {@code surety} of a later release, if there is one to upgrade to. */
    public Grounds(Plan plan, @Nullable Path nextLauncher) throws InterruptedException {
        this.plan = plan;
        this.nextLauncher = nextLauncher;
        hasCompiler = Disks.canBeMade();
        require(plan.roundTrip().isPositive() ? Kind.Need.NETWORK : Kind.Need.NOTHING, "a round trip");
        require(plan.diskMib() > 0 ? Kind.Need.DISKS : Kind.Need.NOTHING, "a limit on disks");
    }

    /** Arguments are as for {@link LocalCluster#start}. */
    public LocalCluster start(List<String> surety, Path dir, int port, int nodeCores, boolean tls)
            throws IOException, InterruptedException {
        network = has(Kind.Need.NETWORK) ? new Network(plan) : null;
        disks = has(Kind.Need.DISKS) ? new Disks(dir.toAbsolutePath(), plan.nodes(), plan.diskMib()) : null;
        List<LocalCluster.Machine> machines = new ArrayList<>();
        for (int node = 0; node < plan.nodes(); node++) {
            List<String> prefix = new ArrayList<>(network == null ? List.of() : network.prefix(node));
            prefix.addAll(disks == null ? List.of() : disks.prefix(node));
            machines.add(new LocalCluster.Machine(
                    prefix,
                    network == null ? "127.0.0.1" : network.host(node),
                    port + PORTS_PER_NODE * node,
                    plan.zones() == 1 ? "" : "zone" + (plan.zoneOf(node) + 1)));
        }
        return LocalCluster.form(surety, dir, machines, nodeCores, tls);
    }

    Plan plan() {
        return plan;
    }

    boolean has(Kind.Need need) {
        return switch (need) {
            case NOTHING -> true;
            case NEXT_RELEASE -> nextLauncher != null;
            case DISKS -> hasCompiler;
            case NETWORK -> Isolation.isInside();
        };
    }

    void require(Kind.Need need, String purpose) {
        if (!has(need)) {
            throw new IllegalArgumentException(purpose + " needs " + need.what);
        }
    }

    List<String> nextRelease() {
        return List.of(Objects.requireNonNull(nextLauncher).toAbsolutePath().toString());
    }

    Network network() {
        return Objects.requireNonNull(network);
    }

    Disks disks() {
        return Objects.requireNonNull(disks);
    }
}
