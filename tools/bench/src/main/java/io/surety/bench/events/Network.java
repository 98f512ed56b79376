package io.surety.bench.events;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A network namespace for each node. This process's own, from {@link Isolation}, routes between them and holds the
 * clients, which are near every zone.
 */
final class Network {
    /** As in most clouds. */
    private static final int MTU = 9000;

    private static final int CLIENTS = -1;
    private static final Pattern RECEIVED = Pattern.compile("bytes_received:(\\d+)");

    private final Grounds.Plan plan;
    /** Each keeps a namespace alive until its input ends with this process. */
    private final List<Process> holders = new ArrayList<>();

    Network(Grounds.Plan plan) throws IOException, InterruptedException {
        this.plan = plan;
        // In a new namespace even the loopback device is down.
        if (!Tools.run(List.of("ip", "-o", "link", "show", "up"), "").isBlank()) {
            throw new IllegalStateException("the benchmark changes only a network namespace that it has made");
        }
        Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf/all/rp_filter"), "0");
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf/default/rp_filter"), "0");
        batch(CLIENTS, "ip", "link set lo up");
        for (int node = 0; node < plan.nodes(); node++) {
            connect(node);
        }
        if (plan.zones() > 1 && plan.roundTrip().isPositive()) {
            separateZones();
        }
    }

    String host(int node) {
        return subnet(node) + ".2";
    }

    /** What to put before a node's command. */
    List<String> prefix(int node) {
        return node == CLIENTS
                ? List.of()
                : List.of("nsenter", "--net=/proc/" + holders.get(node).pid() + "/ns/net");
    }

    /** Nothing passes between these nodes and the other nodes or the clients. */
    Fault cutOff(List<Integer> away) {
        String hosts = away.stream().map(this::host).collect(Collectors.joining(", ", "{ ", " }"));
        return dropping(place -> "ip saddr " + (away.contains(place) ? "!= " : "") + hosts);
    }

    /** Every link loses this share of its packets. */
    Fault lose(int percent) {
        return dropping(_ -> "numgen random mod 100 < " + percent);
    }

    /** Both ways. */
    Fault narrow(int node, int megabits) {
        String bucket = " root tbf rate " + megabits + "mbit burst 32k latency 100ms";
        return time -> {
            batch(CLIENTS, "tc", "qdisc add dev " + device(node) + bucket);
            batch(node, "tc", "qdisc add dev eth0" + bucket);
            Thread.sleep(time);
            batch(CLIENTS, "tc", "qdisc del dev " + device(node) + " root");
            batch(node, "tc", "qdisc del dev eth0 root");
        };
    }

    /** What the clients' open connections have had from a node's port. */
    long bytesReceived(int node, int port) throws IOException, InterruptedException {
        Matcher counts = RECEIVED.matcher(Tools.run(List.of("ss", "-tniH", "dst", host(node) + ":" + port), ""));
        return counts.results()
                .mapToLong(count -> Long.parseLong(count.group(1)))
                .sum();
    }

    /** Packets are dropped where they arrive, since a sender would be told of a drop at its own end. */
    private Fault dropping(IntFunction<String> matchAt) {
        return time -> {
            everywhere(place -> "table ip faults { chain arrivals { type filter hook input priority 0; iif != lo "
                    + matchAt.apply(place) + " drop; }; }");
            Thread.sleep(time);
            everywhere(_ -> "delete table ip faults");
        };
    }

    /** All at once, so that a fault can be aimed. */
    private void everywhere(IntFunction<String> rules) throws IOException, InterruptedException {
        List<Process> changes = new ArrayList<>();
        for (int place = CLIENTS; place < plan.nodes(); place++) {
            changes.add(new ProcessBuilder(at(place, "nft", rules.apply(place)))
                    .inheritIO()
                    .start());
        }
        for (Process change : changes) {
            if (change.waitFor() != 0) {
                throw new IOException("nft could not change the benchmark's network");
            }
        }
    }

    private void connect(int node) throws IOException, InterruptedException {
        Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start();
        if (holder.getInputStream().read() < 0) {
            throw new IOException("cannot make a network namespace");
        }
        holders.add(holder);
        // Otherwise a rule would see, and drop, many packets as one.
        String up = " mtu " + MTU + " gso_max_segs 1 up";
        batch(
                CLIENTS,
                "ip",
                "link add name " + device(node) + " type veth peer name eth0 netns " + holder.pid(),
                "addr add " + subnet(node) + ".1/24 dev " + device(node),
                "link set " + device(node) + up);
        batch(
                node,
                "ip",
                "link set lo up",
                "addr add " + host(node) + "/24 dev eth0",
                "link set eth0" + up,
                "route add default via " + subnet(node) + ".1");
    }

    private void separateZones() throws IOException, InterruptedException {
        DelayLine.start("far", MTU, plan.roundTrip().dividedBy(2));
        batch(CLIENTS, "ip", "link set far mtu " + MTU + " txqueuelen 10000 up", "route add default dev far table 1");
        for (int node = 0; node < plan.nodes(); node++) {
            int own = plan.zoneOf(node);
            String from = "rule add iif " + device(node);
            batch(
                    CLIENTS,
                    "ip",
                    IntStream.range(0, plan.zones())
                            .filter(zone -> zone != own)
                            .mapToObj(zone -> from + " to 10." + zone + ".0.0/16 lookup 1")
                            .toArray(String[]::new));
        }
    }

    private void batch(int place, String tool, String... lines) throws IOException, InterruptedException {
        var _ = Tools.run(at(place, tool, "-batch", "-"), String.join("\n", lines) + "\n");
    }

    private List<String> at(int place, String... command) {
        return Stream.concat(prefix(place).stream(), Stream.of(command)).toList();
    }

    private String subnet(int node) {
        return "10." + plan.zoneOf(node) + "." + (node + 1);
    }

    private static String device(int node) {
        return "node" + (node + 1);
    }
}
