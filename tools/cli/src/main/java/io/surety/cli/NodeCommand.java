package io.surety.cli;

import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.api.Release;
import io.surety.api.WrongStartException;
import io.surety.cli.local.NodePorts;
import io.surety.cli.train.SelfTraining;
import io.surety.cluster.Node;
import io.surety.kernels.WarmUp;
import io.surety.platform.host.HostPlatform;
import io.surety.platform.host.MarkingPacer;
import io.surety.platform.host.TimeSpent;
import io.surety.postgres.node.PostgresPort;
import io.surety.server.Server;
import io.surety.server.access.Access;
import io.surety.server.access.NodeSecrets;
import io.surety.server.webhook.Receivers;
import io.surety.server.webhook.Senders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node. It waits for `surety init` unless it already has a cluster.")
final class NodeCommand implements Callable<Integer> {
    /** A hung disk or a silent peer must not keep a node from stopping. */
    private static final long LEAVE_PATIENCE_MS = 1_000;

    private static final long SNAPSHOTS_PATIENCE_MS = 2_000;
    private static final long FORCES_PATIENCE_MS = 200;

    @Option(names = "--id", required = true, paramLabel = "ID", description = "This node's name, for good.")
    String id = "";

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Its data directory.")
    Path directory = Path.of("");

    @Option(
            names = "--port",
            paramLabel = "P",
            description =
                    "HTTP is on P, binary ingest on P+1, peers on P+2, MQTT on P+3 and PostgreSQL on P+4. Default: ${DEFAULT-VALUE}.")
    int port = NodePorts.DEFAULT;

    @Option(
            names = "--listen",
            paramLabel = "HOST",
            description = "The address to listen on. Default: ${DEFAULT-VALUE}.")
    String listenHost = NodePorts.LOOPBACK;

    @Option(names = "--advertise", paramLabel = "HOST", description = "How others reach it, if not as --listen.")
    @Nullable
    String advertisedHost;

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Other nodes' peer addresses, from which a node with an empty disk learns of its cluster.")
    List<String> seeds = List.of();

    @Option(
            names = "--secrets",
            paramLabel = "DIR",
            description = "Its certificate and keys, from `surety init --secrets`. Turns on TLS and tokens.")
    @Nullable
    Path secretsDirectory;

    @Option(
            names = "--receivers",
            paramLabel = "FILE",
            description =
                    "The only places that webhooks may send to. Default: receivers.yaml in --secrets, or else none.")
    @Nullable
    Path receiversFile;

    @Option(names = "--insecure", description = "Listen beyond loopback with no TLS and no tokens.")
    boolean insecure;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "What it may fail together with, such as a rack. Replicas are spread over zones.")
    String zone = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        // A peer may come back under its name at a new address, which the JVM would not look up again for 30 s.
        System.getProperties().putIfAbsent("sun.net.inetaddr.ttl", "1");
        // The JDK's own java.security sets this one to 10 s, and outranks a system property.
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        InetAddress listenAddress = InetAddress.getByName(listenHost);
        requireSound(listenAddress);
        Thread preparing = Thread.ofPlatform().daemon().name("preparing").start(Node::prepare);
        NodeSecrets secrets = secretsDirectory == null ? null : NodeSecrets.read(secretsDirectory);
        NodePorts ports = new NodePorts(port);
        MarkingPacer.start();
        TimeSpent.logWithMilestones();

        NodeAddress address = ports.address(id, advertisedHost == null ? listenHost : advertisedHost, secrets != null)
                .inZone(zone);
        NodeLog log = new NodeLog();
        CompletableFuture<Runnable> stop = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop.getNow(() -> {}).run();
            log.finish();
        }));
        HostPlatform platform = new HostPlatform(
                directory,
                new InetSocketAddress(listenAddress, ports.peer()),
                secrets == null ? null : secrets.peers(),
                cause -> halt(cause, log));
        preparing.join();
        Node node = start(
                platform, new NodeSettings(address, seeds, Server.replanner()).running(Release.named(Main.version())));
        stop.complete(() -> leave(node, platform));
        Access access = secrets == null ? Access.OPEN : secrets.clients();
        Server server = Server.start(node, access, receivers(), listenHost, ports.http(), ports.ingest(), ports.mqtt());
        PostgresPort.open(server, ports.postgres());
        new Senders(node, receivers()).start();
        WarmUp.inBackground(new SpareTime(node, server::isCrowded, platform.cpu())::await);
        SelfTraining.inBackground(platform.cpu());

        LoggerFactory.getLogger(NodeCommand.class)
                .info("Node {} is at {}, with data in {}", id, address.url(), directory);
        // A node only says that it is leaving, and then crashes, so recovery is the one path and is always tested.
        Thread.currentThread().join();
        return 0;
    }

    private Receivers receivers() {
        return new Receivers(
                receiversFile == null && secretsDirectory != null
                        ? secretsDirectory.resolve(Receivers.FILE_NAME)
                        : receiversFile);
    }

    private void requireSound(InetAddress listenAddress) {
        if (!id.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
            throw new IllegalArgumentException("--id takes up to 63 letters, digits, dots, dashes and underscores");
        }
        if (!zone.matches("[A-Za-z0-9._-]{0,63}")) {
            throw new IllegalArgumentException("--zone takes up to 63 letters, digits, dots, dashes and underscores");
        }
        if (listenAddress.isAnyLocalAddress() && advertisedHost == null) {
            throw new IllegalArgumentException("--listen " + listenHost + " needs --advertise, to tell others where");
        }
        if (insecure && secretsDirectory != null) {
            throw new IllegalArgumentException("give --secrets or --insecure, not both");
        }

        if (!listenAddress.isLoopbackAddress() && secretsDirectory == null && !insecure) {
            throw new IllegalArgumentException(
                    "anyone who can reach " + listenHost
                            + " could read and delete everything. Give --secrets, which `surety init --secrets` makes, or else --insecure.");
        }
        for (String seed : seeds) {
            if (!seed.matches("[^/]+:\\d{1,5}")) {
                throw new IllegalArgumentException("a seed is a peer address such as 10.0.0.1:7402, not " + seed);
            }
        }
    }

    private static void halt(Throwable cause, NodeLog log) {
        if (cause instanceof WrongStartException) {
            LoggerFactory.getLogger(NodeCommand.class).error("Exiting, because {}", cause.getMessage());
            log.finish();
            Runtime.getRuntime().halt(HostPlatform.HALT_STATUS);
        }
        HostPlatform.haltAfter(log::finish).accept(cause);
    }

    private static void leave(Node node, HostPlatform platform) {
        node.shortenLogs()
                .completeOnTimeout(null, SNAPSHOTS_PATIENCE_MS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
        var _ = node.leave()
                .completeOnTimeout(false, LEAVE_PATIENCE_MS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> false)
                .join();
        platform.endForces(FORCES_PATIENCE_MS)
                .completeOnTimeout(null, 2 * FORCES_PATIENCE_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** On the main loop, so that none of its tasks can run before the node is whole. */
    private static Node start(HostPlatform platform, NodeSettings settings) {
        try {
            return CompletableFuture.supplyAsync(() -> Node.start(platform, settings), platform.mainLoop())
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
