package io.surety.backup;

import io.surety.consensus.model.Position;
import io.surety.consensus.store.CopiedLog;
import io.surety.control.ControlCalls;
import io.surety.control.ControlMachine;
import io.surety.control.ControlSnapshot;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.KeptEntry;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.recovery.FreshStart;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedPaths;
import io.surety.dataflow.feed.Mark;
import io.surety.ingest.replica.PartitionImage;
import io.surety.ingest.replica.ReplayedPartition;
import io.surety.mesh.Async;
import io.surety.mesh.Formation;
import io.surety.mesh.Identity;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes a backup from copies of data directories, which may be of different ages, or of nodes that were running. Each group
 * is taken from the one copy that has its furthest log, so it agrees with itself. Counts, rows and results need not agree
 * with it, so every task begins afresh. Used on one loop, which it blocks.
 */
public final class Salvage {
    /** A copied directory, which is only read. */
    public record Copy(String name, Disk disk) {}

    /** Replays the kept messages' log beside their pages, and completes with its snapshot once those are durable. */
    public interface KeptReplay {
        CompletableFuture<byte[]> replay(CopiedLog log, Disk disk, Loop loop, Consumer<String> onLoss);
    }

    private record Furthest(Copy copy, CopiedLog log) {}

    /** Where another copy's blocks are opened, since opening a log may write to it. */
    private static final String SPARE = BackupIndex.FEEDS + "/spare";

    private final Loop loop;
    private final Disk directory;
    private final KeptReplay keptReplay;
    private final CopyProgress progress;
    private final Map<String, Furthest> furthest = new TreeMap<>();
    private final Map<FeedId, Long> floors = new HashMap<>();
    private final Map<String, String> partsByPath = new TreeMap<>();
    private final List<CompletableFuture<Boolean>> forces = new ArrayList<>();

    public Salvage(Loop loop, Disk directory, KeptReplay keptReplay, CopyProgress progress) {
        this.loop = loop;
        this.directory = directory;
        this.keptReplay = keptReplay;
        this.progress = progress;
    }

    /** Completes once the backup is durable. A refusal leaves the directory empty. Safe on any thread. */
    public CompletableFuture<BackupIndex> from(List<Copy> copies) {
        return Async.call(loop, () -> {
            if (directory.list("").contains(BackupIndex.FILE)) {
                throw refusal("that directory already has a backup. To restore it, leave out --from-directories");
            }
            BackupIndex.requireEmpty(directory);
            return Async.recover(
                    loop,
                    Async.call(loop, () -> gather(copies)),
                    refusal -> Async.map(loop, Async.all(loop, forces), _ -> {
                        BackupIndex.clear(directory);
                        throw refusal;
                    }));
        });
    }

    private CompletableFuture<BackupIndex> gather(List<Copy> copies) {
        Identity cluster = identityOf(copies.getFirst());
        for (Copy copy : copies) {
            if (identityOf(copy).clusterId() != cluster.clusterId()) {
                throw refusal(copy.name + " is of another cluster than " + copies.getFirst().name);
            }
            CopiedLog.readAll(copy.disk)
                    .forEach((group, log) -> furthest.merge(
                            group,
                            new Furthest(copy, log),
                            (one, other) -> one.log.last().isBefore(other.log.last()) ? other : one));
        }
        Furthest control = furthestOf(ControlCalls.GROUP, "the control group");
        progress.notice("The streams and tasks are those of " + control.copy.name + ".");
        ControlState saved = ControlMachine.stateAfter(ControlState.founding(cluster), control.log);
        SortedMap<Long, FreshStart.Found> found = new TreeMap<>();
        for (StreamEntry stream : saved.map().startedStreams()) {
            stream.partitions().stream()
                    .filter(partition -> !stream.derived() && !partition.pending())
                    .forEach(partition ->
                            found.merge(stream.id(), takePartition(stream, partition, copies), FreshStart.Found::with));
        }
        if (saved.map().kept() != null) {
            takeKept();
        }
        long atMs = oldestTime(saved.map(), found);
        ControlState fresh = FreshStart.of(saved, found, atMs);
        takeControl(fresh);
        SortedMap<Long, Long> wholeThrough = new TreeMap<>();
        found.forEach((stream, left) -> wholeThrough.put(stream, left.wholeThrough()));
        for (StreamEntry stream : fresh.map().startedStreams()) {
            if (stream.derived()) {
                stream.partitions().forEach(partition -> beginPartition(stream, partition));
                new Graph(fresh.map())
                        .streamsBehind(stream).stream()
                                .map(source -> found.get(source.id()))
                                .filter(Objects::nonNull)
                                .forEach(left -> wholeThrough.merge(stream.id(), left.wholeThrough(), Math::min));
            }
        }
        return Async.then(loop, Async.all(loop, forces), _ -> {
            BackupIndex index = new BackupIndex(cluster.clusterId(), atMs, wholeThrough, items());
            return Async.map(loop, index.writeTo(directory), _ -> index);
        });
    }

    private FreshStart.Found takePartition(StreamEntry stream, PartitionEntry entry, List<Copy> copies) {
        String title = "partition " + entry.number() + " of " + stream.name();
        Furthest from = furthestOf(stream.groupOf(entry.number()), title);
        FeedId feed = FeedId.blocks(stream.id(), entry.number());
        SlideLog blocks = copyLog(from.copy, FeedPaths.log(feed));
        SlideLog spills = copyLog(from.copy, FeedPaths.spills(feed));
        ReplayedPartition partition = new ReplayedPartition(stream.specOf(entry), from.log, blocks, spills);
        PartitionImage image = partition.image();

        if (!partition.answersFor(entry.after(), entry.through())
                || partition.knowsMoreColumnsThan(stream.schema())
                || partition.knowsLaterTermsThan(stream.terms())) {
            throw refusal("stream " + stream.name() + " was split or changed while the copies were made, and " + title
                    + " in " + from.copy.name
                    + " does not fit the rest; give only copies from before that, or only later ones");
        }
        if (spills.heldThrough(image.spills().after()) < image.spills().through()) {
            throw refusal(from.copy.name + " lacks spilled readings of " + title + "; leave it out");
        }
        long closed = image.closedThrough();
        for (Copy other : copies) {
            if (blocks.heldThrough(partition.floor()) < closed
                    && !other.equals(from.copy)
                    && SpareBlocks.shareAHistory(from.copy, other)) {
                try (SlideLog spare = copyLog(other, FeedPaths.log(feed), SPARE)) {
                    SpareBlocks.fill(blocks, spare, partition.floor(), closed);
                }
                directory.delete(SPARE);
            }
        }
        long floor = Math.min(closed, blocks.holeEnd(partition.floor()));
        long whole = Math.min(closed, blocks.heldThrough(floor));
        progress.notice("From " + from.copy.name + ", " + title + " has its readings from "
                + Instant.ofEpochSecond(floor) + " to " + Instant.ofEpochSecond(closed) + ".");
        if (partition.flaw() != null) {
            progress.notice("That copy " + partition.flaw() + ", so it lacks whatever was sent after its clock showed "
                    + Instant.ofEpochMilli(partition.clockMs()) + ".");
        }
        for (long hole = whole; hole < closed; hole = blocks.heldThrough(hole)) {
            long end = Math.min(closed, blocks.holeEnd(hole));
            progress.notice(
                    "It lacks those from " + Instant.ofEpochSecond(hole) + " to " + Instant.ofEpochSecond(end) + ".");
            blocks.append(Span.empty(hole, end));
        }
        blocks.cutAfter(closed);
        spills.cutAfter(image.spills().through());
        keep(stream, entry, image, blocks, spills);
        FreshStart.Found left = new FreshStart.Found(
                floor,
                whole == closed ? Math.max(whole, entry.after()) : whole,
                partition.clockMs(),
                partition.clockMs(),
                closed);
        floors.put(feed, floor);
        if (closed < entry.after()) {
            // It imports the rest once it is restored. Parents come first in a stream's list.
            FeedId parent = FeedId.blocks(
                    stream.id(), Objects.requireNonNull(entry.parent()).number());
            if (floors.getOrDefault(parent, Long.MAX_VALUE) > closed) {
                throw refusal(title + " in " + from.copy.name
                        + " is older than all that the partition it was split from still has; give later copies");
            }
        }
        // One that was split, and is whole, says nothing of the stream's later slides.
        return whole >= entry.through()
                ? new FreshStart.Found(floor, Long.MAX_VALUE, Long.MAX_VALUE, partition.clockMs(), closed)
                : left;
    }

    /** A derived stream begins afresh with its tasks, but restored nodes would not found its groups themselves. */
    private void beginPartition(StreamEntry stream, PartitionEntry entry) {
        FeedId feed = FeedId.blocks(stream.id(), entry.number());
        SlideLog blocks = SlideLog.open(directory, FeedPaths.log(feed), loop);
        SlideLog spills = SlideLog.open(directory, FeedPaths.spills(feed), loop);
        CopiedLog empty = new CopiedLog(Position.START, null, new TreeMap<>());
        keep(stream, entry, new ReplayedPartition(stream.specOf(entry), empty, blocks, spills).image(), blocks, spills);
    }

    private void takeKept() {
        Furthest from = furthestOf(KeptEntry.NAME, "the kept messages");
        copyFolder(from.copy, BackupIndex.KEPT, BackupIndex.KEPT);
        partsByPath.put(BackupIndex.KEPT, KeptEntry.NAME);
        keep(KeptEntry.NAME, KeptEntry.NAME, keptReplay.replay(from.log, directory, loop, progress::notice));
    }

    private void takeControl(ControlState state) {
        for (FeedId feed : state.map().feeds()) {
            if (feed.kind() == FeedId.Kind.COUNTS) {
                // Only a directory that is older than a ring would begin it itself.
                Mark mark = Objects.requireNonNull(state.markOfPart(feed));
                SlideLog ring = SlideLog.open(directory, FeedPaths.log(feed), loop);
                ring.append(Span.empty(mark.floor(), mark.safe()));
                keep(ring, FeedPaths.log(feed), feed.toString());
            }
        }
        state.map().tasks().stream()
                .filter(task -> task.first() != null)
                .forEach(task -> progress.notice("Task " + task.name() + " begins afresh, with the window that ends at "
                        + Instant.ofEpochSecond(task.start() + 1) + "."));
        keep(
                ControlCalls.GROUP,
                Part.CONTROL,
                CompletableFuture.completedFuture(ControlSnapshot.CODEC.encode(ControlMachine.undecided(state))));
    }

    private SlideLog copyLog(Copy copy, String folder) {
        return copyLog(copy, folder, folder);
    }

    private SlideLog copyLog(Copy copy, String folder, String target) {
        copyFolder(copy, folder, target);
        SlideLog log = SlideLog.open(directory, target, loop);
        for (long slide = log.nextItem(Long.MIN_VALUE); slide != Long.MAX_VALUE; slide = log.nextItem(slide)) {
            try {
                var _ = log.get(slide);
            } catch (MissingSlidesException _) {
                // Only reading finds damage, and makes it a hole.
            }
        }
        return log;
    }

    private void copyFolder(Copy copy, String folder, String target) {
        for (String name : copy.disk.list(folder)) {
            String path = folder + "/" + name;
            byte[] content = BackupIndex.isSafe(path) ? copy.disk.read(path) : null;
            if (content != null) {
                try (DiskFile file = directory.open(target + "/" + name)) {
                    file.write(0, content, 0, content.length);
                    forces.add(file.force().thenApply(_ -> true));
                }
            }
        }
    }

    private void keep(
            StreamEntry stream, PartitionEntry entry, PartitionImage image, SlideLog blocks, SlideLog spills) {
        FeedId feed = FeedId.blocks(stream.id(), entry.number());
        keep(blocks, FeedPaths.log(feed), feed.toString());
        keep(spills, FeedPaths.spills(feed), feed.toString());
        keep(stream.groupOf(entry.number()), feed.toString(), CompletableFuture.completedFuture(image.snapshot()));
    }

    private void keep(SlideLog log, String folder, String part) {
        partsByPath.put(folder, part);
        forces.add(Async.map(loop, log.force(), _ -> {
            log.close();
            return true;
        }));
    }

    private void keep(String group, String part, CompletableFuture<byte[]> snapshot) {
        String path = BackupIndex.pathOfGroup(group);
        partsByPath.put(path, part);
        forces.add(snapshot.thenCompose(bytes -> directory.replace(path, bytes)).thenApply(_ -> true));
    }

    private List<BackupIndex.Item> items() {
        List<BackupIndex.Item> items = new ArrayList<>();
        partsByPath.forEach((path, part) -> (path.startsWith(BackupIndex.GROUPS)
                        ? Stream.of(path)
                        : directory.list(path).stream().map(name -> path + "/" + name))
                .forEach(file -> items.add(
                        BackupIndex.Item.of(file, part, Objects.requireNonNull(directory.read(file), file)))));
        return items;
    }

    private Furthest furthestOf(String group, String title) {
        Furthest found = furthest.get(group);
        if (found == null) {
            throw refusal("no directory has the log of " + title + "; give a copy of one of the nodes that held it");
        }
        return found;
    }

    /** Without a wall clock, the controller's last decision is all that tells the time. */
    private static long oldestTime(ClusterMap map, Map<Long, FreshStart.Found> found) {
        return map.startedStreams().stream()
                .filter(stream -> !stream.derived() && stream.definition().wallClock())
                .mapToLong(
                        stream -> Objects.requireNonNull(found.get(stream.id())).oldestMs())
                .min()
                .orElse(
                        map.decisions().isEmpty()
                                ? 0
                                : map.decisions().getLast().atMs());
    }

    private static Identity identityOf(Copy copy) {
        Identity identity = Formation.storedOn(copy.disk);
        if (identity == null) {
            throw refusal(copy.name + " is not the directory of a node that belonged to a cluster");
        }
        return identity;
    }

    private static SuretyException refusal(String why) {
        return new SuretyException(ErrorCode.CONFLICT, why);
    }
}
