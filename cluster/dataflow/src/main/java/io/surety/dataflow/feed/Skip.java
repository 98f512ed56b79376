package io.surety.dataflow.feed;

import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slides of a feed that a replica is about to skip by taking a snapshot. From then on it will count towards commits
 * as if it had them, so they must first be forced here, or on a majority of the replicas without it. Used on the feed's loop.
 */
final class Skip {
    /**
     * What a peer has of the slides past the one asked about.
     *
     * @param floor nothing needs the slides up to this one
     * @param forcedThrough how far its disk reaches without a gap, from that slide or the floor
     * @param holeEnd where its first hole ends, if it cannot tell whether that is below the floor
     * @param skipping whether it too has been offered a snapshot in place of its log. Earlier releases leave this out.
     */
    record Stock(
            long floor,
            long forcedThrough,
            long holeEnd,
            @Nullable Boolean skipping) {
        static final Stock DELETED = new Stock(Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, false);
        static final Stock UNKNOWN = new Stock(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, false);
    }

    record Question(FeedId feed, long after) {}

    static final Method<Question, Stock> STOCK =
            new Method<>("feed.stock", Network.Lane.URGENT, Codec.json(Question.class), Codec.json(Stock.class));

    private static final long ANSWER_PATIENCE_MS = 1_000;
    private static final long ASK_PERIOD_MS = 100;

    /** The replica follows no log meanwhile, and by now another leader may have a better offer. */
    private static final long GIVE_UP_MS = 3_000;

    private final Links links;
    private final FeedReader reader;
    private final FeedDirectory directory;
    private final Feed feed;
    private final Loop loop;
    private final List<String> peers;
    private final int voters;
    private final int majority;
    private final long through;
    private final CompletableFuture<Boolean> safe = new CompletableFuture<>();

    /** The slides up to this one are held here, or needed by nobody. */
    private long position;

    private long advancedAtMs;
    private long failedAtMs;
    private boolean copying;
    private boolean over;

    Skip(
            Links links,
            FeedReader reader,
            FeedDirectory directory,
            Feed feed,
            String sender,
            List<String> replicas,
            long after,
            long through) {
        this.links = links;
        this.reader = reader;
        this.directory = directory;
        this.feed = feed;
        this.loop = feed.loop();
        this.peers = Stream.concat(Stream.of(sender), replicas.stream())
                .filter(node -> !node.equals(links.self()))
                .distinct()
                .toList();
        this.voters = replicas.size();
        this.majority = Math.max(2, voters / 2 + 1);
        this.position = after;
        this.through = through;
        this.advancedAtMs = nowMs();
        this.failedAtMs = advancedAtMs;
    }

    /** Asks and copies at once: a short hole is filled before a silent peer times out, and a long one need not be. */
    CompletableFuture<Boolean> secure() {
        ask();
        return safe;
    }

    private void ask() {
        if (advanceTo(position)) {
            Question question = new Question(feed.id(), position);
            List<CompletableFuture<Stock>> answers = peers.stream()
                    .map(node -> Async.orElse(
                            Async.within(
                                    loop, ANSWER_PATIENCE_MS, node, links.rpc().call(node, STOCK, question)),
                            Stock.UNKNOWN))
                    .toList();
            loop.when(Async.all(loop, answers), this::answered);
        }
    }

    private void answered(List<Stock> stocks) {
        if (stocks.stream().filter(stock -> stock.forcedThrough >= through).count() >= majority) {
            advanceTo(through);
            return;
        }
        long floor = stocks.stream().mapToLong(Stock::floor).max().orElseThrow();
        if (!advanceTo(mayLearnFloor(stocks) ? floor : Math.max(floor, stocks.getFirst().holeEnd))) {
            return;
        }
        if (failedAtMs - advancedAtMs > GIVE_UP_MS) {
            safe.complete(false);
        } else {
            loop.schedule(ASK_PERIOD_MS, this::ask);
        }
    }

    /**
     * A restarted control group knows no floor until it commits, so the sender's hole may be slides that were dropped, or
     * damage that only another replica's log can mend. If enough others can follow the sender, they will commit and tell.
     * If they are gone for good or need the snapshot too, waiting would stop the group for ever.
     */
    private boolean mayLearnFloor(List<Stock> stocks) {
        long unable = IntStream.range(0, peers.size())
                .filter(peer -> directory.isGivenUp(feed.id(), peers.get(peer))
                        || (peer > 0 && Boolean.TRUE.equals(stocks.get(peer).skipping)))
                .count();
        return peers.size() > 1 && unable <= Math.max(0, voters - 1 - majority);
    }

    /** Moves on, and keeps a copy under way. Returns whether there is more to do. */
    private boolean advanceTo(long slide) {
        if (feed.isDeleted()) {
            safe.complete(false);
        }
        if (over || safe.isDone()) {
            return false;
        }
        long held = feed.log().heldThrough(Math.max(position, slide));
        advancedAtMs = held > position ? nowMs() : advancedAtMs;
        position = held;
        if (position >= through) {
            over = true;
            // What this replica had made from its own log is about to lose that log too.
            loop.when(feed.log().force(), _ -> safe.complete(true));
        } else if (!copying) {
            copy();
        }
        return !over;
    }

    private void copy() {
        copying = true;
        Async.when(
                loop,
                reader.copy(feed.id(), peers, position, Math.min(feed.log().holeEnd(position), through)),
                span -> {
                    copying = false;
                    if (!feed.isDeleted()) {
                        feed.append(span);
                    }
                    advanceTo(position);
                },
                _ -> {
                    failedAtMs = nowMs();
                    copying = false;
                });
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
