package io.surety.kafka;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JsonPointer;

/**
 * What a connector's settings show that its converter and transforms do to a value.
 *
 * @param keepNulls whether none puts a schema's default for a null
 * @param keepKeyNulls the same for a key
 * @param foreign whether a transform is not Connect's own, and so may do anything
 * @param extracted the names, as a record may have them, on the way to each part that is put in place of the whole value
 * @param newNames those that fields are renamed to
 * @param backwards the transforms, last first
 */
record Stages(
        boolean keepNulls,
        boolean keepKeyNulls,
        Side key,
        Side value,
        boolean foreign,
        List<Set<String>> extracted,
        Set<String> newNames,
        List<Transform> backwards) {
    static final String NULLS_SETTING = "replace.null.with.default";
    static final String AVRO_NULLS_SETTING = "ignore.default.for.nullables";
    private static final Set<String> ALIASES =
            Set.of("RegexRouter", "TimestampRouter", "Filter", "ValueToKey", "InsertHeader", "DropHeaders");
    static final Stages TRUSTED =
            new Stages(true, true, Side.UNTOUCHED, Side.UNTOUCHED, false, List.of(), Set.of(), List.of());

    /** The way of keys, or of values. */
    record Side(Parsing parsing, boolean transformed) {
        static final Side UNTOUCHED = new Side(Parsing.UNKNOWN, false);
    }

    /** What one transform does to the names of fields. Each rename is an old name and a new. */
    record Transform(String type, String field, String delimiter, List<List<String>> renames) {
        Transform(Map<String, String> settings, String stage) {
            this(
                    typeOf(settings, stage),
                    settings.getOrDefault(stage + ".field", "").strip(),
                    settings.getOrDefault(stage + ".delimiter", "."),
                    items(settings, stage + ".renames")
                            .map(rename -> List.of(rename.split(":", 2)))
                            .toList());
        }

        /** Adds the names that fields with these, and those around them, may have had before it. */
        void addEarlier(Set<String> names) {
            if (type.contains("ExtractField$")) {
                names.add(field);
                names.addAll(List.of(field.split("\\.?`\\.?", -1)));
                addParts(names, ".");
            } else if (type.contains("Flatten$")) {
                addParts(names, delimiter);
            }
            names.addAll(renames.stream()
                    .filter(rename -> names.contains(rename.getLast()))
                    .map(List::getFirst)
                    .toList());
        }
    }

    static Stages of(Map<String, String> settings) {
        List<String> transforms =
                items(settings, "transforms").map(name -> "transforms." + name).toList();
        List<Set<String>> extracted = new ArrayList<>();
        Set<String> newNames = new HashSet<>();
        List<Transform> backwards = transforms.reversed().stream()
                .map(stage -> new Transform(settings, stage))
                .toList();
        for (Transform transform : backwards) {
            if (transform.type.endsWith("ExtractField$Value")) {
                extracted.addFirst(new HashSet<>());
            }
            if (!transform.type.endsWith("$Key")) {
                extracted.forEach(transform::addEarlier);
            }
            transform.renames.forEach(rename -> newNames.add(rename.getLast()));
        }
        boolean foreign = backwards.stream().anyMatch(transform -> !transform.type.startsWith("org.apache.kafka."));
        return new Stages(
                keepNulls(settings, "value.converter", transforms, "Flatten$Value"),
                keepNulls(settings, "key.converter", transforms, "Flatten$Key"),
                new Side(Parsing.of(settings, "key.converter"), foreign || has(backwards, "Key")),
                new Side(Parsing.of(settings, "value.converter"), foreign || has(backwards, "$Value")),
                foreign,
                extracted,
                newNames,
                backwards);
    }

    boolean takesKeyFromValue() {
        return has(backwards, "ValueToKey");
    }

    private static boolean has(List<Transform> transforms, String ending) {
        return transforms.stream().anyMatch(transform -> transform.type.endsWith(ending));
    }

    /** The names of the fields that Connect's own transforms may bring to a column. */
    Set<String> sourcesOf(String column) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.add(column);
        backwards.forEach(transform -> transform.addEarlier(names));
        return names;
    }

    /** Whether what the record itself has at this place may be another field. */
    boolean mayHaveMoved(JsonPointer field) {
        return foreign || !extracted.isEmpty() || newNames.contains(field.getMatchingProperty());
    }

    /** For a record that was left with no value. ExtractField also gives null for a field that is not there. */
    boolean meantNull(OwnJson own) {
        return own.hasNullVia(extracted)
                || (foreign && extracted.isEmpty() && own.payload().isContainer());
    }

    /** Connect ignores a connector's settings for a converter that it does not name. Flatten has no such setting. */
    private static boolean keepNulls(
            Map<String, String> settings, String converter, List<String> transforms, String flatten) {
        return settings.containsKey(converter)
                && transforms.stream()
                        .noneMatch(stage -> typeOf(settings, stage).contains(flatten))
                && Stream.concat(Stream.of(converter), transforms.stream())
                        .allMatch(stage -> "false".equalsIgnoreCase(settings.get(stage + "." + NULLS_SETTING))
                                || "true".equalsIgnoreCase(settings.get(stage + "." + AVRO_NULLS_SETTING)));
    }

    /** A part may itself have the delimiter in it. */
    private static void addParts(Set<String> names, String delimiter) {
        for (String name : List.copyOf(names)) {
            List<String> parts = List.of(name.split(Pattern.quote(delimiter), -1));
            for (int first = 0; first < parts.size(); first++) {
                for (int end = first + 1; end <= parts.size(); end++) {
                    names.add(String.join(delimiter, parts.subList(first, end)));
                }
            }
        }
    }

    private static String typeOf(Map<String, String> settings, String stage) {
        String type = settings.getOrDefault(stage + ".type", "").strip();
        return ALIASES.contains(type) ? "org.apache.kafka.connect.transforms." + type : type;
    }

    private static Stream<String> items(Map<String, String> settings, String name) {
        return Stream.of(settings.getOrDefault(name, "").split(",", -1))
                .filter(item -> !item.isBlank())
                .map(String::strip);
    }
}
