package io.surety.consensus.store;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Vote;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The votes and entries of all a node's groups. A forced write takes everything that was added since the last, and as a
 * rule waits for that to end. Called on the main loop, and never blocks it.
 */
public final class WriteAheadLog {
    /** A group is asked for a snapshot when it alone keeps a segment this many behind the newest. */
    private static final int MAX_SEGMENT_AGE = 16;

    /** How long a {@link Round} may wait for other leaders' entries, unless it is hurried. */
    private static final int LINGER_MS = 6;

    /** Where a write takes this long, a hurried write does not wait for those before it. */
    private static final int OVERLAP_FROM_MS = 8;

    private final Platform platform;
    private final LogWriter writer;
    private final NextSegments next;
    private final long segmentBytes;
    private final Round round;
    private final Holes holes;

    /** The last few that have records. Numbers do not tell a segment's age, since spare files take some. */
    private final Deque<Long> newest = new ArrayDeque<>();

    /** Stored segments that cannot be used again, since their first frames would still count. */
    private final Set<Long> unstamped = new HashSet<>();

    /** For each segment, the last index of each group that has entries there that no snapshot covers. */
    private final NavigableMap<Long, Map<String, Long>> needed = new TreeMap<>();
    /** Repeated at the start of every segment, so that no vote keeps an old one. */
    private final Map<String, Vote> votes = new TreeMap<>();

    private List<LogRecord> queued = new ArrayList<>();
    private List<Runnable> waiting = new ArrayList<>();
    private long queuedSinceMs;
    private boolean hurried;
    private long hurriedUntilMs = Long.MIN_VALUE;
    private Loop.@Nullable Timer delay;
    private boolean writeQueued;
    private long segment;
    private boolean replayIsDurable;
    private boolean refilled;

    /** Each run starts a new segment, so that it never writes after a torn tail. */
    private boolean begun;

    /** Replays the log into {@code groups}, which holds their snapshots. */
    public WriteAheadLog(Platform platform, long segmentBytes, Map<String, StoredGroup> groups) {
        this.platform = platform;
        this.segmentBytes = segmentBytes;
        this.round = new Round(platform.mainLoop(), platform.clock()::monotonicMs, LINGER_MS, this::writeSoon);
        SegmentFiles files = new SegmentFiles(platform.disk());
        holes = new Holes(files);
        List<CompletableFuture<Void>> forced = new ArrayList<>();
        for (long stored : files.list()) {
            segment = stored;
            needed.put(segment, new HashMap<>());
            SegmentFiles.Replayed replayed = files.replay(segment, record -> replay(record, groups));
            forced.add(replayed.durable());
            replayed.ending().hole().ifPresent(offset -> holes.add(stored, offset));
            if (!replayed.ending().reusable()) {
                unstamped.add(stored);
            }
        }
        groups.forEach((name, group) -> release(name, group.snapshotIndex()));
        writer = new LogWriter(platform, files);
        Loop mainLoop = platform.mainLoop();
        next = new NextSegments(
                files,
                mainLoop,
                platform.diskLoop(Platform.LOG_FILES_LOOP),
                MAX_SEGMENT_AGE,
                segment,
                this::writeIfDue);
        mainLoop.when(CompletableFuture.allOf(forced.toArray(CompletableFuture<?>[]::new)), _ -> {
            replayIsDurable = true;
            writeIfDue();
        });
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
        round.add(group);
        add(new LogRecord.Appended(group, previousTerm, entry));
    }

    public void saveVote(String group, Vote vote) {
        add(new LogRecord.Voted(group, vote));
        hurry();
    }

    public void delete(String group) {
        add(new LogRecord.Deleted(group));
    }

    /** Whether forced writes were found damaged, at this start or an earlier one, and any group may still lack them. */
    public boolean hasHoles() {
        return !refilled && holes.areOpen();
    }

    /** Whether they are refilled, but a restart would not know it yet. */
    public boolean isClosingHoles() {
        return refilled && holes.areOpen();
    }

    /** Says that every group has been given back whatever it had. */
    public void refilled() {
        refilled = true;
        Runnable close = () -> holes.close(platform.mainLoop(), platform.diskLoop(Platform.LOG_FILES_LOOP));
        if (queued.isEmpty()) {
            // One more record shows when all before it are durable.
            votes.entrySet().stream().findFirst().ifPresent(last -> saveVote(last.getKey(), last.getValue()));
        }
        if (queued.isEmpty()) {
            close.run();
        } else {
            afterLastRecord(close);
        }
    }

    /** Says that a result waits for what has been added. */
    public void hurry() {
        if (!hurried && !queued.isEmpty()) {
            hurried = true;
            writeSoon();
        }
    }

    /** While true, no file is kept to be used again. */
    public void setDiskLow(boolean low) {
        next.setDiskLow(low);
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
        return newest.size() > MAX_SEGMENT_AGE && keepsSegmentBefore(newest.getFirst(), group);
    }

    /** Whether a group keeps any segment but the one that is being written. */
    public boolean keepsFullSegment(String group) {
        return keepsSegmentBefore(segment, group);
    }

    private boolean keepsSegmentBefore(long newer, String group) {
        return needed.headMap(newer).values().stream().anyMatch(groups -> groups.containsKey(group));
    }

    /** How long the oldest record that is not yet durable has waited for the disk. */
    public long stalledMs() {
        return begun || queued.isEmpty()
                ? writer.longestWaitMs()
                : platform.clock().monotonicMs() - queuedSinceMs;
    }

    /** How long a write can be expected to take, going by the current one and a recent one. */
    public long latencyMs() {
        return Math.max(stalledMs(), writer.recentMs());
    }

    public long typicalLatencyMs() {
        return writer.typicalMs();
    }

    private void add(LogRecord record) {
        queued.add(record);
        if (queued.size() == 1 && writer.writesUnderWay() == 0) {
            queuedSinceMs = platform.clock().monotonicMs();
            if (!lingers()) {
                writeSoon();
            }
        }
    }

    private boolean lingers() {
        return round.isOpen() && !hurried && platform.clock().monotonicMs() >= hurriedUntilMs;
    }

    private void track(LogRecord record) {
        if (newest.isEmpty() || newest.getLast() != segment) {
            newest.add(segment);
            if (newest.size() > MAX_SEGMENT_AGE + 1) {
                newest.remove();
            }
        }
        switch (record) {
            case LogRecord.Appended(String group, int _, Entry entry) ->
                needed.lastEntry().getValue().put(group, entry.index());
            case LogRecord.Voted(String group, Vote vote) -> votes.put(group, vote);
            case LogRecord.Deleted(String group) -> {
                votes.remove(group);
                release(group, Long.MAX_VALUE);
            }
        }
    }

    /** The rest of this turn of the main loop may add more. */
    private void writeSoon() {
        if (!writeQueued) {
            writeQueued = true;
            platform.mainLoop().execute(() -> {
                writeQueued = false;
                writeIfDue();
            });
        }
    }

    private void writeAfter(long delayMs) {
        delay = platform.mainLoop().schedule(delayMs, this::writeIfDue);
    }

    private void writeIfDue() {
        if (delay != null) {
            delay.cancel();
            delay = null;
        }
        if (queued.isEmpty() || lingers() || !replayIsDurable || !(begun || next.prepare())) {
            return;
        }
        if (writer.writesUnderWay() == 0) {
            write();
        } else if (mayOverlap()) {
            long leftMs = overlapGapMs() - writer.shortestWaitMs();
            if (leftMs > 0) {
                writeAfter(leftMs);
            } else {
                write();
            }
        }
    }

    /** Evenly spaced, the writers are never all taken. A quick disk is given the time to show that it has turned slow. */
    private long overlapGapMs() {
        long typicalMs = writer.typicalMs();
        return typicalMs < OVERLAP_FROM_MS ? OVERLAP_FROM_MS : Math.ceilDiv(typicalMs, LogWriter.MOST_WRITES);
    }

    /** A new segment begins only between writes, so one that is far too long lets them end. */
    private boolean mayOverlap() {
        return hurried && writer.writesUnderWay() < LogWriter.MOST_WRITES && writer.bytesInSegment() < 2 * segmentBytes;
    }

    private void write() {
        List<LogRecord> records = queued;
        List<Runnable> tasks = waiting;
        queued = new ArrayList<>();
        waiting = new ArrayList<>();
        hurried = false;
        boolean nextIsReady = (!begun || writer.bytesInSegment() >= segmentBytes / 2) && next.prepare();
        if (nextIsReady && writer.writesUnderWay() == 0 && (!begun || writer.bytesInSegment() >= segmentBytes)) {
            begun = true;
            segment = next.take();
            needed.put(segment, new HashMap<>());
            writer.begin(segment);
            votes.forEach((group, vote) -> records.addFirst(new LogRecord.Voted(group, vote)));
        }
        records.forEach(this::track);
        writer.write(records, () -> written(tasks));
    }

    private void written(List<Runnable> tasks) {
        // A record that frees a segment, such as a deletion, may be in a write that is still under way.
        if (writer.writesUnderWay() == 0) {
            retireUnneeded();
        }
        writeIfDue();
        tasks.forEach(Runnable::run);
    }

    private void retireUnneeded() {
        needed.headMap(segment).entrySet().removeIf(old -> {
            boolean unneeded = old.getValue().isEmpty() && !(holes.isIn(old.getKey()) && holes.areOpen());
            if (unneeded && holes.isIn(old.getKey())) {
                next.setAside(old.getKey());
            } else if (unneeded) {
                next.retire(old.getKey(), !unstamped.remove(old.getKey()));
            }
            return unneeded;
        });
    }
}
