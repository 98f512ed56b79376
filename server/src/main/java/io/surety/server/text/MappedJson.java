package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.TopicMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds rows in a short JSON text by the pointers of a mapping. Thread-safe. */
final class MappedJson {
    private static final Pattern INDEX_FIRST = Pattern.compile("/([0-9]+|\\*)(/.*)?", Pattern.DOTALL);
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    /**
     * A pointer, cut at the step with the star.
     *
     * @param stem what stands before the star in that step; null if there is no star
     */
    private record Path(
            String text, JsonPointer before, @Nullable String stem, JsonPointer after) {
        static Path of(String text) {
            int star = text.indexOf(TopicMapping.EACH);
            if (star < 0) {
                return new Path(text, JsonPointer.compile(text), null, JsonPointer.empty());
            }
            JsonPointer starred = JsonPointer.compile(text.substring(0, star));
            return new Path(
                    text,
                    starred.head(),
                    starred.last().getMatchingProperty(),
                    JsonPointer.compile(text.substring(star + 1)));
        }

        JsonNode find(JsonNode document, String each) {
            JsonNode found = document.at(before);
            return stem == null
                    ? found
                    : found.at(JsonPointer.empty().appendProperty(stem + each)).at(after);
        }

        /** What the star can stand for. */
        Stream<String> each(JsonNode document) {
            JsonNode found = document.at(before);
            String start = String.valueOf(stem);
            return found.isArray()
                    ? IntStream.range(0, found.size()).mapToObj(Integer::toString)
                    : found.propertyNames().stream()
                            .filter(name -> name.startsWith(start))
                            .map(name -> name.substring(start.length()));
        }
    }

    /** Where a column's value is. With no path, it is what the star stands for. */
    private record Field(int column, @Nullable Path path) {}

    private final List<Field> fields = new ArrayList<>();
    private final List<Path> conditions;
    private final List<Path> starred;
    private final boolean indexesTop;

    /** @param columns the stream's, with null for those that the payload does not fill */
    MappedJson(TopicMapping mapping, List<@Nullable String> columns) {
        for (int column = 0; column < columns.size(); column++) {
            String name = columns.get(column);
            String pointer = name == null ? null : mapping.json().get(name);
            if (pointer != null) {
                fields.add(new Field(column, pointer.equals(TopicMapping.EACH) ? null : Path.of(pointer)));
            } else if (name != null) {
                JsonPointer member = JsonPointer.empty().appendProperty(name);
                fields.add(new Field(column, new Path(member.toString(), member, null, JsonPointer.empty())));
            }
        }
        conditions = mapping.when().stream().map(Path::of).toList();
        List<Path> paths = Stream.concat(
                        conditions.stream(), fields.stream().flatMap(field -> Stream.ofNullable(field.path)))
                .toList();
        starred = paths.stream().filter(path -> path.stem != null).toList();
        // An array has no named members, so beside a name, digits are a name too.
        indexesTop = mapping.json().values().stream().anyMatch(INDEX_FIRST.asMatchPredicate())
                && paths.stream().map(Path::text).allMatch(INDEX_FIRST.asMatchPredicate());
    }

    /** The objects of a text that holds any number of them, or arrays of them. */
    static List<JsonNode> parse(byte[] text) {
        List<JsonNode> documents = new ArrayList<>(1);
        try (JsonParser parser = JSON.createParser(text)) {
            while (parser.nextToken() != null) {
                documents.add(tree(parser));
            }
        } catch (JacksonException e) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "the payload is not valid JSON: " + e.getOriginalMessage());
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
                    members.set(name, tree(parser));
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
            default -> JSON.stringNode(parser.getString());
        };
    }

    /** Otherwise each item of an array at the top is read as a message of its own. */
    boolean readsWholeArrays() {
        return indexesTop;
    }

    boolean hasConditions() {
        return !conditions.isEmpty();
    }

    boolean fits(JsonNode document) {
        return conditions.isEmpty() || rowsOf(document).findAny().isPresent();
    }

    /** Adds up to so many rows. */
    void read(JsonNode document, RowBuilder rows, int maxRows) {
        rowsOf(document).limit(maxRows).forEach(each -> {
            rows.begin(rows.rows() + 1L);
            fields.forEach(field -> fill(rows, field, document, each));
            rows.end();
        });
    }

    /** What the star stands for in each row. */
    private Stream<String> rowsOf(JsonNode document) {
        List<String> each =
                starred.stream().flatMap(path -> path.each(document)).distinct().toList();
        if (starred.isEmpty()) {
            each = List.of("");
        } else if (each.isEmpty() && !starred.stream().allMatch(path -> mayGiveNoRows(document.at(path.before)))) {
            // The row is read all the same, to be refused for what it lacks.
            each = List.of("0");
        }
        return each.stream().filter(one -> conditions.stream().noneMatch(path -> isAbsent(path.find(document, one))));
    }

    /** With no rows, a mapping with conditions passes the object on. One without answers for it, whatever it holds. */
    private boolean mayGiveNoRows(JsonNode underStar) {
        return underStar.isContainer() && (hasConditions() || underStar.isEmpty());
    }

    private static void fill(RowBuilder rows, Field field, JsonNode document, String each) {
        if (field.path == null) {
            fill(rows, field.column, "", JSON.stringNode(each));
        } else {
            fill(rows, field.column, field.path.text, field.path.find(document, each));
        }
    }

    /** Fills a row from an object in the stream's own format. */
    static void fillByNames(RowBuilder rows, JsonNode object) {
        object.forEachEntry((name, value) -> {
            if (rows.column(name) != RowBuilder.IGNORED) {
                fill(rows, rows.column(name), "its value", value);
            }
        });
    }

    private static void fill(RowBuilder rows, int column, String source, JsonNode value) {
        if (value.isString()) {
            char[] text = value.asString().toCharArray();
            int from = RowBuilder.skipSpaces(text, 0, text.length);
            rows.set(column, text, from, RowBuilder.trimSpaces(text, from, text.length));
        } else {
            rows.refuse(
                    column, source + (isAbsent(value) ? " is missing or null" : " is neither a number nor a string"));
        }
    }

    private static boolean isAbsent(JsonNode value) {
        return value.isMissingNode() || value.isNull();
    }
}
