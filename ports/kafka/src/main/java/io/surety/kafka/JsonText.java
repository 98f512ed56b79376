package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Takes JSON apart by one level. Values are copied as text, so none is rounded. */
final class JsonText {
    private JsonText() {}

    static Map<String, String> fieldsOf(String object) {
        byte[] json = object.getBytes(UTF_8);
        Map<String, String> fields = new LinkedHashMap<>();
        try (JsonParser parser = JsonMapper.shared().createParser(json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                fields.put(name, value(parser, json));
            }
        }
        return fields;
    }

    static List<String> elementsOf(String array) {
        byte[] json = array.getBytes(UTF_8);
        List<String> elements = new ArrayList<>();
        try (JsonParser parser = JsonMapper.shared().createParser(json)) {
            parser.nextToken();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(value(parser, json));
            }
        }
        return elements;
    }

    /** The first value, in UTF-8. */
    static byte[] firstOnOneLine(byte[] json) {
        ByteArrayOutputStream line = new ByteArrayOutputStream(json.length);
        try (JsonParser parser = JsonMapper.shared().createParser(json);
                JsonGenerator out = JsonMapper.shared().createGenerator(line)) {
            do {
                if (parser.nextToken().isNumeric()) {
                    out.writeNumber(parser.getString());
                } else {
                    out.copyCurrentEvent(parser);
                }
            } while (!parser.streamReadContext().inRoot());
        }
        return line.toByteArray();
    }

    /** Moves past the current value. */
    private static String value(JsonParser parser, byte[] json) {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        return new String(json, start, (int) parser.currentLocation().getByteOffset() - start, UTF_8);
    }
}
