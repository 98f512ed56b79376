package io.surety.kafka;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a connector's settings show of its converters and transforms.
 *
 * @param transformed whether the converters must reckon with transforms
 * @param foreign whether a transform is not Connect's own, and so may do anything
 * @param extracted the names, as a record may have them, on the way to each part that is put in place of the whole value
 */
record Stages(Parsing key, Parsing value, boolean transformed, boolean foreign, List<Set<String>> extracted) {
    private static final Set<String> ALIASES =
            Set.of("RegexRouter", "TimestampRouter", "Filter", "ValueToKey", "InsertHeader", "DropHeaders");

    /** What one transform does to the names of fields. Each rename is an old name and a new. */
    private record Transform(String type, String field, String delimiter, List<List<String>> renames) {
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
        List<Transform> backwards = items(settings, "transforms")
                .map(name -> new Transform(settings, "transforms." + name))
                .toList()
                .reversed();
        List<Set<String>> extracted = new ArrayList<>();
        for (Transform transform : backwards) {
            if (transform.type.endsWith("ExtractField$Value")) {
                extracted.addFirst(new HashSet<>());
            }
            if (!transform.type.endsWith("$Key")) {
                extracted.forEach(transform::addEarlier);
            }
        }
        return new Stages(
                Parsing.of(settings, "key.converter"),
                Parsing.of(settings, "value.converter"),
                !backwards.isEmpty() || ExactConverter.isNamed(settings, "value.converter"),
                backwards.stream().anyMatch(transform -> !transform.type.startsWith("org.apache.kafka.")),
                extracted);
    }

    /** For a record that was left with no value. ExtractField also gives null for a field that is not there. */
    boolean meantNull(OwnJson own) {
        return own.hasNullVia(extracted)
                || (foreign && extracted.isEmpty() && own.payload().isContainer());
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
