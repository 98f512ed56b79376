package io.surety.control.history;

import io.surety.api.Outcome;
import io.surety.api.RecordReport;
import io.surety.api.RecordReport.Incident;
import io.surety.mesh.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One task's or stream's part of the record.
 *
 * @param ownerId tells it from others that have had its name
 * @param counts by outcome or reason
 * @param incidents in the order in which they last grew
 */
record Account(long ownerId, long changedAtMs, SortedMap<String, Counts> counts, List<Incident> incidents) {
    static final Account NONE = new Account(Long.MIN_VALUE, 0, new TreeMap<>(), List.of());

    private static final long INCIDENT_GAP_MS = 60_000;

    /** These are never dropped for being small, since they may be about to grow or to be looked for. */
    private static final int NEWEST_INCIDENTS = 4;

    static final Codec<Incident> INCIDENT = new Codec<>(
            (out, incident) -> out.putSigned(incident.fromMs())
                    .putSigned(incident.untilMs())
                    .putString(incident.what())
                    .putVarint(incident.count())
                    .putString(incident.cause()),
            in -> new Incident(in.getSigned(), in.getSigned(), in.getString(), in.getVarint(), in.getString()));

    private static final Codec<SortedMap<String, Counts>> COUNTS = Codec.STRING.mapTo(Counts.CODEC);

    static final Codec<Account> CODEC = new Codec<>(
            (out, account) -> {
                COUNTS.write(out.putSigned(account.ownerId).putSigned(account.changedAtMs), account.counts);
                INCIDENT.list().write(out, account.incidents);
            },
            in -> new Account(
                    in.getSigned(),
                    in.getSigned(),
                    COUNTS.read(in),
                    INCIDENT.list().read(in)));

    Account plus(Entry.Addition addition, Periods periods) {
        Incident added = addition.incident();
        SortedMap<String, Counts> sums = new TreeMap<>(counts);
        sums.put(
                added.what(),
                sums.getOrDefault(added.what(), Counts.NONE).plus(added.fromMs(), added.count(), periods));
        return new Account(
                addition.ownerId(),
                periods.nowMs(),
                sums,
                added.what().equals(Outcome.KEPT.wireName()) ? incidents : incidentsWith(addition.subject(), added));
    }

    /** Drops the smallest incidents, so that many blips cannot push out last week's outage. */
    Account withIncidentsAtMost(int limit, Periods periods) {
        if (incidents.size() <= limit) {
            return this;
        }
        List<Incident> left = new ArrayList<>(incidents);
        left.removeIf(incident -> incident.untilMs() < periods.oldestMs());
        while (left.size() > Math.max(limit, NEWEST_INCIDENTS)) {
            left.remove(left.subList(0, left.size() - NEWEST_INCIDENTS).stream()
                    .min(Comparator.comparingLong(Incident::count))
                    .orElseThrow());
        }
        return new Account(ownerId, changedAtMs, counts, left);
    }

    RecordReport.Tally tally(Subject subject, boolean deleted, long fromMs, long untilMs, Periods periods) {
        SortedMap<String, Long> sums = subject.isTask() ? History.noResults() : new TreeMap<>();
        SortedMap<Long, SortedMap<String, Long>> byStart = new TreeMap<>();
        counts.forEach((what, counted) -> counted.forEach((timeMs, count) -> {
            if (timeMs >= fromMs && timeMs < untilMs) {
                sums.merge(what, count, Long::sum);
                byStart.computeIfAbsent(periods.startOf(timeMs), _ -> new TreeMap<>())
                        .merge(what, count, Long::sum);
            }
        }));
        return new RecordReport.Tally(
                subject.name(),
                ownerId,
                deleted,
                subject.unit(),
                sums,
                byStart.entrySet().stream()
                        .map(period -> new RecordReport.Period(
                                period.getKey(), periods.endOf(period.getKey()), period.getValue()))
                        .toList(),
                incidents.stream()
                        .filter(incident -> incident.untilMs() >= fromMs && incident.fromMs() < untilMs)
                        .sorted(Comparator.comparingLong(Incident::fromMs))
                        .toList());
    }

    /** A refusal's detail is only an example, so it does not start a new incident as a result's cause does. */
    private List<Incident> incidentsWith(Subject subject, Incident added) {
        List<Incident> all = new ArrayList<>(incidents);
        Incident earlier = incidents.reversed().stream()
                .filter(incident -> incident.what().equals(added.what())
                        && added.fromMs() - incident.untilMs() <= INCIDENT_GAP_MS
                        && (!subject.isTask() || gist(incident).equals(gist(added))))
                .findFirst()
                .orElse(null);
        if (earlier == null) {
            all.add(added);
        } else {
            all.remove(earlier);
            all.add(new Incident(
                    Math.min(earlier.fromMs(), added.fromMs()),
                    Math.max(earlier.untilMs(), added.untilMs()),
                    added.what(),
                    earlier.count() + added.count(),
                    added.cause()));
        }
        return all;
    }

    /** What follows a semicolon in a cause may differ from result to result. */
    private static String gist(Incident incident) {
        return incident.cause().split(";", 2)[0];
    }
}
