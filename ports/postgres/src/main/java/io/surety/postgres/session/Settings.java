package io.surety.postgres.session;

import io.surety.postgres.wire.SqlState;
import java.time.ZoneId;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What SET changes and SHOW shows. Only the time zone and the timeout have any effect. */
final class Settings {
    private static final long MAX_TIMEOUT_MS = 30_000;
    private static final int MAX_VALUE_CHARS = 256;
    private static final Pattern TIMEOUT = Pattern.compile("(\\d{1,10}) ?(ms|s|min|h|)");
    private static final Map<String, Long> UNIT_MS = Map.of("s", 1_000L, "min", 60_000L, "h", 3_600_000L);

    /** Setting one of these does nothing, as clients see from the reports. */
    private static final Map<String, String> FIXED = Map.ofEntries(
            Map.entry("server_version", "14.0"),
            Map.entry("server_version_num", "140000"),
            Map.entry("server_encoding", "UTF8"),
            Map.entry("client_encoding", "UTF8"),
            Map.entry("DateStyle", "ISO, MDY"),
            Map.entry("IntervalStyle", "postgres"),
            Map.entry("integer_datetimes", "on"),
            Map.entry("standard_conforming_strings", "on"),
            Map.entry("is_superuser", "off"),
            Map.entry("max_identifier_length", "63"),
            Map.entry("max_index_keys", "32"),
            Map.entry("search_path", "public"),
            Map.entry("transaction_isolation", "read committed"),
            Map.entry("default_transaction_isolation", "read committed"),
            Map.entry("transaction_read_only", "on"),
            Map.entry("default_transaction_read_only", "on"));

    private static final Map<String, String> DEFAULTS = Map.of(
            "TimeZone",
            "UTC",
            "statement_timeout",
            "0",
            "application_name",
            "",
            "extra_float_digits",
            "1",
            "client_min_messages",
            "notice",
            "lock_timeout",
            "0",
            "idle_in_transaction_session_timeout",
            "0",
            "bytea_output",
            "hex",
            "jit",
            "off");

    private final TreeMap<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, String> initial;

    Settings(Map<String, String> startup) {
        values.putAll(FIXED);
        values.putAll(DEFAULTS);
        Pattern.compile("(?:-c ?|--)(\\w+)=(\\S+)")
                .matcher(startup.getOrDefault("options", ""))
                .results()
                .forEach(option -> setAtStart(option.group(1), option.group(2)));
        startup.forEach((name, value) -> {
            if (values.containsKey(name)) {
                setAtStart(name, value);
            }
        });
        values.put("session_authorization", startup.getOrDefault("user", "surety"));
        values.put("database", startup.getOrDefault("database", "surety"));
        initial = all();
    }

    /** An error would keep the client out, so a longer timeout is lowered, as SHOW then says. */
    private void setAtStart(String name, String value) {
        set(name, isLongTimeout(name, value) ? MAX_TIMEOUT_MS + "ms" : value);
    }

    private boolean isLongTimeout(String name, String value) {
        return spelling(name).equals("statement_timeout") && millis(value) > MAX_TIMEOUT_MS;
    }

    Map<String, String> all() {
        return Map.copyOf(values);
    }

    /** A setting's name as PostgreSQL spells it. */
    String spelling(String name) {
        if (!values.containsKey(name)) {
            throw SqlState.NO_SETTING.because("unrecognized configuration parameter \"" + name + "\"");
        }
        return values.tailMap(name).firstKey();
    }

    String get(String name) {
        return values.getOrDefault(spelling(name), "");
    }

    void set(String name, String value) {
        String known = spelling(name);
        if (value.length() > MAX_VALUE_CHARS) {
            throw SqlState.BAD_VALUE.because("the value of " + known + " is too long");
        } else if (isLongTimeout(name, value)) {
            throw SqlState.BAD_VALUE.because(
                    "a query may take " + MAX_TIMEOUT_MS / 1000 + " s, so statement_timeout cannot be " + value);
        }
        if (DEFAULTS.containsKey(known)) {
            values.put(known, known.equals("TimeZone") ? zoneNamed(value) : value);
        }
    }

    void reset(String name) {
        restore(name.equals("all") ? initial : Map.of(spelling(name), initial.getOrDefault(spelling(name), "")));
    }

    void restore(Map<String, String> earlier) {
        values.putAll(earlier);
    }

    ZoneId zone() {
        return ZoneId.of(get("TimeZone"));
    }

    long timeoutMs() {
        long asked = millis(get("statement_timeout"));
        return asked == 0 ? MAX_TIMEOUT_MS : asked;
    }

    private static long millis(String timeout) {
        Matcher parts = TIMEOUT.matcher(timeout);
        if (!parts.matches()) {
            throw SqlState.BAD_VALUE.because("statement_timeout must be like 500ms or 5s, not " + timeout);
        }
        return Long.parseLong(parts.group(1)) * UNIT_MS.getOrDefault(parts.group(2), 1L);
    }

    private static String zoneNamed(String name) {
        // The JDBC driver's name for a fixed offset. Both count hours westwards.
        String region = name.replaceFirst("^(?:GMT|UTC)([-+])0?(\\d+)(:00)?$", "Etc/GMT$1$2");
        // An interval counts eastwards.
        Matcher offset = Pattern.compile("interval ?([-+]?)0?(\\d+):00(?: hour to minute)?")
                .matcher(name);
        String wanted =
                offset.matches() ? "Etc/GMT" + (offset.group(1).equals("-") ? "+" : "-") + offset.group(2) : region;
        return ZoneId.getAvailableZoneIds().stream()
                .filter(wanted::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() ->
                        SqlState.BAD_VALUE.because("a time zone is a name like UTC or Europe/Berlin, not " + name));
    }
}
