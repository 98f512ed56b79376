package io.surety.dataflow.host;

import io.surety.dataflow.feed.FeedDirectory;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Fetches the digests of what the other replicas have computed, so that each {@link Examination} can judge its own. It
 * makes one call a second to each of them, however many feeds they share. It passes on the differences that they
 * find. Used on the main loop.
 */
public final class CrossCheck {
    private static final long PERIOD_MS = 1_000;
    private static final long PATIENCE_MS = 1_000;

    /** Whoever must know that readers may have had rows which differ. */
    public interface Authority {
        /** Takes them by the id of their task or vertex. It is asked again if it fails. */
        CompletableFuture<?> tell(SortedMap<Long, Difference> differences);
    }

    /** For the slides past one. */
    record Question(FeedId feed, long after) {}

    /** @param run changes whenever the replica gives up what it has claimed so far */
    record Claim(long run, Span digests) {
        static final Claim NONE = new Claim(0, Digests.NONE);
    }

    static final Method<List<Question>, List<Claim>> DIGESTS = new Method<>(
            "digests",
            Network.Lane.URGENT,
            new Codec<Question>(
                            (out, question) -> question.feed.write(out).putSigned(question.after),
                            in -> new Question(FeedId.read(in), in.getSigned()))
                    .list(),
            new Codec<Claim>(
                            (out, claim) -> claim.digests.write(out.putVarint(claim.run)),
                            in -> new Claim(in.getVarint(), Span.read(in)))
                    .list());

    private final Links links;
    private final Loop loop;
    private final FeedDirectory directory;
    private final BackgroundPace pace;
    private final Authority authority;
    private final Map<FeedId, Examination> examined = new LinkedHashMap<>();
    private final SortedMap<Long, Difference> untold = new TreeMap<>();
    private boolean telling;

    public CrossCheck(Links links, FeedDirectory directory, BackgroundPace pace, Authority authority) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.directory = directory;
        this.pace = pace;
        this.authority = authority;
        links.rpc()
                .serve(
                        DIGESTS,
                        questions -> CompletableFuture.completedFuture(
                                questions.stream().map(this::answer).toList()));
        loop.schedule(PERIOD_MS, this::compare);
    }

    /** Safe on any loop. */
    void add(Examination examination) {
        loop.execute(() -> examined.put(examination.feed(), examination));
    }

    /** Safe on any loop. */
    void remove(Examination examination) {
        loop.execute(() -> examined.remove(examination.feed(), examination));
    }

    /** Safe on any loop. */
    void differs(FeedId feed, Difference difference) {
        loop.execute(() -> {
            untold.merge(feed.owner(), difference, Difference::joinedWith);
            tell();
        });
    }

    private void tell() {
        if (!telling && !untold.isEmpty()) {
            SortedMap<Long, Difference> news = new TreeMap<>(untold);
            untold.clear();
            telling = true;
            Async.insist(loop, () -> true, () -> authority.tell(news), _ -> {
                telling = false;
                tell();
            });
        }
    }

    private Claim answer(Question question) {
        Examination examination = examined.get(question.feed);
        return examination == null ? Claim.NONE : examination.claimAfter(question.after);
    }

    private void compare() {
        Map<Examination, SortedMap<String, Claim>> heard = new LinkedHashMap<>();
        Map<Examination, List<String>> peersOf = new HashMap<>();
        SortedMap<String, List<Examination>> toAsk = new TreeMap<>();
        for (Examination examination : examined.values()) {
            if (examination.isDue()) {
                List<String> peers = directory.hosts(examination.feed()).stream()
                        .filter(node -> !node.equals(links.self()))
                        .toList();
                heard.put(examination, new TreeMap<>());
                peersOf.put(examination, peers);
                peers.forEach(peer ->
                        toAsk.computeIfAbsent(peer, _ -> new ArrayList<>()).add(examination));
            }
        }
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        toAsk.forEach((peer, shared) -> {
            if (links.peers().reachable(peer)) {
                calls.add(Async.map(loop, ask(peer, shared), claims -> {
                    IntStream.range(0, Math.min(claims.size(), shared.size()))
                            .forEach(index -> heard.computeIfAbsent(shared.get(index), _ -> new TreeMap<>())
                                    .put(peer, claims.get(index)));
                    return true;
                }));
            }
        });
        loop.when(Async.all(loop, calls), _ -> {
            heard.forEach(
                    (examination, claims) -> examination.judge(peersOf.getOrDefault(examination, List.of()), claims));
            loop.schedule(pace.outsideQuiet(PERIOD_MS), this::compare);
        });
    }

    /** Empty if it does not answer in time. */
    private CompletableFuture<List<Claim>> ask(String peer, List<Examination> shared) {
        List<Question> questions = shared.stream().map(Examination::question).toList();
        return Async.orElse(
                Async.within(loop, PATIENCE_MS, peer, links.rpc().call(peer, DIGESTS, questions)), List.of());
    }
}
