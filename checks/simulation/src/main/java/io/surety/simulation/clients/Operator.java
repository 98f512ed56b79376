package io.surety.simulation.clients;

import io.surety.api.Applied;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.simulation.history.Changing;
import io.surety.simulation.history.History;
import io.surety.simulation.setup.Dice;
import io.surety.simulation.setup.Setup;
import io.surety.simulation.setup.Task;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Changes the manifest while the scenario runs. Each stream or task is changed once at most, since a request that timed
 * out may take effect later, and would undo a second change.
 */
final class Operator {

    private final Calls calls;
    private final History history;
    private final Setup setup;
    private final StreamClock clock;
    private final Moments moments;
    private final Set<String> deleted = new HashSet<>();
    private int unfinished;
    private int partitions;

    Operator(Calls calls, History history, StreamClock clock, Moments moments) {
        this.calls = calls;
        this.history = history;
        this.setup = history.setup;
        this.clock = clock;
        this.moments = moments;
    }

    void plan(int withinMs, Consumer<Task> onAdded) {
        Dice dice = calls.dice();
        List<Runnable> steps = new ArrayList<>();
        List<Runnable> atCuts = new ArrayList<>();
        if (dice.chance(0.5)) {
            steps.add(() -> add(setup.added(), onAdded));
        }
        for (Task task : setup.tasks().subList(1, setup.tasks().size())) {
            if (dice.chance(0.15)) {
                steps.add(() -> delete(task));
            } else if (dice.chance(0.2)) {
                atCuts.add(() -> changeContract(task));
            }
        }
        partitions = dice.chance(0.5) ? 2 * setup.nodes() + dice.between(1, 4) : 0;
        if (setup.clock() == Setup.ClockMode.BACKFILL_THEN_WALL) {
            steps.add(() -> clock.stop(this::goLive));
        } else if (setup.stream().maxRate() > 0 && dice.chance(0.4)) {
            atCuts.add(this::changeRate);
        } else if (partitions > 0) {
            // These may undo each other, which only means fewer splits.
            steps.add(this::askForMorePartitions);
            steps.add(this::askForMorePartitions);
        } else if (dice.chance(0.6)) {
            atCuts.add(this::changeTiming);
        }
        unfinished = steps.size() + atCuts.size();
        if (dice.chance(0.35)) {
            unfinished++;
            new Recreator(calls, history, moments, withinMs, () -> unfinished--).create();
        }
        atCuts.forEach(step -> moments.atNextCut(withinMs, step));
        steps.forEach(step -> calls.after(dice.between(0, withinMs), step));
    }

    boolean idle() {
        return unfinished == 0;
    }

    boolean mayHaveDeleted(Task task) {
        return deleted.contains(task.name());
    }

    private void add(Task task, Consumer<Task> onAdded) {
        apply("add " + task, new Manifest(List.of(), List.of(task.definition(setup.stream()))), first -> {
            Optional.ofNullable(first.fromSlide()).ifPresent(slide -> history.firstResults.put(task.name(), slide));
            onAdded.accept(task);
        });
    }

    private void delete(Task task) {
        calls.tell("delete " + task.name());
        deleted.add(task.name());
        calls.insist(gateway -> gateway.deleteTask(task.name()), _ -> unfinished--, refusal -> {
            if (refusal.code() != ErrorCode.NOT_FOUND) {
                throw Calls.unexpected(refusal);
            }
            unfinished--;
        });
    }

    private void changeContract(Task task) {
        Task changed = task.with(Setup.contract(calls.dice(), task.shape(), setup.stream()));
        change(
                new Manifest(List.of(), List.of(changed.definition(setup.stream()))),
                task.contract(),
                changed.contract(),
                change -> history.contracts.put(task.name(), change));
    }

    private void changeRate() {
        StreamDefinition stream = setup.stream();
        long rate = calls.dice().roughlyBetween(2, setup.plugs() * 2) + (long) setup.meters() + setup.crowd();
        StreamDefinition changed = new StreamDefinition(stream.name(), stream.schema(), stream.wallClock(), rate)
                .withPartitions(partitions)
                .withOutage(stream.outage());
        changeTerms(changed, stream.maxRate(), rate, change -> history.maxRate = change);
    }

    /** The lateness moves by under a second, so that every contract stays possible and slides close in the same order. */
    private void changeTiming() {
        Dice dice = calls.dice();
        StreamDefinition stream = setup.stream();
        StreamSchema schema = stream.schema()
                .withTimes(
                        stream.schema().latenessMs() + dice.pick(List.of(-900, 0, 400)),
                        1000L * dice.between(2, 4),
                        1000L * dice.pick(List.of(3, 10, 600)));
        changeTerms(
                new StreamDefinition(stream.name(), schema, stream.wallClock(), stream.maxRate())
                        .withOutage(stream.outage()),
                stream.schema(),
                schema,
                change -> history.schema = change);
    }

    private <T> void changeTerms(StreamDefinition changed, T before, T after, Consumer<Changing<T>> onChanged) {
        change(new Manifest(List.of(changed), List.of()), before, after, onChanged);
    }

    private void askForMorePartitions() {
        StreamDefinition stream = setup.stream();
        StreamDefinition changed = stream.withPartitions(partitions);
        apply("ask for " + partitions + " partitions", new Manifest(List.of(changed), List.of()), _ -> {});
        partitions += calls.dice().between(1, 6);
    }

    private void goLive() {
        StreamDefinition stream = setup.stream();
        history.liveAskedMs = calls.nowMs();
        apply(
                "go live",
                new Manifest(
                        List.of(new StreamDefinition(stream.name(), stream.schema(), true, stream.maxRate())
                                .withPartitions(partitions)),
                        List.of()),
                _ -> history.liveConfirmedMs = calls.nowMs());
    }

    private <T> void change(Manifest manifest, T before, T after, Consumer<Changing<T>> onChanged) {
        long askedMs = clock.earliestMs();
        apply("change " + before + " to " + after, manifest, reply -> {
            if (!before.equals(after)) {
                long from = Objects.requireNonNull(reply.fromSlide(), "the reply to a change names no slide");
                onChanged.accept(new Changing<>(before, after, from, askedMs, clock.latestMs()));
            }
        });
    }

    /** The reply names no slide for a task that an earlier attempt had already added. */
    private void apply(String what, Manifest manifest, Consumer<Applied.Change> onApplied) {
        calls.tell(what);
        // A stream's new terms may shorten `remember`.
        boolean giveUp = !manifest.streams().isEmpty();
        calls.insist(
                gateway -> Ticket.renewing(gateway::ticket, ticket -> gateway.apply(manifest, false, giveUp, ticket)),
                applied -> {
                    unfinished--;
                    Applied.Change change =
                            (applied.tasks().isEmpty() ? applied.streams() : applied.tasks()).getFirst();
                    calls.tell(change.toString());
                    onApplied.accept(change);
                });
    }
}
