package io.surety.control.history;

import io.surety.api.Outcome;
import io.surety.api.RecordReport;
import io.surety.api.RecordReport.NodeEvent;
import io.surety.mesh.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The record, which the control group replicates. It is bounded, and immutable, so any loop may read it. */
public final class History {
    public static final History EMPTY = new History(0, 0, new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), List.of());

    /** Room for every task and stream that a catalog may hold, and for some that were deleted. */
    private static final int MAX_ACCOUNTS = 512;

    private static final int MAX_INCIDENTS = 4_096;
    private static final int MAX_INCIDENTS_EACH = 128;
    private static final int MAX_EVENTS = 1_024;
    private static final Codec<SortedMap<Subject, Account>> ACCOUNTS = Subject.CODEC.mapTo(Account.CODEC);

    public static final Codec<History> CODEC = new Codec<>(
            (out, history) -> {
                ACCOUNTS.write(out.putVarint(history.version).putSigned(history.atMs), history.accounts);
                Entry.SLIDES.write(out, history.countedThrough);
                Entry.NODES.write(out, history.nodes);
                Entry.EVENTS.write(out, history.events);
            },
            in -> new History(
                    in.getVarint(),
                    in.getSigned(),
                    ACCOUNTS.read(in),
                    Entry.SLIDES.read(in),
                    Entry.NODES.read(in),
                    Entry.EVENTS.read(in)));

    private final long version;

    /** That of the newest entry, which never goes back: hours that have been joined cannot be told apart again. */
    private final long atMs;

    private final SortedMap<Subject, Account> accounts;
    private final SortedMap<Long, Long> countedThrough;
    private final SortedMap<String, NodeState> nodes;
    private final List<NodeEvent> events;

    private History(
            long version,
            long atMs,
            SortedMap<Subject, Account> accounts,
            SortedMap<Long, Long> countedThrough,
            SortedMap<String, NodeState> nodes,
            List<NodeEvent> events) {
        this.version = version;
        this.atMs = atMs;
        this.accounts = accounts;
        this.countedThrough = countedThrough;
        this.nodes = nodes;
        this.events = events;
    }

    /** A count of 0 for each outcome. */
    public static SortedMap<String, Long> noResults() {
        SortedMap<String, Long> none = new TreeMap<>();
        for (Outcome outcome : Outcome.values()) {
            none.put(outcome.wireName(), 0L);
        }
        return none;
    }

    public long version() {
        return version;
    }

    /** {@link Long#MIN_VALUE} for a task with nothing counted yet. */
    public long countedThrough(long taskId) {
        return countedThrough.getOrDefault(taskId, Long.MIN_VALUE);
    }

    public Map<String, NodeState> nodes() {
        return nodes;
    }

    /** By outcome or reason, since that task or stream was created. */
    public SortedMap<String, Long> totals(Subject subject, long ownerId) {
        SortedMap<String, Long> totals = subject.isTask() ? noResults() : new TreeMap<>();
        Account account = accounts.getOrDefault(subject, Account.NONE);
        account.counts().forEach((what, counts) -> {
            if (account.ownerId() == ownerId && counts.total() > 0) {
                totals.put(what, counts.total());
            }
        });
        return totals;
    }

    /** This very record, if the entry was made for another version of it. */
    public History plus(Entry entry) {
        if (entry.version() != version + 1) {
            return this;
        }
        SortedMap<String, NodeState> seen = new TreeMap<>(nodes);
        seen.putAll(entry.nodes());
        seen.keySet().removeAll(entry.removedNodes());
        List<NodeEvent> all = new ArrayList<>(events);
        all.addAll(entry.events());
        return new History(
                entry.version(),
                Math.max(atMs, entry.atMs()),
                accountsWith(entry),
                entry.countedThrough(),
                seen,
                List.copyOf(all.subList(Math.max(0, all.size() - MAX_EVENTS), all.size())));
    }

    /** Covers the whole periods that these two times fall in, and those between, as far as they are kept. */
    public RecordReport report(long firstMs, long lastMs) {
        Periods periods = new Periods(atMs);
        long fromMs = Math.max(periods.startOf(firstMs), periods.oldestMs());
        long untilMs = Math.max(fromMs, periods.endOf(lastMs));
        List<RecordReport.Tally> tasks = new ArrayList<>();
        List<RecordReport.Tally> streams = new ArrayList<>();
        accounts.forEach((subject, account) -> {
            RecordReport.Tally tally = account.tally(subject, fromMs, untilMs, periods);
            if (!tally.periods().isEmpty()) {
                (subject.isTask() ? tasks : streams).add(tally);
            }
        });
        return new RecordReport(
                fromMs,
                untilMs,
                tasks,
                streams,
                events.stream()
                        .filter(event -> event.atMs() >= fromMs && event.atMs() < untilMs)
                        .sorted(Comparator.comparingLong(NodeEvent::atMs))
                        .toList());
    }

    private SortedMap<Subject, Account> accountsWith(Entry entry) {
        Periods periods = new Periods(Math.max(atMs, entry.atMs()));
        SortedMap<Subject, Account> all = new TreeMap<>(accounts);
        for (Entry.Addition addition : entry.additions()) {
            all.put(
                    addition.subject(),
                    all.getOrDefault(addition.subject(), Account.NONE).plus(addition, periods));
        }
        Comparator<Map.Entry<Subject, Account>> deletedTasksFirst =
                Comparator.comparing(each -> !each.getKey().isTask()
                        || entry.countedThrough().containsKey(each.getValue().ownerId()));
        List<Subject> spare = all.entrySet().stream()
                .sorted(deletedTasksFirst.thenComparingLong(
                        each -> each.getValue().changedAtMs()))
                .limit(Math.max(0, all.size() - MAX_ACCOUNTS))
                .map(Map.Entry::getKey)
                .toList();
        all.keySet().removeAll(spare);
        int share = Math.min(MAX_INCIDENTS_EACH, MAX_INCIDENTS / Math.max(1, all.size()));
        all.replaceAll((_, account) -> account.withIncidentsAtMost(share, periods));
        return all;
    }
}
