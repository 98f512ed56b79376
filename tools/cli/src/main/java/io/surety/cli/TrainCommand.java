package io.surety.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.cli.local.NodeJvm;
import io.surety.cli.local.NodePorts;
import io.surety.cli.train.SelfTraining;
import io.surety.cli.train.Training;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "train", description = "Record a node at work, so that nodes start sooner and are warm sooner.")
final class TrainCommand implements Callable<Integer> {
    private static final Path KILLED_FIRST = Path.of("/proc/self/oom_score_adj");
    private static final int LAST_FIRST_PORT = 65_000;

    @Option(names = "--port", paramLabel = "P", description = "Ports run from P to P+30. Default: ${DEFAULT-VALUE}.")
    int port = NodePorts.DEFAULT + 500;

    @Option(names = "--seconds", paramLabel = "N", description = "Of traffic. Default: ${DEFAULT-VALUE}.")
    int seconds = 20;

    @Option(names = SelfTraining.FOR_A_NODE, hidden = true)
    boolean forANode;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path cache = NodeJvm.aotCache().orElseThrow(() -> new IllegalStateException("train needs the launcher"));
        Path lockFile = cache.resolveSibling("train.lock");
        var _ = lockFile.toFile().getParentFile().mkdirs();
        if (!Files.isWritable(cache.resolveSibling("."))) {
            throw new IOException("cannot write " + cache);
        }
        try (FileChannel lock = FileChannel.open(lockFile, CREATE, WRITE)) {
            if (lock.tryLock() == null) {
                throw new IOException("another process is already making " + cache);
            }
            if (forANode) {
                giveWayToTheNode();
            }
            Training.run(cache, forANode ? unusedPort() : port, seconds, !forANode);
        }
        System.out.println("Wrote " + cache);
        return 0;
    }

    /** It ends with the node, which holds its input open, and before it if memory runs out. */
    private static void giveWayToTheNode() throws IOException {
        if (Files.isWritable(KILLED_FIRST)) {
            Files.writeString(KILLED_FIRST, "1000");
        }
        Thread.ofPlatform().daemon().start(() -> {
            try {
                var _ = System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
                // That is an end too.
            }
            System.exit(1);
        });
    }

    /** One that the system picks, so that no service expects to have it or those after it. */
    private static int unusedPort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return Math.min(socket.getLocalPort(), LAST_FIRST_PORT);
        }
    }
}
