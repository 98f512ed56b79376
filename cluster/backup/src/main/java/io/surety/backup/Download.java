package io.surety.backup;

import io.surety.control.ControlCalls;
import io.surety.control.ControlSnapshot;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.KeptEntry;
import io.surety.control.catalog.Part;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedPaths;
import io.surety.dataflow.feed.Mark;
import io.surety.mesh.Async;
import io.surety.platform.Crc32c;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Fetches what a {@link Cut} names, into files as a node would have them. Used on the command's loop. */
final class Download {
    private static final int LINES = 6;

    /** Only one node has a capture, and a new cut costs less than waiting for it. */
    private static final long CAPTURE_PATIENCE_MS = 2_000;

    private interface Job {
        CompletableFuture<?> run(Errand.Line line);
    }

    private final Loop loop;
    private final Errand errand;
    private final Disk directory;
    private final long backupId;
    private final Cut cut;
    private final ControlState state;
    private final CopyProgress progress;
    private final List<Job> jobs = new ArrayList<>();
    private final List<BackupIndex.Item> items = new ArrayList<>();
    private long bytes;
    private int logs;
    private double logsCopied;

    Download(Loop loop, Errand errand, Disk directory, long backupId, Cut cut, CopyProgress progress) {
        this.loop = loop;
        this.errand = errand;
        this.directory = directory;
        this.backupId = backupId;
        this.cut = cut;
        this.state = cut.control().state();
        this.progress = progress;
    }

    /** Completes with the index, once every file that it lists is durable. */
    CompletableFuture<BackupIndex> through(List<StepCaller> nodes) {
        planSnapshots();
        planLogs();
        List<Errand.Line> lines = IntStream.range(0, LINES)
                .mapToObj(first -> errand.new Line(nodes, first))
                .toList();
        return Async.map(loop, errand.shareOut(lines, jobs, (line, job) -> job.run(line)), _ -> {
            items.sort(Comparator.comparing(BackupIndex.Item::path));
            return new BackupIndex(cut.clusterId(), cut.atMs(), cut.wholeThrough(state.map()), items);
        });
    }

    /** These come first, since after them no one node is needed. */
    private void planSnapshots() {
        jobs.add(_ -> store(
                BackupIndex.pathOfGroup(ControlCalls.GROUP),
                Part.CONTROL,
                ControlSnapshot.CODEC.encode(cut.control())));
        for (Cut.OfPartition partition : cut.partitions()) {
            FeedId blocks = partition.blocks();
            String group = state.map().stream(blocks.owner()).orElseThrow().groupOf(blocks.part());
            jobs.add(line -> copyCapture(line, partition.capture(), group, partOf(blocks)));
        }
        for (Cut.OfKept kept : cut.kept()) {
            jobs.add(line -> copyCapture(line, kept.capture(), KeptEntry.NAME, KeptEntry.NAME));
            for (long page : kept.pages()) {
                jobs.add(line -> Async.then(
                        loop,
                        line.call(BackupSteps.PAGE, page),
                        file -> store(BackupIndex.KEPT + "/" + page, KeptEntry.NAME, file)));
            }
        }
    }

    private void planLogs() {
        Map<FeedId, Long> closed = new HashMap<>();
        for (Cut.OfPartition partition : cut.partitions()) {
            FeedId blocks = partition.blocks();
            closed.put(blocks, partition.closedThrough());
            planLog(
                    BackupSteps.SPILLS,
                    blocks,
                    FeedPaths.spills(blocks),
                    partition.spills().after(),
                    partition.spills().through());
        }
        for (FeedId feed : state.map().feeds()) {
            Mark mark = Objects.requireNonNull(state.markOfPart(feed));
            long through = switch (feed.kind()) {
                case BLOCKS -> Objects.requireNonNull(closed.get(feed));
                case GLOBALS, RESULTS -> cut.control().decidedThrough(feed);
                // Later ones are computed again, as at a node that restarts.
                case COUNTS, ROWS, VERTEX -> mark.safe();
            };
            planLog(BackupSteps.SLIDES, feed, FeedPaths.log(feed), mark.floor(), through);
        }
    }

    private void planLog(Step<BackupSteps.Slides, Span> step, FeedId feed, String path, long after, long through) {
        if (through > after) {
            logs++;
            BackupSteps.Slides slides = new BackupSteps.Slides(backupId, feed, after, through);
            jobs.add(line -> Async.then(loop, copyLog(line, step, slides, path), _ -> listFiles(path, partOf(feed))));
        }
    }

    private CompletableFuture<?> copyCapture(Errand.Line line, Capture capture, String group, String part) {
        ByteWriter out = new ByteWriter(capture.bytes());
        CompletableFuture<Boolean> fetched = errand.repeat(() -> Async.map(
                loop,
                line.call(BackupSteps.PIECE, new BackupSteps.Piece(backupId, capture, out.size()), CAPTURE_PATIENCE_MS),
                piece -> out.putRaw(piece, 0, piece.length).size() < capture.bytes()));
        return Async.then(loop, Async.orElse(fetched, false), _ -> {
            byte[] snapshot = out.finish();
            if (snapshot.length != capture.bytes() || Crc32c.of(snapshot, 0, snapshot.length) != capture.checksum()) {
                throw new SuretyException(
                        ErrorCode.GONE, capture.node() + " did not hand over its snapshot of " + group);
            }
            return store(BackupIndex.pathOfGroup(group), part, snapshot);
        });
    }

    private CompletableFuture<Boolean> store(String path, String part, byte[] content) {
        items.add(BackupIndex.Item.of(path, part, content));
        note(content.length, 0);
        return Async.map(loop, directory.replace(path, content), _ -> true);
    }

    private CompletableFuture<Boolean> copyLog(
            Errand.Line line, Step<BackupSteps.Slides, Span> step, BackupSteps.Slides all, String path) {
        SlideLog log = SlideLog.open(directory, path, loop);
        CompletableFuture<Boolean> fetched = errand.repeat(() -> Async.map(
                loop,
                line.call(
                        step,
                        new BackupSteps.Slides(backupId, all.feed(), log.heldThrough(all.after()), all.through())),
                span -> {
                    log.append(span);
                    note(
                            span.items().stream()
                                    .mapToLong(item -> item.value().length)
                                    .sum(),
                            (double) (span.through() - span.after()) / (double) (all.through() - all.after()));
                    return log.heldThrough(all.after()) < all.through();
                }));
        CompletableFuture<Boolean> forced =
                Async.then(loop, Async.orElse(fetched, false), _ -> Async.map(loop, log.force(), _ -> true));
        return Async.then(loop, forced, _ -> {
            log.close();
            return fetched;
        });
    }

    /** One file a turn, so that the pin is renewed meanwhile. */
    private CompletableFuture<Boolean> listFiles(String path, String part) {
        Iterator<String> names = directory.list(path).iterator();
        return errand.repeat(() -> {
            String file = path + "/" + names.next();
            items.add(BackupIndex.Item.of(file, part, Objects.requireNonNull(directory.read(file), file)));
            return CompletableFuture.completedFuture(names.hasNext());
        });
    }

    private String partOf(FeedId feed) {
        return switch (feed.kind()) {
            case BLOCKS, COUNTS -> feed.toString();
            case ROWS, VERTEX ->
                FeedId.blocks(state.map().streamOf(feed).orElseThrow().id(), feed.part())
                        .toString();
            case GLOBALS, RESULTS -> Part.CONTROL;
        };
    }

    private void note(long moreBytes, double shareOfALog) {
        bytes += moreBytes;
        logsCopied += shareOfALog;
        progress.copied(bytes, logsCopied / Math.max(1, logs));
    }
}
