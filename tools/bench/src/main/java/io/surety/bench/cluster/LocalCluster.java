package io.surety.bench.cluster;

import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Node processes on this machine, and the faults that they can be given. Nodes are
 * numbered from 0. Closing it, or the end of this JVM, kills them and leaves their files.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int PORTS_PER_NODE = 10;
    private static final int PEER_PORT_OFFSET = 2;

    /** Where a node runs. The prefix comes before its command. */
    public record Machine(List<String> prefix, String host, int port, String zone) {}

    private interface Forming {
        void form(LocalCluster cluster) throws IOException, InterruptedException;
    }

    /** A node as cluster.json describes it. */
    private record Node(String id, String url, long pid, String dir, List<String> command) {}

    private record Description(List<Node> nodes) {}

    private final Path dir;
    private final List<String> upCommand;
    private final int nodeCores;
    private final List<List<String>> pinning = new ArrayList<>();
    private final Thread exitHook = new Thread(this::killForGood, "local-cluster-exit");
    private final List<Process> children = new ArrayList<>();
    private final List<ProcessHandle> running = new ArrayList<>();
    private final Map<Integer, List<String>> otherReleases = new HashMap<>();
    private List<String> ownRelease = List.of();
    private List<Node> nodes = List.of();
    private boolean closed;

    private LocalCluster(Path dir, List<String> upCommand, int nodeCount, int nodeCores) throws IOException {
        this.dir = dir;
        this.upCommand = upCommand;
        this.nodeCores = nodeCores;
        if (nodeCores > 0) {
            pinning.addAll(Cores.pinningCommands(nodeCount, nodeCores));
        }
    }

    /**
     * Forms a cluster in a directory, or resumes the one there, and waits until it serves.
     *
     * @param surety the command that runs the command line
     * @param nodeCores how many cores each node has to itself; 0 leaves them unpinned
     */
    public static LocalCluster start(List<String> surety, Path dir, int nodeCount, int port, int nodeCores, boolean tls)
            throws IOException, InterruptedException {
        List<String> up = new ArrayList<>(surety);
        up.addAll(List.of("cluster", "up", "--nodes", "" + nodeCount, "--dir", dir.toString(), "--port", "" + port));
        if (tls) {
            up.add("--tls");
        }
        return formed(new LocalCluster(dir, up, nodeCount, nodeCores), LocalCluster::resume);
    }

    /** Forms a new cluster of nodes that have addresses of their own, as {@code surety init} does. It cannot resume. */
    public static LocalCluster form(List<String> surety, Path dir, List<Machine> machines, int nodeCores, boolean tls)
            throws IOException, InterruptedException {
        return formed(
                new LocalCluster(dir, List.of(), machines.size(), nodeCores),
                cluster -> cluster.init(surety, machines, tls));
    }

    private static LocalCluster formed(LocalCluster cluster, Forming forming) throws IOException, InterruptedException {
        Runtime.getRuntime().addShutdownHook(cluster.exitHook);
        try {
            forming.form(cluster);
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public List<String> urls() {
        return nodes.stream().map(Node::url).toList();
    }

    /** Starts every node, none of which may be running, and waits until they serve. */
    public void resume() throws IOException, InterruptedException {
        Path description = Files.createDirectories(dir).resolve("cluster.json");
        Path log = dir.resolve("cluster-up.log");
        Files.deleteIfExists(description);
        Process up = spawn(upCommand, log);
        Instant deadline = Instant.now().plus(START_PATIENCE);
        while (!Files.exists(description)) {
            if (up.waitFor(POLL) || Instant.now().isAfter(deadline)) {
                throw new IOException("the cluster did not start:\n" + Files.readString(log));
            }
        }
        adopt(JsonMapper.shared()
                .readerFor(Description.class)
                .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(description));
        if (!pinning.isEmpty()) {
            // A JVM sizes its heap and its threads as it starts, so pinning one that runs is not enough.
            restartAll();
        }
    }

    public ClusterApi api() throws IOException {
        Path secrets = dir.resolve("secrets");
        return new ClusterApi(
                urls(),
                Files.exists(secrets)
                        ? Credentials.read(secrets.resolve("ca.pem"), secrets.resolve("admin.token"))
                        : Credentials.NONE);
    }

    public void awaitServing() throws IOException, InterruptedException {
        api().withPatience(START_PATIENCE).awaitServing();
    }

    /** Restarts every node on the first so many cores, which they then share. */
    public void confineTo(int cores) throws IOException, InterruptedException {
        pinning.clear();
        pinning.addAll(Collections.nCopies(nodes.size(), Cores.pinningCommand(0, cores)));
        restartAll();
    }

    /** Moves the running nodes to the first so many cores. They keep the threads that they started with. */
    public synchronized void runOn(int cores) throws IOException, InterruptedException {
        for (int node = 0; node < nodes.size(); node++) {
            Cores.pin(running.get(node).pid(), cores);
        }
    }

    /** Starts nodes that join the cluster, and that share some cores. */
    public synchronized void addNodes(int count, int firstCore, int cores) throws IOException {
        for (int added = 0; added < count; added++) {
            pinning.add(Cores.pinningCommand(firstCore, cores));
            addNode();
        }
    }

    /** Starts nodes that join the cluster, each with as many cores of its own as the first ones have. */
    public synchronized void addNodes(int count) throws IOException {
        for (int added = 0; added < count; added++) {
            if (nodeCores > 0) {
                pinning.add(Cores.pinningCommand(nodes.size() * nodeCores, nodeCores));
            }
            addNode();
        }
    }

    public synchronized List<Long> pids() {
        return running.stream().map(ProcessHandle::pid).toList();
    }

    public synchronized int indexOf(String id) {
        return nodes.stream().map(Node::id).toList().indexOf(id);
    }

    /** Freezes nodes for a time, as a long collection or a stalled machine would. */
    public void pause(List<Integer> some, Duration time) throws IOException, InterruptedException {
        try {
            for (int node : some) {
                signal(node, "STOP");
            }
            Thread.sleep(time);
        } finally {
            for (int node : some) {
                signal(node, "CONT");
            }
        }
    }

    public synchronized void kill(int node) {
        end(List.of(running.get(node)));
    }

    /** Kills every node at once. */
    public synchronized void killAll() {
        end(Stream.concat(
                        running.stream(),
                        children.stream()
                                .filter(Process::isAlive)
                                .flatMap(child -> Stream.concat(child.descendants(), Stream.of(child.toHandle()))))
                .toList());
        children.clear();
    }

    /** Asks every node to stop, and waits until they have. */
    public synchronized void stopAll() {
        running.forEach(ProcessHandle::destroy);
        running.forEach(process -> process.onExit().join());
    }

    /**
     * Asks a node to stop, and starts it again. Only for a cluster from {@link #form}.
     *
     * @param surety the command line that it runs from now on; null for the one that it was formed with
     */
    public synchronized void restartOn(int node, @Nullable List<String> surety) throws IOException {
        running.get(node).destroy();
        running.get(node).onExit().join();
        otherReleases.compute(node, (_, _) -> surety);
        restart(node);
    }

    /** Starts a node that was killed. It serves some time later. */
    public synchronized void restart(int node) throws IOException {
        requireDead(node);
        running.set(node, launch(node));
    }

    /** Empties the disk of a node that was killed. */
    public synchronized void wipe(int node) throws IOException {
        requireDead(node);
        Directories.delete(Path.of(nodes.get(node).dir()));
    }

    /** The ids of the nodes that are not running. */
    public synchronized List<String> deadNodes() {
        return IntStream.range(0, nodes.size())
                .filter(node -> !running.get(node).isAlive())
                .mapToObj(node -> nodes.get(node).id())
                .toList();
    }

    /** The size of all nodes' files. */
    public long diskBytes() {
        try {
            return Directories.bytes(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        killForGood();
        ExitHooks.remove(exitHook);
    }

    private ProcessHandle launch(int node) throws IOException {
        List<String> command = new ArrayList<>(pinning.isEmpty() ? List.of() : pinning.get(node));
        command.addAll(nodes.get(node).command());
        List<String> other = otherReleases.get(node);
        if (other != null) {
            int start = Collections.indexOfSubList(command, ownRelease);
            command.subList(start, start + ownRelease.size()).clear();
            command.addAll(start, other);
        }
        return spawn(command, dir.resolve(nodes.get(node).id() + ".log")).toHandle();
    }

    private void init(List<String> surety, List<Machine> machines, boolean tls)
            throws IOException, InterruptedException {
        ownRelease = surety;
        nodes = IntStream.range(0, machines.size())
                .mapToObj(node -> describe(surety, machines, node, tls))
                .toList();
        List<String> init = new ArrayList<>(surety);
        init.addAll(List.of("init", "--single-machine"));
        init.addAll(urls());
        if (tls) {
            init.addAll(List.of("--secrets", dir.resolve("secrets").toString()));
            runToEnd(Stream.concat(init.stream(), Stream.of("--secrets-only")).toList());
        }
        synchronized (this) {
            for (int node = 0; node < nodes.size(); node++) {
                running.add(launch(node));
            }
        }
        for (String url : urls()) {
            var _ = api().at(List.of(url)).withPatience(START_PATIENCE).get("/metrics");
        }
        runToEnd(init);
        awaitServing();
    }

    private Node describe(List<String> surety, List<Machine> machines, int node, boolean tls) {
        Machine machine = machines.get(node);
        String id = "node" + (node + 1);
        String seeds = machines.stream()
                .filter(other -> !other.equals(machine))
                .map(other -> other.host() + ":" + (other.port() + PEER_PORT_OFFSET))
                .collect(Collectors.joining(","));
        List<String> command = new ArrayList<>(machine.prefix());
        command.addAll(surety);
        command.addAll(List.of("node", "--id", id, "--dir", dir.resolve(id).toString(), "--seeds", seeds));
        command.addAll(List.of("--listen", machine.host(), "--port", "" + machine.port(), "--zone", machine.zone()));
        command.add(tls ? "--secrets=" + dir.resolve("secrets/nodes").resolve(machine.host()) : "--insecure");
        String url = (tls ? "https://" : "http://") + machine.host() + ":" + machine.port();
        return new Node(id, url, 0, dir.resolve(id).toString(), command);
    }

    private void runToEnd(List<String> command) throws IOException, InterruptedException {
        Path log = dir.resolve("init.log");
        Process process = spawn(command, log);
        if (!process.waitFor(START_PATIENCE) || process.exitValue() != 0) {
            throw new IOException("the cluster did not start:\n" + Files.readString(log));
        }
    }

    private void restartAll() throws IOException, InterruptedException {
        killAll();
        for (int node = 0; node < nodes.size(); node++) {
            restart(node);
        }
        awaitServing();
    }

    private synchronized void killForGood() {
        closed = true;
        killAll();
    }

    private synchronized void addNode() throws IOException {
        Node last = nodes.getLast();
        URI url = URI.create(last.url());
        String id = "node" + (nodes.size() + 1);
        int port = url.getPort() + PORTS_PER_NODE;
        List<String> command = new ArrayList<>(last.command());
        command.set(command.indexOf("--id") + 1, id);
        command.set(command.indexOf("--dir") + 1, dir.resolve(id).toString());
        command.set(command.indexOf("--port") + 1, Integer.toString(port));
        List<String> pinned = new ArrayList<>(pinning.isEmpty() ? List.of() : pinning.getLast());
        pinned.addAll(command);
        Process process = spawn(pinned, dir.resolve(id + ".log"));
        running.add(process.toHandle());
        Node node = new Node(
                id,
                url.getScheme() + "://" + url.getHost() + ":" + port,
                process.pid(),
                dir.resolve(id).toString(),
                command);
        nodes = Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }

    private synchronized void adopt(Description description) throws IOException {
        nodes = description.nodes();
        running.clear();
        for (Node node : nodes) {
            running.add(ProcessHandle.of(node.pid()).orElseThrow(() -> new IOException(node.id() + " has died")));
        }
    }

    private synchronized Process spawn(List<String> command, Path log) throws IOException {
        if (closed) {
            throw new IOException("the cluster is closed");
        }
        children.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start());
        return children.getLast();
    }

    private synchronized void signal(int node, String signal) throws IOException, InterruptedException {
        ProcessHandle process = running.get(node);
        String command = "kill -" + signal + " " + process.pid();
        if (!process.isAlive()
                || new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
            throw new IOException(
                    "cannot send " + signal + " to " + nodes.get(node).id());
        }
    }

    private void requireDead(int node) {
        if (running.get(node).isAlive()) {
            throw new IllegalStateException(nodes.get(node).id() + " is still running");
        }
    }

    /** Children come before their parents, which must live to reap them. */
    private static void end(List<ProcessHandle> processes) {
        ProcessHandle self = ProcessHandle.current();
        for (boolean ownChildren : List.of(false, true)) {
            List<ProcessHandle> generation = processes.stream()
                    .filter(process -> process.parent().filter(self::equals).isPresent() == ownChildren)
                    .toList();
            generation.forEach(ProcessHandle::destroyForcibly);
            generation.forEach(process -> process.onExit().join());
        }
    }
}
