package io.surety.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.api.NodeAddress;
import io.surety.platform.host.DirectoryLock;
import io.surety.server.webhook.Receivers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a local cluster, as a child process. */
final class NodeProcess {
    private static final int MAX_SEEDS = 5;
    private static final int LOG_LINES_SHOWN = 20;

    /** A node's entry in cluster.json. */
    record Description(String id, String url, long pid, String dir, List<String> command) {}

    private final NodeAddress address;
    private final Path directory;
    private final Path log;
    private final List<String> command = new ArrayList<>();
    private final Process process;

    NodeProcess(Path clusterDirectory, Layout layout, int node, @Nullable Path secrets, List<String> jvmOptions)
            throws IOException {
        NodePorts ports = layout.ports(node);
        requireFree(ports);
        address = layout.addresses(secrets != null).get(node);
        directory = clusterDirectory.resolve(address.id());
        log = clusterDirectory.resolve(address.id() + ".log");
        String seeds = layout.addresses(secrets != null).stream()
                .filter(other -> !other.equals(address))
                .limit(MAX_SEEDS)
                .map(NodeAddress::peer)
                .collect(Collectors.joining(","));
        command.addAll(NodeJvm.command(jvmOptions));
        command.addAll(List.of("node", "--id", address.id(), "--dir", directory.toString()));
        command.addAll(List.of("--port", Integer.toString(ports.http()), "--seeds", seeds));
        command.addAll(List.of(
                "--receivers", clusterDirectory.resolve(Receivers.FILE_NAME).toString()));
        if (secrets != null) {
            command.addAll(List.of("--secrets", secrets.toString()));
        }
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
    }

    /** Otherwise another cluster's nodes could be taken for these. */
    private static void requireFree(NodePorts ports) {
        for (int port : new int[] {ports.http(), ports.ingest(), ports.peer(), ports.mqtt()}) {
            try {
                new ServerSocket(port, 1, InetAddress.ofLiteral(NodePorts.LOOPBACK)).close();
            } catch (IOException e) {
                throw new IllegalStateException("cannot use port " + port + ": " + e.getMessage(), e);
            }
        }
    }

    NodeAddress address() {
        return address;
    }

    Process process() {
        return process;
    }

    Description describe() {
        return new Description(address.id(), address.url(), process.pid(), directory.toString(), List.copyOf(command));
    }

    /** This child, or else the node that has since been started in its directory. */
    Stream<ProcessHandle> running() {
        return process.isAlive() ? Stream.of(process.toHandle()) : DirectoryLock.holder(directory).stream();
    }

    String exitNotice() {
        return address.id() + " exited with status " + process.exitValue() + ". Its log is " + log;
    }

    void requireAlive() throws IOException {
        if (!process.isAlive()) {
            List<String> lines =
                    new String(Files.readAllBytes(log), UTF_8).lines().toList();
            List<String> last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
            throw new IllegalStateException(exitNotice() + ", which ends:\n" + String.join("\n", last));
        }
    }
}
