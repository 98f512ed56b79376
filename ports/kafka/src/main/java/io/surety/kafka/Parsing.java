package io.surety.kafka;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * How the converter of keys or of values reads a record's bytes.
 *
 * @param envelopes whether JSON with a schema and a payload is taken for those
 * @param schema that of every record, in JsonConverter's form; missing unless the settings give one
 * @param keepsNulls whether another maker's converter was told to put no default for a null
 */
record Parsing(Kind kind, boolean envelopes, JsonNode schema, boolean keepsNulls) {
    static final String NULLS_SETTING = "replace.null.with.default";
    static final String AVRO_NULLS_SETTING = "ignore.default.for.nullables";
    static final Parsing PLAIN = new Parsing(Kind.PLAIN, false, MissingNode.getInstance(), true);

    private static final String JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter";

    enum Kind {
        JSON,
        /** Connect's other converters, which take bytes as they are, as text or as a binary number. */
        PLAIN,
        /** Another maker's. */
        UNKNOWN
    }

    /** @param converter the name of its setting */
    static Parsing of(Map<String, String> settings, String converter) {
        Map<String, String> own = new HashMap<>();
        settings.forEach((name, value) -> {
            if (name.startsWith(converter + ".")) {
                own.put(name.substring(converter.length() + 1), value);
            }
        });
        String type =
                ExactConverter.isNamed(settings, converter) ? own.get(ExactConverter.INNER) : settings.get(converter);
        return type == null ? PLAIN : ofClass(type.strip(), own);
    }

    /** @param own its settings, with no prefix */
    static Parsing ofClass(String type, Map<String, String> own) {
        if (type.equals(JSON_CONVERTER)) {
            boolean schemas = !is(own, "schemas.enable", "false");
            JsonNode schema = JsonMapper.shared().readTree(schemas ? own.getOrDefault("schema.content", "") : "");
            return new Parsing(Kind.JSON, schemas && schema.isMissingNode(), schema, true);
        }
        boolean keepsNulls = is(own, NULLS_SETTING, "false") || is(own, AVRO_NULLS_SETTING, "true");
        return type.startsWith("org.apache.kafka.")
                ? PLAIN
                : new Parsing(Kind.UNKNOWN, true, MissingNode.getInstance(), keepsNulls);
    }

    private static boolean is(Map<String, String> settings, String name, String value) {
        return settings.getOrDefault(name, "").strip().equalsIgnoreCase(value);
    }
}
