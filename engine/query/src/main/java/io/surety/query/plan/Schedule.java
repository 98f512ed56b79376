package io.surety.query.plan;

import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * When a query's windows end, and where each starts. All arithmetic on them belongs here: ask a question, and do not
 * assume that ends are evenly spaced. Code that cannot work otherwise says so by calling {@link #evenSteps}.
 *
 * <p>Ends go on for ever both ways, whenever the task began. An answer is exact if it fits a long, and wraps round if not.
 * A {@link LocalCalendar} has ends for half a million years each way.
 */
public final class Schedule {
    /** Windows end {@code offsetSeconds} past each multiple of the step. The offset is less than the step. */
    public record EvenSteps(long stepSeconds, long offsetSeconds) {}

    private final long stepSeconds;
    private final long offsetSeconds;

    private final @Nullable LocalCalendar calendar;

    private Schedule(long stepSeconds, long offsetSeconds, @Nullable LocalCalendar calendar) {
        this.calendar = calendar;
        this.stepSeconds = stepSeconds;
        this.offsetSeconds = offsetSeconds;
    }

    /** Ends a fixed step apart, of which one is {@code anyEnd}. */
    public static Schedule every(long stepSeconds, long anyEnd) {
        if (stepSeconds < 1) {
            throw new IllegalArgumentException("stepSeconds must be positive, not " + stepSeconds);
        }
        return new Schedule(stepSeconds, Math.floorMod(anyEnd, stepSeconds), null);
    }

    /** Each window is one of the calendar's periods, whatever length a plan gives it. */
    public static Schedule of(LocalCalendar calendar) {
        return new Schedule(calendar.longestSeconds(), 0, calendar);
    }

    /** Null if its steps are even. */
    public @Nullable LocalCalendar calendar() {
        return calendar;
    }

    public boolean isEnd(long slide) {
        return sinceEnd(slide) == 0;
    }

    /** The last end at or before a slide. */
    public long endThrough(long slide) {
        return slide - sinceEnd(slide);
    }

    /** The last end before a slide. */
    public long endBefore(long slide) {
        return calendar == null ? endFrom(slide) - stepSeconds : calendar.startThrough(slide - 1);
    }

    /** The first end at or after a slide. */
    public long endFrom(long slide) {
        long since = sinceEnd(slide);
        return since == 0 ? slide : endAfter(slide);
    }

    /** The first end past a slide. */
    public long endAfter(long slide) {
        return calendar == null ? endThrough(slide) + stepSeconds : calendar.startAfter(slide);
    }

    /** How many ends lie past one slide, up to and with another that is no earlier. */
    public long countEnds(long after, long through) {
        return calendar == null
                ? numberOf(through) - numberOf(after)
                : LongStream.iterate(endAfter(after), end -> end <= through, this::endAfter)
                        .count();
    }

    /**
     * A window holds the slides past this one, up to and with its end.
     *
     * @param windowSeconds its length in the plan. No window is longer, so that alone will do where a bound is enough.
     */
    public long startOf(long end, long windowSeconds) {
        return calendar == null ? end - windowSeconds : endBefore(end);
    }

    /** A bound for estimates and margins: no end is further than this from the next. */
    public long longestStepSeconds() {
        return stepSeconds;
    }

    /** Some of these ends, as close together as they can be with at least so long between them, which is under a day. */
    public Schedule thinnedTo(long leastSeconds) {
        return calendar != null ? this : every(Math.ceilDiv(leastSeconds, stepSeconds) * stepSeconds, offsetSeconds);
    }

    /** For code that works only if every step, and so every window, is as long as the next. */
    public EvenSteps evenSteps() {
        if (calendar != null) {
            throw new IllegalStateException("no " + calendar + " need be as long as the next");
        }
        return new EvenSteps(stepSeconds, offsetSeconds);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Schedule schedule
                && stepSeconds == schedule.stepSeconds
                && offsetSeconds == schedule.offsetSeconds
                && Objects.equals(calendar, schedule.calendar);
    }

    @Override
    public int hashCode() {
        return Objects.hash(stepSeconds, offsetSeconds, calendar);
    }

    @Override
    public String toString() {
        return calendar != null
                ? "every " + calendar
                : "every " + stepSeconds + " s"
                        + (offsetSeconds == 0 ? "" : " with an offset of " + offsetSeconds + " s");
    }

    private long sinceEnd(long slide) {
        if (calendar != null) {
            return slide - calendar.startThrough(slide);
        }
        // Taking the offset from the slide first could overflow.
        long since = Math.floorMod(slide, stepSeconds) - offsetSeconds;
        return since < 0 ? since + stepSeconds : since;
    }

    /** Of the last end at or before a slide. Each end's is one more than the one before. */
    private long numberOf(long slide) {
        return Math.floorDiv(slide, stepSeconds) - (Math.floorMod(slide, stepSeconds) < offsetSeconds ? 1 : 0);
    }
}
