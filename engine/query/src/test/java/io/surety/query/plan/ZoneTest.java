package io.surety.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.Json;
import io.surety.query.graph.History;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stored rules are held against the JDK's own, for every zone. */
class ZoneTest {
    @Test
    void storedRulesShowTheSameTimes() {
        for (String name : ZoneId.getAvailableZoneIds()) {
            Zone zone = stored(name);
            changesOf(name)
                    .flatMap(change -> LongStream.of(change - 1, change))
                    .forEach(second -> assertThat(zone.timeAt(second))
                            .as(name)
                            .isEqualTo(LocalDateTime.ofInstant(Instant.ofEpochSecond(second), ZoneId.of(name))));
        }
    }

    @Test
    void aPlanKeepsItsRulesWhateverTheJdkKnowsUnderTheirName() {
        Zone moved = Json.MAPPER.readValue(
                Json.MAPPER.writeValueAsString(
                        Zone.of("Europe/Berlin", ZoneOffset.ofHours(5).getRules())),
                Zone.class);
        assertThat(moved.timeAt(0).getHour()).isEqualTo(5);
        assertThat(moved).isNotEqualTo(stored("Europe/Berlin"));
    }

    @Test
    void everyPeriodStartsAtTheFirstInstantOfItsDate() {
        for (String name : ZoneId.getAvailableZoneIds()) {
            ZoneId id = ZoneId.of(name);
            LocalCalendar days = new LocalCalendar(stored(name), LocalCalendar.Unit.DAY);
            LocalCalendar months = new LocalCalendar(days.zone(), LocalCalendar.Unit.MONTH);
            changesOf(name)
                    .filter(change ->
                            change > Instant.parse("1982-01-01T00:00:00Z").getEpochSecond())
                    .forEach(change -> {
                        LocalDate date = LocalDate.ofInstant(Instant.ofEpochSecond(change), id);
                        check(days, change, date.minusDays(2).datesUntil(date.plusDays(3)), id);
                        check(months, change, LongStream.range(-1, 3).mapToObj(date.withDayOfMonth(1)::plusMonths), id);
                    });
        }
    }

    @Test
    void aScheduleAndItsHistoryFollowAShortDay() {
        LocalCalendar days = new LocalCalendar(stored("Europe/Berlin"), LocalCalendar.Unit.DAY);
        Schedule ends = Schedule.of(days);
        long start = Instant.parse("2024-03-30T23:00:00Z").getEpochSecond();
        long end = start + 23 * 3_600;
        assertThat(List.of(
                        ends.endAfter(start),
                        ends.endFrom(start + 1),
                        ends.endFrom(end),
                        ends.endThrough(end + 86_399)))
                .containsOnly(end);
        assertThat(List.of(ends.endBefore(end), ends.endThrough(end - 1), ends.startOf(end, days.longestSeconds())))
                .containsOnly(start);
        assertThat(ends.countEnds(start - 1, end)).isEqualTo(2);
        assertThat(ends.endAfter(Long.MIN_VALUE)).isLessThan(start);
        assertThat(ends.endThrough(Long.MAX_VALUE)).isGreaterThan(end);

        History history = new History(1, 0, days.longestSeconds() + 60, days);
        assertThat(history.readsAfter(end + 5)).isEqualTo(start - 60);
        assertThat(history.firstPosition(start - 60)).isEqualTo(end);
        assertThat(history.firstPosition(start - 59)).isEqualTo(end + 86_400);
    }

    private static void check(LocalCalendar calendar, long change, Stream<LocalDate> dates, ZoneId id) {
        TreeSet<Long> starts =
                dates.map(date -> date.atStartOfDay(id).toEpochSecond()).collect(Collectors.toCollection(TreeSet::new));
        long next = starts.higher(change);
        for (long second : List.of(change - 1, change, change + 1_800, next - 1, next)) {
            if (calendar.startThrough(second) != starts.floor(second)
                    || (second < starts.last() && calendar.startAfter(second) != starts.higher(second))) {
                throw new AssertionError(
                        "the " + calendar + " at " + Instant.ofEpochSecond(second) + " is not among " + starts);
            }
        }
    }

    private static Zone stored(String name) {
        Zone zone = Zone.of(name, ZoneId.of(name).getRules());
        Zone read = Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(zone), Zone.class);
        assertThat(read).isEqualTo(zone);
        return read;
    }

    /** Up to 2050, and one time for the zones that have none. */
    private static LongStream changesOf(String name) {
        ZoneRules rules = ZoneId.of(name).getRules();
        Instant end = Instant.parse("2050-01-01T00:00:00Z");
        return LongStream.concat(
                LongStream.of(1_700_000_000),
                Stream.iterate(
                                rules.nextTransition(Instant.parse("1800-01-01T00:00:00Z")),
                                change -> change != null && change.getInstant().isBefore(end),
                                change -> rules.nextTransition(change.getInstant()))
                        .mapToLong(ZoneOffsetTransition::toEpochSecond));
    }
}
