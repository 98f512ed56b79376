package io.surety.dataflow.load;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** The steps that wait at a worker on behalf of tasks. The highest priority goes first. Used on the worker's loop. */
final class TaskSteps {
    /** Loading history gets a turn after three slices, or 48 lighter steps, of live work of its priority or higher. */
    private static final int LOADING_DUE = 48;

    private static final int SLICE_WEIGHT = 16;

    /** Callers give up and ask again, so their requests would pile up without end behind a higher priority. */
    private static final long OVERDUE_MS = 5_000;

    private static final Comparator<Waiting> ORDER = (one, other) -> {
        if (one.priority != other.priority) {
            return Long.compare(other.priority, one.priority);
        }
        return one.urgency == other.urgency
                ? Long.compare(one.number, other.number)
                : one.urgency.compareTo(other.urgency);
    };

    private record Waiting(Work work, long priority, Urgency urgency, long number, long sinceMs, Step step) {}

    private final NavigableSet<Waiting> live = new TreeSet<>(ORDER);
    private final NavigableSet<Waiting> loading = new TreeSet<>(ORDER);
    private final SequencedMap<Long, Waiting> promptByAge = new LinkedHashMap<>();

    /** When each priority is next due. It pays for its own steps and those of higher ones, and never for a lower one's. */
    private final NavigableMap<Long, Long> dueByPriority = new TreeMap<>();

    private Priorities priorities = Priorities.NONE;
    private long added;
    private int sinceLoading;

    void add(Work work, Urgency urgency, long nowMs, Step step) {
        add(new Waiting(work, priorities.of(work), urgency, added++, nowMs, step));
    }

    /** Whether a step has waited for too long. Slices may wait for any time, as each task has one. */
    boolean hasOverdue(long nowMs) {
        return !promptByAge.isEmpty() && nowMs - promptByAge.firstEntry().getValue().sinceMs >= OVERDUE_MS;
    }

    /** Runs the oldest such step, if one is left, and returns how long that took. Until now it has kept its place in line. */
    long runOverdue(long nowMs) {
        if (!hasOverdue(nowMs)) {
            return 0;
        }
        Waiting oldest = promptByAge.pollFirstEntry().getValue();
        live.remove(oldest);
        return oldest.step.run();
    }

    /** A task whose priority is raised must not go on waiting at its old one. */
    void follow(Priorities newer) {
        priorities = newer;
        reorder(live);
        reorder(loading);
    }

    boolean isEmpty() {
        return live.isEmpty() && loading.isEmpty();
    }

    /** The highest priority that has a step waiting, and else the lowest there is. */
    long highest() {
        return Math.max(highestOf(live), highestOf(loading));
    }

    boolean nextIsPrompt() {
        return !isEmpty() && nextQueue().first().urgency == Urgency.PROMPT;
    }

    /** When the next step is due, by the worker's count of its shares, which stands at {@code now}. */
    long due(long now) {
        return dueOf(nextQueue().first().priority, now);
    }

    /** Runs the next step, and puts its priority and the lower ones off by {@code price} times what that took, which it returns. */
    long runNext(long now, int price) {
        Waiting next = nextQueue().removeFirst();
        promptByAge.remove(next.number);
        sinceLoading = switch (next.urgency) {
            case LOADING -> 0;
            case PROMPT -> Math.min(LOADING_DUE, sinceLoading + 1);
            case AWAITED, STANDBY, AHEAD -> Math.min(LOADING_DUE, sinceLoading + SLICE_WEIGHT);
        };
        dueByPriority.values().removeIf(due -> due <= now);
        dueByPriority.put(next.priority, dueOf(next.priority, now));
        long nanos = next.step.run();
        dueByPriority.headMap(next.priority, true).replaceAll((_, due) -> due + price * nanos);
        return nanos;
    }

    private static long highestOf(NavigableSet<Waiting> queue) {
        return queue.isEmpty() ? Priorities.IDLE : queue.first().priority;
    }

    private long dueOf(long priority, long now) {
        var nearest = dueByPriority.ceilingEntry(priority);
        return nearest == null ? now : Math.max(now, nearest.getValue());
    }

    private NavigableSet<Waiting> nextQueue() {
        boolean loads = !loading.isEmpty()
                && (live.isEmpty()
                        || (sinceLoading == LOADING_DUE && loading.first().priority != Priorities.BACKFILL)
                        || loading.first().priority > live.first().priority);
        return loads ? loading : live;
    }

    private void reorder(NavigableSet<Waiting> queue) {
        List<Waiting> all = List.copyOf(queue);
        queue.clear();
        all.forEach(old ->
                add(new Waiting(old.work, priorities.of(old.work), old.urgency, old.number, old.sinceMs, old.step)));
    }

    private void add(Waiting waiting) {
        (waiting.urgency == Urgency.LOADING ? loading : live).add(waiting);
        if (waiting.urgency == Urgency.PROMPT) {
            promptByAge.put(waiting.number, waiting);
        }
    }
}
