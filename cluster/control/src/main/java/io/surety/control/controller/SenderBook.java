package io.surety.control.controller;

import io.surety.api.ClusterStatus;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.StreamEntry;
import io.surety.ingest.SenderProgress;
import io.surety.protocol.Outage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What one controller has heard from the enrolled senders of a stream, and how long each has been silent. */
final class SenderBook {
    /** Where there is no {@code outage.lateness} to go by. */
    private static final long USUAL_PATIENCE_MS = 15 * 60_000;

    /** A silence is committed in so many steps, so that a new controller need not count it all again. */
    private static final int SILENCE_STEPS = 8;

    /** Senders that are at work must cost no commits. */
    private static final long LEAST_STEP_MS = 3_000;

    private static final class Entry {
        Roster.Sender committed;
        long through;
        long silentMs;
        boolean heard;

        Entry(Roster.Sender sender) {
            committed = sender;
            through = sender.through();
            silentMs = sender.silentMs();
            heard = silentMs > 0;
        }
    }

    private final NavigableSet<Entry> slowestFirst = new TreeSet<>(
            Comparator.<Entry>comparingLong(entry -> entry.through).thenComparing(entry -> entry.committed.id()));
    private Map<String, Entry> entries = new HashMap<>();
    private StreamEntry stream;
    private long bytes;

    SenderBook(StreamEntry stream) {
        this.stream = stream;
    }

    StreamEntry stream() {
        return stream;
    }

    long bytes() {
        return bytes;
    }

    void follow(StreamEntry newer) {
        stream = newer;
        bytes = newer.roster().senders().stream()
                .mapToLong(sender -> Roster.bytesOf(sender.id()))
                .sum();
        Map<String, Entry> before = entries;
        entries = new HashMap<>();
        slowestFirst.clear();
        newer.roster().enrolled().forEach(sender -> {
            Entry known = before.get(sender.id());
            Entry entry = known != null && known.committed.number() == sender.number() ? known : new Entry(sender);
            entry.committed = sender;
            entries.put(sender.id(), entry);
            slowestFirst.add(entry);
        });
    }

    /** Whether a sender is enrolled, and nothing of a silence is committed or about to be. */
    boolean isInGoodStanding(String id) {
        Entry entry = entries.get(id);
        return entry != null && entry.committed.silentMs() == 0 && entry.silentMs < Math.min(stepMs(), patienceMs());
    }

    /** Returns the sender as it stands now, or null unless it is enrolled. */
    Roster.@Nullable Sender hear(String id, long through) {
        Entry entry = entries.get(id);
        if (entry == null) {
            return null;
        }
        slowestFirst.remove(entry);
        entry.through = Math.max(entry.through, through);
        entry.silentMs = 0;
        entry.heard = true;
        slowestFirst.add(entry);
        return current(entry, null);
    }

    SenderProgress.@Nullable Slowest slowest() {
        if (slowestFirst.isEmpty()) {
            return null;
        }
        Entry entry = slowestFirst.first();
        return new SenderProgress.Slowest(entry.committed.id(), entry.through, entry.heard);
    }

    void age(long servedMs) {
        entries.values().forEach(entry -> entry.silentMs += servedMs);
    }

    /** A roster with its silences noted, those that have lasted too long dropped, and the dropped forgotten once nothing waits for them. */
    Roster reviewed(Roster roster, long nowMs) {
        Outage outage = stream.definition().wallClock() ? stream.definition().outage() : null;
        List<Roster.Sender> senders = new ArrayList<>();
        for (Roster.Sender sender : roster.senders()) {
            Entry entry = entries.get(sender.id());
            Roster.Sender now = sender;
            if (entry != null && entry.committed.equals(sender)) {
                if (entry.silentMs >= patienceMs()) {
                    now = current(entry, stream.timetable().dueThrough(nowMs));
                } else if (entry.silentMs >= sender.silentMs() + stepMs()) {
                    now = current(entry, null);
                }
            }
            Long held = now.heldThrough();
            if (held == null || (outage != null && held > now.through() && nowMs < held * 1000 + outage.latenessMs())) {
                senders.add(now);
            }
        }
        return new Roster(roster.enrolments(), List.copyOf(senders));
    }

    List<ClusterStatus.SenderStatus> status() {
        return stream.roster().senders().stream()
                .map(sender -> {
                    Entry entry = entries.get(sender.id());
                    return entry == null ? sender : current(entry, null);
                })
                .map(sender -> new ClusterStatus.SenderStatus(
                        sender.id(), sender.through(), sender.silentMs() / 1000, sender.dropped()))
                .toList();
    }

    private static Roster.Sender current(Entry entry, @Nullable Long heldThrough) {
        return new Roster.Sender(
                entry.committed.id(), entry.committed.number(), entry.through, entry.silentMs, heldThrough);
    }

    private long patienceMs() {
        Outage outage = stream.definition().outage();
        return outage == null ? USUAL_PATIENCE_MS : outage.latenessMs();
    }

    private long stepMs() {
        return Math.max(LEAST_STEP_MS, patienceMs() / SILENCE_STEPS);
    }
}
