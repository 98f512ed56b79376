package io.surety.control.history;

import io.surety.api.Outcome;
import io.surety.api.RecordReport;
import io.surety.api.RecordReport.NodeEvent;
import io.surety.api.Refusals;
import io.surety.mesh.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** The record, which the control group replicates. It is bounded, and immutable, so any loop may read it. */
public final class History {
    public static final String TOOK_OVER = "became the controller";

    public static final History EMPTY = new History(0, 0, new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), List.of());

    /** Room for every task and stream that a catalog may hold, and for some that were deleted. */
    private static final int MAX_ACCOUNTS = 512;

    private static final int MAX_INCIDENTS = 4_096;
    private static final int MAX_INCIDENTS_EACH = 128;
    private static final int MAX_EVENTS = 1_024;

    /** Of those that have had one name, the newest comes first. */
    private record Key(Subject subject, long ownerId) implements Comparable<Key> {
        private static final Comparator<Key> ORDER =
                Comparator.comparing(Key::subject).thenComparing(Key::ownerId, Comparator.reverseOrder());

        @Override
        public int compareTo(Key other) {
            return ORDER.compare(this, other);
        }
    }

    private static final Codec<SortedMap<Key, Account>> ACCOUNTS = new Codec<>(
            (out, accounts) -> {
                out.putVarint(accounts.size());
                accounts.forEach((key, account) -> {
                    Subject.CODEC.write(out, key.subject);
                    Account.CODEC.write(out, account);
                });
            },
            in -> {
                SortedMap<Key, Account> accounts = new TreeMap<>();
                for (int left = in.getCount(in.remaining()); left > 0; left--) {
                    Subject subject = Subject.CODEC.read(in);
                    Account account = Account.CODEC.read(in);
                    accounts.put(new Key(subject, account.ownerId()), account);
                }
                return accounts;
            });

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

    private final SortedMap<Key, Account> accounts;
    private final SortedMap<Long, Long> countedThrough;
    private final SortedMap<String, NodeState> nodes;
    private final List<NodeEvent> events;

    private History(
            long version,
            long atMs,
            SortedMap<Key, Account> accounts,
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
        Account account = accounts.getOrDefault(new Key(subject, ownerId), Account.NONE);
        account.counts().forEach((what, counts) -> {
            if (counts.total() > 0) {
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

    /**
     * Covers the whole periods that these two times fall in, and those between, as far as they are kept.
     *
     * @param exists whether there is a task or stream with an id
     */
    public RecordReport report(long firstMs, long lastMs, LongPredicate exists) {
        Periods periods = new Periods(atMs);
        long fromMs = Math.max(periods.startOf(firstMs), periods.oldestMs());
        long untilMs = Math.max(fromMs, periods.endOf(lastMs));
        List<RecordReport.Tally> tasks = new ArrayList<>();
        List<RecordReport.Tally> streams = new ArrayList<>();
        accounts.forEach((key, account) -> {
            boolean deleted = key.ownerId != Refusals.NO_STREAM && !exists.test(key.ownerId);
            RecordReport.Tally tally = account.tally(key.subject, deleted, fromMs, untilMs, periods);
            if (!tally.periods().isEmpty()) {
                (key.subject.isTask() ? tasks : streams).add(tally);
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

    /** When nodes became the controller, as far back as events are kept. */
    public LongStream takeoversMs() {
        return events.stream().filter(event -> event.event().equals(TOOK_OVER)).mapToLong(NodeEvent::atMs);
    }

    private SortedMap<Key, Account> accountsWith(Entry entry) {
        Periods periods = new Periods(Math.max(atMs, entry.atMs()));
        SortedMap<Key, Account> all = new TreeMap<>(accounts);
        for (Entry.Addition addition : entry.additions()) {
            Key key = new Key(addition.subject(), addition.ownerId());
            all.put(key, all.getOrDefault(key, Account.NONE).plus(addition, periods));
        }
        // An entry does not list the streams, but one whose name a later one has must have been deleted.
        Comparator<Map.Entry<Key, Account>> deletedFirst =
                Map.Entry.comparingByKey(Comparator.comparing(key -> key.subject.isTask()
                        ? entry.countedThrough().containsKey(key.ownerId)
                        : all.tailMap(new Key(key.subject, Long.MAX_VALUE))
                                .firstKey()
                                .equals(key)));
        List<Key> spare = all.entrySet().stream()
                .sorted(deletedFirst.thenComparingLong(each -> each.getValue().changedAtMs()))
                .limit(Math.max(0, all.size() - MAX_ACCOUNTS))
                .map(Map.Entry::getKey)
                .toList();
        all.keySet().removeAll(spare);
        int share = Math.min(MAX_INCIDENTS_EACH, MAX_INCIDENTS / Math.max(1, all.size()));
        all.replaceAll((_, account) -> account.withIncidentsAtMost(share, periods));
        return all;
    }
}
