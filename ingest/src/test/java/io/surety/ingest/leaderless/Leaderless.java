package io.surety.ingest.leaderless;

import io.surety.ingest.leaderless.Note.Kind;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The leaderless side's senders, and its checks. A version has won once three replicas vote for it, or two have
 * confirmed it, or its slide is decided. With {@code trustTwo}, two votes are enough, which is not safe.
 */
final class Leaderless extends Contest {
    private static final long THIRD_VOTE_PATIENCE_MS = 5;
    private static final long LATE = -1;

    private final boolean trustTwo;
    private final List<Platform> senders = new ArrayList<>();
    private final Map<Integer, LeaderlessReplica> replicas = new TreeMap<>();
    private final Map<Long, Attempt> attempts = new TreeMap<>();
    private final Map<Long, List<Long>> decided = new TreeMap<>();
    int verdictsAtClose;

    private final class Attempt {
        final Batch batch;
        final int rival;
        final long sentMs = sim.nowMs();
        final Map<Integer, Long> votes = new TreeMap<>();
        long toConfirm = -1;
        long winner;
        boolean done;

        Attempt(Batch batch, int rival) {
            this.batch = batch;
            this.rival = rival;
        }

        long version() {
            return batch.number() * 2 + rival;
        }

        void offer() {
            if (!done) {
                write(version() * 2, Map.of(version(), batch.body()));
                confirm(toConfirm == version() ? Map.of(version(), batch.body()) : Map.of());
                senders.get(rival).mainLoop().schedule(RESEND_MS, this::offer);
            }
        }

        void confirm(Map<Long, byte[]> bodies) {
            if (!done && toConfirm >= 0) {
                write(toConfirm * 2 + 1, bodies);
            }
        }

        void write(long vote, Map<Long, byte[]> bodies) {
            byte[] bytes = Note.of(Kind.WRITE, SENDER + rival, batch.slide(), List.of(vote), List.of(), bodies)
                    .encode();
            for (int to = 0; to < 3; to++) {
                senders.get(rival).network().send(ADDRESSES.get(to), Network.Lane.URGENT, bytes);
            }
        }

        void hear(Note reply) {
            if (reply.kind() == Kind.VERDICT) {
                verdictsAtClose += sentMs < closeMs(batch.slide()) ? 1 : 0;
                finish(winnerIn(reply.versions()));
                return;
            }
            long version = reply.votes().getFirst() / 2;
            votes.put(reply.from(), reply.votes().getFirst());
            int confirmed = Collections.frequency(votes.values(), version * 2 + 1);
            int holders = confirmed + Collections.frequency(votes.values(), version * 2);
            if (holders >= (trustTwo ? 2 : 3) || confirmed >= 2) {
                finish(version);
            } else if (holders == 2 && toConfirm < 0) {
                toConfirm = version;
                senders.get(rival).mainLoop().schedule(THIRD_VOTE_PATIENCE_MS, () -> confirm(Map.of()));
            }
        }

        long winnerIn(List<Long> versions) {
            return versions.stream()
                    .filter(version -> version / 2 == batch.number())
                    .findFirst()
                    .orElse(LATE);
        }

        void finish(long version) {
            done = true;
            winner = version;
            refused += version == version() ? 0 : 1;
            verdictDelayMs.add(sim.nowMs() - sentMs);
        }
    }

    Leaderless(long seed, boolean trustTwo) {
        super(seed);
        this.trustTwo = trustTwo;
        for (int rival = 0; rival < 2; rival++) {
            int own = rival;
            senders.add(machine(SENDER + rival).boot());
            senders.getLast().network().listen(bytes -> {
                Note reply = Note.decode(bytes);
                Attempt attempt =
                        Objects.requireNonNull(attempts.get(reply.votes().getFirst() / 4 * 2 + own));
                if (!attempt.done) {
                    attempt.hear(reply);
                }
            });
        }
    }

    @Override
    void start(int replica, boolean first) {
        replicas.put(replica, new LeaderlessReplica(boot(replica), replica, (slide, versions) -> {
            closed(slide);
            if (!decided.computeIfAbsent(slide, _ -> versions).equals(versions)) {
                throw new AssertionError("slide " + slide + " has two values");
            }
        }));
    }

    @Override
    void send(Batch batch) {
        send(batch, 0);
    }

    void send(Batch batch, int rival) {
        Attempt attempt = new Attempt(batch, rival);
        attempts.put(attempt.version(), attempt);
        attempt.offer();
    }

    @Override
    int victim() {
        return 0;
    }

    /** Requires that every batch has a verdict and every replica its slide. Returns the verdicts that were false. */
    long falseVerdicts() {
        sim.requireNoHalt();
        for (Attempt attempt : attempts.values()) {
            if (!attempt.done || !replicas.values().stream().allMatch(each -> each.hasClosed(attempt.batch.slide()))) {
                throw new AssertionError("seed " + sim.seed() + ": batch " + attempt.batch.number() + " is stuck");
            }
        }
        return attempts.values().stream()
                .filter(each -> each.winner != each.winnerIn(Objects.requireNonNull(decided.get(each.batch.slide()))))
                .count();
    }
}
