package io.surety.bench.events;

import io.surety.bench.Ordeal;
import io.surety.bench.Phases;
import io.surety.bench.Report;
import io.surety.bench.Session;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.bench.cluster.LocalCluster;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One event at a time, of each kind in turn. Each begins at a close, once the cluster is whole and on time again. */
public final class Events implements Ordeal {
    /**
     * What is to happen.
     *
     * @param kinds null for all that can run here
     * @param time how long most events last
     */
    public record Script(@Nullable List<Kind> kinds, Duration time, Duration zoneAway, int newTasks) {
        public Script {
            if (!time.isPositive() || !zoneAway.isPositive() || newTasks < 1) {
                throw new IllegalArgumentException("events must last a second or more, and add at least one task");
            }
        }
    }

    /** Waits until a cluster could lose a node again. */
    public interface Recovery {
        void await(ClusterApi api) throws InterruptedException;
    }

    private static final Duration REST = Duration.ofSeconds(2);
    private static final Duration DOWN = Duration.ofSeconds(3);
    private static final Duration SLOW_FORCE = Duration.ofMillis(300);
    private static final Duration EVERY_FORCE = Duration.ofMillis(60);
    private static final int LOST_PERCENT = 1;
    private static final int NARROW_MEGABITS = 10;

    private final Script script;
    private final Grounds grounds;
    private final Settings settings;
    private final Recovery recovery;
    private final Consumer<String> progress;
    private final List<Kind> runnable = new ArrayList<>();

    public Events(Script script, Grounds grounds, Settings settings, Recovery recovery, Consumer<String> progress) {
        this.script = script;
        this.grounds = grounds;
        this.settings = settings;
        this.recovery = recovery;
        this.progress = progress;
        for (Kind kind : wanted()) {
            if (script.kinds() != null) {
                grounds.require(kind.need, kind.toString());
            }
            if (grounds.has(kind.need)) {
                runnable.add(kind);
            } else {
                progress.accept("NOT RUN: " + kind + " needs " + kind.need.what);
            }
        }
    }

    @Override
    public void inflict(LocalCluster cluster, Session session, Phases phases, Report report)
            throws IOException, InterruptedException {
        ClusterApi api = cluster.api().withPatience(Site.PATIENCE);
        SplittableRandom random = new SplittableRandom(settings.seed());
        Rollout rollout = new Rollout(cluster, api, grounds, recovery);
        for (int event = 0; event < settings.faults(); event++) {
            int place = event % runnable.size();
            Kind kind = runnable.get(place);
            Thread.sleep(REST);
            Victims victims = new Victims(cluster, api);
            // Each kind strikes the controller in one round, and another leader in the next.
            int node = kind == Kind.CUT_OFF
                    ? victims.ofSubscribers(grounds.network())
                    : victims.leader((event / runnable.size() + place) % 2 == 0);
            List<Integer> struck =
                    kind.need == Kind.Need.NEXT_RELEASE ? rollout.nodesOf(kind, node) : struck(kind, node);
            Fault fault = prepare(kind, struck, cluster, api, phases, rollout);
            Phases.awaitClose(random);
            phases.begin(kind.toString());
            long beganMs = System.currentTimeMillis();
            progress.accept("event " + (event + 1) + " of " + settings.faults() + ": " + kind + " at "
                    + struck.stream().map(each -> "node" + (each + 1)).collect(Collectors.joining(", ")));
            fault.lastFor(kind == Kind.ZONE_AWAY ? script.zoneAway() : script.time());
            recovery.await(api);
            session.awaitCaughtUp();
            progress.accept("whole and on time after " + (System.currentTimeMillis() - beganMs) / 1000 + " s");
        }
        Thread.sleep(REST);
        List<Kind> run = runnable.subList(0, Math.min(runnable.size(), settings.faults()));
        String notRun = wanted().stream()
                .filter(kind -> !run.contains(kind))
                .map(Kind::toString)
                .collect(Collectors.joining(","));
        report.put("not_run", notRun.isEmpty() ? "none" : notRun);
    }

    private List<Kind> wanted() {
        return script.kinds() == null ? Kind.usual() : script.kinds();
    }

    /** With no zones, each node is one. */
    private List<Integer> struck(Kind kind, int victim) {
        Grounds.Plan plan = grounds.plan();
        return IntStream.range(0, plan.nodes())
                .filter(node -> switch (kind) {
                    case SLOW_DISKS, LOSS, TASKS, RESTART_ALL, KILL_ALL -> true;
                    case ZONE_AWAY -> plan.zones() > 1 ? plan.zoneOf(node) == plan.zoneOf(victim) : node == victim;
                    default -> node == victim;
                })
                .boxed()
                .toList();
    }

    private Fault prepare(
            Kind kind, List<Integer> struck, LocalCluster cluster, ClusterApi api, Phases phases, Rollout rollout) {
        int node = struck.getFirst();
        return switch (kind) {
            case FREEZE -> time -> cluster.pause(struck, time);
            case SLOW_DISK -> time -> grounds.disks().slow(struck, SLOW_FORCE, time);
            case SLOW_DISKS -> time -> grounds.disks().slow(struck, EVERY_FORCE, time);
            case LOSS -> grounds.network().lose(LOST_PERCENT);
            case NARROW_LINK -> grounds.network().narrow(node, NARROW_MEGABITS);
            case CUT_OFF, ZONE_AWAY -> grounds.network().cutOff(struck);
            case KILL, EMPTY_DISK ->
                _ -> {
                    cluster.kill(node);
                    Thread.sleep(DOWN);
                    if (kind == Kind.EMPTY_DISK) {
                        cluster.wipe(node);
                    }
                    restart(cluster, struck);
                };
            case RESTART_ALL, KILL_ALL ->
                _ -> {
                    if (kind == Kind.RESTART_ALL) {
                        cluster.stopAll();
                    }
                    cluster.killAll();
                    restart(cluster, struck);
                };
            case UPGRADE -> _ -> rollout.finish(struck);
            case STEP_FORWARD -> _ -> rollout.forward(node);
            case STEP_BACK -> _ -> rollout.back(node);
            case TASKS ->
                time -> {
                    NewTasks tasks = new NewTasks(api, script.newTasks());
                    tasks.apply();
                    Thread.sleep(time);
                    phases.begin("deleted_tasks");
                    tasks.delete();
                };
        };
    }

    private void restart(LocalCluster cluster, List<Integer> nodes) throws IOException, InterruptedException {
        long startedMs = System.currentTimeMillis();
        for (int node : nodes) {
            cluster.restart(node);
        }
        cluster.awaitServing();
        progress.accept("serving " + (System.currentTimeMillis() - startedMs) + " ms after the start");
    }
}
