package io.surety.query.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A time zone with its rules, as the JDK that planned a query knew them. They are stored, since replicas must agree to the
 * byte whatever their own JDKs say.
 */
public final class Zone {
    /** No clock shows a time further from 1970, and the JDK's dates reach well past it. */
    static final long FARTHEST_SECONDS = 1L << 44;

    /** Its changes are in turn an epoch second, and the offset in seconds from then on. */
    public record Stored(String name, int firstOffset, List<Long> changes, List<Yearly> thereafter) {}

    /** A change that recurs after the last listed one, as in {@link ZoneOffsetTransitionRule}. Offsets are in seconds. */
    public record Yearly(
            Month month,
            int day,
            @Nullable DayOfWeek weekday,
            int second,
            boolean endOfDay,
            TimeDefinition clock,
            int standard,
            int before,
            int after) {
        static Yearly of(ZoneOffsetTransitionRule rule) {
            return new Yearly(
                    rule.getMonth(),
                    rule.getDayOfMonthIndicator(),
                    rule.getDayOfWeek(),
                    rule.getLocalTime().toSecondOfDay(),
                    rule.isMidnightEndOfDay(),
                    rule.getTimeDefinition(),
                    rule.getStandardOffset().getTotalSeconds(),
                    rule.getOffsetBefore().getTotalSeconds(),
                    rule.getOffsetAfter().getTotalSeconds());
        }

        ZoneOffsetTransitionRule asRule() {
            return ZoneOffsetTransitionRule.of(
                    month,
                    day,
                    weekday,
                    LocalTime.ofSecondOfDay(second),
                    endOfDay,
                    clock,
                    ZoneOffset.ofTotalSeconds(standard),
                    ZoneOffset.ofTotalSeconds(before),
                    ZoneOffset.ofTotalSeconds(after));
        }
    }

    private final Stored stored;
    private final int hash;
    private final ZoneRules rules;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Zone(Stored stored) {
        this.stored = stored;
        hash = Objects.hash(stored.name, stored.changes);
        ZoneOffset first = ZoneOffset.ofTotalSeconds(stored.firstOffset);
        List<ZoneOffsetTransition> changes = new ArrayList<>();
        for (int at = 0; at < stored.changes.size(); at += 2) {
            ZoneOffset before = changes.isEmpty() ? first : changes.getLast().getOffsetAfter();
            changes.add(ZoneOffsetTransition.of(
                    LocalDateTime.ofEpochSecond(stored.changes.get(at), 0, before),
                    before,
                    ZoneOffset.ofTotalSeconds(Math.toIntExact(stored.changes.get(at + 1)))));
        }
        rules = ZoneRules.of(
                first,
                first,
                List.of(),
                changes,
                stored.thereafter.stream().map(Yearly::asRule).toList());
    }

    public static Zone of(String name, ZoneRules rules) {
        List<Long> changes = new ArrayList<>();
        for (ZoneOffsetTransition change : rules.getTransitions()) {
            changes.add(change.toEpochSecond());
            changes.add((long) change.getOffsetAfter().getTotalSeconds());
        }
        return new Zone(new Stored(
                name,
                rules.getOffset(Instant.ofEpochSecond(-FARTHEST_SECONDS)).getTotalSeconds(),
                List.copyOf(changes),
                rules.getTransitionRules().stream().map(Yearly::of).toList()));
    }

    @JsonValue
    public Stored stored() {
        return stored;
    }

    /** What its clocks show at an epoch second. */
    public LocalDateTime timeAt(long second) {
        long within = Math.clamp(second, -FARTHEST_SECONDS, FARTHEST_SECONDS);
        return LocalDateTime.ofEpochSecond(within, 0, rules.getOffset(Instant.ofEpochSecond(within)));
    }

    /** The first epoch second at which its clocks show a date, or a later one. */
    long startOf(LocalDate date) {
        LocalDateTime midnight = date.atStartOfDay();
        ZoneOffsetTransition change = rules.getTransition(midnight);
        return change != null && change.isGap()
                ? change.toEpochSecond()
                : midnight.toEpochSecond(rules.getOffset(midnight));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this || (other instanceof Zone zone && stored.equals(zone.stored));
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return stored.name;
    }
}
