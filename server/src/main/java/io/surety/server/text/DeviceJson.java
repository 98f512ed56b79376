package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;

/**
 * JSON as firmware prints it. A value that is not valid, such as a failed sensor's `nan`, stays in the tree as a flaw,
 * and spoils only the rows that read it. Nothing is guessed of it. Damage to the structure spoils the whole text.
 */
final class DeviceJson {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build();

    /** Half a surrogate pair, which is no text. */
    private static final String FLAW_MARK = "\uDFFE";

    /** A string on one line, a bare word in a value's place, or the gap where a member has no value. */
    private static final Pattern SCALAR = Pattern.compile("\"(?:[^\"\\\\\\n]++|\\\\.)*+(\")?"
            + "|(?<=[:,\\[])\\s*+[^\\s\"',:{}\\[\\]]++(?=\\s*+[,}\\]])"
            + "|(?<=:)\\s*+(?=[,}])");

    private static final Pattern VALID_SCALAR =
            Pattern.compile("\"(?:[^\"\\\\\\x00-\\x1F]++|\\\\[\"\\\\/bfnrt]|\\\\u\\p{XDigit}{4})*+\""
                    + "|\\s*+(?:true|false|null|-?(?:0|[1-9]\\d*+)(?:\\.\\d++)?(?:[eE][-+]?\\d++)?)");

    private DeviceJson() {}

    /** The objects of a text that holds any number of them, or arrays of them. */
    static List<JsonNode> parse(byte[] text) {
        try {
            return documents(JSON.createParser(text));
        } catch (JacksonException first) {
            try {
                // The parser cannot read on after a bad value.
                return documents(
                        JSON.createParser(SCALAR.matcher(Decoding.message(text)).replaceAll(DeviceJson::markIfFlawed)));
            } catch (JacksonException _) {
                throw new SuretyException(
                        ErrorCode.BAD_REQUEST, "the payload is not valid JSON: " + first.getOriginalMessage());
            }
        }
    }

    private static String markIfFlawed(MatchResult scalar) {
        String text = scalar.group();
        boolean cutShort = text.startsWith("\"") && scalar.group(1) == null;
        return cutShort || VALID_SCALAR.matcher(text).matches()
                ? Matcher.quoteReplacement(text)
                : '"' + FLAW_MARK + '"';
    }

    private static List<JsonNode> documents(JsonParser parser) {
        List<JsonNode> documents = new ArrayList<>(1);
        try (parser) {
            while (parser.nextToken() != null) {
                documents.add(tree(parser));
            }
        }
        return documents;
    }

    /** Numbers stay as they were written, for the same rules as in any other text. The parser limits the depth. */
    private static JsonNode tree(JsonParser parser) {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode members = JSON.createObjectNode();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    parser.nextToken();
                    JsonNode value = tree(parser);
                    JsonNode earlier = members.replace(name, value);
                    if (earlier != null && !earlier.equals(value)) {
                        members.putPOJO(name, "is given twice, with different values");
                    }
                }
                yield members;
            }
            case START_ARRAY -> {
                ArrayNode items = JSON.createArrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    items.add(tree(parser));
                }
                yield items;
            }
            case VALUE_NULL -> JSON.nullNode();
            case VALUE_TRUE, VALUE_FALSE -> JSON.booleanNode(parser.getBooleanValue());
            default -> {
                String text = parser.getString();
                yield text.equals(FLAW_MARK) ? new POJONode("is not valid JSON") : JSON.stringNode(text);
            }
        };
    }

    /** What is wrong with a value, if it is a flaw. */
    static @Nullable String flawOf(JsonNode value) {
        return value instanceof POJONode flaw ? flaw.getPojo().toString() : null;
    }

    /** A pointer that meets a flaw finds that, so a damaged reading is not taken for a status. */
    static JsonNode at(JsonNode document, JsonPointer pointer) {
        JsonNode found = document;
        for (JsonPointer rest = pointer; !rest.matches() && flawOf(found) == null; rest = rest.tail()) {
            found = found.isArray() ? found.path(rest.getMatchingIndex()) : found.path(rest.getMatchingProperty());
        }
        return found;
    }
}
