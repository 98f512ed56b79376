package io.surety.control.catalog.edits;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskEntry.EarlierContract;
import io.surety.query.manifest.Contract;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far results that were approximate under earlier contracts reach, through the windows of the tasks that read them.
 * A task that does not inherit its inputs' quality can keep its contract only after that.
 */
final class InexactHistory {
    private static final long NEVER = Long.MIN_VALUE;

    /** While an input may go on being approximate. */
    static final long FOR_EVER = Long.MAX_VALUE;

    private record Question(long taskId, long upTo) {}

    private final Graph graph;
    private final Map<Question, Long> readByTask = new HashMap<>();

    InexactHistory(ClusterMap map) {
        graph = new Graph(map);
    }

    /** The last slide at which a task's window may hold such a result, or Long.MIN_VALUE. */
    long readThrough(TaskEntry task) {
        return readThrough(task, task.bounds().end());
    }

    private long readThrough(TaskEntry task, long upTo) {
        Question question = new Question(task.id(), upTo);
        Long through = readByTask.get(question);
        if (through == null) {
            // Tasks that read each other are refused only later.
            readByTask.put(question, NEVER);
            long last = graph.tasksRead(task).stream()
                    .mapToLong(input ->
                            lastResultOf(input, Math.min(upTo, input.bounds().end())))
                    .reduce(NEVER, Math::max);
            through = last == NEVER || last == FOR_EVER
                    ? last
                    : Math.min(upTo, GlobalWindow.lastHolding(task.plan(), last));
            readByTask.put(question, through);
        }
        return through;
    }

    /** Has a task that was just changed inherit for as long as it must. The rest of its new contract does not wait. */
    static void keepInheriting(Draft draft, TaskEntry task) {
        Contract wanted = task.definition().contract();
        if (wanted.inherits() || task.earlierContracts().isEmpty()) {
            return;
        }
        long through = new InexactHistory(draft.map()).readThrough(task);
        if (through != FOR_EVER
                && through
                        > Math.max(
                                task.start(), task.earlierContracts().getLast().through())) {
            List<EarlierContract> earlier = new ArrayList<>(task.earlierContracts());
            earlier.add(new EarlierContract(through, inheriting(wanted)));
            draft.put(task.withDefinition(task.definition(), earlier));
        }
    }

    /** A task's contracts once its present one ends. Of those whose results are decided, it keeps the last approximate one. */
    static List<EarlierContract> contractsUpTo(TaskEntry task, long through, long decided) {
        List<EarlierContract> earlier = new ArrayList<>(task.earlierContracts());
        Contract present = task.definition().contract();
        if (!earlier.isEmpty()
                && earlier.getLast().through() > through
                && earlier.getLast().contract().equals(inheriting(present))) {
            present = earlier.removeLast().contract();
        }
        long lastApproximate = approximateThrough(earlier);
        earlier.removeIf(old -> old.through() <= decided
                && !(old.through() == lastApproximate
                        && old.contract().allowsApproximation()
                        && !task.definition().contract().allowsApproximation()));
        earlier.add(new EarlierContract(through, present));
        return earlier;
    }

    /** The last of a revision's results, up to a slide, that may be approximate. */
    private long lastResultOf(TaskEntry task, long upTo) {
        List<EarlierContract> earlier = task.earlierContracts();
        boolean underPresent = earlier.isEmpty() || upTo > earlier.getLast().through();
        long own = underPresent && task.definition().contract().allowsApproximation()
                ? upTo
                : Math.min(upTo, approximateThrough(earlier));
        boolean live = own == FOR_EVER
                || (own != NEVER
                        && graph.map().stream(task.streamId()).orElseThrow().hasCeilingAt(own));
        long through = Math.max(live ? own : NEVER, readThrough(task, upTo));
        if (through == FOR_EVER) {
            return FOR_EVER;
        }
        return task.first() == null || through < task.first() ? NEVER : task.resultThrough(through);
    }

    private static long approximateThrough(List<EarlierContract> contracts) {
        return contracts.stream()
                .filter(old -> old.contract().allowsApproximation())
                .mapToLong(EarlierContract::through)
                .reduce(NEVER, Math::max);
    }

    private static Contract inheriting(Contract contract) {
        return new Contract(contract.rankError(), contract.ceilingMs(), contract.fallback(), contract.priority(), true);
    }
}
