package io.surety.sql.manifest;

import io.surety.query.manifest.AlertDefinition;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Durations;
import io.surety.query.plan.LocalCalendar;
import io.surety.query.plan.Schedule;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A task's alert in a manifest. */
public final class AlertFields {
    private static final Duration LONGEST = Duration.ofDays(366);
    private static final int MAX_CONDITION_CHARS = 1 << 12;

    private AlertFields() {}

    /** Null if the task has none. */
    public static @Nullable AlertDefinition read(Entry task, Contract contract) {
        Entry alert = task.get("alert");
        if (alert.node().isMissingNode()) {
            return null;
        }
        alert.withFields("when", "for", "clear", "clear_for", "forget");
        if (contract.rankError() > 0) {
            throw task.get("contract")
                    .get("quality")
                    .error("must be exact for an alert, which one approximate result could change for good");
        }
        if (task.get("contract").get("fallback").isPresent()) {
            throw task.get("contract")
                    .get("fallback")
                    .error("cannot be given for an alert, which one degraded result could change for good; remove it");
        }
        return new AlertDefinition(
                condition(alert.get("when")),
                timeMs(alert.get("for")),
                alert.get("clear").isPresent() ? condition(alert.get("clear")) : null,
                timeMs(alert.get("clear_for")),
                alert.get("forget").durationMs(1000, LONGEST, Duration.ofDays(30)));
    }

    public static void write(AlertDefinition alert, ObjectNode out) {
        out.put("when", alert.when()).put("for", Durations.format(alert.forMs()));
        if (alert.clear() != null) {
            out.put("clear", alert.clear());
        }
        out.put("clear_for", Durations.format(alert.clearForMs())).put("forget", Durations.format(alert.forgetMs()));
    }

    /** How many of a query's slides {@code for} or {@code clear_for} is. A local day counts as 1d, however long it is. */
    public static long slidesOf(Entry time, Schedule schedule) {
        long timeMs = timeMs(time);
        LocalCalendar calendar = schedule.calendar();
        if (calendar != null && calendar.unit() == LocalCalendar.Unit.MONTH && timeMs > 0) {
            throw time.error("must be 0s over months, which have no one length; alert on days instead");
        }
        long slideMs = calendar == null
                ? schedule.evenSteps().stepSeconds() * 1000
                : Duration.ofDays(1).toMillis();
        if (timeMs % slideMs != 0) {
            long less = timeMs - timeMs % slideMs;
            throw time.error("must be a whole number of the query's slides of " + Durations.format(slideMs)
                    + ", such as " + Durations.format(less) + " or " + Durations.format(less + slideMs));
        }
        return timeMs / slideMs;
    }

    private static long timeMs(Entry time) {
        boolean zero = time.node().isIntegralNumber() && time.node().asString().equals("0");
        return zero ? 0 : time.durationMs(0, LONGEST, Duration.ZERO);
    }

    private static String condition(Entry condition) {
        if (condition.text().length() > MAX_CONDITION_CHARS) {
            throw condition.error("a condition may have " + MAX_CONDITION_CHARS + " characters");
        }
        return condition.text().strip();
    }
}
