package io.surety.kafka;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JsonPointer;

/**
 * What a connector's settings show that its converter and transforms do to a value.
 *
 * @param keepNulls whether none puts a schema's default for a null
 * @param extract whether one puts a part of the value in place of the whole
 * @param newNames those that fields are renamed to
 */
record Stages(boolean keepNulls, boolean extract, Set<String> newNames) {
    static final String NULLS_SETTING = "replace.null.with.default";
    static final Stages TRUSTED = new Stages(true, false, Set.of());

    static Stages of(Map<String, String> settings) {
        List<String> transforms =
                items(settings, "transforms").map(name -> "transforms." + name).toList();
        List<String> types = transforms.stream()
                .flatMap(stage -> items(settings, stage + ".type"))
                .toList();
        // Connect ignores a connector's settings for a converter that it does not name. Flatten has no such setting.
        boolean keepNulls = settings.containsKey("value.converter")
                && types.stream().noneMatch(type -> type.contains("Flatten$Value"))
                && Stream.concat(Stream.of("value.converter"), transforms.stream())
                        .allMatch(stage -> "false".equalsIgnoreCase(settings.get(stage + "." + NULLS_SETTING)));
        return new Stages(
                keepNulls,
                types.stream().anyMatch(type -> type.contains("ExtractField$Value")),
                transforms.stream()
                        .flatMap(stage -> items(settings, stage + ".renames"))
                        .map(rename -> rename.substring(rename.indexOf(':') + 1))
                        .collect(Collectors.toSet()));
    }

    /** Whether what the record itself has at this place may be another field. */
    boolean mayHaveMoved(JsonPointer field) {
        return extract || newNames.contains(field.getMatchingProperty());
    }

    private static Stream<String> items(Map<String, String> settings, String name) {
        return Stream.of(settings.getOrDefault(name, "").split(",", -1))
                .filter(item -> !item.isBlank())
                .map(String::strip);
    }
}
