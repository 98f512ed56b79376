package io.surety.server.text;

import io.surety.query.manifest.TopicMapping;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** Finds rows in a short JSON text by the pointers of a mapping. Thread-safe. */
final class MappedJson {
    private static final Pattern INDEX_FIRST = Pattern.compile("/([0-9]+|\\*)(/.*)?", Pattern.DOTALL);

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
            JsonNode found = DeviceJson.at(document, before);
            return stem == null
                    ? found
                    : DeviceJson.at(DeviceJson.at(found, JsonPointer.empty().appendProperty(stem + each)), after);
        }

        boolean startsWithStar() {
            return "".equals(stem) && before.matches();
        }

        /** What the star can stand for. */
        Stream<String> each(JsonNode document) {
            JsonNode found = DeviceJson.at(document, before);
            if (DeviceJson.flawOf(found) != null) {
                return Stream.of("0");
            }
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

    /**
     * A row that is yet to be read.
     *
     * @param item the index of its item, in an array at the top
     * @param each what the star stands for
     */
    record Row(int item, JsonNode document, String each) {}

    private final List<Field> fields = new ArrayList<>();
    private final List<Path> conditions;
    private final List<Path> starred;
    private final List<Path> paths;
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
        paths = Stream.concat(conditions.stream(), fields.stream().flatMap(field -> Stream.ofNullable(field.path)))
                .toList();
        starred = paths.stream().filter(path -> path.stem != null).toList();
        // An array has no named members, so beside a name, digits are a name too.
        indexesTop = mapping.json().values().stream().anyMatch(INDEX_FIRST.asMatchPredicate())
                && paths.stream().map(Path::text).allMatch(INDEX_FIRST.asMatchPredicate());
    }

    boolean hasConditions() {
        return !conditions.isEmpty();
    }

    /** Gives the rows that this mapping reads from the items that are not taken yet, and marks those items. */
    List<Row> take(JsonNode document, List<JsonNode> items, BitSet taken) {
        if (document.isArray() && indexesTop) {
            return takeByIndex(document, taken);
        }
        List<Row> rows = new ArrayList<>();
        for (int item = taken.nextClearBit(0); item < items.size(); item = taken.nextClearBit(item + 1)) {
            List<String> found = rowsOf(items.get(item)).toList();
            for (String each : found) {
                rows.add(new Row(item, items.get(item), each));
            }
            taken.set(item, !found.isEmpty() || !hasConditions());
        }
        return rows;
    }

    /** A leading star takes the items that give rows, and those that they read. With none, the items are one row's fields. */
    private List<Row> takeByIndex(JsonNode array, BitSet taken) {
        BitSet named = new BitSet();
        paths.stream()
                .mapToInt(path -> path.before.getMatchingIndex())
                .filter(array::has)
                .forEach(named::set);
        boolean byItem = paths.stream().anyMatch(Path::startsWithStar);
        if (!byItem && (named.intersects(taken) || (!array.isEmpty() && taken.cardinality() == array.size()))) {
            return List.of();
        }
        List<Row> rows = rowsOf(array)
                .map(each -> new Row(byItem ? itemOf(each, array) : 0, array, each))
                .filter(row -> !(byItem && taken.get(row.item)))
                .toList();
        if (!rows.isEmpty() || !hasConditions()) {
            taken.or(named);
            rows.forEach(row -> taken.set(row.item));
            taken.set(0, byItem ? 0 : array.size());
        }
        return rows;
    }

    /** Another star may have found what is no index of the array. Such a row comes last. */
    private static int itemOf(String each, JsonNode array) {
        int index = JsonPointer.empty().appendProperty(each).getMatchingIndex();
        return array.has(index) ? index : array.size();
    }

    void read(Row row, RowBuilder rows) {
        rows.begin(rows.rows() + 1L);
        fields.forEach(field -> fill(rows, field, row.document, row.each));
        rows.end();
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
            fill(rows, field.column, "", StringNode.valueOf(each));
        } else {
            fill(rows, field.column, field.path.text, field.path.find(document, each));
        }
    }

    /** Fills a row from an object in the stream's own format. */
    static void fillByNames(RowBuilder rows, JsonNode object) {
        object.forEachEntry((name, value) -> {
            if (rows.column(name) != RowBuilder.IGNORED) {
                fill(rows, rows.column(name), "its value", value);
            } else {
                rows.passOverField();
            }
        });
    }

    private static void fill(RowBuilder rows, int column, String source, JsonNode value) {
        if (value.isString()) {
            char[] text = value.asString().toCharArray();
            int from = RowBuilder.skipSpaces(text, 0, text.length);
            rows.set(column, text, from, RowBuilder.trimSpaces(text, from, text.length));
        } else if (value.isNull() && rows.mayBeNull(column)) {
            rows.setNull(column);
        } else if (DeviceJson.flawOf(value) != null) {
            rows.refuse(column, source + " " + DeviceJson.flawOf(value));
        } else {
            rows.refuse(
                    column, source + (isAbsent(value) ? " is missing or null" : " is neither a number nor a string"));
        }
    }

    private static boolean isAbsent(JsonNode value) {
        return value.isMissingNode() || value.isNull();
    }
}
