package io.surety.server.webhook;

import io.surety.api.Gateway;
import io.surety.api.Webhooks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** Runs a {@link Sender} for each of this node's duties and standbys, and commits all the duties' cursors together. */
public final class Senders implements AutoCloseable {
    private record Running(Sender sender, Thread thread) {}

    private final Gateway gateway;
    private final Receivers receivers;
    private final Pace pace;
    private final Thread thread = Thread.ofPlatform().daemon().name("webhooks").unstarted(this::run);
    private final Map<Long, Running> running = new HashMap<>();
    /** Those that were stopped, and may still await an answer. */
    private final List<Thread> ending = new ArrayList<>();

    private long committedNs = System.nanoTime();

    public Senders(Gateway gateway, Receivers receivers) {
        this(gateway, receivers, Pace.USUAL);
    }

    Senders(Gateway gateway, Receivers receivers, Pace pace) {
        this.gateway = gateway;
        this.receivers = receivers;
        this.pace = pace;
    }

    public void start() {
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try {
            while (true) {
                Thread.sleep(pace.look());
                List<Webhooks.Duty> duties = look();
                if (System.nanoTime() - committedNs >= pace.commit().toNanos()) {
                    commit(duties);
                }
            }
        } catch (InterruptedException _) {
            keepTo(List.of());
        }
    }

    /** Returns this node's duties that run. */
    private List<Webhooks.Duty> look() throws InterruptedException {
        // In this order, a standby that is promoted meanwhile is in both lists, and keeps its place in the results.
        List<Webhooks.Duty> standbys = orNone(gateway.webhooks().standbyDuties());
        List<Webhooks.Duty> duties = orNone(gateway.webhooks().duties());
        for (Webhooks.Duty standby : standbys) {
            Running one = running.get(standby.id());
            if (one != null && !one.thread().isAlive()) {
                stop(standby.id());
            }
        }
        List<Webhooks.Duty> run =
                keepTo(Stream.concat(duties.stream(), standbys.stream()).toList());
        return duties.stream().filter(run::contains).toList();
    }

    /** A node that is cut off has none, since another will be given them. */
    private static List<Webhooks.Duty> orNone(CompletableFuture<List<Webhooks.Duty>> duties)
            throws InterruptedException {
        try {
            return duties.get();
        } catch (ExecutionException _) {
            return List.of();
        }
    }

    /** Returns those that run. A changed webhook waits until its last old delivery is answered, which could otherwise come second. */
    private List<Webhooks.Duty> keepTo(List<Webhooks.Duty> duties) {
        for (long id : List.copyOf(running.keySet())) {
            if (duties.stream().noneMatch(duty -> duty.id() == id)) {
                stop(id);
            }
        }
        ending.removeIf(old -> !old.isAlive());
        List<Webhooks.Duty> free = duties.stream()
                .filter(duty -> ending.stream().noneMatch(old -> old.getName().equals(threadName(duty))))
                .toList();
        free.forEach(this::runningOf);
        return free;
    }

    private static String threadName(Webhooks.Duty duty) {
        return "webhook-" + duty.definition().name();
    }

    private Running runningOf(Webhooks.Duty duty) {
        return running.computeIfAbsent(duty.id(), _ -> {
            Sender sender = new Sender(gateway, receivers, pace, duty);
            return new Running(
                    sender, Thread.ofPlatform().daemon().name(threadName(duty)).start(sender));
        });
    }

    private void stop(long id) {
        Running ended = running.remove(id);
        if (ended != null) {
            ended.thread().interrupt();
            ending.add(ended.thread());
        }
    }

    private void commit(List<Webhooks.Duty> duties) throws InterruptedException {
        List<Webhooks.Report> reports = new ArrayList<>();
        for (Webhooks.Duty duty : duties) {
            Running one = runningOf(duty);
            boolean gaveUp = !one.thread().isAlive();
            Webhooks.Cursor own = one.sender().cursor();
            // One that has stood by does not know what the sender before it missed.
            Webhooks.Cursor cursor = own.missed() != null
                    ? own
                    : new Webhooks.Cursor(
                            own.windowEnd(), own.passed(), duty.cursor().missed(), own.cause());
            if (gaveUp || !cursor.equals(duty.cursor())) {
                reports.add(new Webhooks.Report(duty.id(), cursor, gaveUp));
            }
        }
        if (reports.isEmpty()) {
            return;
        }
        committedNs = System.nanoTime();
        try {
            gateway.webhooks().report(reports).get();
            reports.stream().filter(Webhooks.Report::handsOn).forEach(report -> stop(report.id()));
        } catch (ExecutionException _) {
            // The next commit has all that this one had.
        }
    }
}
