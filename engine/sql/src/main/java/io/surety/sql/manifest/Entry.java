package io.surety.sql.manifest;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.MismatchedInputException;

/**
 * A place in a manifest, which may hold nothing. Reading it as what it is not throws an error that names the place.
 *
 * @param path such as streams.readings.lateness
 * @param written the node, with each number as the text that the user wrote
 */
public record Entry(String path, String name, JsonNode node, JsonNode written) {
    private static final int MAX_MANIFEST_CHARS = 1 << 20;
    private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_-]{0,63}");

    /** Reads YAML, of which JSON is a subset. */
    public static Entry parse(String text) {
        if (text.length() > MAX_MANIFEST_CHARS) {
            throw new SuretyException(ErrorCode.TOO_LARGE, "a manifest may have " + MAX_MANIFEST_CHARS + " characters");
        }
        try {
            return new Entry("", "", Yaml.MAPPER.readTree(text), Yaml.readAsWritten(text));
        } catch (JacksonException malformed) {
            TokenStreamLocation place = malformed.getLocation();
            String where = place == null ? "" : "line " + place.getLineNr() + ", column " + place.getColumnNr() + ": ";
            // A tree takes any input, but for more that follows it.
            String reason = malformed instanceof MismatchedInputException
                    ? "a manifest is one YAML document, and a line of --- begins a second"
                    : malformed.getOriginalMessage().strip();
            throw new SuretyException(ErrorCode.INVALID_MANIFEST, where + reason);
        }
    }

    public Entry get(String field) {
        return new Entry(path.isEmpty() ? field : path + "." + field, field, node.path(field), written.path(field));
    }

    /** For a place where a number stands for a text. */
    Entry asWritten() {
        return new Entry(path, name, written, written);
    }

    public boolean isPresent() {
        return !node.isMissingNode() && !node.isNull();
    }

    /** Checks that this is a mapping with no other fields. */
    public Entry withFields(String... known) {
        for (Entry field : require(node.isObject(), "a mapping with the fields " + String.join(", ", known))
                .entries()) {
            if (!List.of(known).contains(field.name)) {
                throw field.error("unknown field; the fields here are " + String.join(", ", known));
            }
        }
        return this;
    }

    /** A mapping's entries, in order; none if it is absent. */
    public List<Entry> entries() {
        require(!isPresent() || node.isObject(), "a mapping");
        return node.propertyNames().stream().map(this::get).toList();
    }

    /** A list's items. A single value stands for a list of one. */
    List<Entry> items() {
        List<Entry> items = new ArrayList<>();
        if (!node.isArray()) {
            return List.of(this);
        }
        node.forEach(
                item -> items.add(new Entry(path + "[" + items.size() + "]", name, item, written.path(items.size()))));
        return items;
    }

    /** This entry's own name, as that of a stream or a task. */
    public String checkedName() {
        if (!isName(name)) {
            throw error("a name is 1 to 64 letters, digits, '_' or '-', and starts with a letter or '_'");
        }
        return name;
    }

    static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    public String text() {
        return require(node.isString() && !node.asString().isBlank(), "text")
                .node
                .asString();
    }

    /** The index of this entry's text among the choices. */
    int choice(List<String> choices) {
        require(node.isString() && choices.contains(text()), "one of " + String.join(", ", choices));
        return choices.indexOf(text());
    }

    long wholeNumber(long min, long max) {
        boolean whole = node.isIntegralNumber() && node.canConvertToLong();
        require(whole && node.asLong() >= min && node.asLong() <= max, "a whole number from " + min + " to " + max);
        return node.asLong();
    }

    /** False if it is absent. */
    boolean flag() {
        return isPresent() && require(node.isBoolean(), "true or false").node.asBoolean();
    }

    double fraction() {
        boolean fits = node.isNumber() && node.asDouble() >= 0;
        return require(fits && node.asDouble() <= 1, "a number from 0 to 1")
                .node
                .asDouble();
    }

    long durationMs(long minMs, Duration max) {
        long millis = node.isString() ? Durations.parseMs(node.asString()).orElse(-1) : -1;
        require(millis >= 0, "a duration with a unit (ms, s, m, h or d), such as 5s");
        require(
                millis >= minMs && millis <= max.toMillis(),
                "from " + Durations.format(minMs) + " to " + Durations.format(max.toMillis()));
        return millis;
    }

    long durationMs(long minMs, Duration max, Duration byDefault) {
        return isPresent() ? durationMs(minMs, max) : byDefault.toMillis();
    }

    public SuretyException error(String reason) {
        return new SuretyException(
                ErrorCode.INVALID_MANIFEST, (path.isEmpty() ? "the manifest" : path) + ": " + reason);
    }

    private Entry require(boolean holds, String expected) {
        if (holds) {
            return this;
        }
        String found = node.isContainer() ? (node.isArray() ? "a list" : "a mapping") : node.toString();
        throw error(isPresent() ? "must be " + expected + ", not " + found : "is missing; it must be " + expected);
    }
}
