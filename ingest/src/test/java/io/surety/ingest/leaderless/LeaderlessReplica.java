package io.surety.ingest.leaderless;

import io.surety.ingest.leaderless.Note.Kind;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Votes for the first version of each batch that it sees. Each slide is closed by single-decree Paxos, whose promise
 * is also the fence and carries the votes. Replicas try in turn, a few milliseconds apart.
 */
final class LeaderlessReplica {
    private static final long TURN_MS = 15;

    private static final class Slide {
        final Map<Long, Long> votes = new TreeMap<>();
        final Map<Long, byte[]> bodies = new TreeMap<>();
        final Map<Integer, Note> promises = new TreeMap<>();
        final Map<Long, Set<Integer>> acceptors = new TreeMap<>();
        final List<Note> fencedWrites = new ArrayList<>();
        long promised = -1;
        long acceptedBallot = -1;
        long ownBallot = -1;
        List<Long> accepted = List.of();

        @Nullable
        List<Long> decided;

        Map<Long, byte[]> bodiesOf(Stream<Long> versions, Collection<Long> except) {
            Map<Long, byte[]> chosen = new TreeMap<>();
            versions.filter(version -> !except.contains(version))
                    .forEach(version -> chosen.put(version, bodies.get(version)));
            return chosen;
        }
    }

    private final Platform platform;
    private final int self;
    private final BiConsumer<Long, List<Long>> onClose;
    private final Map<Long, Slide> slides = new TreeMap<>();
    private final NoteLog log;

    LeaderlessReplica(Platform platform, int self, BiConsumer<Long, List<Long>> onClose) {
        this.platform = platform;
        this.self = self;
        this.onClose = onClose;
        log = new NoteLog(platform, this::apply);
        platform.network().listen(bytes -> receive(Note.decode(bytes)));
        awaitTurn(Contest.FIRST_SLIDE);
    }

    boolean hasClosed(long slide) {
        return slide(slide).decided != null;
    }

    private void awaitTurn(long slide) {
        long waitMs = Contest.closeMs(slide) + self * TURN_MS - platform.clock().wallMs();
        platform.mainLoop().schedule(Math.max(0, waitMs), () -> {
            propose(slide, 0);
            awaitTurn(slide + 1);
        });
    }

    private void propose(long number, int attempt) {
        Slide slide = slide(number);
        if (slide.decided != null) {
            return;
        }
        long seen = Math.max(slide.promised, slide.ownBallot);
        long ballot = (Math.floorDiv(seen, 3) + 1) * 3 + self;
        slide.ownBallot = ballot;
        slide.promises.clear();
        Note prepare = Note.of(Kind.PREPARE, self, number, List.of(), List.copyOf(slide.bodies.keySet()), Map.of());
        broadcast(prepare.at(ballot, -1));
        long waitMs = 3 * TURN_MS + platform.random().nextLong(1 + Math.min(attempt, 8) * TURN_MS);
        platform.mainLoop().schedule(waitMs, () -> propose(number, attempt + 1));
    }

    private void receive(Note note) {
        Slide slide = slide(note.slide());
        switch (note.kind()) {
            case WRITE -> onWrite(slide, note);
            case PREPARE -> onPrepare(slide, note);
            case PROMISE -> onPromise(slide, note);
            case ACCEPT -> onAccept(slide, note);
            case ACCEPTED -> {
                Set<Integer> acceptors = slide.acceptors.computeIfAbsent(note.ballot(), _ -> new TreeSet<>());
                acceptors.add(note.from());
                if (acceptors.size() >= 2) {
                    decide(slide, note);
                }
            }
            case DECIDED -> decide(slide, note);
            default -> throw new IllegalStateException("a replica got a " + note.kind());
        }
    }

    private void onWrite(Slide slide, Note write) {
        long vote = write.votes().getFirst();
        if (slide.decided != null) {
            send(write.from(), Note.of(Kind.VERDICT, self, write.slide(), write.votes(), slide.decided, Map.of()));
            return;
        }
        if (slide.promised >= 0) {
            // Another replica may hold it, so it is not known to be late until the slide is decided.
            slide.fencedWrites.add(write.with(Map.of()));
            return;
        }
        Long held = slide.votes.get(vote / 4);
        boolean hasBody = slide.bodies.containsKey(vote / 2) || !write.bodies().isEmpty();
        if (hasBody && (held == null || vote % 2 > held % 2)) {
            record(write);
        }
        Long now = slide.votes.get(vote / 4);
        if (now != null) {
            log.onceForced(() ->
                    send(write.from(), Note.of(Kind.VOTE, self, write.slide(), List.of(now), List.of(), Map.of())));
        }
    }

    private void onPrepare(Slide slide, Note prepare) {
        if (slide.decided != null) {
            Map<Long, byte[]> lacking = slide.bodiesOf(slide.decided.stream(), prepare.versions());
            send(prepare.from(), Note.of(Kind.DECIDED, self, prepare.slide(), List.of(), slide.decided, lacking));
        } else if (prepare.ballot() > slide.promised) {
            record(prepare);
            List<Long> votes = List.copyOf(slide.votes.values());
            Map<Long, byte[]> lacking = slide.bodiesOf(
                    Stream.concat(votes.stream().map(vote -> vote / 2), slide.accepted.stream()), prepare.versions());
            Note promise = Note.of(Kind.PROMISE, self, prepare.slide(), votes, slide.accepted, lacking)
                    .at(prepare.ballot(), slide.acceptedBallot);
            log.onceForced(() -> send(prepare.from(), promise));
        }
    }

    /** A proposer's own forced promise is one of its two, so that it never uses a ballot twice across a restart. */
    private void onPromise(Slide slide, Note promise) {
        if (promise.ballot() != slide.ownBallot || (slide.promises.size() >= 2 && slide.promises.containsKey(self))) {
            return;
        }
        if (!promise.bodies().isEmpty()) {
            record(Note.of(Kind.BODIES, self, promise.slide(), List.of(), List.of(), promise.bodies()));
        }
        slide.promises.put(promise.from(), promise);
        if (slide.promises.size() < 2 || !slide.promises.containsKey(self)) {
            return;
        }
        Note latest = promise;
        Map<Long, Long> union = new TreeMap<>();
        Set<Long> common = new TreeSet<>(slide.bodies.keySet());
        for (Note each : slide.promises.values()) {
            latest = each.acceptedBallot() > latest.acceptedBallot() ? each : latest;
            each.votes().forEach(vote -> union.merge(vote / 4, vote, LeaderlessReplica::stronger));
            common.retainAll(each.votes().stream().map(vote -> vote / 2).toList());
        }
        List<Long> value = latest.acceptedBallot() >= 0
                ? latest.versions()
                : union.values().stream().map(vote -> vote / 2).toList();
        broadcast(Note.of(Kind.ACCEPT, self, promise.slide(), List.of(), value, slide.bodiesOf(value.stream(), common))
                .at(promise.ballot(), -1));
    }

    private static long stronger(long vote, long other) {
        return vote % 2 == other % 2 ? Math.min(vote, other) : vote % 2 == 1 ? vote : other;
    }

    private void onAccept(Slide slide, Note accept) {
        if (accept.ballot() >= slide.promised && isWhole(slide, accept)) {
            record(accept);
            log.onceForced(
                    () -> broadcast(Note.of(Kind.ACCEPTED, self, accept.slide(), List.of(), accept.versions(), Map.of())
                            .at(accept.ballot(), -1)));
        }
    }

    private void decide(Slide slide, Note note) {
        onClose.accept(note.slide(), note.versions());
        if (slide.decided == null && isWhole(slide, note)) {
            record(Note.of(Kind.DECIDED, self, note.slide(), List.of(), note.versions(), note.bodies()));
            slide.fencedWrites.forEach(write -> onWrite(slide, write));
            slide.fencedWrites.clear();
        }
    }

    private static boolean isWhole(Slide slide, Note note) {
        return note.versions().stream()
                .allMatch(version ->
                        slide.bodies.containsKey(version) || note.bodies().containsKey(version));
    }

    private void record(Note note) {
        log.append(note);
        apply(note);
    }

    private void apply(Note note) {
        Slide slide = slide(note.slide());
        slide.bodies.putAll(note.bodies());
        switch (note.kind()) {
            case WRITE -> note.votes().forEach(vote -> slide.votes.put(vote / 4, vote));
            case PREPARE -> slide.promised = note.ballot();
            case ACCEPT -> {
                slide.promised = note.ballot();
                slide.acceptedBallot = note.ballot();
                slide.accepted = note.versions();
            }
            case DECIDED -> slide.decided = note.versions();
            default -> {}
        }
    }

    private Slide slide(long number) {
        return slides.computeIfAbsent(number, _ -> new Slide());
    }

    private void broadcast(Note note) {
        for (int to = 0; to < 3; to++) {
            send(to, note);
        }
    }

    private void send(int to, Note note) {
        if (to == self) {
            platform.mainLoop().execute(() -> receive(note));
        } else {
            platform.network().send(Contest.ADDRESSES.get(to), Network.Lane.URGENT, note.encode());
        }
    }
}
