package io.surety.control.catalog;

import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Terms;
import io.surety.ingest.Timetable;
import io.surety.ingest.Timing;
import io.surety.protocol.HashRange;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Measure;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream in the catalog.
 *
 * @param start null until its clock has started; only then do its partitions exist
 * @param rateLimits its terms as they were asked for: the first, and then one for each change that is not forgotten. See {@link #terms}.
 * @param adoptedFrom for each of those changes that every partition has committed, the slide from which all of them hold to it
 * @param partitions in the order of their numbers, which may have gaps
 * @param counts in the order of their ids
 */
public record StreamEntry(
        long id,
        StreamDefinition definition,
        @Nullable Start start,
        List<Terms> rateLimits,
        List<Long> adoptedFrom,
        List<PartitionEntry> partitions,
        List<CountsEntry> counts,
        Roster roster) {
    /**
     * How a stream's clock started.
     *
     * @param origin the newest slide that was closed already
     * @param version the control state's version that started it
     * @param live null unless it has gone from a manual clock to the wall's
     */
    public record Start(long origin, long version, @Nullable Live live) {}

    /** When a stream went live, and the first slide that ceilings apply to. */
    public record Live(long atMs, long fromSlide) {}

    /** A stream that was stored in format 2 has no adoptions, so its partitions are asked. Its timing had never changed. */
    public StreamEntry {
        adoptedFrom = Objects.requireNonNullElse(adoptedFrom, List.of());
        roster = Objects.requireNonNullElse(roster, Roster.EMPTY);
        Timing only = Timing.of(definition.schema(), null);
        rateLimits = rateLimits.stream()
                .map(terms ->
                        terms.timing() != null ? terms : new Terms(terms.fromSlide(), terms.readingsPerSlide(), only))
                .toList();
    }

    public String name() {
        return definition.name();
    }

    /** Whether its readings come from a vertex, and not from clients. */
    public boolean derived() {
        return definition.derivation() != null;
    }

    /** Whether it is a step of a one-off query. */
    public boolean oneOff() {
        return Upstream.namesAQuery(name());
    }

    public StreamSchema schema() {
        return definition.schema();
    }

    /** The schema that it started with, by which a partition's log begins. */
    public StreamSchema firstSchema() {
        return firstTiming().applyTo(schema().withNullable(List.of()));
    }

    public Timetable timetable() {
        return new Timetable(firstTiming(), terms(), definition.wallClock());
    }

    /** Whether some slide that may be open, or undecided, can have closed for only some homes. */
    public boolean mayCloseEarly() {
        return rateLimits.stream()
                .anyMatch(terms -> Objects.requireNonNullElse(terms.timing(), firstTiming())
                        .closesEarly());
    }

    /** Its terms as they stand. Tentative ones are settled by their adoption, at the slide that it names. */
    public List<Terms> terms() {
        List<Terms> terms = new ArrayList<>(rateLimits);
        for (int index = 1; index < terms.size(); index++) {
            Terms asked = terms.get(index);
            if (asked.tentative()) {
                boolean settled = index <= adoptedFrom.size();
                long from = settled
                        ? adoptedFrom.get(index - 1)
                        : Math.max(asked.fromSlide(), terms.get(index - 1).fromSlide() + 1);
                terms.set(index, new Terms(from, asked.readingsPerSlide(), asked.timing(), !settled));
            }
        }
        if (forgotten() > 0) {
            terms.set(0, Terms.before(Objects.requireNonNull(terms.get(1).timing()), forgotten()));
        }
        return terms;
    }

    /** The last slide that may hold a reading at a time. It may have been saved under a longer {@code ahead} than today's. */
    public long reachAt(long clockMs) {
        return reachAt(clockMs, Long.MIN_VALUE);
    }

    /** The same, of the readings that were saved after a slide had closed. */
    public long reachAt(long clockMs, long closed) {
        return IntStream.range(forgotten() > 0 ? 1 : 0, rateLimits.size())
                .filter(index -> index >= adoptedFrom.size() || adoptedFrom.get(index) > closed)
                .mapToLong(index -> reachUnder(index, clockMs))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** Every partition has heard of the next terms by the time of their first slide. */
    private long reachUnder(int index, long clockMs) {
        long untilMs = index < adoptedFrom.size() ? Math.min(clockMs, adoptedFrom.get(index) * 1000) : clockMs;
        return StreamSchema.slideOf(untilMs + aheadMsUnder(index));
    }

    private long aheadMsUnder(int index) {
        return Objects.requireNonNull(rateLimits.get(index).timing()).aheadMs();
    }

    /** Drops the changes that others had replaced by a slide. The first terms stay, since a partition's log begins by them. */
    public StreamEntry forgettingTermsBefore(long slide) {
        // Terms that reached further than the newest do are needed until their readings are past too.
        int over = (int) IntStream.range(0, adoptedFrom.size())
                .takeWhile(index -> adoptedFrom.get(index) <= slide
                        && (aheadMsUnder(index) <= schema().aheadMs() || reachUnder(index, Long.MAX_VALUE) <= slide))
                .count();
        int replaced = Math.max(0, over - 1);
        if (replaced == 0) {
            return this;
        }
        Terms first = rateLimits.getFirst();
        List<Terms> kept = new ArrayList<>(rateLimits.subList(replaced, rateLimits.size()));
        kept.set(
                0,
                new Terms(first.fromSlide(), first.readingsPerSlide(), first.timing(), false, forgotten() + replaced));
        List<Long> slides = List.copyOf(adoptedFrom.subList(replaced, adoptedFrom.size()));
        return new StreamEntry(id, definition, start, kept, slides, partitions, counts, roster);
    }

    private int forgotten() {
        return rateLimits.getFirst().forgotten();
    }

    private Timing firstTiming() {
        return Objects.requireNonNull(rateLimits.getFirst().timing());
    }

    /** The newest slide whose results have no ceiling, since it belongs to the manual clock. */
    public long manualThrough() {
        if (!definition.wallClock()) {
            return Long.MAX_VALUE;
        }
        return start == null || start.live == null ? Long.MIN_VALUE : start.live.fromSlide - 1;
    }

    public boolean hasCeilingAt(long slide) {
        return slide > manualThrough();
    }

    /** Long.MIN_VALUE unless it has gone from a manual clock to the wall's. */
    public long wentLiveAtMs() {
        return start == null || start.live == null ? Long.MIN_VALUE : start.live.atMs;
    }

    public long origin() {
        return Objects.requireNonNull(start).origin;
    }

    public Optional<PartitionEntry> partition(int number) {
        return Sorted.find(partitions, PartitionEntry::number, number);
    }

    /** The partitions that take new readings, in the order of their ranges. */
    public List<PartitionEntry> currentPartitions() {
        return partitions.stream()
                .filter(PartitionEntry::current)
                .sorted(Comparator.comparingLong(partition -> partition.keys().from()))
                .toList();
    }

    /** Whether some partition is still being prepared. */
    public boolean splitting() {
        return partitions.stream().anyMatch(PartitionEntry::pending);
    }

    /** The partitions that together hold a slide. Empty if it is so old that some of them have been deleted. */
    public List<PartitionEntry> ownersOf(long slide) {
        List<PartitionEntry> owners =
                partitions.stream().filter(partition -> partition.owns(slide)).toList();
        return owners.stream().mapToLong(owner -> owner.keys().width()).sum() == HashRange.ALL.width()
                ? owners
                : List.of();
    }

    /** The partitions that one is being, or was, split into. */
    public List<PartitionEntry> childrenOf(int number) {
        return partitions.stream()
                .filter(child -> child.parent() != null && child.parent().number() == number)
                .toList();
    }

    public PartitionSpec specOf(PartitionEntry partition) {
        return new PartitionSpec(
                firstSchema(),
                partition.number(),
                partition.keys(),
                originOf(partition),
                origin(),
                partition.parent() != null || derived());
    }

    /** The slide that a partition's blocks start after. */
    public long originOf(PartitionEntry partition) {
        return partition.parent() == null ? origin() : partition.parent().origin();
    }

    /** The sets of counts of a measure, oldest first. A later one was made for history that the others had let go. */
    public List<CountsEntry> countsOf(Measure measure) {
        return counts.stream().filter(entry -> entry.measure().equals(measure)).toList();
    }

    /** The counts that a started task reads for one of its measures. */
    public CountsEntry countsOf(TaskEntry task, Measure measure) {
        Stream<CountsEntry> own = task.counts().isEmpty()
                ? counts.stream()
                : task.counts().stream().flatMap(id -> counts(id).stream());
        return own.filter(entry -> entry.measure().equals(measure)).findFirst().orElseThrow();
    }

    /** The ids of all the counts that a started task reads. */
    public List<Long> countsIdsOf(TaskEntry task) {
        if (task.retired()) {
            return List.of();
        }
        return !task.counts().isEmpty()
                ? task.counts()
                : GlobalWindow.allOf(task.plan()).stream()
                        .map(window -> countsOf(task, window.measure()).id())
                        .distinct()
                        .toList();
    }

    public Optional<CountsEntry> counts(long countsId) {
        return Sorted.find(counts, CountsEntry::id, countsId);
    }

    /** How many times the terms that its partitions judge by have changed. */
    public int changes() {
        return forgotten() + rateLimits.size() - 1;
    }

    /** How many of those changes every partition has committed. */
    public int adopted() {
        return forgotten() + adoptedFrom.size();
    }

    /** For an adopted change that was meant to begin at a slide, where it did. Any other slide is returned as it is. */
    public long adoptedSlide(long intended) {
        return IntStream.range(0, adoptedFrom.size())
                .filter(change -> rateLimits.get(change + 1).fromSlide() == intended)
                .mapToLong(adoptedFrom::get)
                .findFirst()
                .orElse(intended);
    }

    /** The most readings that the slides (after, through] can ever hold; empty if ingest enforces no limit on some. */
    public OptionalLong maxReadings(long after, long through) {
        List<Terms> terms = terms();
        BigInteger readings = BigInteger.ZERO;
        for (long slide = Math.max(after, origin()) + 1; slide <= through; ) {
            long most = 0;
            long end = through;
            // A limit may be in use from its own first slide until the next one is adopted.
            for (int index = 0; index < terms.size(); index++) {
                Terms limit = terms.get(index);
                long last = index < adoptedFrom.size() ? adoptedFrom.get(index) - 1 : Long.MAX_VALUE;
                if (slide < limit.fromSlide()) {
                    end = Math.min(end, limit.fromSlide() - 1);
                } else if (slide <= last) {
                    if (limit.readingsPerSlide() == 0) {
                        return OptionalLong.empty();
                    }
                    // Changes stored in format 3 were never tentative. Their slides may mix the shares of two limits.
                    most = limit.tentative()
                            ? Math.max(most, limit.readingsPerSlide())
                            : most + limit.readingsPerSlide();
                    end = Math.min(end, last);
                }
            }
            readings = readings.add(BigInteger.valueOf(end - slide + 1).multiply(BigInteger.valueOf(most)));
            slide = end + 1;
        }
        // Far beyond any useful bound, and small enough to add to.
        return readings.bitLength() < 60 ? OptionalLong.of(readings.longValue()) : OptionalLong.empty();
    }

    /** The name of a partition's consensus group. */
    public String groupOf(int partition) {
        return groupPrefix() + partition;
    }

    /** Whether a group's name is that of a partition of this stream, be it one that the stream has or not. */
    public boolean hasGroupsLike(String group) {
        return group.startsWith(groupPrefix());
    }

    private String groupPrefix() {
        return "partition-" + id + "-";
    }

    public StreamEntry withDefinition(StreamDefinition newDefinition, List<Terms> newLimits) {
        return new StreamEntry(id, newDefinition, start, newLimits, adoptedFrom, partitions, counts, roster);
    }

    /** This derived stream, about to start, with the lateness that each slide has in its clock's stream. */
    public StreamEntry withTermsOf(StreamEntry clock) {
        List<Terms> followed = clock.rateLimits.stream()
                .map(terms -> {
                    Timing timing = Objects.requireNonNull(terms.timing());
                    Timing own = new Timing(timing.latenessMs(), timing.aheadMs(), 0, null);
                    return new Terms(terms.fromSlide(), 0, own, terms.tentative(), terms.forgotten());
                })
                .toList();
        return new StreamEntry(
                id,
                definition.following(clock.definition),
                start,
                followed,
                clock.adoptedFrom,
                partitions,
                counts,
                roster);
    }

    /** The last slide before its newest adopted change, or Long.MIN_VALUE. */
    public long changedAfter() {
        return adoptedFrom.isEmpty() ? Long.MIN_VALUE : adoptedFrom.getLast() - 1;
    }

    /** Every partition has committed its first changes, and no slide past {@code inUse} needs the earlier terms. */
    public StreamEntry withAdoptions(int changes, long inUse) {
        List<Long> slides = new ArrayList<>(adoptedFrom);
        while (forgotten() + slides.size() < changes) {
            long after = slides.isEmpty() ? inUse : Math.max(inUse, slides.getLast());
            slides.add(Math.max(rateLimits.get(slides.size() + 1).fromSlide(), after + 1));
        }
        return new StreamEntry(id, definition, start, rateLimits, slides, partitions, counts, roster);
    }

    /** A slide that has ended by now and comes before the change's first is the backfill's. */
    public StreamEntry goingLive(long nowMs, long fromSlide) {
        Live live = new Live(nowMs, Math.min(fromSlide, StreamSchema.slideOf(nowMs)));
        return withStart(new Start(origin(), Objects.requireNonNull(start).version, live));
    }

    public StreamEntry withStart(Start newStart) {
        return new StreamEntry(id, definition, newStart, rateLimits, adoptedFrom, partitions, counts, roster);
    }

    public StreamEntry withLayout(List<PartitionEntry> newPartitions, List<CountsEntry> newCounts) {
        return new StreamEntry(id, definition, start, rateLimits, adoptedFrom, newPartitions, newCounts, roster);
    }

    public StreamEntry withRoster(Roster newRoster) {
        return new StreamEntry(id, definition, start, rateLimits, adoptedFrom, partitions, counts, newRoster);
    }
}
