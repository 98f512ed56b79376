package io.surety.bench.shard;

import io.surety.bench.cluster.Directories;
import io.surety.bench.cluster.ExitHooks;
import io.surety.bench.cluster.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs this machine's node by a schedule. Closing it, or the end of this JVM, kills the node and leaves its files. */
public final class ScheduledNode implements AutoCloseable {
    private final List<String> command;
    private final Path dir;
    private final Consumer<String> progress;
    private final Thread exitHook = new Thread(this::close, "scheduled-node-exit");
    private @Nullable Process process;
    private boolean closed;

    /** The directory must be new or empty, so that a wipe can destroy nothing but what this run made. */
    public ScheduledNode(List<String> command, Path dir, Consumer<String> progress) throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(dir))) {
            if (files.findAny().isPresent()) {
                throw new IllegalArgumentException(dir + " is not empty; give the benchmark's node a new directory");
            }
        }
        this.command = command;
        this.dir = dir;
        this.progress = progress;
        Runtime.getRuntime().addShutdownHook(exitHook);
    }

    /** Returns after the last step. Throws if the node has ended by itself. */
    public void follow(NodeSchedule schedule, long startSecond) throws IOException, InterruptedException {
        if (schedule.startsAtOnce()) {
            take(NodeSchedule.Action.START);
        }
        for (NodeSchedule.Step step : schedule.steps()) {
            waitFor(Duration.ofMillis(Math.max(0, startSecond * 1000 + step.atMs() - System.currentTimeMillis())));
            take(step.action());
        }
    }

    /** Leaves the node as it is for a time. Throws if it ends by itself. */
    public void waitFor(Duration time) throws IOException, InterruptedException {
        Process running = running();
        if (running == null) {
            Thread.sleep(time);
        } else if (running.waitFor(time) && running() != null) {
            throw new IOException("the node ended by itself, with exit code " + running.exitValue());
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        kill();
        ExitHooks.remove(exitHook);
    }

    private synchronized @Nullable Process running() {
        return process;
    }

    private synchronized void take(NodeSchedule.Action action) throws IOException, InterruptedException {
        if (closed) {
            return;
        }
        switch (action) {
            case START -> process = new ProcessBuilder(command).inheritIO().start();
            case PAUSE -> Signals.send(Objects.requireNonNull(process).toHandle(), "STOP");
            case RESUME -> Signals.send(Objects.requireNonNull(process).toHandle(), "CONT");
            case KILL -> kill();
            case WIPE -> {
                kill();
                Directories.delete(Files.createDirectories(dir));
            }
        }
        progress.accept(action.name().toLowerCase(Locale.ROOT));
    }

    private void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
            process = null;
        }
    }
}
