package io.surety.query.manifest;

import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as manifests write them: a number and a unit, such as 500ms or 1.5h. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|m|h|d)");
    private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");
    private static final long[] UNIT_MS = {86_400_000, 3_600_000, 60_000, 1000, 1};

    private Durations() {}

    /** Empty unless the text is a whole number of milliseconds. */
    public static OptionalLong parseMs(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            return OptionalLong.empty();
        }
        BigDecimal millis =
                new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(UNIT_MS[UNITS.indexOf(parts.group(2))]));
        return millis.stripTrailingZeros().scale() > 0
                ? OptionalLong.empty()
                : OptionalLong.of(millis.longValueExact());
    }

    public static String format(long millis) {
        int unit = 0;
        while (millis % UNIT_MS[unit] != 0) {
            unit++;
        }
        return millis == 0 ? "0s" : millis / UNIT_MS[unit] + UNITS.get(unit);
    }
}
