package io.surety.control;

import io.surety.api.ClusterStatus;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Seconds;
import io.surety.control.catalog.StreamEntry;
import io.surety.ingest.Hold;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Clock;
import io.surety.platform.Network;
import io.surety.protocol.HashRange;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the partitions' leaders have lately told the controller of their holds. It is not replicated, since each repeats its notice while it holds. Used on the control replica's loop.
 */
public final class HeldSlides {
    public static final long NOTICE_GAP_MS = 500;
    public static final Method<Notice, Boolean> NOTICE =
            new Method<>("held", Network.Lane.URGENT, Codec.json(Notice.class), Codec.BOOLEAN);

    /** Outlasts a partition's change of leader. */
    private static final long NOTICE_LASTS_MS = 3_000;

    /** How long tasks have to work off the slides that a hold has let go, before that counts as an overload. */
    private static final long CATCH_UP_MS = 10_000;

    /** A task that is this far behind even the closed slides is short of CPU, hold or no hold. */
    private static final long MOST_SLIDES_BEHIND = 60;

    /** A partition's hold, or null once it has ended. */
    public record Notice(
            long streamId, int partition, @Nullable Hold hold) {}

    /**
     * @param since the first slide of the hold, which may have let some go by now
     * @param sender the last that it has waited for
     */
    private record Heard(Hold hold, long since, @Nullable String sender, long atMs, boolean ended) {}

    private final Clock clock;
    private final Supplier<ClusterMap> currentMap;
    private final Map<Long, SortedMap<Integer, Heard>> byStream = new HashMap<>();
    private final Map<Long, Long> lastUnfilled = new HashMap<>();

    public HeldSlides(Clock clock, Supplier<ClusterMap> currentMap) {
        this.currentMap = currentMap;
        this.clock = clock;
    }

    public void hear(Notice notice) {
        long nowMs = clock.monotonicMs();
        SortedMap<Integer, Heard> heard = byStream.computeIfAbsent(notice.streamId, _ -> new TreeMap<>());
        if (notice.hold != null) {
            Heard last = heard.get(notice.partition);
            long since = notice.hold.first();
            String sender = notice.hold.sender();
            if (last != null && isWithin(NOTICE_LASTS_MS, last)) {
                since = Math.min(since, last.since);
                sender = sender == null ? last.sender : sender;
            }
            heard.put(notice.partition, new Heard(notice.hold, since, sender, nowMs, false));
            if (notice.hold.outlook() == Hold.Outlook.UNFILLED
                    || (isEmptyAndUnawaited(heard.get(notice.partition))
                            && currentMap.get().stream(notice.streamId).stream()
                                    .flatMap(stream -> stream.currentPartitions().stream())
                                    .allMatch(partition -> isEmptyAndUnawaited(heard.get(partition.number()))))) {
                lastUnfilled.put(notice.streamId, notice.hold.first());
            }
        } else {
            heard.computeIfPresent(
                    notice.partition, (_, last) -> new Heard(last.hold, last.since, last.sender, nowMs, true));
        }
    }

    /** The last slide that was about to close unfilled, or Long.MIN_VALUE: it was empty everywhere and nothing was expected, or its senders had passed it. */
    public long lastUnfilled(long streamId) {
        return lastUnfilled.getOrDefault(streamId, Long.MIN_VALUE);
    }

    private static boolean isEmptyAndUnawaited(@Nullable Heard heard) {
        return heard != null && heard.hold.readings() == 0 && heard.hold.outlook() == Hold.Outlook.SETTLING;
    }

    /** Whether some partition holds this slide or an earlier one. */
    public boolean holds(long streamId, long slide) {
        return heardWithin(NOTICE_LASTS_MS, streamId).stream().anyMatch(heard -> holds(heard, slide));
    }

    /** The share of the key hash space whose partitions hold this slide or an earlier one. */
    public double shareHeld(StreamEntry stream, long slide) {
        if (stream.derived()) {
            return holds(stream.id(), slide) ? 1 : 0;
        }
        SortedMap<Integer, Heard> heard = byStream.get(stream.id());
        long width = heard == null
                ? 0
                : stream.ownersOf(slide).stream()
                        .filter(owner -> holds(heard.get(owner.number()), slide))
                        .mapToLong(owner -> owner.keys().width())
                        .sum();
        return (double) width / HashRange.ALL.width();
    }

    /** The first slide of the holds that go on, or did until a moment ago; Long.MAX_VALUE if there are none. */
    public long heldLatelyFrom(long streamId) {
        return heardWithin(NOTICE_LASTS_MS, streamId).stream()
                .mapToLong(Heard::since)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A sender that those holds have waited for. */
    public Optional<String> senderAwaitedLately(long streamId) {
        return heardWithin(NOTICE_LASTS_MS, streamId).stream()
                .sorted(Comparator.comparingLong(Heard::since))
                .map(Heard::sender)
                .filter(Objects::nonNull)
                .findFirst();
    }

    /** Whether a hold is reason enough for a task to be late, given how far its results are decided. */
    public boolean explainsDelay(long streamId, long decided) {
        List<Heard> recent = heardWithin(CATCH_UP_MS, streamId);
        return !recent.isEmpty()
                && recent.stream().anyMatch(heard -> heard.ended || heard.hold.first() <= decided + MOST_SLIDES_BEHIND);
    }

    /** By the name of each stream that holds slides. */
    public SortedMap<String, ClusterStatus.Held> status(ClusterMap map) {
        SortedMap<String, ClusterStatus.Held> held = new TreeMap<>();
        for (StreamEntry stream : map.streams()) {
            SortedMap<Integer, Hold> holds = new TreeMap<>();
            byStream.getOrDefault(stream.id(), new TreeMap<>()).forEach((partition, heard) -> {
                if (holds(heard, Long.MAX_VALUE)) {
                    holds.put(partition, heard.hold);
                }
            });
            holds.entrySet().stream()
                    .min(Comparator.comparingLong(entry -> entry.getValue().first()))
                    .ifPresent(oldest -> held.put(
                            stream.name(),
                            new ClusterStatus.Held(
                                    oldest.getValue().first(),
                                    holds.values().stream()
                                            .mapToLong(Hold::last)
                                            .max()
                                            .orElseThrow(),
                                    Seconds.of(oldest.getValue().untilMs()),
                                    List.copyOf(holds.keySet()),
                                    cause(oldest.getKey(), oldest.getValue()),
                                    holds.values().stream()
                                            .mapToLong(Hold::silent)
                                            .sum(),
                                    stream.schema()
                                            .columns()
                                            .get(stream.schema().keyColumns().getFirst())
                                            .name())));
        }
        return held;
    }

    /** Called after every survey. */
    public void forgetOld() {
        byStream.values().forEach(heard -> heard.values().removeIf(each -> !isWithin(CATCH_UP_MS, each)));
        byStream.values().removeIf(Map::isEmpty);
        lastUnfilled.keySet().removeIf(id -> currentMap.get().stream(id).isEmpty());
    }

    private boolean holds(@Nullable Heard heard, long slide) {
        return heard != null && !heard.ended && heard.hold.first() <= slide && isWithin(NOTICE_LASTS_MS, heard);
    }

    private static String cause(int partition, Hold hold) {
        return "partition " + partition + " has " + hold.readings() + " readings for the second that ended at "
                + Instant.ofEpochSecond(hold.first()) + ", where " + hold.usual() + " are usual; it waits for "
                + awaited(hold);
    }

    private static String awaited(Hold hold) {
        if (hold.sender() != null) {
            return "sender " + hold.sender();
        }
        return hold.owing() > 0 ? "the keys that owe it (" + hold.owing() + ")" : "the rest of its backlog";
    }

    /** A derived stream waits for the holds of every stream that it is made from. */
    private List<Heard> heardWithin(long ageMs, long streamId) {
        if (byStream.isEmpty()) {
            return List.of();
        }
        Graph graph = new Graph(currentMap.get());
        Stream<Long> behind = graph.map().stream(streamId).stream()
                .flatMap(stream -> graph.streamsBehind(stream).stream())
                .map(StreamEntry::id);
        return Stream.concat(Stream.of(streamId), behind)
                .flatMap(id -> Stream.ofNullable(byStream.get(id)))
                .flatMap(heard -> heard.values().stream())
                .filter(each -> isWithin(ageMs, each))
                .toList();
    }

    private boolean isWithin(long ageMs, Heard heard) {
        return clock.monotonicMs() - heard.atMs < ageMs;
    }
}
