package io.surety.text;

import io.surety.protocol.Spaces;
import io.surety.query.manifest.TopicMapping;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/** Finds rows in a short JSON text by the pointers of a mapping. Thread-safe. */
final class MappedJson {
    private static final Pattern INDEX_FIRST = Pattern.compile("/([0-9]+|\\*)(/.*)?", Pattern.DOTALL);
    private static final List<String> INDEXES =
            IntStream.range(0, 256).mapToObj(Integer::toString).toList();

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

        int find(DeviceJson json, int document, String each) {
            int found = json.at(document, before);
            return stem == null ? found : json.at(json.at(found, stem.isEmpty() ? each : stem.concat(each)), after);
        }

        boolean startsWithStar() {
            return "".equals(stem) && before.matches();
        }

        /** Adds what the star can stand for. */
        void addEach(DeviceJson json, int document, Collection<String> each) {
            int found = json.at(document, before);
            String start = String.valueOf(stem);
            if (json.flawOf(found) != null) {
                each.add("0");
            }
            for (int index = 0; index < json.size(found); index++) {
                if (json.isArray(found)) {
                    each.add(index < INDEXES.size() ? INDEXES.get(index) : Integer.toString(index));
                } else if (json.nameOf(json.child(found, index)).startsWith(start)) {
                    each.add(json.nameOf(json.child(found, index)).substring(start.length()));
                }
            }
        }
    }

    /** Where a column's value is. With no path, it is what the star stands for. */
    private record Field(int column, @Nullable Path path) {}

    /**
     * A row that is yet to be read.
     *
     * @param mapping that which reads it, if any
     * @param item the index of its item, in an array at the top
     * @param each what the star stands for
     */
    record Row(@Nullable MappedMessages mapping, int item, int document, String each) {}

    private final MappedMessages owner;
    private final List<Field> fields = new ArrayList<>();
    private final List<Path> conditions;
    /** One for each place that has a star. */
    private final List<Path> starred;

    private final List<Path> paths;
    private final boolean indexesTop;

    /** @param columns the stream's, with null for those that the payload does not fill */
    MappedJson(MappedMessages owner, TopicMapping mapping, List<@Nullable String> columns, int required) {
        this.owner = owner;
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
        // A column that is appended must not change how the others are read.
        paths = Stream.concat(
                        conditions.stream(),
                        fields.stream()
                                .filter(field -> field.column < required
                                        || mapping.json().containsKey(columns.get(field.column)))
                                .flatMap(field -> Stream.ofNullable(field.path)))
                .toList();
        Set<List<Object>> stars = new HashSet<>();
        starred = paths.stream()
                .filter(path -> path.stem != null && stars.add(List.of(path.before, path.stem)))
                .toList();
        // An array has no named members, so beside a name, digits are a name too.
        indexesTop = mapping.json().values().stream().anyMatch(INDEX_FIRST.asMatchPredicate())
                && paths.stream().map(Path::text).allMatch(INDEX_FIRST.asMatchPredicate());
    }

    boolean hasConditions() {
        return !conditions.isEmpty();
    }

    /**
     * The rows of a document, in order. Each item goes to the first mapping that reads it. Anything but an array is its own one item.
     *
     * @param withOthers whether an item that none reads is a row too
     */
    static List<Row> rowsOf(DeviceJson json, int document, List<MappedMessages> mappings, boolean withOthers) {
        BitSet taken = new BitSet();
        List<Row> rows = new ArrayList<>();
        for (int index = 0; index < mappings.size() && !mappings.get(index).readsCsv(); index++) {
            mappings.get(index).json().take(json, document, taken, rows);
        }
        for (int item = 0; withOthers && item < itemCount(json, document); item++) {
            if (!taken.get(item)) {
                rows.add(new Row(null, item, item(json, document, item), ""));
            }
        }
        if (json.isArray(document)) {
            rows.sort(Comparator.comparingInt(Row::item));
        }
        return rows;
    }

    private static int itemCount(DeviceJson json, int document) {
        return json.isArray(document) ? json.size(document) : 1;
    }

    private static int item(DeviceJson json, int document, int index) {
        return json.isArray(document) ? json.child(document, index) : document;
    }

    /** Adds the rows that this mapping reads from the items that are not taken yet, and marks those items. */
    private void take(DeviceJson json, int document, BitSet taken, List<Row> rows) {
        if (json.isArray(document) && indexesTop) {
            takeByIndex(json, document, taken, rows);
            return;
        }
        for (int index = taken.nextClearBit(0);
                index < itemCount(json, document);
                index = taken.nextClearBit(index + 1)) {
            int item = item(json, document, index);
            Collection<String> found = starsOf(json, item);
            for (String each : found) {
                rows.add(new Row(owner, index, item, each));
            }
            taken.set(index, !found.isEmpty() || !hasConditions());
        }
    }

    /** A leading star takes the items that give rows, and those that they read. With none, the items are one row's fields. */
    private void takeByIndex(DeviceJson json, int array, BitSet taken, List<Row> rows) {
        int items = json.size(array);
        BitSet named = new BitSet();
        boolean byItem = false;
        for (Path path : paths) {
            byItem |= path.startsWithStar();
            if (json.child(array, path.before.getMatchingIndex()) != DeviceJson.MISSING) {
                named.set(path.before.getMatchingIndex());
            }
        }
        if (!byItem && (named.intersects(taken) || (items > 0 && taken.cardinality() == items))) {
            return;
        }
        int earlier = rows.size();
        for (String each : starsOf(json, array)) {
            // Another star may have found what is no index of the array. Such a row comes last.
            int index = byItem ? DeviceJson.indexOf(each) : 0;
            int item = index >= 0 && index < items ? index : items;
            if (!(byItem && taken.get(item))) {
                rows.add(new Row(owner, item, array, each));
                named.set(item);
            }
        }
        if (rows.size() > earlier || !hasConditions()) {
            taken.or(named);
            taken.set(0, byItem ? 0 : items);
        }
    }

    /** What the star stands for in each row. */
    private Collection<String> starsOf(DeviceJson json, int document) {
        Collection<String> each = starred.size() > 1 ? new LinkedHashSet<>() : new ArrayList<>();
        boolean mayBeNone = !starred.isEmpty();
        for (Path path : starred) {
            path.addEach(json, document, each);
            mayBeNone &= mayGiveNoRows(json, json.at(document, path.before));
        }
        if (each.isEmpty() && !mayBeNone) {
            // With a star the row is read all the same, to be refused for what it lacks.
            each.add(starred.isEmpty() ? "" : "0");
        }
        for (Path condition : conditions) {
            each.removeIf(one -> json.isAbsent(condition.find(json, document, one)));
        }
        return each;
    }

    /** With no rows, a mapping with conditions passes the object on. One without answers for it, whatever it holds. */
    private boolean mayGiveNoRows(DeviceJson json, int underStar) {
        return (json.isArray(underStar) || json.isObject(underStar)) && (hasConditions() || json.size(underStar) == 0);
    }

    void read(DeviceJson json, Row row, RowBuilder rows) {
        rows.begin(rows.rows() + 1L);
        for (Field field : fields) {
            if (field.path == null) {
                char[] each = Spaces.strip(row.each).toCharArray();
                rows.set(field.column, each, 0, each.length);
            } else {
                fill(json, rows, field.column, field.path.text, field.path.find(json, row.document, row.each));
            }
        }
        rows.end();
    }

    /** Fills a row from an object in the stream's own format. */
    static void fillByNames(DeviceJson json, RowBuilder rows, int object) {
        for (int index = 0; index < json.size(object); index++) {
            int member = json.child(object, index);
            int column = rows.column(json.nameOf(member));
            if (column != RowBuilder.IGNORED) {
                fill(json, rows, column, "its value", member);
            } else {
                rows.passOverField(json.nameOf(member));
            }
        }
    }

    private static void fill(DeviceJson json, RowBuilder rows, int column, String source, int value) {
        if (json.isText(value)) {
            rows.set(column, json.chars(), json.from(value), json.to(value));
        } else if (json.isNull(value) && rows.mayBeNull(column)) {
            rows.setNull(column);
        } else if (json.flawOf(value) != null) {
            rows.refuse(column, source + " " + json.flawOf(value));
        } else if (rows.requires(column) || !json.isAbsent(value)) {
            rows.refuse(
                    column,
                    source + (json.isAbsent(value) ? " is missing or null" : " is neither a number nor a string"));
        }
    }
}
