package io.surety.cluster.contract;

import io.surety.control.DecidedRun;
import io.surety.control.InputFlaw;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.control.controller.ControlReplica;
import io.surety.operators.rows.ShownGlobals;
import io.surety.protocol.HashRange;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Gather;
import io.surety.storage.MissingSlidesException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Follows the labels of the results that one task reads, to tell which of its own they affect. */
public final class InputLabels {
    private static final int RUNS_A_TURN = 1_024;

    /** A flaw that holds from the slide past {@code after}. */
    private record Run(long after, InputFlaw flaw) {}

    /** A task that is read, and how far its labels have been. */
    private static final class Input {
        final long taskId;
        final boolean keepsKey;
        long through;

        Input(long taskId, boolean keepsKey, long through) {
            this.taskId = taskId;
            this.keepsKey = keepsKey;
            this.through = through;
        }
    }

    private final ControlReplica control;
    private final TaskEntry task;

    private final Runnable callAgain;
    private final OwnDoubts own;
    private final List<Input> inputs = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();
    private boolean recalled;

    /** @param callAgain runs when {@link #alikeThrough} has stopped short, and should be called again in a while */
    public InputLabels(ControlReplica control, TaskEntry task, long decided, Runnable callAgain) {
        this.control = control;
        this.task = task;
        this.callAgain = callAgain;
        own = new OwnDoubts(control, task);

        Graph graph = new Graph(control.state().map());
        for (long id :
                graph.tasksRead(task).stream().map(TaskEntry::taskId).distinct().toList()) {
            Revisions input = Revisions.of(graph.map(), id).orElseThrow();
            boolean keepsKey = graph.verticesOf(task).stream()
                    .map(VertexEntry::vertex)
                    .filter(vertex -> vertex.inputs()
                            .getFirst()
                            .from()
                            .equals(Source.task(input.newest().name())))
                    .allMatch(vertex -> vertex.spec() instanceof OperatorSpec.TaskRows rows && rows.keepsKey());
            inputs.add(new Input(
                    id,
                    keepsKey,
                    Math.max(
                            Objects.requireNonNull(input.first()) - 1,
                            decided > task.start() ? decided : GlobalWindow.heldAfter(task.plan(), decided + 1))));
        }
        recalled = inputs.isEmpty() || decided == task.start();
    }

    /** The last slide up to a limit whose flaws are known, and are those of the result after {@code decided}. */
    public long alikeThrough(long decided, long limit) {
        long known = limit;
        try {
            if (!recalled) {
                DecidedRun.from(control.machine(), task, decided)
                        .header()
                        .inputs()
                        .forEach(flaw -> runs.add(new Run(decided, flaw)));
                recalled = true;
            }
            runs.removeIf(run -> run.flaw.through() <= decided);
            for (Input input : inputs) {
                read(input, task.resultAfter(decided), limit);
                known = Math.min(known, input.through);
            }
        } catch (MissingSlidesException underRepair) {
            known = decided;
        }
        if (known < limit) {
            callAgain.run();
        }
        return Math.max(decided, Math.min(known, nextEdge(task.resultAfter(decided) - 1)));
    }

    public List<InputFlaw> at(long slide) {
        Stream<InputFlaw> inherited = runs.stream()
                .filter(run -> run.after < slide && slide <= run.flaw.through())
                .map(Run::flaw);
        return Stream.concat(inherited, own.at(slide)).toList();
    }

    private long nextEdge(long after) {
        return LongStream.concat(
                        runs.stream().flatMapToLong(run -> LongStream.of(run.after, run.flaw.through())), own.edges())
                .filter(edge -> edge > after)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Stops once it has met a flaw that begins later, so that few are held at a time. */
    private void read(Input input, long nextResult, long limit) {
        Revisions revisions = Revisions.of(control.state().map(), input.taskId).orElseThrow();
        long inputDecided = revisions.through(control.machine()::decidedThrough);
        for (int turn = 0;
                turn < RUNS_A_TURN
                        && input.through < limit
                        && runs.stream().noneMatch(run -> run.after >= nextResult && run.after <= input.through);
                turn++) {
            long first = revisions.newest().resultAfter(input.through);
            TaskEntry maker = revisions.at(first);
            input.through = first - 1;
            if (first > Math.min(limit, inputDecided)) {
                return;
            }
            DecidedRun run = DecidedRun.from(control.machine(), maker, first);
            Backups backups = control.state().map().backups();
            long last = maker.resultThrough(Math.min(run.last(), backups.sameGapsThrough(maker, first)));
            flawsOf(input, maker, run, backups.gapsIn(maker, first), GlobalWindow.lastHolding(task.plan(), last))
                    .forEach(flaw -> add(first - 1, flaw));
            if (Upstream.isInner(maker.name()) && run.globals().wholeFailure() == null) {
                globalsOf(maker, run).forEach(global -> add(first - 1, new InputFlaw("", global, last)));
            }
            input.through = last;
        }
    }

    /** Those of an inner task's that this one shows. They go in its own headers, since the inner results are not kept. */
    private List<InputFlaw.Global> globalsOf(TaskEntry inner, DecidedRun run) {
        Map<String, String> values = ShownGlobals.of(
                inner.plan().gather(),
                run.header().shown(inner.plan(), run.globals()).at(run.first()));
        values.putAll(InputFlaw.globalsIn(run.header().inputs()));
        return task.plan().gather().shown().stream()
                .filter(Gather.Shown::comesFromInnerTask)
                .map(shown -> new InputFlaw.Global(shown.name(), values.getOrDefault(shown.name(), ShownGlobals.NULL)))
                .filter(global -> !global.json().equals(ShownGlobals.NULL))
                .toList();
    }

    private List<InputFlaw> flawsOf(
            Input input, TaskEntry maker, DecidedRun run, List<Backups.Gap> gaps, long through) {
        ResultHeader header = run.header();
        boolean inner = Upstream.isInner(maker.name());
        List<InputFlaw> flaws = new ArrayList<>();
        header.gaps(gaps).forEach(gap -> flaws.add(new InputFlaw("", gap, through)));
        header.doubts().forEach(doubt -> flaws.add(new InputFlaw("", doubt, through)));
        String failure = header.failureAt(maker.plan(), run.first(), run.globals());
        if (failure != null) {
            String cause =
                    inner || header.failureOfInput() != null ? failure : "task " + maker.name() + " failed: " + failure;
            flaws.add(new InputFlaw("", new InputFlaw.Failed(cause), through));
        }
        for (String name : inner ? header.inexactInputs() : List.of(maker.name())) {
            if (run.globals().rankError() > 0 || !header.hasRankBound()) {
                flaws.add(new InputFlaw(name, new InputFlaw.Approximate(), through));
            }
            // Rounded down, so that a coverage which varies does not make a flaw of each result.
            double coverage = Math.floor(header.coverage().share() * 100) / 100;
            header.coverage()
                    .incomplete()
                    .flatMap(keys -> ownKeys(input, keys, run.first()))
                    .forEach(keys -> flaws.add(new InputFlaw(name, new InputFlaw.Withheld(keys, coverage), through)));
        }
        return flaws;
    }

    /** The partitions that an input's rows of some keys might have gone to. */
    private Stream<HashRange> ownKeys(Input input, HashRange keys, long slide) {
        List<PartitionEntry> owners =
                control.state().map().stream(task.streamId()).orElseThrow().ownersOf(slide);
        return input.keepsKey && !owners.isEmpty() && !keys.equals(HashRange.ALL)
                ? owners.stream().map(PartitionEntry::keys).filter(keys::overlaps)
                : Stream.of(HashRange.ALL);
    }

    /** Joins it with the runs of the same flaw that it touches. */
    private void add(long after, InputFlaw flaw) {
        for (Run run : runs) {
            if (run.flaw.task().equals(flaw.task())
                    && run.flaw.kind().equals(flaw.kind())
                    && after <= run.flaw.through()
                    && run.after <= flaw.through()) {
                runs.remove(run);
                add(
                        Math.min(after, run.after),
                        new InputFlaw(flaw.task(), flaw.kind(), Math.max(flaw.through(), run.flaw.through())));
                return;
            }
        }
        runs.add(new Run(after, flaw));
    }
}
