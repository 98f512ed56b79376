package io.surety.postgres.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.link.Acceptor;
import io.surety.postgres.link.RemoteResults;
import io.surety.postgres.link.ResultSource;
import io.surety.postgres.session.QueryProcess;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the query process when it is needed, and again if it has ended. Queries have a process to themselves because
 * only then can the kernel hold them to a priority and a size, and a crash spare the node. See journal/decisions/postgresql.md.
 */
final class Launcher {
    private static final Logger LOG = LoggerFactory.getLogger(Launcher.class);

    /** It is the first to be killed when memory is short, gets 2 GiB at most, and has the lowest priority. */
    private static final String CONFINE =
            "{ echo 1000 >/proc/self/oom_score_adj; ulimit -c 0; ulimit -d 2097152; } 2>/dev/null; exec nice -n 19 \"$@\"";

    private final LongFunction<ResultSource> sources;
    private final String shell;
    private volatile @Nullable CompletableFuture<Path> running;

    Launcher(LongFunction<ResultSource> sources) {
        this(sources, CONFINE);
    }

    /** {@code shell} is a script that runs its arguments. */
    Launcher(LongFunction<ResultSource> sources, String shell) {
        this.shell = shell;
        this.sources = sources;
    }

    boolean isRunning() {
        return running != null;
    }

    /** Where the process takes sessions, once it does. Only one thread may call it. */
    CompletableFuture<Path> socket() {
        CompletableFuture<Path> known = running;
        if (known != null) {
            return known;
        }
        CompletableFuture<Path> ready = new CompletableFuture<>();
        running = ready;
        Thread.ofPlatform().name("postgres-process").daemon().start(() -> {
            try {
                run(ready);
            } catch (IOException | InterruptedException e) {
                LOG.warn("Cannot run the query process: {}", e.toString());
            } finally {
                running = null;
                ready.completeExceptionally(new IOException("the query process has ended"));
            }
        });
        return ready;
    }

    private void run(CompletableFuture<Path> ready) throws IOException, InterruptedException {
        // Only this user can enter it, which is what guards the sockets.
        Path directory = Files.createTempDirectory("surety-sql");
        try (ServerSocketChannel results = Acceptor.bind(directory.resolve(QueryProcess.RESULTS))) {
            RemoteResults.serve(results, sources);
            ProcessBuilder builder = new ProcessBuilder(command(directory)).redirectErrorStream(true);
            builder.environment().keySet().retainAll(Set.of("PATH", "LANG", "LC_ALL"));
            Process process = builder.start();
            try (var said = process.inputReader(UTF_8)) {
                said.lines().forEach(line -> {
                    if (line.equals(QueryProcess.READY)) {
                        LOG.info(
                                "Process {} answers PostgreSQL's clients, with sockets in {}",
                                process.pid(),
                                directory);
                        ready.complete(directory.resolve(QueryProcess.SESSIONS));
                    } else {
                        LOG.warn("The query process says: {}", line);
                    }
                });
                LOG.warn("The query process ended with status {}. The next client starts another", process.waitFor());
            } finally {
                process.destroyForcibly();
            }
        } finally {
            FileUtils.deleteQuietly(directory.toFile());
        }
    }

    private List<String> command(Path directory) {
        return List.of(
                "sh",
                "-c",
                shell,
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms32m",
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-XX:ErrorFile=" + directory.resolve("crash.log"),
                "--enable-native-access=ALL-UNNAMED",
                "-Duser.timezone=UTC",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                QueryProcess.class.getName(),
                directory.toString());
    }
}
