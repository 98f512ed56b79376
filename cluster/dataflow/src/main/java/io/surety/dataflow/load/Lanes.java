package io.surety.dataflow.load;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Steps that wait at a worker in lanes, such as one for each replica's ingest. A lane's steps run in order. Lanes of one
 * priority get equal time, so a quiet one never waits for a busy one's backlog. Used on the worker's loop.
 */
final class Lanes {
    /** Steps that keep their order, at the priority of some work. */
    static final class Lane {
        private final Work work;
        private final Queue<Step> steps = new ArrayDeque<>();
        private @Nullable Level level;
        private long due;
        private long number;

        Lane(Work work) {
            this.work = work;
        }

        boolean isEmpty() {
            return steps.isEmpty();
        }
    }

    /** The lanes of one priority that have steps. */
    private static final class Level {
        final Queue<Lane> ready = new PriorityQueue<>(
                Comparator.<Lane>comparingLong(lane -> lane.due).thenComparingLong(lane -> lane.number));
        long now;
        long lastTurn;

        Level(long turn) {
            lastTurn = turn;
        }
    }

    private final NavigableMap<Long, Level> levels = new TreeMap<>(Comparator.reverseOrder());
    private Priorities priorities = Priorities.NONE;
    private long readied;
    private long turns;

    void add(Lane lane, Step step) {
        lane.steps.add(step);
        if (lane.steps.size() == 1) {
            makeReady(lane);
        }
    }

    void follow(Priorities newer) {
        priorities = newer;
        List<Lane> ready =
                levels.values().stream().flatMap(level -> level.ready.stream()).toList();
        levels.clear();
        ready.forEach(this::makeReady);
    }

    boolean isEmpty() {
        return levels.isEmpty();
    }

    /** The highest priority that has a step waiting, and else the lowest there is. */
    long highest() {
        return levels.isEmpty() ? Priorities.IDLE : levels.firstKey();
    }

    boolean hasAnyBelow(long priority) {
        return !levels.isEmpty() && levels.lastKey() < priority;
    }

    /** Runs a step of the highest priority, and returns how long it took. */
    long runNext() {
        return runAt(levels.firstEntry());
    }

    /** The same for the priorities below one, which take turns. */
    long runBelow(long priority) {
        return runAt(Collections.min(
                levels.tailMap(priority, false).entrySet(),
                Comparator.comparingLong(entry -> entry.getValue().lastTurn)));
    }

    private long runAt(Map.Entry<Long, Level> entry) {
        Level level = entry.getValue();
        Lane lane = level.ready.remove();
        level.now = lane.due;
        level.lastTurn = ++turns;
        long nanos = lane.steps.remove().run();
        lane.due += nanos;
        if (!lane.steps.isEmpty()) {
            makeReady(lane);
        } else if (level.ready.isEmpty()) {
            levels.remove(entry.getKey());
        }
        return nanos;
    }

    /** A lane saves up no time while it is idle, and owes none once all its peers have been. */
    private void makeReady(Lane lane) {
        Level level = levels.computeIfAbsent(priorities.of(lane.work), _ -> new Level(++turns));
        lane.due = level.equals(lane.level) ? Math.max(lane.due, level.now) : level.now;
        lane.level = level;
        lane.number = readied++;
        level.ready.add(lane);
    }
}
