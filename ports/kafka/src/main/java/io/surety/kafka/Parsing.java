package io.surety.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * How the converter of keys or of values reads a record's bytes.
 *
 * @param envelopes whether JSON with a schema and a payload is taken for those
 * @param schema that of every record, in JsonConverter's form; missing unless the settings give one
 */
record Parsing(Kind kind, boolean envelopes, JsonNode schema) {
    static final Parsing PLAIN = new Parsing(Kind.PLAIN, false, MissingNode.getInstance());
    static final Parsing UNKNOWN = new Parsing(Kind.UNKNOWN, true, MissingNode.getInstance());

    private static final String JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter";

    enum Kind {
        JSON,
        /** Connect's other converters, which take bytes as they are, as text or as a binary number. */
        PLAIN,
        /** Another maker's. */
        UNKNOWN
    }

    boolean mayHaveSchema() {
        return envelopes || !schema.isMissingNode();
    }

    /** @param converter the name of its setting */
    static Parsing of(Map<String, String> settings, String converter) {
        String type = settings.getOrDefault(converter, "").strip();
        if (!type.equals(JSON_CONVERTER)) {
            return type.startsWith("org.apache.kafka.") ? PLAIN : UNKNOWN;
        }
        boolean schemas = !settings.getOrDefault(converter + ".schemas.enable", "")
                .strip()
                .equalsIgnoreCase("false");
        JsonNode schema =
                JsonMapper.shared().readTree(schemas ? settings.getOrDefault(converter + ".schema.content", "") : "");
        return new Parsing(Kind.JSON, schemas && schema.isMissingNode(), schema);
    }

    /** A connector's settings, with the converters that it really has. They may be its worker's, or be named by an alias. */
    static Map<String, String> withConverters(Map<String, String> given, ErrantRecordReporter holder) {
        Map<String, String> settings = new HashMap<>(given);
        for (String side : List.of("key", "value")) {
            if (!given.containsKey(side + ".converter")) {
                // Connect ignores these.
                settings.keySet().removeIf(name -> name.startsWith(side + ".converter."));
            }
            var _ = Internals.orWarn("the sink must guess how the worker's converters read records", () -> {
                Object converter = Internals.fieldOf(holder, side + "Converter");
                if (converter.getClass().getName().equals(JSON_CONVERTER)) {
                    ((AbstractConfig) Internals.fieldOf(converter, "config"))
                            .originals()
                            .forEach((name, value) -> settings.put(side + ".converter." + name, String.valueOf(value)));
                }
                return settings.put(side + ".converter", converter.getClass().getName());
            });
        }
        return settings;
    }
}
