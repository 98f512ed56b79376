package io.surety.api;

import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * What one node has refused to save since it started, by stream and reason. Names come from the catalog and reasons
 * from enums, so nothing that a sender writes can add a count. Thread-safe.
 */
public final class Refusals {
    /** The id for refusals that name no stream that exists. Its name is empty. */
    public static final long NO_STREAM = -1;

    private static final int MAX_DETAIL_CHARS = 200;

    /** What is counted: readings that got a verdict, or whole requests and messages that got an error. */
    public enum Unit {
        READINGS,
        REQUESTS;

        public String wireName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** One kind of refusal. The reason is a verdict or an error code, as senders see it. */
    public record Kind(long streamId, Unit unit, String reason) implements Comparable<Kind> {
        private static final Comparator<Kind> ORDER = Comparator.comparingLong(Kind::streamId)
                .thenComparing(Kind::unit)
                .thenComparing(Kind::reason);

        @Override
        public int compareTo(Kind other) {
            return ORDER.compare(this, other);
        }
    }

    /** How many there have been of a kind, and the detail of the newest, on one line. */
    public record Count(Kind kind, long count, String detail) {}

    private final ConcurrentMap<Kind, Count> counts = new ConcurrentSkipListMap<>();
    private volatile SortedMap<Long, String> streams = new TreeMap<>(Map.of(NO_STREAM, ""));
    private volatile Set<Long> deleted = Set.of();
    private volatile Supplier<CompletableFuture<Boolean>> saver = () -> CompletableFuture.completedFuture(false);

    /** Says how counts reach the disk. The future never fails. */
    public void saveWith(Supplier<CompletableFuture<Boolean>> save) {
        saver = save;
    }

    /** Completes once the counts so far would outlive this process and its disk. A sender is told of a refusal only then. */
    public CompletableFuture<Boolean> saved() {
        return saver.get();
    }

    /** Takes the ids of the deleted streams whose counts the record still takes. */
    public void keepDeleted(Set<Long> ids) {
        deleted = Set.copyOf(ids);
    }

    /** Takes the catalog's stream names, by id, and forgets the counts of deleted streams that are not to be kept. */
    public void setStreams(Map<Long, String> names) {
        SortedMap<Long, String> known = new TreeMap<>(names);
        known.put(NO_STREAM, "");
        streams = known;
        counts.keySet().removeIf(kind -> !isKept(kind));
    }

    /** Names by id, {@link #NO_STREAM} among them. */
    public SortedMap<Long, String> streams() {
        return new TreeMap<>(streams);
    }

    /** Counts the refused rows among these. */
    public void countReadings(long streamId, List<Verdicts.Run> runs) {
        Map<String, Long> rows = new TreeMap<>();
        Map<String, String> details = new TreeMap<>();
        for (Verdicts.Run run : runs) {
            if (run.verdict().refused()) {
                String reason = run.verdict().wireName();
                rows.merge(reason, (long) run.size(), Long::sum);
                details.putIfAbsent(reason, run.detail());
            }
        }
        rows.forEach((reason, count) -> add(streamId, Unit.READINGS, reason, count, details.getOrDefault(reason, "")));
    }

    /** Counts a request or message that failed whole. The name is the sender's own, and may be any text. */
    public void countRequest(String stream, SuretyException failure) {
        countRequest(
                streams.entrySet().stream()
                        .filter(known -> known.getValue().equals(stream))
                        .map(Map.Entry::getKey)
                        .findFirst()
                        .orElse(NO_STREAM),
                failure);
    }

    public void countRequest(long streamId, SuretyException failure) {
        add(streamId, Unit.REQUESTS, failure.code().wireName(), 1, failure.detail());
    }

    public List<Count> counts() {
        // A count may be added just as its stream is deleted.
        return counts.values().stream()
                .filter(count -> streams.containsKey(count.kind.streamId))
                .toList();
    }

    /** With those of the streams that were lately deleted, which the record may lack. */
    public List<Count> countsToRecord() {
        return counts.values().stream().filter(count -> isKept(count.kind)).toList();
    }

    private boolean isKept(Kind kind) {
        return streams.containsKey(kind.streamId) || deleted.contains(kind.streamId);
    }

    private void add(long streamId, Unit unit, String reason, long count, String detail) {
        Kind kind = new Kind(streams.containsKey(streamId) ? streamId : NO_STREAM, unit, reason);
        counts.merge(
                kind,
                new Count(kind, count, oneLine(detail, MAX_DETAIL_CHARS)),
                (before, added) -> new Count(kind, before.count + added.count, added.detail));
    }

    /** A detail may quote a sender, who must not be able to forge a line of the log or steer a terminal. */
    public static String oneLine(String detail, int maxChars) {
        StringBuilder line = new StringBuilder();
        detail.codePoints()
                .limit(maxChars)
                .forEach(point -> line.appendCodePoint(Character.isISOControl(point) ? ' ' : point));
        return line.toString();
    }
}
