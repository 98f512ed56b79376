package io.surety.server.kept;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Duration;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tells which kinds of message come in floods. Topics would not do for kinds, since each device has its own. A kind is
 * the names in a JSON payload, or else the topic's last level that is no number, without digits. Thread-safe.
 */
final class Floods {
    private static final Pattern NAME = Pattern.compile("\"[^\"]*+\"\\s*+:");
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final int SAMPLE_BYTES = 1024;

    /** A kind that brings half of this in each half-life just reaches it. */
    private static final long FLOOD_BYTES = 4 << 20;

    private static final long HALF_LIFE_NS = Duration.ofHours(1).toNanos();

    /** By the hash of the kind, so that it is bounded. */
    private final long[] recentBytes = new long[1 << 14];

    private long halvedNs = System.nanoTime();

    /** Counts a message, and says whether it is part of a flood. */
    boolean add(KeptMessage message) {
        int kind = Math.floorMod(kindOf(message).hashCode(), recentBytes.length);
        synchronized (this) {
            for (; System.nanoTime() - halvedNs > HALF_LIFE_NS; halvedNs += HALF_LIFE_NS) {
                Arrays.setAll(recentBytes, each -> recentBytes[each] / 2);
            }
            recentBytes[kind] += message.bytes();
            return recentBytes[kind] > FLOOD_BYTES;
        }
    }

    private static String kindOf(KeptMessage message) {
        String start = new String(message.payload(), 0, Math.min(message.payload().length, SAMPLE_BYTES), ISO_8859_1);
        String names = NAME.matcher(start).results().map(MatchResult::group).collect(Collectors.joining());
        if (!names.isEmpty()) {
            return withoutDigits(names);
        }
        return Arrays.stream(withoutDigits(message.topic()).split("/", -1))
                .reduce("", (earlier, level) -> level.isEmpty() ? earlier : level);
    }

    private static String withoutDigits(String text) {
        return DIGITS.matcher(text).replaceAll("");
    }
}
