package io.surety.server.text;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that names such as EST stand for. java.time turns a name into one of the regions that use it, and then
 * applies that region's summer time whatever the name said, which is an hour off.
 */
final class ZoneNames {
    private static final int HOUR_SECONDS = 3_600;

    /** @param former whether it is a summer time that the zone no longer keeps */
    private record Use(ZoneId zone, int summerSeconds, boolean former) {
        boolean counts(LocalDateTime local, @Nullable ZoneId own) {
            return !former || (zone.equals(own) && zone.getRules().isValidOffset(local, offsetAt(local)));
        }

        ZoneOffset offsetAt(LocalDateTime local) {
            ZoneOffset standard = zone.getRules().getStandardOffset(local.toInstant(ZoneOffset.UTC));
            return ZoneOffset.ofTotalSeconds(standard.getTotalSeconds() + summerSeconds);
        }
    }

    private static final Pattern WORDS = Pattern.compile("\\p{L}[\\p{L} &.'’-]*\\p{L}");

    /** Apart, since it takes a while to build and few texts need it. */
    private static final class Table {
        static final Map<String, List<Use>> USES = new HashMap<>();

        static {
            for (String id : ZoneId.getAvailableZoneIds()) {
                if (id.contains("/") && !id.startsWith("SystemV")) {
                    add(ZoneId.of(id), TimeZone.SHORT);
                    add(ZoneId.of(id), TimeZone.LONG);
                }
            }
        }

        private static void add(ZoneId id, int style) {
            TimeZone zone = TimeZone.getTimeZone(id);
            add(zone.getDisplayName(false, style, Locale.ENGLISH), new Use(id, 0, false));
            boolean former = !zone.observesDaylightTime();
            add(
                    zone.getDisplayName(true, style, Locale.ENGLISH),
                    new Use(id, former ? HOUR_SECONDS : zone.getDSTSavings() / 1000, former));
        }

        private static void add(String name, Use use) {
            USES.computeIfAbsent(name.toUpperCase(Locale.ROOT), _ -> new ArrayList<>())
                    .add(use);
        }
    }

    private ZoneNames() {}

    /** Whether the text gives the zone itself, as Europe/Berlin or GMT+01:00 does, and not a name for its time. */
    static boolean isId(ZoneId zone, String text) {
        return (zone.getId().contains("/") || zone.getRules().isFixedOffset())
                && text.toUpperCase(Locale.ROOT).contains(zone.getId().toUpperCase(Locale.ROOT));
    }

    /** Every offset that the name in a text could mean. If the user's own zone has that name, no other counts. */
    static Set<ZoneOffset> offsetsNamedIn(String text, LocalDateTime local, @Nullable ZoneId own) {
        List<Use> uses = WORDS.matcher(text.toUpperCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .flatMap(words -> usesOfLastWords(words).stream())
                .filter(use -> use.counts(local, own))
                .toList();
        List<Use> owned = uses.stream().filter(use -> use.zone.equals(own)).toList();
        return (owned.isEmpty() ? uses : owned)
                .stream().map(use -> use.offsetAt(local)).collect(Collectors.toSet());
    }

    /** Other words, such as PM, may stand before the name. */
    private static List<Use> usesOfLastWords(String words) {
        int space = words.indexOf(' ');
        List<Use> uses = Table.USES.get(words);
        return uses != null ? uses : space < 0 ? List.of() : usesOfLastWords(words.substring(space + 1));
    }
}
