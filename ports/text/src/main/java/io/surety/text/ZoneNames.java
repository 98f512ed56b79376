package io.surety.text;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that names such as EST stand for. java.time turns a name into one of the regions that use it, and then
 * applies that region's summer time whatever the name said, which is an hour off. It also has only today's names, so those
 * of each date come from Joda-Time's copy of the tz database.
 */
final class ZoneNames {
    /** A writer may keep to a name out of its season. */
    private static final long SEASONS_MS = Duration.ofDays(366).toMillis();

    /** A zone's standard or summer time. */
    private record Use(DateTimeZone zone, String abbreviation, boolean summer) {
        /** Its offset when it was last or next in force; null if that is over a year away. */
        @Nullable
        ZoneOffset offsetNear(LocalDateTime local) {
            long localMs = local.toInstant(ZoneOffset.UTC).toEpochMilli();
            long timeMs = localMs - zone.getOffsetFromLocal(localMs);
            for (long atMs : new long[] {timeMs, zone.previousTransition(timeMs), zone.nextTransition(timeMs)}) {
                if (Math.abs(atMs - timeMs) <= SEASONS_MS && isInForce(atMs)) {
                    return ZoneOffset.ofTotalSeconds(zone.getOffset(atMs) / 1000);
                }
            }
            return null;
        }

        private boolean isInForce(long atMs) {
            // For many zones the database has a number in place of a name.
            String name = zone.getNameKey(atMs);
            return Character.isLetter(name.charAt(0))
                    ? name.equals(abbreviation)
                    : zone.isStandardOffset(atMs) != summer;
        }
    }

    private static final Pattern WORDS = Pattern.compile("\\p{L}[\\p{L} &.'’-]*\\p{L}");

    /** Apart, since it takes a while to build and few texts need it. */
    private static final class Table {
        static final Map<String, List<Use>> USES = new HashMap<>();
        static final Map<String, DateTimeZone> ZONES = new HashMap<>();

        static {
            for (String id : ZoneId.getAvailableZoneIds()) {
                if (id.contains("/") && DateTimeZone.getAvailableIDs().contains(id)) {
                    ZONES.put(id, DateTimeZone.forID(id));
                    add(id, false);
                    add(id, true);
                }
            }
        }

        private static void add(String id, boolean summer) {
            TimeZone zone = TimeZone.getTimeZone(id);
            String abbreviation = zone.getDisplayName(summer, TimeZone.SHORT, Locale.ENGLISH);
            for (String name : List.of(abbreviation, zone.getDisplayName(summer, TimeZone.LONG, Locale.ENGLISH))) {
                USES.computeIfAbsent(name.toUpperCase(Locale.ROOT), _ -> new ArrayList<>())
                        .add(new Use(DateTimeZone.forID(id), abbreviation, summer));
            }
        }
    }

    private ZoneNames() {}

    /** Whether the text gives the zone itself, as Europe/Berlin or GMT+01:00 does, and not a name for its time. */
    static boolean isId(ZoneId zone, String text) {
        return (zone.getId().contains("/") || zone.getRules().isFixedOffset())
                && text.toUpperCase(Locale.ROOT).contains(zone.getId().toUpperCase(Locale.ROOT));
    }

    /** Every offset that the name in a text could mean. If the user's own zone had that name then, no other counts. */
    static Set<ZoneOffset> offsetsNamedIn(String text, LocalDateTime local, @Nullable ZoneId own) {
        List<Use> uses = WORDS.matcher(text.toUpperCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .flatMap(words -> usesOfLastWords(words).stream())
                .toList();
        DateTimeZone ownZone = own == null ? null : Table.ZONES.get(own.getId());
        Set<ZoneOffset> owned =
                offsetsOf(uses.stream().filter(use -> use.zone.equals(ownZone)).toList(), local);
        return owned.isEmpty() ? offsetsOf(uses, local) : owned;
    }

    private static Set<ZoneOffset> offsetsOf(List<Use> uses, LocalDateTime local) {
        Set<ZoneOffset> offsets = new HashSet<>();
        for (Use use : uses) {
            ZoneOffset offset = use.offsetNear(local);
            if (offset != null) {
                offsets.add(offset);
            }
        }
        return offsets;
    }

    /** Other words, such as PM, may stand before the name. */
    private static List<Use> usesOfLastWords(String words) {
        int space = words.indexOf(' ');
        List<Use> uses = Table.USES.get(words);
        return uses != null ? uses : space < 0 ? List.of() : usesOfLastWords(words.substring(space + 1));
    }
}
