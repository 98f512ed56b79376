package io.surety.simulation.clients;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import io.surety.simulation.setup.Dice;
import io.surety.simulation.setup.Setup;
import io.surety.simulation.setup.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** All of a scenario's users. */
public final class Clients {
    /** How long meters report before anything goes wrong, so that their count is the usual one. */
    static final int WARM_UP_SECONDS = 10;

    private final Calls calls;
    private final Dice dice;
    private final History history;
    private final Setup setup;
    private final StreamClock clock;
    private final Moments moments;
    private final Operator operator;
    private final Fleet fleet;
    private final Meters meters;
    private final Crowd crowd;
    private final Historian historian;
    private final Analyst analyst;
    private final List<Sender> senders = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    /** The senders of the route in use. Those of earlier routes go on until they have their verdicts. */
    private List<Sender> routed = List.of();

    private Routing routing = new Routing(List.of(HashRange.ALL));
    private boolean sending = true;

    public Clients(Calls calls, History history) {
        this.calls = calls;
        this.dice = calls.dice();
        this.history = history;
        this.setup = history.setup;
        this.clock = new StreamClock(calls, history);
        this.moments = new Moments(calls);
        this.operator = new Operator(calls, history, clock, moments);
        this.historian = new Historian(calls, history, clock);
        this.analyst = new Analyst(calls, history, clock);
        this.fleet = new Fleet(dice, setup);
        this.meters = new Meters(dice, setup.meters(), setup.closesEarly());
        this.crowd = new Crowd(dice, setup.crowd());
    }

    /** Applies the manifest to a healthy cluster, sets everyone to work, and lets any history build up. */
    public void start() {
        Simulation simulation = calls.cluster().simulation();
        Gateway gateway = calls.cluster().gateway(0);
        StreamDefinition stream = setup.stream();
        Applied applied = simulation.await(gateway.apply(
                new Manifest(
                        List.of(stream),
                        setup.tasks().stream()
                                .map(task -> task.definition(stream))
                                .toList()),
                false));
        Long named = applied.streams().getFirst().fromSlide();
        long firstOpen = named != null ? named : setup.schema().closedThrough(clock.nowMs()) + 1;
        if (stream.wallClock()) {
            history.liveAskedMs = 0;
            history.liveConfirmedMs = 0;
        } else {
            simulation.await(gateway.advanceClock(stream.name(), clock.nowMs()));
            clock.run();
        }
        follow(simulation.await(gateway.route(stream.name())));
        history.layout.learn(calls.cluster().status(0));
        watchPartitions();
        for (Task task : setup.tasks()) {
            history.firstResults.put(task.name(), task.resultFrom(firstOpen));
            subscribe(task);
        }
        send();
        if (setup.meters() > 0) {
            simulation.runFor(WARM_UP_SECONDS * 1000L);
        }
        simulation.runFor(setup.historySeconds() * 1000L);
        historian.start();
        analyst.ask();
    }

    public void changeManifestWithin(int ms) {
        operator.plan(ms, this::subscribe);
    }

    public void linksWereCut() {
        moments.linksWereCut();
    }

    public void stopSending() {
        sending = false;
    }

    /** The requests that have no answer yet. */
    public List<String> unanswered() {
        List<String> waiting = new ArrayList<>();
        if (!senders.stream().allMatch(Sender::idle)) {
            waiting.add("readings have no verdict");
        }
        if (!operator.idle()) {
            waiting.add("a change of the manifest has no reply");
        }
        return waiting;
    }

    /** Has every slide that a reading was sent for closed and read. */
    public void readToTheEnd() {
        long last = history.attempts.stream().mapToLong(Attempt::slide).max().orElseThrow() + 1;
        subscribers.forEach(subscriber -> subscriber.finishAt(last));
        historian.finishAt(last);
        analyst.finishAt(last);
        if (!clock.live()) {
            clock.stop(() -> clock.advanceTo(last * 1000 + history.longestLatenessMs(), () -> {}));
        }
    }

    public List<String> unread() {
        Stream<String> following =
                subscribers.stream().filter(subscriber -> !subscriber.done()).map(Subscriber::toString);
        return Stream.of(following, historian.unread().stream(), analyst.unread().stream())
                .flatMap(each -> each)
                .toList();
    }

    private void subscribe(Task task) {
        for (Subscriber.Habit habit : Subscriber.Habit.values()) {
            if (habit == Subscriber.Habit.FAITHFUL || dice.chance(0.5)) {
                Subscriber subscriber =
                        new Subscriber(calls, history, clock, task, habit, () -> operator.mayHaveDeleted(task));
                subscribers.add(subscriber);
                subscriber.connect();
            }
        }
    }

    private void follow(StreamRoute route) {
        routing = route.routing();
        routed = route.partitions().stream()
                .map(target -> new Sender(calls, history, clock, route, target.number()))
                .toList();
        senders.addAll(routed);
    }

    /** The route is refreshed seldom, so that readings keep coming for partitions that have been split. */
    private void watchPartitions() {
        calls.after(1_000, () -> {
            Gateway gateway = calls.cluster().gateway(calls.anyNode());
            calls.once(
                    gateway.status(),
                    status -> {
                        history.layout.learn(status);
                        history.decisions.addAll(status.decisions());
                        calls.after(
                                History.REACTION_MS,
                                () -> history.listedMembers.put(
                                        gateway,
                                        status.nodes().stream()
                                                .map(ClusterStatus.NodeStatus::id)
                                                .toList()));
                    },
                    _ -> {});
            if (dice.chance(0.3)) {
                calls.once(
                        gateway.route(setup.stream().name()),
                        route -> {
                            if (route.partitionCount() != routed.size()) {
                                follow(route);
                            }
                        },
                        _ -> {});
            }
            watchPartitions();
        });
    }

    private void send() {
        if (sending) {
            int pauseMs = dice.between(100, 500);
            List<Reading> readings = fleet.next(clock.nowMs(), pauseMs / (clock.live() ? 1000.0 : 500.0));
            readings.addAll(meters.next(clock.nowMs()));
            readings.addAll(crowd.next(clock.nowMs()));
            for (Reading reading : readings) {
                routed.get(routing.rangeOf(Routing.hashOf((Long) reading.key().getFirst())))
                        .add(reading);
            }
            senders.forEach(Sender::flush);
            calls.after(pauseMs, this::send);
        }
    }
}
