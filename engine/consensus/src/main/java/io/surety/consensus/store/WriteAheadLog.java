package io.surety.consensus.store;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Vote;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.TypicalDelay;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The votes and entries of all a node's groups. One forced write is under way at a time, and the next takes everything
 * that was added meanwhile. Called on the main loop, and never blocks it.
 */
public final class WriteAheadLog {
    /** A group is asked for a snapshot when it alone keeps a segment this many behind the newest. */
    private static final int MAX_SEGMENT_AGE = 16;

    private static final int SLOW_WRITE_MEMORY_MS = 1000;
    private static final int PADDINGS_PER_SEGMENT = 64;
    private static final int VOTE_BYTES = 16;

    /** Senders' batches come in bursts, by way of several leaders. The first waits so long for the rest, unless hurried. */
    private static final int LINGER_MS = 2;

    /** A write that follows the last more closely starts no burst, and its sender may be waiting for each reply in turn. */
    private static final int LEAST_GAP_MS = 10;

    private final Platform platform;
    private final SegmentFiles files;
    private final long segmentBytes;
    /** For each segment, the last index of each group that has entries there that no snapshot covers. */
    private final NavigableMap<Long, Map<String, Long>> needed = new TreeMap<>();
    /** Repeated at the start of every segment, so that no vote keeps an old one. */
    private final Map<String, Vote> votes = new TreeMap<>();

    private final TypicalDelay typical = new TypicalDelay();
    private List<LogRecord> queued = new ArrayList<>();
    private List<Runnable> waiting = new ArrayList<>();
    private long segment;
    private long bytesInSegment;
    private boolean writing = true;
    private Loop.@Nullable Timer linger;
    private long hurriedUntilMs = Long.MIN_VALUE;
    private long writeStartedMs;
    private long lastWriteEndedMs;
    private long lastWriteMs;

    /** Replays the log into {@code groups}, which holds their snapshots. */
    public WriteAheadLog(Platform platform, long segmentBytes, Map<String, StoredGroup> groups) {
        this.platform = platform;
        this.files = new SegmentFiles(platform.disk(), (int) (segmentBytes / PADDINGS_PER_SEGMENT));
        this.segmentBytes = segmentBytes;
        List<CompletableFuture<Void>> forced = new ArrayList<>();
        for (long stored : files.list()) {
            segment = stored;
            needed.put(segment, new HashMap<>());
            forced.add(files.replay(segment, record -> replay(record, groups)));
        }
        groups.forEach((name, group) -> release(name, group.snapshotIndex()));
        // Each run starts a new segment, so that it never writes after a torn tail.
        bytesInSegment = segmentBytes;
        writeStartedMs = platform.clock().monotonicMs();
        platform.mainLoop()
                .when(CompletableFuture.allOf(forced.toArray(CompletableFuture<?>[]::new)), _ -> writeNext());
    }

    private void replay(LogRecord record, Map<String, StoredGroup> groups) {
        replayInto(groups, record);
        track(record);
    }

    static void replayInto(Map<String, StoredGroup> groups, LogRecord record) {
        StoredGroup group = groups.computeIfAbsent(record.group(), _ -> StoredGroup.empty());
        switch (record) {
            case LogRecord.Appended appended -> group.replayEntry(appended.previousTerm(), appended.entry());
            case LogRecord.Voted voted -> group.replayVote(voted.vote());
            case LogRecord.Deleted _ -> {
                // A snapshot may be from after the group was opened again. If it is older, it is only an old copy.
                if (group.snapshot() == null) {
                    groups.remove(record.group());
                } else {
                    group.entries().clear();
                }
            }
        }
    }

    public void append(String group, int previousTerm, Entry entry) {
        add(new LogRecord.Appended(group, previousTerm, entry));
    }

    public void saveVote(String group, Vote vote) {
        add(new LogRecord.Voted(group, vote));
        hurry();
    }

    public void delete(String group) {
        add(new LogRecord.Deleted(group));
    }

    /** Ends any lingering of what has been added. */
    public void hurry() {
        if (linger != null) {
            linger.cancel();
            linger = null;
            platform.mainLoop().execute(this::writeNext);
        }
    }

    public void hurryFor(long durationMs) {
        hurriedUntilMs = Math.max(hurriedUntilMs, platform.clock().monotonicMs() + durationMs);
        hurry();
    }

    /** Runs the task once the record that was just added, and every earlier one, is durable. */
    public void afterLastRecord(Runnable task) {
        if (queued.isEmpty()) {
            throw new IllegalStateException("no record was just added");
        }
        waiting.add(task);
    }

    /** Says that a durable snapshot covers the group's entries up to {@code index}. */
    public void release(String group, long index) {
        for (Map<String, Long> lastIndexes : needed.values()) {
            lastIndexes.computeIfPresent(group, (_, last) -> last <= index ? null : last);
        }
    }

    public boolean keepsOldSegment(String group) {
        return keepsSegmentBefore(segment - MAX_SEGMENT_AGE, group);
    }

    /** Whether a group keeps any segment but the one that is being written. */
    public boolean keepsFullSegment(String group) {
        return keepsSegmentBefore(segment, group);
    }

    private boolean keepsSegmentBefore(long newer, String group) {
        return needed.headMap(newer).values().stream().anyMatch(groups -> groups.containsKey(group));
    }

    /** How long the write that is under way has taken. */
    public long stalledMs() {
        return writing ? platform.clock().monotonicMs() - writeStartedMs : 0;
    }

    /** How long a write can be expected to take, going by the current one and a recent one. */
    public long latencyMs() {
        boolean recent = platform.clock().monotonicMs() - lastWriteEndedMs < SLOW_WRITE_MEMORY_MS;
        return Math.max(stalledMs(), recent ? lastWriteMs : 0);
    }

    public long typicalLatencyMs() {
        return typical.ms();
    }

    private void add(LogRecord record) {
        queued.add(record);
        if (!writing) {
            writing = true;
            writeStartedMs = platform.clock().monotonicMs();
            if (writeStartedMs - lastWriteEndedMs >= LEAST_GAP_MS && writeStartedMs >= hurriedUntilMs) {
                linger = platform.mainLoop().schedule(LINGER_MS, this::writeNext);
            } else {
                platform.mainLoop().execute(this::writeNext);
            }
        }
    }

    private void track(LogRecord record) {
        switch (record) {
            case LogRecord.Appended(String group, int _, Entry entry) -> {
                needed.lastEntry().getValue().put(group, entry.index());
                bytesInSegment += entry.sizeBytes();
            }
            case LogRecord.Voted(String group, Vote vote) -> {
                votes.put(group, vote);
                bytesInSegment += group.length() + VOTE_BYTES;
            }
            case LogRecord.Deleted(String group) -> {
                votes.remove(group);
                release(group, Long.MAX_VALUE);
            }
        }
    }

    private void writeNext() {
        linger = null;
        writing = !queued.isEmpty();
        if (!writing) {
            return;
        }
        List<LogRecord> records = queued;
        List<Runnable> tasks = waiting;
        queued = new ArrayList<>();
        waiting = new ArrayList<>();
        if (bytesInSegment >= segmentBytes) {
            needed.put(++segment, new HashMap<>());
            bytesInSegment = 0;
            votes.forEach((group, vote) -> records.addFirst(new LogRecord.Voted(group, vote)));
        }
        records.forEach(this::track);
        writeStartedMs = platform.clock().monotonicMs();
        long target = segment;
        platform.logLoop().execute(() -> platform.mainLoop().when(files.write(target, records), _ -> written(tasks)));
    }

    private void written(List<Runnable> tasks) {
        lastWriteEndedMs = platform.clock().monotonicMs();
        lastWriteMs = lastWriteEndedMs - writeStartedMs;
        typical.add(lastWriteMs);
        needed.headMap(segment).entrySet().removeIf(old -> {
            if (!old.getValue().isEmpty()) {
                return false;
            }
            long unneeded = old.getKey();
            // Deleting a large file can take a while, and the log loop must not wait for it.
            platform.workerLoop(0).execute(() -> files.delete(unneeded));
            return true;
        });
        writeNext();
        tasks.forEach(Runnable::run);
    }
}
