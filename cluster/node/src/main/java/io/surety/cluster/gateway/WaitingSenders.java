package io.surety.cluster.gateway;

import io.surety.cluster.partition.AwaitedSlides;
import io.surety.cluster.partition.AwaitedSlides.Notice;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.view.ControlView;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Links;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.HoldUp;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.numbered.NumberedFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells partitions which seconds have readings that are held up on their way, so that a stream with {@code outage} waits
 * for them. Every copy hears it, even one that is filling, since an overload is when leaders change. Used on the main loop.
 */
final class WaitingSenders {
    private static final long ROUND_MS = 250;

    /** For word that a result may be waiting for, or about a second that is nearly due. Senders can still share a message. */
    private static final long PRESSING_MS = 5;

    /** In rounds and not in time: after this node has been paused, its senders have long gone to another. */
    private static final int SLOW_ROUNDS = 3;

    /** A sender that keeps being turned away backs off for longer and longer. */
    static final long LONGEST_BACKOFF_MS = 10_000;

    /** A time in which a stream's senders were turned away again and again, on the monotonic clock. */
    private record Spell(long sinceMs, long lastMs) {
        long backoffMs() {
            return Math.min(lastMs - sinceMs, LONGEST_BACKOFF_MS);
        }

        boolean isOverAt(long nowMs) {
            return nowMs > lastMs + backoffMs() + AwaitedSlides.NOTICE_LASTS_MS;
        }
    }

    private record Target(long streamId, int partition, long holdUp) {}

    private static final class Untold {
        final NavigableSet<Long> slides = new TreeSet<>();
        long passedMs = Long.MIN_VALUE;
    }

    private static final class Pending {
        final StreamEntry stream;
        final int partition;
        final byte[] batch;
        final HoldUp holdUp;
        final CompletableFuture<?> verdicts;
        int rounds;

        @Nullable
        List<Long> slides;

        Pending(StreamEntry stream, int partition, byte[] batch, HoldUp holdUp, CompletableFuture<?> verdicts) {
            this.stream = stream;
            this.partition = partition;
            this.batch = batch;
            this.holdUp = holdUp;
            this.verdicts = verdicts;
        }

        boolean isHeldUp() {
            return switch (verdicts.state()) {
                case RUNNING -> rounds >= SLOW_ROUNDS;
                case FAILED ->
                    verdicts.exceptionNow() instanceof SuretyException failure
                            && failure.code() == ErrorCode.OVERLOADED;
                case SUCCESS, CANCELLED -> false;
            };
        }

        List<Long> slides() {
            try {
                slides = slides == null ? NumberedFormat.slidesOf(stream.schema(), batch) : slides;
            } catch (MalformedBytesException _) {
                slides = List.of();
            }
            return slides;
        }
    }

    private final Links links;
    private final ControlView control;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private final Map<Target, Untold> untold = new LinkedHashMap<>();
    private final Map<String, List<Notice>> unsent = new LinkedHashMap<>();
    private final Map<Long, Spell> spells = new HashMap<>();
    private final Map<Long, Spell> untoldSpells = new LinkedHashMap<>();
    private final Latecomers latecomers = new Latecomers();
    private boolean roundIsDue;
    private boolean hurries;

    WaitingSenders(Links links, ControlView control) {
        this.links = links;
        this.control = control;
    }

    /** A batch counts as held up if its verdicts are slow, or if it is pushed back. */
    <T> CompletableFuture<T> watch(
            StreamEntry stream, int partition, byte[] batch, HoldUp holdUp, CompletableFuture<T> verdicts) {
        if (longestHoldMs(stream) > 0) {
            // Kept until the next round, their bytes would be copied by the collector.
            while (!pending.isEmpty() && pending.element().verdicts.state() == Future.State.SUCCESS) {
                pending.remove();
            }
            pending.add(new Pending(stream, partition, batch, holdUp, verdicts));
            scheduleRound();
        }
        return verdicts;
    }

    void note(StreamEntry stream, int partition, List<Long> slides, HoldUp holdUp) {
        if (longestHoldMs(stream) == 0) {
            return;
        }
        long now = links.clock().nowMs() / 1000;
        HoldUp known = untold.size() < AwaitedSlides.MOST_HOLD_UPS ? holdUp : HoldUp.UNTOLD;
        Untold news = untold.computeIfAbsent(new Target(stream.id(), partition, known.id()), _ -> new Untold());
        slides.stream()
                .filter(slide -> slide <= now + 1 && slide >= now - longestHoldMs(stream) / 1000)
                .forEach(news.slides::add);
        news.passedMs = Math.max(news.passedMs, known.passedMs());
        long soonDue = stream.timetable().dueThrough(links.clock().nowMs() + 2 * ROUND_MS);
        boolean pressing = slides.isEmpty()
                || (soonDue > stream.timetable().dueThrough(links.clock().nowMs()) && slides.contains(soonDue));
        if (pressing && !hurries) {
            hurries = true;
            links.platform().mainLoop().schedule(PRESSING_MS, () -> {
                hurries = false;
                send();
            });
        }
        scheduleRound();
    }

    /** Readings that were turned away unread may be of any open second, at any partition. */
    void noteUnread(StreamEntry stream) {
        if (longestHoldMs(stream) > 0) {
            long nowMs = links.platform().clock().monotonicMs();
            spells.values().removeIf(spell -> spell.isOverAt(nowMs));
            Spell spell = spells.merge(stream.id(), new Spell(nowMs, nowMs), (old, _) -> new Spell(old.sinceMs, nowMs));
            untoldSpells.put(stream.id(), spell);
            scheduleRound();
        }
    }

    void noteLatecomers(StreamEntry stream, long slide, int devices) {
        long ageMs = links.clock().nowMs() - slide * 1000;
        if (ageMs >= stream.schema().latenessMs() / 2 && ageMs < longestHoldMs(stream)) {
            long nowMs = links.platform().clock().monotonicMs();
            latecomers.note(stream.id(), slide, devices, ageMs, nowMs);
            scheduleRound();
        }
    }

    private static long longestHoldMs(StreamEntry stream) {
        var outage = stream.definition().outage();
        return outage != null && stream.definition().wallClock() ? outage.latenessMs() : 0;
    }

    private void scheduleRound() {
        if (!roundIsDue) {
            roundIsDue = true;
            links.platform().mainLoop().schedule(ROUND_MS, this::round);
        }
    }

    private void round() {
        pending.removeIf(batch -> {
            boolean answered = batch.verdicts.isDone();
            batch.rounds++;
            if (batch.isHeldUp()) {
                note(batch.stream, batch.partition, batch.slides(), batch.holdUp);
            }
            return answered;
        });
        untoldSpells.forEach((id, spell) -> control.map().stream(id)
                .ifPresent(stream -> tell(
                        stream,
                        HashRange.ALL,
                        blocks -> new Notice(blocks, List.of(AwaitedSlides.ANY), spell.backoffMs(), true))));
        untoldSpells.clear();
        for (var expected : latecomers.take(links.platform().clock().monotonicMs())) {
            control.map().stream(expected.streamId())
                    .ifPresent(stream -> tell(
                            stream,
                            HashRange.ALL,
                            blocks -> new Notice(blocks, expected.slides(), expected.extraMs(), false)));
        }
        send();
        roundIsDue = false;
        if (!pending.isEmpty()) {
            scheduleRound();
        }
    }

    private void send() {
        untold.forEach((target, news) ->
                control.map().stream(target.streamId).ifPresent(stream -> tell(stream, target, news)));
        untold.clear();
        unsent.forEach((node, notices) -> {
            var _ = links.rpc().call(node, AwaitedSlides.NOTICES, notices);
        });
        unsent.clear();
    }

    /** Around a split, the rows may belong to the partition's parent or children. */
    private void tell(StreamEntry stream, Target target, Untold news) {
        HashRange keys =
                stream.partition(target.partition).map(PartitionEntry::keys).orElse(HashRange.ALL);
        long firstUndue = stream.timetable().dueThrough(links.clock().nowMs()) + 1;
        // Readings that come once their second is due keep it open for the lateness anyway, so patience then costs
        // nothing.
        long extraMs = Math.clamp(stream.schema().latenessMs() - AwaitedSlides.NOTICE_LASTS_MS, 0, LONGEST_BACKOFF_MS);
        long passed = news.passedMs < 0 ? Long.MIN_VALUE : stream.timetable().dueThrough(news.passedMs);
        List<Long> due = List.copyOf(news.slides.headSet(firstUndue, false));
        List<Long> undue = List.copyOf(news.slides.tailSet(firstUndue, true));
        if (!due.isEmpty()) {
            tell(stream, keys, blocks -> new Notice(blocks, due, extraMs, true, target.holdUp, passed));
        }
        if (!undue.isEmpty() || (due.isEmpty() && passed != Long.MIN_VALUE)) {
            tell(stream, keys, blocks -> new Notice(blocks, undue, 0, true, target.holdUp, passed));
        }
    }

    private void tell(StreamEntry stream, HashRange keys, Function<FeedId, Notice> noticeFor) {
        for (PartitionEntry partition : stream.partitions()) {
            if (partition.keys().overlaps(keys)) {
                Notice notice = noticeFor.apply(FeedId.blocks(stream.id(), partition.number()));
                for (String node : partition.placement().hosts()) {
                    unsent.computeIfAbsent(node, _ -> new ArrayList<>()).add(notice);
                }
            }
        }
    }
}
