package io.surety.consensus.replica;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Vote;
import io.surety.consensus.store.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Saves a group's votes and entries, and knows how much of what is in memory has reached the disk. */
final class Durability {
    /** A record on its way to disk, and how much of the log in memory will be durable when it arrives. */
    private static final class Write {
        private final List<Runnable> waiting = new ArrayList<>(0);
        private long index;

        Write(long index) {
            this.index = index;
        }
    }

    private final String group;
    private final WriteAheadLog log;
    private final Runnable onProgress;
    private final Deque<Write> writes = new ArrayDeque<>();
    private long durableIndex;
    private boolean closed;

    Durability(String group, WriteAheadLog log, Runnable onProgress) {
        this.group = group;
        this.log = log;
        this.onProgress = onProgress;
    }

    long durableIndex() {
        return durableIndex;
    }

    boolean isIdle() {
        return writes.isEmpty();
    }

    void saveVote(Vote vote, long lastIndex) {
        log.saveVote(group, vote);
        track(lastIndex);
    }

    void saveEntry(int previousTerm, Entry entry) {
        if (entry.index() <= (writes.isEmpty() ? durableIndex : writes.getLast().index)) {
            forgetAfter(entry.index() - 1);
        }
        log.append(group, previousTerm, entry);
        track(entry.index());
    }

    /** A durable snapshot has replaced the whole log. */
    void replacedBySnapshot(long index) {
        durableIndex = index;
        writes.forEach(write -> write.index = index);
    }

    /** Runs the task once everything saved so far is durable, which may be at once. */
    void whenDurable(Runnable task) {
        if (writes.isEmpty()) {
            task.run();
        } else {
            writes.getLast().waiting.add(task);
        }
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
    }

    private void forgetAfter(long index) {
        durableIndex = Math.min(durableIndex, index);
        writes.forEach(write -> write.index = Math.min(write.index, index));
    }

    private void track(long index) {
        writes.add(new Write(index));
        log.afterLastRecord(this::written);
    }

    private void written() {
        Write write = writes.remove();
        if (!closed) {
            durableIndex = write.index;
            write.waiting.forEach(Runnable::run);
            onProgress.run();
        }
    }
}
