package io.surety.dataflow.feed;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.SegmentLimits;
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All of this node's feeds. Any loop may call. */
public final class FeedStore {
    private static final String DIRECTORY = "feeds";
    private static final long MAINTENANCE_PERIOD_MS = 500;

    private static final int LEAST_SCRUB_BYTES = 256 << 10;

    /** An asker turns to another replica soon after this, so a later reply would be wasted. */
    private static final long MAX_COPY_BACKLOG_MS = 1_000;

    private static final long LIVE_SLIDES = 16;

    private final Links links;
    private final BackgroundPace pace;
    private final Platform platform;
    private final FeedDirectory directory;
    private final SegmentLimits limits;
    private final FeedReader reader;
    private final CopyWindow window;
    private final Map<String, Feed> feeds = new ConcurrentHashMap<>();
    private final Set<String> awaitingMaintenance = ConcurrentHashMap.newKeySet();
    private final Turns maintaining = new Turns();
    private final Turns forcing = new Turns();

    public FeedStore(Links links, FeedDirectory directory, SegmentLimits limits, BackgroundPace pace) {
        this.pace = pace;
        this.limits = limits;
        this.links = links;
        this.platform = links.platform();
        this.directory = directory;
        this.reader = new FeedReader(links, directory);
        this.window = new CopyWindow(
                platform.mainLoop(), platform.clock(), pace, platform.heap().limitBytes());
        links.rpc()
                .serve(
                        FeedReader.READ,
                        request -> read(request, feed -> feed.read(request.after(), request.through())));
        links.rpc()
                .serve(
                        FeedReader.DECISIONS,
                        request -> read(request, feed -> feed.readDecisions(request.after(), request.through())));
        links.rpc().serve(Copying.FIRST, this::copyFirst);
        links.rpc().serve(Copying.REST, this::copyRest);
        links.rpc()
                .serve(
                        FeedReader.LOADED,
                        request -> onFeed(request.feed(), Feed::upkeep, feed -> feed.isLoadedFor(request.after())));

        links.rpc()
                .serve(
                        Skip.STOCK,
                        question -> directory.taskWasDeleted(question.feed())
                                ? CompletableFuture.completedFuture(Skip.Stock.DELETED)
                                : onFeed(question.feed(), Feed::loop, feed -> feed.stock(question.after())));
        platform.mainLoop().schedule(MAINTENANCE_PERIOD_MS, this::maintain);
    }

    public FeedReader reader() {
        return reader;
    }

    /**
     * Opens this node's copy. From then on it is used only on the given loop, which is reached through {@code upkeep} for the
     * work that no reader waits for: forcing, trimming and copying.
     */
    public Feed open(FeedId id, Loop loop, Loop upkeep, Feed.Owner owner) {
        return open(id, loop, upkeep, loop, owner);
    }

    /** The same for a feed that subscribers read, with a third way to the loop for those who are back in its history. */
    public Feed open(FeedId id, Loop loop, Loop upkeep, Loop history, Feed.Owner owner) {
        Feed feed = new Feed(id, loop, upkeep, history, owner, this);
        feeds.put(id.toString(), feed);
        return feed;
    }

    /** Deletes what an earlier run left of feeds that are not wanted or open. */
    public void deleteAllBut(List<FeedId> wanted) {
        Set<String> keep = wanted.stream().map(FeedId::toString).collect(Collectors.toSet());
        for (String name : disk().list(DIRECTORY)) {
            if (!keep.contains(name) && !feeds.containsKey(name)) {
                disk().delete(DIRECTORY + "/" + name);
            }
        }
    }

    static String directoryOf(FeedId id) {
        return sideDirectoryOf(id) + "/log";
    }

    static String sideDirectoryOf(FeedId id) {
        return DIRECTORY + "/" + id;
    }

    SlideLog openLog(FeedId id, Loop loop) {
        return SlideLog.open(disk(), directoryOf(id), loop, limits);
    }

    Disk disk() {
        return platform.disk();
    }

    @Nullable
    Mark mark(FeedId id) {
        return directory.mark(id);
    }

    long sharedThrough(FeedId id) {
        return directory.sharedThrough(id);
    }

    CopyWindow window() {
        return window;
    }

    /** Writes a piece of history. Only a copy that nothing relies on yet rests afterwards. */
    long restAfterWriting(FeedId id, long bytes, Runnable write) {
        long nanos = platform.cpu().timeNanos(write, false);
        return isSpare(id) ? pace.restAfterCopying(bytes, nanos) : 0;
    }

    boolean isSpare(FeedId id) {
        return !directory.replicas(id).contains(links.self());
    }

    Loss lossOf(FeedId id, Loop loop) {
        return new Loss(links, directory, id, loop);
    }

    CompletableFuture<Skip.Stock> stockAt(String node, FeedId id, long after) {
        return links.rpc().call(node, Skip.STOCK, new Skip.Question(id, after));
    }

    Skip skip(Feed feed, String sender, List<String> replicas, long after, long through) {
        return new Skip(links, reader, directory, feed, sender, replicas, after, through);
    }

    void discard(Feed feed) {
        feeds.remove(feed.id().toString(), feed);
        disk().delete(sideDirectoryOf(feed.id()));
    }

    private <T> CompletableFuture<T> read(FeedReader.Request request, Function<Feed, CompletableFuture<T>> step) {
        return onFeed(request.feed(), isHistory(request.feed(), request.after()) ? Feed::history : Feed::loop, step);
    }

    /** Runs a step of a reader of old results, on a feed's loop. */
    public <T> CompletableFuture<T> inHistoryOf(FeedId id, Function<Feed, CompletableFuture<T>> step) {
        return onFeed(id, Feed::history, step);
    }

    /** There can be a thousand readers of old results, and live ones must not queue behind them. */
    public boolean isHistory(FeedId feed, long after) {
        Mark mark = directory.mark(feed);
        return mark != null && after + LIVE_SLIDES < mark.safe();
    }

    private CompletableFuture<Copying.Start> copyFirst(Copying.First first) {
        if (!first.awaited() && pace.backlogMs() > MAX_COPY_BACKLOG_MS) {
            return Async.unavailable(links.self() + " has no time to spare for copies");
        }
        FeedReader.Request slides = first.slides();
        return supply(
                slides.feed(),
                slides.after(),
                first.awaited(),
                log -> Copying.first(log, slides),
                start -> Copying.bytesIn(start.span()));
    }

    private CompletableFuture<byte[]> copyRest(Copying.Rest rest) {
        return supply(
                rest.feed(), rest.slide() - 1, rest.awaited(), log -> Copying.rest(log, rest), piece -> piece.length);
    }

    /** Reads history for a peer, and unless that is awaited, rests before it answers. */
    private <T> CompletableFuture<T> supply(
            FeedId id, long after, boolean awaited, Function<SlideLog, T> read, ToLongFunction<T> bytes) {
        List<T> piece = new ArrayList<>();
        CompletableFuture<Long> nanos = onFeed(
                id,
                feed -> loopForCopy(feed, awaited),
                feed -> feed.whenPast(
                        after, _ -> platform.cpu().timeNanos(() -> piece.add(read.apply(feed.log())), false)));
        if (awaited) {
            return nanos.thenApply(_ -> piece.getLast());
        }
        Loop loop = platform.mainLoop();
        return Async.then(
                loop,
                nanos,
                took -> Async.after(
                        loop, pace.restAfterCopying(bytes.applyAsLong(piece.getLast()), took), piece.getLast()));
    }

    /** Commits may wait for blocks. A derived feed's own loop may be held up for as long as an overload lasts. */
    private static Loop loopForCopy(Feed feed, boolean awaited) {
        return awaited && !feed.id().isDerived() ? feed.loop() : feed.upkeep();
    }

    private <T> CompletableFuture<T> onFeed(
            FeedId id, Function<Feed, Loop> loop, Function<Feed, CompletableFuture<T>> step) {
        Feed feed = feeds.get(id.toString());
        return feed == null
                ? Async.unavailable(id + " is not on this node")
                : Async.call(loop.apply(feed), () -> step.apply(feed));
    }

    /** Forces all feeds, or those whose turn it is, and says what this node holds. Called on the main loop. */
    public CompletableFuture<List<Holding>> secure(boolean all) {
        List<CompletableFuture<Optional<Holding>>> parts = new ArrayList<>();
        forcing.beginPeriod(feeds.size());
        for (Feed feed : new TreeMap<>(feeds).values()) {
            boolean due =
                    all || !isNumerous(feed.id()) || forcing.isDue(feed.id().toString());
            parts.add(Async.orElse(
                    Async.call(feed.upkeep(), () -> feed.secure(due)).thenApply(Optional::of), Optional.empty()));
        }
        return Async.all(platform.mainLoop(), parts)
                .thenApply(
                        holdings -> holdings.stream().flatMap(Optional::stream).toList());
    }

    private static boolean isNumerous(FeedId feed) {
        return feed.kind() == FeedId.Kind.BLOCKS || feed.kind() == FeedId.Kind.ROWS;
    }

    private void maintain() {
        maintaining.beginPeriod(feeds.size());
        int leastScrubBytes = LEAST_SCRUB_BYTES * maintaining.periodsARound() / Math.max(1, feeds.size());
        new TreeMap<>(feeds).forEach((name, feed) -> {
            if (maintaining.isDue(name) && awaitingMaintenance.add(name)) {
                feed.upkeep().execute(() -> {
                    awaitingMaintenance.remove(name);
                    feed.maintain(leastScrubBytes);
                });
            }
        });
        platform.mainLoop().schedule(MAINTENANCE_PERIOD_MS, this::maintain);
    }
}
